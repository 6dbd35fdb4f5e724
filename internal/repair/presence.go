package repair

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxTrackedHolders bounds the holders that are tracked for provider records. An honest table
	// names a few hundred. Co-holders are always tracked, and have a bound of their own.
	maxTrackedHolders = 8192
	// untrackedAbsence is the absence of a holder for which the tracker has no room. Such a holder
	// is tracked once it answers a probe, so those that remain untracked are the absent ones.
	untrackedAbsence = time.Duration(1<<63 - 1)
)

// presence is what this node has observed of one holder. Its times are on the tracker's clock.
type presence struct {
	// contact has the route of the last successful probe, if state is Verified.
	contact wire.Contact
	// state is Unknown until the first probe ends.
	state placement.State
	// absentSince is the end of the first failed probe, or when tracking began if none has succeeded.
	absentSince time.Duration
	// probedAt and lookedUpAt are the last probe, and the last one that included lookups.
	probedAt, lookedUpAt time.Duration
	// diskCheckedAt is the last probe that had checksDisk.
	diskCheckedAt time.Duration
	// isRecorded means that this node's provider table names the holder.
	isRecorded bool
}

// presenceTracker keeps one absence timer for each holder, not for each chunk, so that its cost does
// not grow with the chunk count. It does no I/O, and is safe for concurrent use.
type presenceTracker struct {
	config Config

	mu sync.Mutex
	// now counts only the time in which this node was running and connected, so it needs no wall clock.
	now     time.Duration
	holders map[provider.HolderTag]*presence
}

func newPresenceTracker(config Config) *presenceTracker {
	return &presenceTracker{config: config, holders: make(map[provider.HolderTag]*presence)}
}

func newContact(key identity.PublicKey) wire.Contact { return wire.Contact{Key: key, ID: key.ID()} }

func (t *presenceTracker) advanceClock(elapsed time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.now += elapsed
}

// setHolders tracks exactly the given holders, and returns the recorded ones that do not fit.
func (t *presenceTracker) setHolders(recorded, coholders []identity.PublicKey) (untracked []identity.PublicKey) {
	t.mu.Lock()
	defer t.mu.Unlock()
	previous := t.holders
	t.holders = make(map[provider.HolderTag]*presence, len(previous))
	track := func(key identity.PublicKey, isRecorded bool) {
		tag := provider.GetHolderTag(key)
		holder := previous[tag]
		if holder == nil {
			holder = &presence{contact: newContact(key), absentSince: t.now, probedAt: t.now}
		}
		holder.isRecorded = isRecorded
		t.holders[tag] = holder
	}
	for _, key := range coholders {
		track(key, false)
	}
	for _, key := range recorded {
		if tag := provider.GetHolderTag(key); previous[tag] != nil || t.holders[tag] != nil {
			track(key, true)
		} else {
			untracked = append(untracked, key)
		}
	}
	for ; len(untracked) > 0 && len(t.holders) < maxTrackedHolders; untracked = untracked[1:] {
		track(untracked[0], true)
	}
	return untracked
}

func (t *presenceTracker) getAbsenceLocked(holder *presence) time.Duration {
	if holder.state == placement.Verified {
		return 0
	}
	return max(t.now-holder.absentSince, 1)
}

// findHolder returns a holder's state, and for how long it has not been verified: 0 if it is now.
func (t *presenceTracker) findHolder(tag provider.HolderTag) (placement.Holder, time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	holder := t.holders[tag]
	if holder == nil {
		return placement.Holder{}, untrackedAbsence
	}
	return placement.Holder{Contact: holder.contact, State: holder.state}, t.getAbsenceLocked(holder)
}

// isAbsent reports whether the last probe of the holder failed.
func (t *presenceTracker) isAbsent(key identity.PublicKey) bool {
	holder, _ := t.findHolder(provider.GetHolderTag(key))
	return holder.State == placement.Absent
}

// listAbsences returns the timer of each holder that has been probed.
func (t *presenceTracker) listAbsences() map[identity.PublicKey]time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	absences := make(map[identity.PublicKey]time.Duration, len(t.holders))
	for _, holder := range t.holders {
		if holder.state != placement.Unknown {
			absences[holder.contact.Key] = t.getAbsenceLocked(holder)
		}
	}
	return absences
}

