package server

import (
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// A turn ends after copyTurnBytes, or when its caller has asked for nothing in copyIdleTimeout.
	// The next begins once readers have had the same uplink time, in case the caller only pretends.
	copyTurnBytes   = chunk.MaxSize + chunk.MaxSize/8
	copyIdleTimeout = 600 * time.Millisecond
	// minCopyUplinkRate keeps a slow uplink's answers from waiting behind a copy.
	minCopyUplinkRate = 8e6 / 8
)

// copyPriority lets one storage node at a time read ahead of all readers, to make a copy of an
// overloaded chunk. As one reader among hundreds, it would finish only when they do.
type copyPriority struct {
	mu             sync.Mutex
	caller         identity.NodeID
	remainingBytes int
	nextTurnAt     time.Time
}

// isGranted reports whether get, for size bytes, goes first. Only a node that makes a copy needs
// the authorization.
func (p *copyPriority) isGranted(request *rpc.Request, get *wire.Get, size int, load transport.Load) bool {
	if !get.Authorization || request.Caller.Weight == 0 || load.UplinkRate < minCopyUplinkRate {
		return false
	}
	now := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.After(p.nextTurnAt) {
		p.caller, p.remainingBytes = request.Caller.ID, copyTurnBytes
	}
	if p.caller != request.Caller.ID || p.remainingBytes <= 0 {
		return false
	}
	// Small requests cost more than their size, so that a trickle cannot keep the turn.
	p.remainingBytes -= max(size, 4*chunk.BlockSize)
	p.nextTurnAt = now.Add(copyIdleTimeout)
	if p.remainingBytes <= 0 {
		p.nextTurnAt = now.Add(copyTurnBytes * time.Second / time.Duration(load.UplinkRate))
	}
	return true
}
