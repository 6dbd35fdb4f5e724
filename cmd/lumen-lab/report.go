package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/report"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

type outputFlags struct {
	Report    string `placeholder:"FILE" help:"Write the report as JSON."`
	HTML      string `name:"html" placeholder:"FILE" help:"Write the report as one web page."`
	Plot      string `placeholder:"FILE" help:"Write the timeline of a run of 5 minutes or more as an SVG image."`
	Downloads string `placeholder:"FILE" help:"Write every download and lookup as JSON Lines, slowest first."`
}

// writeReport returns an error if the run had a violation or an error.
func (f outputFlags) writeReport(h *history.History, warnings ...string) error {
	built := report.Build(h)
	built.Warnings = append(built.Warnings, warnings...)
	err := errors.Join(built.WriteTable(os.Stdout), writeFile(f.Report, built.WriteJSON),
		writeFile(f.HTML, built.WriteHTML), writeFile(f.Plot, built.WritePlot), writeFile(f.Downloads, built.WriteDownloads))
	return cmp.Or(err, checkReport(built))
}

func checkReport(built *report.Report) error {
	if count := built.CountViolations(); count > 0 {
		return fmt.Errorf("%w: %d violations", errViolation, count)
	}
	if built.ErrorCount > 0 {
		return fmt.Errorf("%d errors of nodes or of the setup", built.ErrorCount)
	}
	return nil
}

// writeFile does nothing if path is empty.
func writeFile(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(file)
	return cmp.Or(write(buffered), buffered.Flush(), file.Close())
}

type reportCommand struct {
	Results  []string    `arg:"" help:"Result files, one for each machine."`
	Outputs  outputFlags `embed:""`
	CutOff   []string    `placeholder:"MACHINE:FROM:TO" help:"A machine that something outside the trace cut off, in seconds of the workload. Repeatable."`
	Interval string      `placeholder:"FROM:TO" help:"Measure the operations that start in these seconds of the workload, and their traffic."`
	Label    string      `help:"Measure only the downloads with this label."`
	Headroom float64     `placeholder:"FACTOR" help:"Measure only the downloads that started at least FACTOR times their ideal time before the end of the run."`
}

func (c reportCommand) Run() error {
	h, err := history.MergeResults(c.Results)
	if err != nil {
		return err
	}
	endTime := h.GetEndTime()
	if c.Interval != "" {
		var from, to trace.Seconds
		if _, err := fmt.Sscanf(c.Interval, "%f:%f", &from, &to); err != nil || !(to > from) {
			return fmt.Errorf("%w: --interval %s: expected FROM:TO, such as 60:90", errUsage, c.Interval)
		}
		report.SelectInterval(h, from, to)
	}
	var warnings []string
	measured := slices.DeleteFunc(slices.Clone(h.Operations), isBackground)
	addWarning := func(flag string) {
		warnings = append(warnings, describeExclusion(flag, measured))
		measured = slices.DeleteFunc(measured, isBackground)
	}
	for _, text := range c.CutOff {
		if err := addCutOff(h, text); err != nil {
			return fmt.Errorf("%w: --cut-off %s: %w", errUsage, text, err)
		}
	}
	if len(c.CutOff) > 0 {
		addWarning("--cut-off")
	}
	if c.Label != "" {
		report.ExcludeDownloads(h, func(download *history.Operation) bool { return download.Label != c.Label })
		addWarning("--label " + c.Label)
	}
	if c.Headroom > 0 {
		// The test ignores how a download ended, so it favors no outcome. It does favor small files.
		report.ExcludeDownloads(h, func(download *history.Operation) bool {
			return download.Start+trace.Seconds(c.Headroom)*download.Ideal > endTime
		})
		addWarning(fmt.Sprintf("--headroom %v", c.Headroom))
	}
	return c.Outputs.writeReport(h, warnings...)
}

func isBackground(operation *history.Operation) bool { return operation.Background }

// describeExclusion counts the operations in measured that flag has turned into background load.
func describeExclusion(flag string, measured []*history.Operation) string {
	excludedCount, unsuccessfulCount := 0, 0
	for _, operation := range measured {
		if operation.Background {
			if excludedCount++; operation.Outcome != history.Success {
				unsuccessfulCount++
			}
		}
	}
	return fmt.Sprintf("%s leaves out %d reads, %d of them unsuccessful", flag, excludedCount, unsuccessfulCount)
}

func addCutOff(h *history.History, text string) error {
	var machine int
	var from, to trace.Seconds
	if _, err := fmt.Sscanf(text, "%d:%f:%f", &machine, &from, &to); err != nil || to < from {
		return errors.New("expected MACHINE:FROM:TO, such as 3:60:90")
	}
	return report.AddCutOff(h, machine, from, to)
}
