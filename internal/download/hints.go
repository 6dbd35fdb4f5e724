package download

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	hintLifetime    = 30 * time.Second
	maxHintKeys     = 128
	maxHintContacts = 10
)

// hint is where a chunk was last available. A second read of it, such as the next range, starts
// there and not at the nodes closest to the key.
type hint struct {
	contacts wire.Contacts
	isHot    bool
	savedAt  time.Time
}

// saveHint remembers the sources of f that delivered, and then those not yet tried.
func (d *Downloader) saveHint(f *fetch, now time.Time) {
	if d.controls.DisableHints {
		return
	}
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
	if _, isKnown := d.hints[f.request.Key]; !isKnown && len(d.hints) >= maxHintKeys {
		var oldest chunk.Key
		for key, other := range d.hints {
			if oldest == (chunk.Key{}) || other.savedAt.Before(d.hints[oldest].savedAt) {
				oldest = key
			}
		}
		delete(d.hints, oldest)
	}
	contacts := slices.Concat(delivered, untried)
	d.hints[f.request.Key] = hint{contacts: slices.Clone(contacts[:min(len(contacts), maxHintContacts)]), isHot: f.isHot, savedAt: now}
}

func (d *Downloader) applyHint(f *fetch, now time.Time) {
	if saved, isKnown := d.hints[f.request.Key]; isKnown && now.Sub(saved.savedAt) < hintLifetime {
		f.addProviders(saved.contacts)
		f.isHot = saved.isHot
	}
}
