package server

import (
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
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

	// On an uplink below maxRedirectRate with minRedirectDelay of backlog, callers are sent to the
	// leading copy for the blocks that it has asked for, and for redirectLeadBlocks more.
	maxRedirectRate    = 30e6 / 8
	minRedirectDelay   = 30 * time.Millisecond
	redirectLeadBlocks = 96
	// A copy stops leading when it has asked for nothing in copyIdleTimeout.
	copyIdleTimeout = 600 * time.Millisecond
)

// copyPriority lets storage nodes read ahead of all readers, to make a copy of an overloaded chunk.
// As one reader among hundreds, a copy would finish only when they do. Only the packet path uses it.
type copyPriority struct {
	// debtBytes is what has been granted and not yet paid off by time, as of grantedAt.
	debtBytes float64
	grantedAt time.Time

	// leader is the active copier that is closest to leaderGet.Key. It sent leaderGet at leaderAskedAt.
	leader        wire.Contact
	leaderGet     wire.Get
	leaderAskedAt time.Time
}

// isGranted reports whether get, for size bytes, goes first. Only a node that makes a copy needs
// the authorization.
func (p *copyPriority) isGranted(request *rpc.Request, get *wire.Get, size int, load transport.Load) bool {
	if !get.Authorization || request.Caller.Weight == 0 || load.ReadDelay > maxCopyDelay {
		return false
	}
	now := time.Now()
	debtBytes := max(p.debtBytes-copyUplinkShare*float64(load.UplinkRate)*now.Sub(p.grantedAt).Seconds(), 0)
	if debtBytes > copyBurstBytes {
		return false
	}
	p.debtBytes, p.grantedAt = debtBytes+float64(size), now
	if rpc.IsReachable(request.Session) && (now.Sub(p.leaderAskedAt) > copyIdleTimeout || p.outranksLeader(request.Caller, get)) {
		p.leader, p.leaderGet, p.leaderAskedAt = request.Caller, *get, now
		p.leader.Cache = true
	}
	return true
}

// outranksLeader reports whether caller is the leader, or a copier that the leader may read from.
func (p *copyPriority) outranksLeader(caller wire.Contact, get *wire.Get) bool {
	return get.Authorization && get.Key == p.leaderGet.Key && routing.CompareDistance(identity.NodeID(get.Key), caller.ID, p.leader.ID) <= 0
}

// redirectToLeader returns a rejection that names the node that is pulling the chunk and serves it
// meanwhile, or nil. Each block then crosses this congested uplink once, and not once per caller.
func (p *copyPriority) redirectToLeader(caller wire.Contact, get *wire.Get, load transport.Load) *wire.Reject {
	isCongested := load.ReadDelay >= minRedirectDelay && load.UplinkRate <= maxRedirectRate
	isCovered := get.Key == p.leaderGet.Key && time.Since(p.leaderAskedAt) < copyIdleTimeout &&
		int(get.FirstBlock) < int(p.leaderGet.FirstBlock)+redirectLeadBlocks
	if !isCongested || !isCovered || p.outranksLeader(caller, get) {
		return nil
	}
	rejection := wire.NewBusy(copyIdleTimeout)
	rejection.Alternatives = wire.Contacts{p.leader}
	return rejection
}
