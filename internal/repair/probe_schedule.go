package repair

import (
	"cmp"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxFrequentPeers is how many peers a node probes, and is probed by, at the base interval. Their
	// sessions stay open, so a probe and its answer have 280 bytes: 2 kB/s each way in all.
	maxFrequentPeers = 1024
	// infrequentProbeCount is the number of probes in a base interval of a node with more peers. Each
	// needs a handshake, and 2 kB, so that is the same traffic.
	infrequentProbeCount = 128
	// maxPacedPeers bounds the interval to 9 hours, whatever count a peer reports. More peers raise the rate instead.
	maxPacedPeers = 1 << 15
)

// getProbeTick returns how often the prober looks for due probes: 19 s by default.
func (c Config) getProbeTick() time.Duration { return c.GetScanInterval() / 8 }

// getProbeInterval returns the interval between the probes of two nodes, of which the larger has peerCount
// peers. By default it is 131 s, which with a tick stays below the transport's idle timeout.
func (c Config) getProbeInterval(peerCount int) time.Duration {
	base := c.GetScanInterval() - c.getProbeTick()
	if peerCount <= maxFrequentPeers {
		return base
	}
	return base * time.Duration(min(peerCount, maxPacedPeers)) / infrequentProbeCount
}

// probe is a request to find out whether a holder is present.
type probe struct {
	contact    wire.Contact
	isThorough bool
}

// takeDueProbes returns up to limit probes of the holders in state, suspected ones first and then the longest
// unprobed. Each state has its own limit, so that made-up holders cannot displace the probes of real ones.
func (t *presenceTracker) takeDueProbes(state placement.State, limit int, now time.Time, getMembership func(identity.NodeID) membership) (probes []probe) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var due []*presence
	for _, holder := range t.holders {
		if holder.state != state {
			continue
		}
		holder.isSuspected = holder.isSuspected || holder.hasMembershipChanged(getMembership(holder.contact.ID))
		if holder.isSuspected || now.Sub(holder.probedAt) >= t.getIntervalLocked(holder) {
			due = append(due, holder)
		}
	}
	slices.SortFunc(due, compareProbeOrder)
	for _, holder := range due[:min(len(due), limit)] {
		holder.isSuspected = false
		// Most absences end before they matter, so lookups start only when one is about to.
		absence := t.getAbsenceLocked(holder)
		isThorough := absence >= t.config.UrgentDelay/4 && now.Sub(holder.lookedUpAt) >= absence/3
		probes = append(probes, probe{holder.contact, isThorough})
	}
	return probes
}

// hasMembershipChanged reports whether the routing table has seen a restart, a departure or a return since the last probe.
func (p *presence) hasMembershipChanged(current membership) bool {
	contradictsState := current.state != placement.Unknown && current.state != p.state
	return current.sequence > p.membership.sequence || contradictsState && current.state != p.membership.state
}

func compareProbeOrder(a, b *presence) int {
	if a.isSuspected != b.isSuspected {
		if a.isSuspected {
			return -1
		}
		return 1
	}
	return cmp.Or(a.probedAt.Compare(b.probedAt), slices.Compare(a.contact.ID[:], b.contact.ID[:]))
}

// getIntervalLocked returns the time from the last probe of holder to the next.
func (t *presenceTracker) getIntervalLocked(holder *presence) time.Duration {
	peerCount := t.presentCount
	if holder.isCoholder {
		peerCount = t.coholderCount
	}
	if holder.state != placement.Absent {
		return t.config.getProbeInterval(max(peerCount, holder.coholderCount))
	}
	absence := t.getAbsenceLocked(holder)
	interval := min(absence/8, t.config.getSlowInterval())
	// A co-holder that returns with an empty disk tells nobody. Unless the routing table will show its
	// return, only probes do, and they matter for as long as its replicas count.
	isReturnVisible := holder.lastAddress.IsValid() && holder.membership.isCovered
	isCountedCoholder := holder.isCoholder && !holder.isOutdated && absence < t.config.AbsenceTimeout
	if isCountedCoholder && !isReturnVisible {
		interval = min(interval, t.config.GetScanInterval()*3/2)
	}
	if peerCount > maxFrequentPeers {
		return max(interval, t.config.getProbeInterval(peerCount))
	}
	return max(interval, t.config.GetScanInterval()/2)
}
