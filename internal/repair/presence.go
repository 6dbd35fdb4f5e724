package repair

import (
	"cmp"
	"net/netip"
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

// presence is what this node has observed of one holder.
type presence struct {
	// contact has the route of the last successful probe. An absent holder keeps only a relayed one.
	contact wire.Contact
	// lastAddress is where the holder last answered directly. It is invalid for one behind NAT.
	lastAddress netip.AddrPort
	// successor is a node that an alert has named as the next one at lastAddress, or nil.
	successor *identity.PublicKey
	// state is Unknown until the first probe ends.
	state placement.State
	// absentSince, on the tracker's clock, is the end of the first failed probe, or when tracking began if none has succeeded.
	absentSince time.Duration
	// probedAt and lookedUpAt are the last probe, and the last one that included lookups.
	probedAt, lookedUpAt time.Time
	// membership is what the routing table knew at the last probe.
	membership membership
	// bootID and coholderCount are from the holder's last answer, or 0.
	bootID        uint64
	coholderCount int
	// isRecorded means that this node's provider table names the holder, and isCoholder that its index does.
	isRecorded, isCoholder bool
	// isSuspected makes the next probe due.
	isSuspected bool
	// isOutdated means that the holder is Absent only because it is outdated. Readers can still use it.
	isOutdated bool
}

// membership is what the routing table knows of a node, at no cost.
type membership struct {
	// state is Unknown for a node whose departure the table would not notice.
	state placement.State
	// sequence is that of the node's record, which rises at each restart. It is 0 if unknown.
	sequence uint64
	// isCovered means that the table learns of the node whenever it is directly reachable.
	isCovered bool
}

// presenceTracker keeps one absence timer for each holder, not for each chunk, so that its cost does
// not grow with the chunk count. It does no I/O, and is safe for concurrent use.
type presenceTracker struct {
	config Config

	mu sync.Mutex
	// now counts only the time in which this node was running and connected, so it needs no wall clock.
	now     time.Duration
	holders map[provider.HolderTag]*presence
	// coholderCount and presentCount count the co-holders, and all holders, that were present at the last setHolders.
	coholderCount, presentCount int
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
	track := func(key identity.PublicKey) *presence {
		tag := provider.GetHolderTag(key)
		if t.holders[tag] == nil {
			t.holders[tag] = cmp.Or(previous[tag], t.newPresenceLocked(key))
			t.holders[tag].isRecorded = false
			t.holders[tag].isCoholder = false
		}
		return t.holders[tag]
	}
	for _, key := range coholders {
		track(key).isCoholder = true
	}
	for _, key := range recorded {
		if tag := provider.GetHolderTag(key); previous[tag] != nil || t.holders[tag] != nil {
			track(key).isRecorded = true
		} else {
			untracked = append(untracked, key)
		}
	}
	for limit := len(coholders) + maxTrackedHolders; len(untracked) > 0 && len(t.holders) < limit; untracked = untracked[1:] {
		track(untracked[0]).isRecorded = true
	}
	t.countPresentLocked()
	return untracked
}

func (t *presenceTracker) newPresenceLocked(key identity.PublicKey) *presence {
	return &presence{contact: newContact(key), absentSince: t.now}
}

// countPresentLocked leaves out made-up holders, which would otherwise lengthen the probe interval of real ones.
func (t *presenceTracker) countPresentLocked() {
	t.coholderCount = 0
	t.presentCount = 0
	for _, holder := range t.holders {
		if holder.state != placement.Verified {
			continue
		}
		t.presentCount++
		if holder.isCoholder {
			t.coholderCount++
		}
	}
}

// trackCoholder tracks a new co-holder ahead of the next setHolders.
func (t *presenceTracker) trackCoholder(key identity.PublicKey) {
	t.mu.Lock()
	defer t.mu.Unlock()
	tag := provider.GetHolderTag(key)
	if t.holders[tag] == nil && len(t.holders) < maxTrackedHolders+maxCoholderNodes {
		t.holders[tag] = t.newPresenceLocked(key)
	}
	if holder := t.holders[tag]; holder != nil {
		holder.isCoholder = true
	}
}

func (t *presenceTracker) getCoholderCount() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.coholderCount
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
	found := placement.Holder{Contact: holder.contact, State: holder.state}
	if holder.state != placement.Verified {
		found.Contact.Via = nil
	}
	return found, t.getAbsenceLocked(holder)
}

// isAbsent reports whether the last probe of the holder failed.
func (t *presenceTracker) isAbsent(key identity.PublicKey) bool {
	holder, _ := t.findHolder(provider.GetHolderTag(key))
	return holder.State == placement.Absent
}

// findProbedAbsence returns false for a holder that has not been probed, or is outdated.
func (t *presenceTracker) findProbedAbsence(tag provider.HolderTag) (absence time.Duration, isKnown bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	holder := t.holders[tag]
	if holder == nil || holder.state == placement.Unknown || holder.isOutdated {
		return 0, false
	}
	return t.getAbsenceLocked(holder), true
}

