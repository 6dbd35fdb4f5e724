package transport

import (
	"maps"
	"net/netip"
	"time"
)

// Linux, which most home routers run, keeps the NAT entry of a UDP flow for shortMappingTTL after its
// last packet, or for streamMappingTTL if the flow was answered and lasted over minStreamDuration.
const (
	shortMappingTTL   = 30 * time.Second
	streamMappingTTL  = 120 * time.Second
	minStreamDuration = 2 * time.Second

	mappingSweepInterval = 250 * time.Millisecond
)

type mapping struct{ createdAt, expiresAt instant }

// mappingBudget models the entries that outbound sessions take in a router's NAT table. One dial is
// always allowed in each interval. Further ones are free while the entries would, with those, never
// exceed burst + streamMappingTTL / interval.
type mappingBudget struct {
	// interval is 0 if there is no limit.
	interval time.Duration
	burst    int
	live     map[netip.AddrPort]mapping
	// credit is the number of entries beyond burst that expire before paced dials need their room.
	credit   int
	dialedAt instant
	sweptAt  instant
}

func (b *mappingBudget) setLimit(rate float64, burst int) {
	if rate <= 0 {
		*b = mappingBudget{}
		return
	}
	b.interval = getDuration(1, rate)
	b.burst = burst
	if b.live == nil {
		b.live = make(map[netip.AddrPort]mapping)
	}
}

// getDeadline returns the earliest start of the next dial.
func (b *mappingBudget) getDeadline() instant {
	if len(b.live) < b.burst+b.credit {
		return 0
	}
	return b.dialedAt + b.interval
}

// getDelay returns the longest wait of a dial that follows queuedCount others.
func (b *mappingBudget) getDelay(queuedCount int, now instant) time.Duration {
	b.removeExpired(now)
	if freeCount := b.burst + b.credit - len(b.live); freeCount > 0 {
		return time.Duration(max(queuedCount+1-freeCount, 0)) * b.interval
	}
	return max(b.getDeadline()-now, 0) + time.Duration(queuedCount)*b.interval
}

func (b *mappingBudget) recordDial(address netip.AddrPort, now instant) {
	b.dialedAt = now
	b.recordTraffic(address, now)
}

func (b *mappingBudget) recordTraffic(address netip.AddrPort, now instant) {
	if b.interval == 0 {
		return
	}
	b.removeExpired(now)
	m := b.live[address]
	if now >= m.expiresAt {
		m.createdAt = now
	}
	m.expiresAt = now + shortMappingTTL
	if now-m.createdAt > minStreamDuration {
		m.expiresAt = now + streamMappingTTL
	}
	b.live[address] = m
}

func (b *mappingBudget) removeExpired(now instant) {
	if now-b.sweptAt >= mappingSweepInterval {
		b.sweptAt = now
		maps.DeleteFunc(b.live, func(_ netip.AddrPort, m mapping) bool { return now >= m.expiresAt })
		b.credit = b.computeCredit(now)
	}
}

// computeCredit does not rely on the expiry of short flows, which may still become streams.
func (b *mappingBudget) computeCredit(now instant) int {
	if b.interval == 0 {
		return 0
	}
	var expiringCounts [streamMappingTTL/time.Second + 1]int // By second from now.
	for _, m := range b.live {
		if m.expiresAt-m.createdAt > streamMappingTTL {
			expiringCounts[(m.expiresAt-now)/time.Second]++
		}
	}
	credit, expiredCount := len(b.live), 0
	for second, count := range expiringCounts {
		unusedCount := int((streamMappingTTL - time.Duration(second)*time.Second) / b.interval)
		credit = min(credit, expiredCount+unusedCount)
		expiredCount += count
	}
	return credit
}
