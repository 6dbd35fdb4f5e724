package runner

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"

	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/lab/worker"
)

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
