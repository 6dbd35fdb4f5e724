package download

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	hintLifetime                                = 30 * time.Second
	closestLifetime                             = 2 * time.Minute
	maxHintKeys                                 = 128
	maxHintContacts                             = 10
	maxWaitingCount                             = 16
	toleratedBacklog                            = 2 * backlogStep
	backlogStep, backlogLifetime, backlogWeight = 25 * time.Millisecond, 2 * time.Second, 6
	// hotQueueDelay is the backlog to expect at a cache of a hot chunk, which is no reason to hedge.
	hotQueueDelay = 80 * time.Millisecond
)

// hint is where a chunk was last available. A second read of it, such as the next range, starts
// there and not at the nodes closest to the key.
type hint struct {
	contacts wire.Contacts
	isHot    bool
	savedAt  time.Time
	// closest are the nodes closest to the key as of foundAt, if a lookup had to find them.
	closest []wire.Contact
	foundAt time.Time
}

// makeHint lists the sources of f that delivered, and then the caches not yet tried.
func (f *fetch) makeHint(now time.Time) hint {
	var delivered, untried wire.Contacts
	for _, s := range slices.Backward(f.sources) {
		contact := s.contact
		contact.Replica, contact.Cache = false, true
		if s.hasDelivered && s.isHealthy(now) {
			delivered = append(delivered, contact)
		} else if s.isCache && s.state == sourceUnconfirmed && !s.wasAsked {
			untried = append(untried, contact)
		}
	}
	// Always-on caches come first, because the others may all be readers that have left by then.
	contacts := slices.Concat(delivered, filterContacts(untried, true), filterContacts(untried, false))
	return hint{contacts: slices.Clone(contacts[:min(len(contacts), maxHintContacts)]), isHot: f.isHot, savedAt: now}
}

func filterContacts(contacts wire.Contacts, isAlwaysOn bool) wire.Contacts {
	return slices.DeleteFunc(slices.Clone(contacts), func(contact wire.Contact) bool { return contact.AlwaysOn != isAlwaysOn })
}

func (d *Downloader) saveHint(f *fetch, now time.Time) {
	if _, isKnown := d.hints[f.request.Key]; !isKnown && len(d.hints) >= maxHintKeys {
		var oldest chunk.Key
		for key, other := range d.hints {
			if oldest == (chunk.Key{}) || other.savedAt.Before(d.hints[oldest].savedAt) {
				oldest = key
			}
		}
		delete(d.hints, oldest)
	}
	saved, previous := f.makeHint(now), d.hints[f.request.Key]
	saved.closest, saved.foundAt = previous.closest, previous.foundAt
	if f.search.IsExact() && !d.endpoint.Table.Covers(identity.NodeID(f.request.Key)) {
		saved.closest, saved.foundAt = f.search.ListWindow(now), now
	}
	d.hints[f.request.Key] = saved
}

// ListAlwaysOnCaches returns the always-on nodes that a recent fetch of key used or heard of.
func (d *Downloader) ListAlwaysOnCaches(key chunk.Key) wire.Contacts {
	d.mu.Lock()
	defer d.mu.Unlock()
	if saved := d.hints[key]; time.Since(saved.savedAt) < hintLifetime {
		return filterContacts(saved.contacts, true)
	}
	return nil
}

// ListClosest returns the nodes closest to key that a recent fetch had to look up, or nil.
func (d *Downloader) ListClosest(key chunk.Key) []wire.Contact {
	d.mu.Lock()
	defer d.mu.Unlock()
	if saved := d.hints[key]; time.Since(saved.foundAt) < closestLifetime {
		return slices.Clone(saved.closest)
	}
	return nil
}

// applyEarlierLookups starts f from what other fetches of its key have found, or are finding.
func (d *Downloader) applyEarlierLookups(f *fetch, now time.Time) {
	f.addProviders(f.request.Providers)
	// A copy needs answers of its own, which have the authorization and go ahead of readers.
	if d.controls.DisableHints || f.isCopy {
		return
	}
	f.leader = cmp.Or(d.findLeader(f), d.findBlocker(f))
	if saved, isKnown := d.hints[f.request.Key]; isKnown && f.leader == nil && now.Sub(saved.savedAt) < hintLifetime {
		f.useHint(saved)
	}
}

func (f *fetch) useHint(h hint) {
	f.addProviders(h.contacts)
	f.isHot, f.hasHints = h.isHot, len(h.contacts) > 0
}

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

// isLookingUp is false for a fetch that is trying its hints, and has not yet been disappointed.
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

// recordBacklog takes the delay of a probe that was answered with data. The estimate falls at once and rises in
// steps, so that a handshake or a lost packet is not taken for a queue.
func (p *peer) recordBacklog(closed *piece) {
	if closed.get.Providers && closed.expectedBytes > 0 {
		p.backlog = min(max(time.Since(closed.sentAt)-p.roundTrip, 0), p.backlog+backlogStep)
	}
}

// getBacklogPenalty makes the readers of a hot chunk leave a cache that is slow but does not reject
// them. They would otherwise stay with the first copies, however many more there are.
func (p *peer) getBacklogPenalty(now time.Time) time.Duration {
	if now.Sub(p.heardAt) > backlogLifetime {
		return 0
	}
	return backlogWeight * max(p.backlog-toleratedBacklog, 0)
}
