package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

func TestExclusionsAreStatedAndHideNoViolation(t *testing.T) {
	h := &history.History{
		Runs: []*history.Run{{Format: history.Format, MachineCount: 1, Clients: []int{0}}}, Ends: []*history.End{{Time: 100}},
		Operations: []*history.Operation{
			{ID: 1, Kind: trace.Download, Label: "small", Start: 10, Ideal: 1, Result: history.Result{Outcome: history.Success, Elapsed: 1}},
			{ID: 2, Kind: trace.Download, Start: 10, Ideal: 50, Result: history.Result{Outcome: history.WrongData, Elapsed: 60}},
		},
	}
	path := filepath.Join(t.TempDir(), "result")
	if err := writeFile(path, h.WriteResult); err != nil {
		t.Fatal(err)
	}
	for flag, value := range map[string]string{"--cut-off": "0:50:60", "--label": "small", "--headroom": "2"} {
		const expected = "leaves out 1 reads, 1 of them unsuccessful"
		if output := runExecutable(t, exitViolation, "report", path, flag, value); !strings.Contains(output, expected) {
			t.Errorf("%s: the report lacks %q:\n%s", flag, expected, output)
		}
	}
}
