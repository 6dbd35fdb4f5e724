package download

import (
	"cmp"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	hintLifetime    = 30 * time.Second
	closestLifetime = 2 * time.Minute
	maxHintKeys     = 128
	maxHintContacts = 10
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
	var delivered, untried, busy wire.Contacts
	for _, s := range slices.Backward(f.sources) {
		contact := s.contact
		contact.Replica, contact.Cache = false, true
		if s.hasDelivered && s.isHealthy(now) {
			delivered = append(delivered, contact)
		} else if s.isCache && s.state == sourceUnconfirmed && !s.wasAsked {
			untried = append(untried, contact)
		} else if s.isReplica && contact.Via == nil && (s.state == sourceConfirmed || s.state == sourceUnconfirmed) && s.peer.rejectionCount > 0 {
			busy = append(busy, contact)
		}
	}
	// A holder behind NAT names no other replicas, so later fetches would all stay with its relay.
	if !slices.ContainsFunc(delivered, func(contact wire.Contact) bool { return contact.Via == nil }) {
		delivered = append(delivered, busy...)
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
