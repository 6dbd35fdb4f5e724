package report

import (
	"embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"strings"
)

// The size of a chart and of its plot area, in the units of charts.svg.
const (
	chartWidth, chartHeight = 596, 310
	plotWidth, plotHeight   = 520, 220
)

//go:embed page.html charts.svg
var templateFiles embed.FS

var templates = template.Must(template.ParseFS(templateFiles, "*"))

// palette is that of Okabe and Ito, which stays distinct with color blindness.
var palette = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#777777"}

type tick struct {
	Position float64
	Label    string
}

type line struct{ Name, Color, Points string }

// chart is a line chart in page coordinates.
type chart struct {
	Title, Unit    string
	XTicks, YTicks []tick
	Lines          []line
}

// buildAxis returns round ticks from 0 to at least maximum, and the value of the last one.
func buildAxis(maximum, length float64) (ticks []tick, top float64) {
	const targetCount = 5
	if maximum <= 0 {
		maximum = 1
	}
	step := math.Pow(10, math.Floor(math.Log10(maximum/targetCount)))
	for _, factor := range []float64{2, 2.5, 2} {
		if maximum/step > targetCount+1 {
			step *= factor
		}
	}
	count := math.Ceil(maximum / step)
	for index := 0.0; index <= count; index++ {
		ticks = append(ticks, tick{Position: math.Round(length * index / count), Label: fmt.Sprintf("%.6g", index*step)})
	}
	return ticks, count * step
}

func drawChart(title, unit string, curves []curve, hasNinesAxis bool) chart {
	var maximum point
	for _, drawn := range curves {
		for _, p := range drawn.points {
			maximum.x = max(maximum.x, p.x)
			if p.y < infinity {
				maximum.y = max(maximum.y, p.y)
			}
		}
	}
	c := chart{Title: title, Unit: unit}
	c.XTicks, maximum.x = buildAxis(maximum.x, plotWidth)
	c.YTicks, maximum.y = buildAxis(maximum.y, plotHeight)
	if hasNinesAxis {
		c.YTicks, maximum.y = nil, maxNines
		for _, percent := range []float64{0, 50, 90, 99, 99.9} {
			c.YTicks = append(c.YTicks, tick{Position: math.Round(-math.Log10(1-percent/100) / maxNines * plotHeight), Label: fmt.Sprintf("%v%%", percent)})
		}
	}
	for index := range c.YTicks {
		c.YTicks[index].Position = plotHeight - c.YTicks[index].Position
	}
	for index, drawn := range curves {
		var points strings.Builder
		for _, p := range drawn.points {
			// An infinite value leaves the chart at its top.
			fmt.Fprintf(&points, "%.1f,%.1f ", plotWidth*p.x/maximum.x, plotHeight*max(1-p.y/maximum.y, -1))
		}
		c.Lines = append(c.Lines, line{Name: drawn.name, Color: palette[index%len(palette)], Points: points.String()})
	}
	return c
}

// listFailures returns a sentence for each way in which the run fell short.
func (r *Report) listFailures() (failures []string) {
	if r.CountViolations()+r.ErrorCount > 0 {
		failures = append(failures, fmt.Sprintf("Violations of a promise: %d. Errors: %d.", r.CountViolations(), r.ErrorCount))
	}
	if d := r.Download; d != nil && d.SuccessRatio < 1 {
		failures = append(failures, fmt.Sprintf("Only %s of the downloads succeeded: %s.", formatPercent(d.SuccessRatio), formatCounts(d.Outcomes)))
	}
	for _, goal := range r.Goals {
		if !goal.IsMet {
			failures = append(failures, fmt.Sprintf("Missed goal: %s is %s, expected %s.", goal.Key, goal.formatValue(), goal.Goal))
		}
	}
	return failures
}

// WriteHTML writes the report as one page that needs no script and no other file.
func (r *Report) WriteHTML(writer io.Writer) error {
	return templates.ExecuteTemplate(writer, "page.html", map[string]any{
		"Title": r.formatTitle(), "Description": r.Description, "Failures": r.listFailures(),
		"Notes": r.listNotes(), "Charts": r.buildCharts(), "Tables": r.buildTables(),
	})
}

// WritePlot writes the charts of the timeline as one SVG image.
func (r *Report) WritePlot(writer io.Writer) error {
	const columnCount = 2
	type cell struct {
		X, Y  int
		Chart chart
	}
	var cells []cell
	for index, drawn := range r.buildTimelineCharts() {
		cells = append(cells, cell{X: index % columnCount * chartWidth, Y: index / columnCount * chartHeight, Chart: drawn})
	}
	if len(cells) == 0 {
		return fmt.Errorf("a plot needs a measured interval of at least %d s", periodCount*minPeriod)
	}
	return templates.ExecuteTemplate(writer, "charts.svg", map[string]any{
		"Cells": cells, "Width": columnCount * chartWidth, "Height": cells[len(cells)-1].Y + chartHeight,
	})
}
