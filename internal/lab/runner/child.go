package runner

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"

	"github.com/lumen-archive/lumen/internal/lab/trace"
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
