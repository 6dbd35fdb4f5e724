// Command lumen-lab runs real Lumen nodes over emulated links and disks, checks every promise
// against what happened, and reports the figures. docs/testbed.md is its manual.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/runner"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/lab/worker"
)

// Exit codes.
const (
	exitFailure     = 1
	exitUsage       = 2
	exitViolation   = 3
	exitInterrupted = 130
)

var (
	errViolation = errors.New("a promise was violated")
	errUsage     = errors.New("invalid arguments")
)

type commandLine struct {
	Demo   demoCommand   `cmd:"" help:"Start a local network, upload a file, kill 4 of a chunk's signers, and download the file."`
	Run    runCommand    `cmd:"" help:"Run a scenario or a trace, check every promise, and report."`
	Trace  traceCommand  `cmd:"" help:"Expand a scenario, and write its trace to standard output."`
	Report reportCommand `cmd:"" help:"Merge the result files of a run, check every promise, and report."`
	Worker workerCommand `cmd:"" hidden:""`
	Clean  cleanCommand  `cmd:"" hidden:""`
}

type workerCommand struct{}

func (workerCommand) Run() error { return worker.Run(os.Stdin, os.Stdout, os.Stderr) }

type cleanCommand struct {
	Directory string `arg:""`
}

func (c cleanCommand) Run() error { return runner.CleanAfter(os.Stdin, c.Directory) }

func main() { os.Exit(runCommandLine(os.Args[1:])) }

func runCommandLine(arguments []string) int {
	parser := kong.Must(&commandLine{}, kong.Name("lumen-lab"), kong.Description("The Lumen testbed."))
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	}
	command, err := parser.Parse(arguments)
	if err != nil {
		err = fmt.Errorf("%w: %w", errUsage, err)
	} else {
		err = command.Run()
	}
	return reportError(err)
}

// reportError prints err, if there is one, and returns the exit status.
func reportError(err error) int {
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "lumen-lab:", err)
	switch {
	case errors.Is(err, errUsage):
		return exitUsage
	case errors.Is(err, errViolation):
		return exitViolation
	case errors.Is(err, context.Canceled):
		return exitInterrupted
	default:
		return exitFailure
	}
}

// runTrace runs until the end of the trace, or until a signal. After a signal during the workload, it
// returns both the history so far and an error.
func runTrace(t *trace.Trace, options runner.Options) (h *history.History, err error) {
	ctx := context.Background()
	// A virtual clock stands still while a goroutine waits for a signal, so there a signal ends the process.
	if !options.IsVirtual {
		var stop context.CancelFunc
		ctx, stop = signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
		defer stop()
	}
	if options.Executable, err = os.Executable(); err != nil {
		return nil, err
	}
	if h, err = runner.Run(ctx, t, options); err != nil && ctx.Err() != nil {
		return h, fmt.Errorf("interrupted: %w", context.Canceled)
	}
	return h, err
}
