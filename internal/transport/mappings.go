package transport

import (
	"maps"
	"math"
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
	// maxGrowthStep bounds the idle time for which the burst grows at once.
	maxGrowthStep = 5 * time.Second
)

type mapping struct{ createdAt, expiresAt instant }

// mappingKey names one entry. Endpoint.ForgetDestinations starts a new generation.
type mappingKey struct {
	address    netip.AddrPort
	generation int
}

// mappingBudget models the entries that outbound sessions take in a router's NAT table. One dial is
// always allowed in each interval. Further ones are free while the entries would, with those, never
// exceed burst + streamMappingTTL / interval.
type mappingBudget struct {
	// baseRate and baseBurst are the limit for the smallest router. baseRate is 0 if there is no limit.
	baseRate  float64
	baseBurst int
	router    routerEstimate
	// interval is that of baseRate at the router's scale. extraBurst grows toward the same scale, and passes the base
	// limit only once the first entries expire. A table that is too small then still admits dials as others leave.
	interval   time.Duration
	extraBurst float64
	live       map[mappingKey]mapping
	generation int
	// credit is the number of entries beyond the burst that expire before paced dials need their room.
	credit   int
	dialedAt instant
	sweptAt  instant
}

func (b *mappingBudget) setLimit(rate float64, burst int, now instant) {
	if rate <= 0 {
		*b = mappingBudget{}
		return
	}
	b.baseRate = rate
	b.baseBurst = burst
	b.applyScale(now, 0)
	if b.live == nil {
		b.live = make(map[mappingKey]mapping)
	}
}

func (b *mappingBudget) isLimited() bool { return b.baseRate > 0 }

// applyScale lets the burst grow for elapsed, if the dials need that.
func (b *mappingBudget) applyScale(now instant, elapsed time.Duration) {
	scale := b.router.getScale(now)
	b.interval = getDuration(1, scale*b.baseRate)
	if b.countFree() < 2*b.getReserve() {
		growthRate := scale * b.baseRate
		if pacedCount := b.getBaseLimit() - float64(b.baseBurst); b.extraBurst < pacedCount {
			growthRate = min(growthRate, pacedCount/shortMappingTTL.Seconds())
		}
		b.extraBurst += growthRate * min(elapsed, maxGrowthStep).Seconds()
	}
	b.extraBurst = min(b.extraBurst, (scale-1)*float64(b.baseBurst))
}

// getBaseLimit returns the most entries that there can be at a scale of 1.
func (b *mappingBudget) getBaseLimit() float64 {
	return float64(b.baseBurst) + b.baseRate*streamMappingTTL.Seconds()
}

// getReserve returns the number of free entries that are kept for the dials that callers cannot do without.
func (b *mappingBudget) getReserve() int { return b.baseBurst / 3 }

// countFree returns the number of dials that need not wait for their interval.
func (b *mappingBudget) countFree() int {
	if !b.isLimited() {
		return math.MaxInt
	}
	return max(b.baseBurst+int(b.extraBurst)+b.credit-len(b.live), 0)
}

// getDeadline returns the earliest start of the next dial.
func (b *mappingBudget) getDeadline() instant {
	if b.countFree() > 0 {
		return 0
	}
	return b.dialedAt + b.interval
}

// getDelay returns the longest wait of a dial that follows queuedCount others.
func (b *mappingBudget) getDelay(queuedCount int, now instant) time.Duration {
	if freeCount := b.countFree(); freeCount > 0 {
		return time.Duration(max(queuedCount+1-freeCount, 0)) * b.interval
	}
	return max(b.getDeadline()-now, 0) + time.Duration(queuedCount)*b.interval
}

func (b *mappingBudget) recordDial(address netip.AddrPort, now instant) {
	b.dialedAt = now
	b.recordTraffic(address, now)
}

// recordDialOutcome takes whether a dial's first initiation was lost although the link was up.
func (b *mappingBudget) recordDialOutcome(isLost bool, now instant) {
	if b.isLimited() {
		b.router.recordDialOutcome(now, isLost, float64(len(b.live))/b.getBaseLimit())
	}
}

func (b *mappingBudget) recordTraffic(address netip.AddrPort, now instant) {
	if !b.isLimited() {
		return
	}
	key := mappingKey{address, b.generation}
	m := b.live[key]
	if now >= m.expiresAt {
		m.createdAt = now
	}
	m.expiresAt = now + shortMappingTTL
	if now-m.createdAt > minStreamDuration {
		m.expiresAt = now + streamMappingTTL
	}
	b.live[key] = m
}

// update removes the expired entries, and follows the router's scale. receivedBytes is the endpoint's total.
func (b *mappingBudget) update(now instant, receivedBytes int64) {
	if !b.isLimited() || now-b.sweptAt < mappingSweepInterval {
		return
	}
	elapsed := now - b.sweptAt
	b.sweptAt = now
	maps.DeleteFunc(b.live, func(_ mappingKey, m mapping) bool { return now >= m.expiresAt })
	b.router.sampleRate(now, receivedBytes)
	b.applyScale(now, elapsed)
	b.credit = b.computeCredit(now)
}

// computeCredit does not rely on the expiry of short flows, which may still become streams.
func (b *mappingBudget) computeCredit(now instant) int {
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
