//go:build !unix

package runner

import "os/exec"

const canPause = false

func configureChild(*exec.Cmd, bool) {}

func (processChild) setPaused(bool) {}
