package node

import (
	"context"
	"runtime/debug"
	"time"
)

const scavengeInterval = 30 * time.Second

// RunScavenger returns unused memory to the system until ctx ends. The runtime alone keeps twice the
// live heap, which in an idle node is mostly tables that never become garbage. It affects the whole
// process, so only a program that is one storage node calls it.
func RunScavenger(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(scavengeInterval):
			debug.FreeOSMemory()
		}
	}
}
