package server

import (
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// A turn lasts for copyTurn, and the next begins copyPause after it, so a caller that only
	// pretends to make a copy still leaves half of the uplink to readers.
	copyTurn  = 1200 * time.Millisecond
	copyPause = copyTurn
	// minCopyUplinkRate keeps a slow uplink's answers from waiting behind a copy.
	minCopyUplinkRate = 8e6 / 8
)

// copyPriority lets one storage node at a time read ahead of all readers, to make a copy of an
// overloaded chunk. As one reader among hundreds, it would finish only when they do.
type copyPriority struct {
	mu        sync.Mutex
	caller    identity.NodeID
	startedAt time.Time
}

// isGranted reports whether get goes first. Only a node that makes a copy needs the authorization.
func (p *copyPriority) isGranted(request *rpc.Request, get *wire.Get, load transport.Load) bool {
	if !get.Authorization || request.Caller.Weight == 0 || load.UplinkRate < minCopyUplinkRate {
		return false
	}
	now := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.startedAt) > copyTurn+copyPause {
		p.caller, p.startedAt = request.Caller.ID, now
	}
	return p.caller == request.Caller.ID && now.Sub(p.startedAt) < copyTurn
}
