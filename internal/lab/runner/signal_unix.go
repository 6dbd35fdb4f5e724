//go:build unix

package runner

import (
	"os/exec"
	"syscall"
)

const canPause = true

// configureChild gives a child its own process group, so that only the runner gets the terminal's
// interrupt.
func configureChild(command *exec.Cmd, diesWithRunner bool) {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if diesWithRunner {
		setDeathSignal(command.SysProcAttr)
	}
}

func (c processChild) setPaused(isPaused bool) {
	signal := syscall.SIGCONT
	if isPaused {
		signal = syscall.SIGSTOP
	}
	_ = c.command.Process.Signal(signal) // It fails only for a process that has exited.
}
