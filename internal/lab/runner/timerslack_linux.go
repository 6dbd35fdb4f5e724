package runner

import (
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// workerTimerSlack prolongs the 20 µs sleeps of the Go runtime's monitor thread, which otherwise
// interrupts a worker several times per wakeup. It does not apply to the emulator's timerfd.
const workerTimerSlack = time.Millisecond

// startWithTimerSlack relies on inheritance, since a process cannot change another's slack without
// privileges. A failure to set it only costs CPU.
func startWithTimerSlack(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(workerTimerSlack.Nanoseconds()), 0, 0, 0)
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }() // 0 restores the default.
	return command.Start()
}
