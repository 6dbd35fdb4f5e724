package download

import (
	"cmp"
	"math/rand/v2"
	"time"
)

// maxWaitingCount bounds the fetches of one key that request their first block at once.
const maxWaitingCount = 16

// findLeader returns an earlier fetch of the same key that is still looking for a holder, or nil.
// Sharing its lookup keeps a node's requests from multiplying just when the holders are slow.
func (d *Downloader) findLeader(f *fetch) *fetch {
	for _, stream := range d.streams {
		for _, other := range stream.fetches {
			if other != f && other.request.Key == f.request.Key && other.leader == nil && other.trace.FirstBlock == 0 && other.isLookingUp() {
				return other
			}
		}
	}
	return nil
}

// findBlocker returns one of the fetches of the same key that wait for their first block, if there are
// maxWaitingCount of them. A backlog would otherwise reach the caches all at once, and its rejections
// and hedges would take the uplinks that it needs to drain.
func (d *Downloader) findBlocker(f *fetch) *fetch {
	var waiting [maxWaitingCount]*fetch
	count := 0
	for _, stream := range d.streams {
		for _, other := range stream.fetches {
			if other != f && other.request.Key == f.request.Key && other.leader == nil && other.trace.FirstBlock == 0 {
				if waiting[count], count = other, count+1; count == maxWaitingCount {
					return waiting[rand.IntN(count)]
				}
			}
		}
	}
	return nil
}

// isLookingUp is false for a fetch that is trying its hints, and has had at most one late or rejected request.
func (f *fetch) isLookingUp() bool {
	return !f.hasHints || f.unansweredCount+f.trace.RejectionCount > 1
}

// isFollowing reports whether f still waits for its leader, or has ended with its not-found.
// Otherwise it starts from the sources that the leader found, and fetches its own bytes.
func (f *fetch) isFollowing(now time.Time) bool {
	leader := f.leader
	if leader == nil || !leader.isDone && leader.trace.FirstBlock == 0 {
		return leader != nil
	}
	if leader.isNotFound && f.sequence <= leader.coveredSequence {
		f.finish(now, nil, ErrNotFound)
		return true
	}
	if leader.trace.FirstBlock == 0 {
		// It failed, or its answers may predate a save that completed before f started. One
		// follower becomes the leader, and its lookup covers all the others.
		f.leader = cmp.Or(f.downloader.findLeader(f), f.downloader.findBlocker(f))
		return f.leader != nil
	}
	if f.leader = f.downloader.findBlocker(f); f.leader != nil {
		return true
	}
	f.useHint(leader.makeHint(now))
	return false
}
