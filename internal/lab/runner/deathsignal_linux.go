package runner

import "syscall"

// setDeathSignal covers a paused worker, which cannot notice the end of its input.
func setDeathSignal(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGKILL }
