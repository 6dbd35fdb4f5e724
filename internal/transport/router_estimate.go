package transport

import (
	"math/bits"
	"time"
)

// journal/dial-budget.md has the measurements behind these constants.
const (
	// The smallest known NAT table, of 1,024 entries, is in routers that forward at most baseRouterRate bytes a second.
	baseRouterRate = 100e6 / 8
	// maxBudgetScale keeps a client below half of the 16,384 entries of OpenWrt.
	maxBudgetScale = 8
	// peakRateTTL is how long a rate counts, since the host may move to another router.
	peakRateTTL = 30 * time.Minute

	// The table counts as full once overflowLossCount of the last 32 dials have lost their first initiation. Packet
	// loss and a crash of a fifth of the peers together cause a third of that.
	overflowLossCount = 24
	overflowTTL       = time.Hour
)

// routerEstimate infers how many times the entries of the smallest NAT table a router can keep: in proportion to the
// rate that it has forwarded, unless its table has overflowed.
type routerEstimate struct {
	sampledBytes int64
	sampledAt    instant
	peakRate     float64
	peakAt       instant

	// losses has one bit for each of the latest dials.
	losses uint32
	// overflowScale bounds the scale until overflowEndAt.
	overflowScale float64
	overflowEndAt instant
}

// sampleRate takes the total of received bytes.
func (r *routerEstimate) sampleRate(now instant, receivedBytes int64) {
	rate := float64(receivedBytes-r.sampledBytes) / (now - r.sampledAt).Seconds()
	r.sampledBytes = receivedBytes
	r.sampledAt = now
	if now-r.peakAt > peakRateTTL {
		r.peakRate /= 2
		r.peakAt = now
	}
	if rate >= r.peakRate {
		r.peakRate = rate
		r.peakAt = now
	}
}

// recordDialOutcome takes the outcome of a first initiation, while the live entries are usedScale times the smallest table.
func (r *routerEstimate) recordDialOutcome(now instant, isLost bool, usedScale float64) {
	r.losses <<= 1
	if isLost {
		r.losses |= 1
	}
	// Losses within the smallest table have another cause.
	if bits.OnesCount32(r.losses) < overflowLossCount || usedScale < 1 {
		return
	}
	r.overflowScale = min(usedScale/2, r.getScale(now))
	r.overflowEndAt = now + overflowTTL
	r.losses = 0
}

func (r *routerEstimate) getScale(now instant) float64 {
	scale := min(r.peakRate/baseRouterRate, maxBudgetScale)
	if now < r.overflowEndAt {
		scale = min(scale, r.overflowScale)
	}
	return max(scale, 1)
}
