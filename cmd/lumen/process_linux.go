package main

import (
	"os/exec"
	"syscall"
)

// tieToParent makes the kernel kill the child if this process is killed.
func tieToParent(child *exec.Cmd) {
	child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
