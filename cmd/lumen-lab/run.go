package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/lumen-archive/lumen/internal/lab/report"
	"github.com/lumen-archive/lumen/internal/lab/runner"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/lab/worker"
)

type runCommand struct {
	Scenario  string         `arg:"" optional:"" help:"Scenario file."`
	Trace     string         `placeholder:"FILE" help:"Replay this trace instead of a scenario."`
	Expansion expansionFlags `embed:""`
	Outputs   outputFlags    `embed:"" group:"Outputs"`
	Result    string         `placeholder:"FILE" group:"Outputs" help:"Write this machine's history, for the report command."`

	WorkDir      string       `placeholder:"DIR" help:"Where the nodes' disks go, in a directory that is removed afterwards (default: the temporary directory)."`
	LinkReplicas bool         `help:"Store the replicas of a large chunk as links to one file. Not for faults that damage files."`
	HostSync     bool         `help:"Sync the real disk instead of emulating a sync of 5 ms. Always on with --hosts."`
	PinNodes     bool         `help:"Bind each storage node to one core, on Linux."`
	Virtual      bool         `help:"Run all nodes in one process on a virtual clock. It takes longer, and the figures do not depend on this machine."`
	Quiet        bool         `short:"q" help:"Print no progress."`
	LogDir       string       `placeholder:"DIR" group:"Debugging" help:"Keep the workers' logs and profiles here."`
	LogLevel     slog.Level   `default:"warn" group:"Debugging" help:"debug, info, warn or error."`
	ProfileNodes []int        `placeholder:"ID" group:"Debugging" help:"Profile the workers of these nodes, from the end of the warm-up."`
	ProfileEvery int          `placeholder:"N" group:"Debugging" help:"Profile every Nth worker."`
	ProfileSetup bool         `group:"Debugging" help:"Start the profiles with the upload of the preloaded files instead."`
	Cluster      clusterFlags `embed:"" group:"Many machines"`
}

func (c runCommand) Run() error {
	t, err := c.loadTrace()
	if err != nil {
		return err
	}
	options, err := c.buildOptions()
	if err := cmp.Or(err, worker.CheckHeader(t.Header)); err != nil {
		return fmt.Errorf("%w: %w", errUsage, err)
	}
	if c.Virtual {
		if err := runner.CheckVirtual(t); err != nil {
			return fmt.Errorf("%w: %w", errUsage, err)
		}
		exitAfterVirtualRun(func() error { return c.runAndReport(t, options) })
	}
	return c.runAndReport(t, options)
}

func (c runCommand) runAndReport(t *trace.Trace, options runner.Options) error {
	h, err := runTrace(t, options)
	if h == nil {
		return err
	}
	if options.Cluster != nil {
		report.TrimHistory(h)
	}
	// One machine's history cannot be checked alone: it lacks the others' uploads and faults.
	if err := errors.Join(err, writeFile(c.Result, h.WriteResult)); err != nil || options.Cluster != nil {
		return err
	}
	return c.Outputs.writeReport(h)
}

func (c runCommand) loadTrace() (*trace.Trace, error) {
	switch {
	case (c.Scenario == "") == (c.Trace == ""):
		return nil, fmt.Errorf("%w: give either a scenario file or --trace", errUsage)
	case c.Scenario != "":
		return c.Expansion.expandScenario(c.Scenario)
	case c.Expansion.Seed != nil || len(c.Expansion.Set) > 0:
		return nil, fmt.Errorf("%w: --seed and --set apply to a scenario, not to --trace", errUsage)
	}
	text, err := os.ReadFile(c.Trace)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUsage, err)
	}
	t, err := trace.Read(bytes.NewReader(text))
	if err != nil {
		return nil, fmt.Errorf("%w: trace %s: %w", errUsage, c.Trace, err)
	}
	return t, nil
}

func (c runCommand) buildOptions() (options runner.Options, err error) {
	options = runner.Options{
		WorkDirectory: c.WorkDir, LogDirectory: c.LogDir, LogLevel: c.LogLevel,
		ProfileNodes: c.ProfileNodes, ProfileEvery: c.ProfileEvery, ProfileSetup: c.ProfileSetup, PinNodes: c.PinNodes,
		IsVirtual: c.Virtual,
	}
	if !c.Quiet {
		options.Progress = os.Stderr
	}
	if options.Cluster, err = c.Cluster.buildCluster(); err != nil {
		return options, err
	}
	options.LinkReplicas = c.LinkReplicas
	options.HostSync = c.HostSync || options.Cluster != nil
	switch {
	case c.Virtual && (options.Cluster != nil || c.PinNodes || c.ProfileEvery > 0 || len(c.ProfileNodes) > 1):
		return options, errors.New("--virtual is one process: it excludes --hosts, --pin-nodes and more than one profile")
	case c.LogDir == "" && (len(c.ProfileNodes) > 0 || c.ProfileEvery > 0):
		return options, errors.New("profiles need --log-dir")
	case options.Cluster != nil && (c.Result == "" || c.Outputs != outputFlags{}):
		return options, errors.New("with --hosts, give --result and no other output; the report command merges the results")
	}
	return options, checkWritable(c.Result, c.Outputs.Report, c.Outputs.HTML, c.Outputs.Plot, c.Outputs.Downloads)
}

// checkWritable finds a mistyped path before a long run, and not after it.
func checkWritable(paths ...string) error {
	for _, path := range paths {
		if path == "" {
			continue
		}
		if info, err := os.Stat(filepath.Dir(path)); err != nil || !info.IsDir() {
			return fmt.Errorf("cannot write %s: %s is not a directory", path, filepath.Dir(path))
		}
	}
	return nil
}
