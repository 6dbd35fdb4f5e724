package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/report"
	"github.com/lumen-archive/lumen/internal/lab/runner"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

const (
	demoFileSize = 64_000_000
	// demoDelay gives a round trip of 4 ms. The links have no rate limit and no loss.
	demoDelay = 0.001
	// demoKillTime lets the signers die before the reader starts.
	demoKillTime       = 0.2
	demoBootstrapCount = 5
	minDemoNodeCount   = 12

	demoUpload, demoDownload = 1, 2
)

type demoCommand struct {
	File    string `arg:"" optional:"" help:"File to upload (default: 64 MB of random bytes)."`
	Nodes   int    `default:"20" help:"Number of storage nodes, each a process."`
	WorkDir string `placeholder:"DIR" help:"Where the nodes' disks go (default: the temporary directory). They hold five copies."`
}

func (c demoCommand) Run() error {
	t, err := c.buildTrace()
	if err != nil {
		return fmt.Errorf("%w: %w", errUsage, err)
	}
	fmt.Printf("Starting %d storage nodes to store %s (%s)...\n", c.Nodes, cmp.Or(c.File, "random bytes"), humanize.Bytes(uint64(t.Files[0].Size)))
	h, err := runTrace(t, runner.Options{WorkDirectory: c.WorkDir})
	if err != nil {
		return err
	}
	built := report.Build(h)
	if err := cmp.Or(printDemo(h), checkReport(built)); err != nil {
		_ = built.WriteTable(os.Stderr) // It only adds detail to err.
		return err
	}
	fmt.Println("Every promise held. The nodes are stopped and their data is removed.")
	return nil
}

func (c demoCommand) buildTrace() (*trace.Trace, error) {
	if c.Nodes < minDemoNodeCount {
		return nil, fmt.Errorf("--nodes is %d, expected at least %d", c.Nodes, minDemoNodeCount)
	}
	file := trace.File{Size: demoFileSize}
	if c.File != "" {
		info, err := os.Stat(c.File)
		if err != nil {
			return nil, err
		}
		if !info.Mode().IsRegular() {
			return nil, fmt.Errorf("%s is not a regular file; lumen put uploads directories", c.File)
		}
		file.Size, file.Path = trace.Bytes(info.Size()), filepath.Clean(c.File)
	}
	t := &trace.Trace{
		Header: trace.Header{Format: trace.Format, Name: "demo", Seed: 1, Timing: trace.Timing{Settle: 0.5}},
		Files:  []trace.File{file},
		Operations: []trace.Operation{
			{ID: demoUpload, Kind: trace.Upload, Node: c.Nodes},
			{ID: demoDownload, Kind: trace.Download, Node: c.Nodes + 1, Trigger: trace.Trigger{After: demoUpload, Delay: demoKillTime}},
		},
		Faults: []trace.Fault{{ID: 1, Trigger: trace.Trigger{After: demoUpload}, Signers: []int{0, 1, 2, 3}, Effect: trace.Effect{Kind: trace.Crash}}},
	}
	for id := range c.Nodes + 2 {
		node := trace.Node{ID: id, Role: trace.RoleTransient, Version: trace.MaxVersion, Link: trace.Link{Delay: demoDelay}}
		if id < c.Nodes {
			node.Role, node.Bootstrap, node.Quota = trace.RoleStorage, id < demoBootstrapCount, 2*file.Size+1<<30
		}
		t.Nodes = append(t.Nodes, node)
	}
	return t, t.Validate()
}

func printDemo(h *history.History) error {
	fmt.Printf("The network formed in %.1f s.\n", h.Ends[0].SetupTime)
	for _, id := range []int{demoUpload, demoDownload} {
		operation := h.Operations[slices.IndexFunc(h.Operations, func(operation *history.Operation) bool { return operation.ID == id })]
		if operation.Outcome != history.Success {
			return fmt.Errorf("the %s ended with %s: %s", operation.Kind, operation.Outcome, operation.Error)
		}
		timing := fmt.Sprintf("%.2f s (%s/s)", operation.Elapsed, humanize.Bytes(uint64(float64(operation.Size)/float64(operation.Elapsed))))
		if id == demoDownload {
			fmt.Printf("A new reader, given only the CID, downloaded it in %s. Every byte matches.\n", timing)
			continue
		}
		fmt.Printf("Uploaded %d chunk(s) in %s, each with 5 verified receipts.\n", len(operation.SavedChunks), timing)
		if len(h.Faults) > 0 {
			fmt.Printf("The uploader exited. Killed nodes %v, of a chunk's signers %v.\n", h.Faults[0].Nodes, operation.SavedChunks[0].Signers)
		}
	}
	return nil
}
