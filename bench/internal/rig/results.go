//go:build linux

package rig

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// Figure is one value of one run.
type Figure struct {
	Unit  string
	Value float64
}

// DescribeTransfer returns the rate, the CPU seconds per 10^9 bytes and the busy cores of a process.
func DescribeTransfer(byteCount int, duration, cpuTime time.Duration) []Figure {
	return []Figure{
		{"Gbit/s", float64(byteCount) * 8e-9 / duration.Seconds()},
		DescribeCost("s/GB", byteCount, cpuTime),
		{"cores", cpuTime.Seconds() / duration.Seconds()},
	}
}

// DescribeCost returns the CPU seconds per 10^9 bytes.
func DescribeCost(unit string, byteCount int, cpuTime time.Duration) Figure {
	return Figure{unit, cpuTime.Seconds() / float64(byteCount) * 1e9}
}

// Results holds the runs of each case and variant.
type Results struct{ rows []*resultRow }

type resultRow struct {
	caseName, variant string
	runs              [][]Figure
}

// Add records one run. All runs of a case and variant have the same units, in the same order.
func (r *Results) Add(caseName, variant string, figures ...Figure) {
	index := slices.IndexFunc(r.rows, func(row *resultRow) bool { return row.caseName == caseName && row.variant == variant })
	if index < 0 {
		index = len(r.rows)
		r.rows = append(r.rows, &resultRow{caseName: caseName, variant: variant})
	}
	r.rows[index].runs = append(r.rows[index].runs, figures)
}

// Print writes a line for each case and variant, with the value of every run.
func (r *Results) Print(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	slices.SortStableFunc(r.rows, func(a, b *resultRow) int { return strings.Compare(a.caseName, b.caseName) })
	for _, row := range r.rows {
		fmt.Fprintf(table, "%s\t%s", row.caseName, row.variant)
		for index, figure := range row.runs[0] {
			fmt.Fprint(table, "\t")
			for _, run := range row.runs {
				fmt.Fprintf(table, "%s ", formatValue(run[index].Value))
			}
			fmt.Fprint(table, figure.Unit)
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}

func formatValue(value float64) string {
	if value >= 100 {
		return fmt.Sprintf("%.0f", value)
	}
	return fmt.Sprintf("%.2f", value)
}