// restoreAbsence continues a timer of an earlier run. The holder is due for a thorough probe.
func (t *presenceTracker) restoreAbsence(key identity.PublicKey, absence time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	since := t.now - absence
	t.holders[provider.GetHolderTag(key)] = &presence{contact: newContact(key), state: placement.Absent, absentSince: since, probedAt: since, lookedUpAt: since}
}

// probe is a request to find out whether a holder is present.
type probe struct {
	contact    wire.Contact
	isThorough bool
	// checksDisk requires a block from a holder of the first release, which accepts probes on a hung disk.
	checksDisk bool
}

// listDueProbes returns up to limit probes for holders of each state, longest unprobed first, so that
// made-up holders cannot displace the probes of real ones. getMembership returns what the routing
// table knows of a node at no cost.
func (t *presenceTracker) listDueProbes(limit int, getMembership func(identity.NodeID) placement.State) (probes []probe) {
	t.mu.Lock()
	defer t.mu.Unlock()
	counts := make(map[placement.State]int)
	for _, holder := range slices.SortedFunc(maps.Values(t.holders), compareProbeOrder) {
		if counts[holder.state] == limit || !t.isProbeDueLocked(holder, getMembership(holder.contact.ID)) {
			continue
		}
		counts[holder.state]++
		// Most absences end before they matter, so lookups start only when one is about to.
		absence := t.getAbsenceLocked(holder)
		isThorough := absence >= t.config.UrgentDelay/2 && t.now-holder.lookedUpAt >= absence/3
		checksDisk := holder.state == placement.Absent || t.now-holder.diskCheckedAt >= t.config.UrgentDelay/2
		probes = append(probes, probe{holder.contact, isThorough, checksDisk})
	}
	return probes
}

func compareProbeOrder(a, b *presence) int {
	return cmp.Or(cmp.Compare(a.probedAt, b.probedAt), slices.Compare(a.contact.ID[:], b.contact.ID[:]))
}

func (t *presenceTracker) isProbeDueLocked(holder *presence, membership placement.State) bool {
	age, slowInterval := t.now-holder.probedAt, t.config.getSlowInterval()
	switch {
	case holder.state == placement.Unknown:
		return true
	case membership != placement.Unknown && membership != holder.state:
		return age > 0
	case holder.state == placement.Absent:
		return age > min(t.getAbsenceLocked(holder)/8, slowInterval)
	case membership == placement.Unknown && holder.isRecorded:
		return age > 0
	}
	// Membership or the record keepers notice a departure, so this probe is for the holder's disk.
	if holder.isRecorded {
		return age >= t.config.GetScanInterval()
	}
	return age >= min(t.config.UrgentDelay, slowInterval)
}

// recordProbe notes the outcome of a probe. route is the zero Contact if it failed.
func (t *presenceTracker) recordProbe(probed probe, route wire.Contact) {
	t.mu.Lock()
	defer t.mu.Unlock()
	tag := provider.GetHolderTag(probed.contact.Key)
	holder := t.holders[tag]
	if holder == nil {
		if !route.HasRoute() || !t.evictUnverifiedLocked() {
			return
		}
		holder = &presence{isRecorded: true}
		t.holders[tag] = holder
	}
	holder.probedAt = t.now
	if probed.checksDisk {
		holder.diskCheckedAt = t.now
	}
	if probed.isThorough {
		holder.lookedUpAt = t.now
	}
	if route.HasRoute() {
		holder.contact = route
		holder.state = placement.Verified
		return
	}
	if holder.state == placement.Verified {
		holder.absentSince = t.now
	}
	holder.contact = newContact(holder.contact.Key)
	holder.state = placement.Absent
}

func (t *presenceTracker) evictUnverifiedLocked() bool {
	for tag, holder := range t.holders {
		if holder.state != placement.Verified && holder.isRecorded {
			delete(t.holders, tag)
			return true
		}
	}
	return false
}
