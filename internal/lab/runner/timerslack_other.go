//go:build !linux

package runner

import "os/exec"

func startWithTimerSlack(command *exec.Cmd) error { return command.Start() }
