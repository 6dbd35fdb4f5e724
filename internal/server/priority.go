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
	// Copies go first for copyBurstBytes, and then for copyUplinkShare of the uplink, in case their
	// callers only pretend. From maxCopyDelay of backlog on they are rejected like readers.
	copyBurstBytes  = 2 * chunk.MaxSize
	copyUplinkShare = 0.5
	maxCopyDelay    = 4 * maxReadDelay
	// minPreemptingRate keeps the other chunks of a slow uplink from waiting behind a copy.
	minPreemptingRate = 8e6 / 8

	// On an uplink below maxRedirectRate with minRedirectDelay of backlog, readers are sent to the
	// copy for the blocks that it has asked for, and for redirectLeadBlocks more.
	maxRedirectRate    = 25e6 / 8
	minRedirectDelay   = 50 * time.Millisecond
	redirectLeadBlocks = 32
	// copyIdleTimeout ends the redirection when the copy has asked for nothing.
	copyIdleTimeout = 600 * time.Millisecond
)

// copyPriority lets storage nodes read ahead of all readers, to make a copy of an overloaded chunk.
// As one reader among hundreds, a copy would finish only when they do.
type copyPriority struct {
	mu sync.Mutex
	// debtBytes is what has been granted and not yet paid off by time, as of grantedAt.
	debtBytes float64
	// lastGet is the latest granted request, which lastCaller made at grantedAt.
	lastGet    wire.Get
	lastCaller identity.NodeID
	grantedAt  time.Time
}

// isGranted reports whether get, for size bytes, goes first. Only a node that makes a copy needs
// the authorization.
func (p *copyPriority) isGranted(request *rpc.Request, get *wire.Get, size int, load transport.Load) bool {
	if !get.Authorization || request.Caller.Weight == 0 || load.ReadDelay > maxCopyDelay {
		return false
	}
	now := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	debtBytes := max(p.debtBytes-copyUplinkShare*float64(max(load.UplinkRate, minPreemptingRate))*now.Sub(p.grantedAt).Seconds(), 0)
	if debtBytes > copyBurstBytes {
		return false
	}
	p.debtBytes, p.lastGet, p.lastCaller, p.grantedAt = debtBytes+float64(size), *get, request.Caller.ID, now
	return true
}

// findCopier returns the node that is copying the chunk, if it has or soon will have the first block of get.
func (p *copyPriority) findCopier(get *wire.Get) (copier identity.NodeID, isCovered bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	isActive := p.lastGet.Key == get.Key && time.Since(p.grantedAt) < copyIdleTimeout
	return p.lastCaller, isActive && int(get.FirstBlock) < int(p.lastGet.FirstBlock)+redirectLeadBlocks
}

// redirectToCopy returns a rejection that names the node that is pulling the chunk and serves it
// meanwhile, or nil. Each block then crosses this congested uplink once, and not once per reader.
func (s *Server) redirectToCopy(get *wire.Get, blockBytes int, load transport.Load) *wire.Reject {
	if load.ReadDelay < minRedirectDelay || load.UplinkRate > maxRedirectRate || blockBytes == 0 || get.Authorization || s.DisableSpreading {
		return nil
	}
	copier, isCovered := s.copyPriority.findCopier(get)
	if !isCovered {
		return nil
	}
	contact, isListed := s.CacheRecords.Find(get.Key, copier)
	if !isListed {
		return nil
	}
	rejection := wire.NewBusy(copyIdleTimeout)
	rejection.Alternatives = wire.Contacts{contact}
	return rejection
}
