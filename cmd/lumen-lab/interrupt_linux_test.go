package main

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/lumen-archive/lumen/internal/lab/history"
)

func TestInterruptedRunWritesItsResult(t *testing.T) {
	skipUnlessFullRun(t)
	t.Parallel()
	path := filepath.Join(t.TempDir(), "result.gz")
	arguments := []string{"run", getScenarioPath("smoke"), "--work-dir", t.TempDir(), "--result", path}
	command := startRunner(t, "t=", append(arguments, formatOverrides(tinyRun+"timing.measure=600s")...)...)
	if err := command.Process.Signal(syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
	if err := command.Wait(); command.ProcessState.ExitCode() != exitInterrupted {
		t.Errorf("the runner ended with %v, expected exit code %d", err, exitInterrupted)
	}
	h, err := history.MergeResults([]string{path})
	if err != nil {
		t.Fatal(err)
	}
	if endTime := h.GetEndTime(); endTime <= 0 || endTime >= 600 {
		t.Errorf("the result ends at %v s, expected the time of the signal", endTime)
	}
}
