//go:build unix

package localfs

import (
	"syscall"
)

// NonblockingFlag keeps the opening of a named pipe from waiting for a writer.
const NonblockingFlag = syscall.O_NONBLOCK
