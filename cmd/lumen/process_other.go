//go:build !linux

package main

import "os/exec"

// tieToParent does nothing: only Linux can signal a child when its parent dies.
func tieToParent(*exec.Cmd) {}