// compareAbsences orders holders from the present ones to the longest absent.
func (t *presenceTracker) compareAbsences(a, b identity.PublicKey) int {
	_, first := t.findHolder(provider.GetHolderTag(a))
	_, second := t.findHolder(provider.GetHolderTag(b))
	return cmp.Compare(first, second)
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

// listUnverified returns the holders whose absence is not 0.
func (t *presenceTracker) listUnverified() (tags []provider.HolderTag) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for tag, holder := range t.holders {
		if holder.state != placement.Verified {
			tags = append(tags, tag)
		}
	}
	return tags
}

// restoreAbsence continues a timer of an earlier run. The holder is due for a thorough probe.
func (t *presenceTracker) restoreAbsence(key identity.PublicKey, absence time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.holders[provider.GetHolderTag(key)] = &presence{contact: newContact(key), state: placement.Absent, absentSince: t.now - absence}
}

// listAddresses returns the last addresses of the co-holders that have not been absent for AbsenceTimeout.
// With isAbsentOnly, it leaves out those that are not known to be absent.
func (t *presenceTracker) listAddresses(isAbsentOnly bool) map[netip.AddrPort]identity.PublicKey {
	t.mu.Lock()
	defer t.mu.Unlock()
	keys := make(map[netip.AddrPort]identity.PublicKey)
	for _, holder := range t.holders {
		isSelected := holder.isCoholder && (!isAbsentOnly || holder.state == placement.Absent)
		if isSelected && holder.lastAddress.IsValid() && t.getAbsenceLocked(holder) < t.config.AbsenceTimeout {
			keys[holder.lastAddress] = holder.contact.Key
		}
	}
	return keys
}

// restoreAddress follows restoreAbsence.
func (t *presenceTracker) restoreAddress(key identity.PublicKey, address netip.AddrPort) {
	t.mu.Lock()
	defer t.mu.Unlock()
	tag := provider.GetHolderTag(key)
	t.holders[tag] = cmp.Or(t.holders[tag], t.newPresenceLocked(key))
	t.holders[tag].lastAddress = address
}

// expireHolder makes an absent holder's replicas cease to count, until it answers again.
func (t *presenceTracker) expireHolder(key identity.PublicKey) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if holder := t.holders[provider.GetHolderTag(key)]; holder != nil && holder.state == placement.Absent {
		holder.absentSince = min(holder.absentSince, t.now-t.config.AbsenceTimeout)
	}
}

// suspectHolder makes the probe of a co-holder due. successor is nil, or a node that is said to have its address.
func (t *presenceTracker) suspectHolder(key identity.PublicKey, successor *identity.PublicKey) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if holder := t.holders[provider.GetHolderTag(key)]; holder != nil && holder.isCoholder {
		holder.isSuspected = true
		holder.successor = cmp.Or(successor, holder.successor)
	}
}

// takeSuccessors returns up to limit nodes that alerts have named, each at the last address of an absent co-holder.
func (t *presenceTracker) takeSuccessors(limit int) (successors []wire.Contact) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, holder := range t.holders {
		if holder.successor != nil && holder.state == placement.Absent && len(successors) < limit {
			successors = append(successors, wire.Contact{Key: *holder.successor, ID: holder.successor.ID(), Address: holder.lastAddress})
			holder.successor = nil
		}
	}
	return successors
}

// observeProbe takes a received probe, which anyone can forge, as a hint that its sender has returned or restarted.
func (t *presenceTracker) observeProbe(sender identity.PublicKey, bootID uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	holder := t.holders[provider.GetHolderTag(sender)]
	if holder != nil && (holder.state == placement.Absent || holder.bootID != bootID) {
		holder.isSuspected = true
	}
}

// probeResult is the outcome of a probe.
type probeResult struct {
	// route is the zero Contact if the probe failed.
	route         wire.Contact
	isOutdated    bool
	membership    membership
	bootID        uint64
	coholderCount int
}

// recordProbe notes the outcome of a probe that ended at now.
func (t *presenceTracker) recordProbe(probed probe, result probeResult, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	tag := provider.GetHolderTag(probed.contact.Key)
	holder := t.holders[tag]
	if holder == nil {
		if !result.route.HasRoute() || !t.evictUnverifiedLocked() {
			return
		}
		holder = &presence{isRecorded: true}
		t.holders[tag] = holder
	}
	holder.probedAt = now
	holder.isOutdated = result.isOutdated
	holder.membership = result.membership
	if probed.isThorough {
		holder.lookedUpAt = now
	}
	if result.route.HasRoute() {
		holder.contact = result.route
		holder.lastAddress = result.route.Address
		holder.state = placement.Verified
		holder.bootID = result.bootID
		holder.coholderCount = result.coholderCount
		return
	}
	if holder.state == placement.Verified {
		holder.absentSince = t.now
	}
	relay := holder.contact.Via
	holder.contact = newContact(holder.contact.Key)
	holder.contact.Via = relay
	holder.state = placement.Absent
}

func (t *presenceTracker) evictUnverifiedLocked() bool {
	for tag, holder := range t.holders {
		if holder.state != placement.Verified && !holder.isCoholder {
			delete(t.holders, tag)
			return true
		}
	}
	return false
}
