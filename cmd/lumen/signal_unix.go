//go:build unix

package main

import (
	"os"
	"syscall"
)

// requestStop asks a child to shut down, even a paused one. It may have exited already.
func requestStop(child *os.Process) {
	_ = child.Signal(syscall.SIGTERM)
	_ = child.Signal(syscall.SIGCONT)
}
