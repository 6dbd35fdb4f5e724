package rpc

import (
	"sync"

	"github.com/lumen-archive/lumen/internal/identity"
)

// Gate bounds a resource, such as buffered bytes, in total and for each caller, so that one
// caller cannot use it up.
type Gate struct {
	limit, callerLimit int

	mu       sync.Mutex
	used     int
	byCaller map[identity.NodeID]int
}

// NewGate returns a gate that admits limit units in total, and callerLimit for one caller.
func NewGate(limit, callerLimit int) *Gate {
	return &Gate{limit: limit, callerLimit: callerLimit, byCaller: make(map[identity.NodeID]int)}
}

// Acquire takes amount units for caller, and returns the function that gives them back, or nil
// if a limit would be passed.
func (g *Gate) Acquire(caller identity.NodeID, amount int) (release func()) {
	return g.AcquireWithin(caller, amount, g.limit, g.callerLimit)
}

// AcquireWithin is Acquire with other limits than the gate's.
func (g *Gate) AcquireWithin(caller identity.NodeID, amount, limit, callerLimit int) (release func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.used+amount > limit || g.byCaller[caller]+amount > callerLimit {
		return nil
	}
	g.used += amount
	g.byCaller[caller] += amount
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.used -= amount
		if g.byCaller[caller] -= amount; g.byCaller[caller] == 0 {
			delete(g.byCaller, caller)
		}
	}
}
