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
	// Copies go first for copyBurstBytes, and then for copyShare of the uplink and of the time, in case
	// their callers only pretend. copyBurstDuration ends a burst well before a reader's timeout. From
	// maxCopyDelay of backlog on they are rejected like readers.
	copyBurstBytes    = 2 * chunk.MaxSize
	copyBurstDuration = 15 * time.Second
	copyShare         = 0.5
	maxCopyDelay      = 4 * maxReadDelay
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

// leakyBucket limits an amount to a burst, and then to a rate.
type leakyBucket struct {
	level     float64
	updatedAt time.Time
}

// tryAdd adds amount unless the level, which falls by drainRate a second, exceeds maxLevel.
func (b *leakyBucket) tryAdd(now time.Time, amount, drainRate, maxLevel float64) bool {
	level := max(b.level-drainRate*now.Sub(b.updatedAt).Seconds(), 0)
	if level > maxLevel {
		return false
	}
	b.level, b.updatedAt = level+amount, now
	return true
}

// copyPriority lets storage nodes read ahead of all readers, to make a copy of an overloaded chunk.
// As one reader among hundreds, a copy would finish only when they do. Only the packet path uses it.
type copyPriority struct {
	grantedBytes, leadSeconds leakyBucket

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
	maxSeconds, maxBytes := (1-copyShare)*copyBurstDuration.Seconds(), float64(copyBurstBytes)
	if load.UplinkRate > 0 {
		maxBytes = min(maxBytes, maxSeconds*float64(load.UplinkRate))
	}
	if !p.grantedBytes.tryAdd(now, float64(size), copyShare*float64(load.UplinkRate), maxBytes) {
		return false
	}
	idleTime := now.Sub(p.leaderAskedAt)
	canLead := rpc.IsReachable(request.Session) && (idleTime > copyIdleTimeout || p.outranksLeader(request.Caller, get))
	if canLead && p.leadSeconds.tryAdd(now, min(idleTime, copyIdleTimeout).Seconds(), copyShare, maxSeconds) {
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
