//go:build unix

package worker

import (
	"syscall"
	"time"
)

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail for RUSAGE_SELF.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
