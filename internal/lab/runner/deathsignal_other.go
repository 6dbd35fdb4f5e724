//go:build unix && !linux

package runner

import "syscall"

// setDeathSignal has nothing to set here. The kernel hangs up a paused process group whose parent
// has died.
func setDeathSignal(*syscall.SysProcAttr) {}
