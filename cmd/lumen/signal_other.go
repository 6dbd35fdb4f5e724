//go:build !unix

package main

import "os"

// requestStop kills a child, which may have exited already: Windows cannot send it a signal.
func requestStop(child *os.Process) { _ = child.Kill() }
