package runner

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"

	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/lab/worker"
)

// child is what runs a worker: a process, or in virtual time a goroutine.
type child interface {
	// kill is harmless once the worker has ended.
	kill()
	wait() error
	setPaused(isPaused bool)
	// readMemory returns the worker's anonymous memory, or 0 if that is unknown.
	readMemory() trace.Bytes
}

// startChild takes over logFile.
func (l *launcher) startChild(spec processSpec, logFile *os.File) (child, io.Writer, io.Reader, error) {
	if l.shared != nil {
		address, _ := l.init.Machines.LocateProcess(spec.index)
		started, input := startGoroutineChild(l.shared, address, logFile)
		return started, input, started.output, nil
	}
	defer logFile.Close()
	command := exec.Command(cmp.Or(spec.binary, l.executable), "worker")
	command.Stderr = logFile
	if spec.threadCount > 0 {
		command.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", spec.threadCount))
	}
	configureChild(command, true)
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := cmp.Or(inputErr, outputErr); err != nil {
		return nil, nil, nil, err
	}
	return processChild{command}, input, output, startWithTimerSlack(command)
}

type processChild struct{ command *exec.Cmd }

func (c processChild) kill()                   { _ = c.command.Process.Kill() }
func (c processChild) wait() error             { return c.command.Wait() }
func (c processChild) readMemory() trace.Bytes { return readAnonymousMemory(c.command.Process.Pid) }

// goroutineChild cannot be frozen, so a pause only cuts it off from the network.
type goroutineChild struct {
	shared        *worker.Shared
	address       netip.AddrPort
	input, output *io.PipeReader
	result        chan error
}

func startGoroutineChild(shared *worker.Shared, address netip.AddrPort, logFile *os.File) (goroutineChild, io.Writer) {
	inputReader, inputWriter := io.Pipe()
	outputReader, outputWriter := io.Pipe()
	c := goroutineChild{shared: shared, address: address, input: inputReader, output: outputReader, result: make(chan error, 1)}
	go func() {
		err := worker.RunVirtual(shared, inputReader, outputWriter, logFile)
		c.result <- errors.Join(err, outputWriter.Close(), logFile.Close())
	}()
	return c, inputWriter
}

func (c goroutineChild) kill() {
	c.setPaused(true)
	_, _ = c.input.Close(), c.output.Close() // Closing a pipe cannot fail.
}

func (c goroutineChild) wait() error             { return <-c.result }
func (c goroutineChild) setPaused(isPaused bool) { c.shared.Fabric.SetBlocked(c.address, isPaused) }
func (goroutineChild) readMemory() trace.Bytes   { return 0 }

// CheckVirtual reports a part of t that needs real processes or separate disks.
func CheckVirtual(t *trace.Trace) error {
	hasBinary := t.Header.ClientBinary != ""
	for _, node := range t.Nodes {
		hasBinary = hasBinary || node.Binary != ""
	}
	for _, fault := range t.Faults {
		if fault.Kind == trace.CPULimit || fault.Kind == trace.PowerLoss || fault.Kind == trace.Corrupt {
			return fmt.Errorf("fault %d is of kind %s, which cannot run in virtual time", fault.ID, fault.Kind)
		}
		hasBinary = hasBinary || fault.Binary != ""
	}
	if hasBinary {
		return errors.New("nodes of another binary cannot run in virtual time")
	}
	return nil
}
