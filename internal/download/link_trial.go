package download

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// trialBytes are enough for overflowMeter.isRefuted to reject a rate of up to minDirectRate.
	trialBlocks = 3
	trialBytes  = trialBlocks * chunk.BlockSize
	// A downlink that is as slow as estimated drops most of a trial, and as much again after one that it passes by chance.
	// Those bytes may be maxTrialShare of the remaining demand, for at most maxTrialCount consecutive trials.
	maxTrialShare, maxTrialCount = 0.08, 4
)

// linkTrials rations the trials, which test whether a low estimate is the downlink's or the sources'. A trial is a short range
// without a rate limit, on a path that has not overflowed. Under the limit, no path can show that the link is faster.
// journal/link-trials.md has the measurements.
type linkTrials struct {
	// count is that of the trials since the last refuted overflow, or the last pause of pathLossTTL.
	count int
	// nextAt is the earliest start of another trial.
	nextAt time.Time
}

func (t *linkTrials) getCount(now time.Time) int {
	if now.Sub(t.nextAt) > pathLossTTL {
		return 0
	}
	return t.count
}

// recordStart doubles the pause after each trial.
func (t *linkTrials) recordStart(now time.Time, latency time.Duration) {
	t.count = t.getCount(now) + 1
	t.nextAt = now.Add(latency << t.count)
}

func (d *downlink) hasTrialBudget(now time.Time) bool {
	count := d.sourceLoss.trials.getCount(now)
	return count < maxTrialCount && float64((count+2)*trialBytes) <= maxTrialShare*(d.getTotalDemand()-d.receivedBytes)
}

// getRestrictedRate returns the rate to which loss restricts the downlink, or +Inf if it does not.
func (d *downlink) getRestrictedRate() float64 {
	if !d.isRestrictedByLoss() {
		return math.Inf(1)
	}
	return min(d.capacity, cmp.Or(d.lossLimiter.linkRate, d.capacity))
}

func (p *path) isOnTrial() bool { return p.receivedBytes < p.trialEndBytes && !p.isLossy() }

// hasPassedTrial is true during the last block of a trial without excess loss.
func (p *path) hasPassedTrial() bool {
	return p.isOnTrial() && p.trialEndBytes-p.receivedBytes < chunk.BlockSize
}

// countSparePackets returns the packets of w beyond those that would make its losses random. It is negative for a lossy path.
func (w *lossWindow) countSparePackets() float64 {
	return w.packetCount - w.missedCount/maxRandomLossRatio
}

// isTrialConclusive reports whether a trial can refute rate. A policer saves up tokens for one latency before the trial arrives.
func isTrialConclusive(rate float64, latency time.Duration) bool {
	return rate < minDirectRate && rate*latency.Seconds() < trialBytes
}

// needsRelayedTrial reports whether a trial is possible, and a replica has no direct route for it.
func (f *fetch) needsRelayedTrial() bool {
	d := &f.engine.downlink
	if !isTrialConclusive(d.getRestrictedRate(), f.supply.roundTrip) || !d.hasTrialBudget(f.clock.tickedAt) {
		return false
	}
	return slices.ContainsFunc(f.replicas, func(id identity.NodeID) bool {
		return !slices.ContainsFunc(f.sources, func(s *source) bool { return s.contact.ID == id && !s.isRelayed() })
	})
}

// isTrialCandidate reports whether the limits that the other sources have caused may hide the speed of s.
func (f *fetch) isTrialCandidate(now time.Time, s *source) bool {
	d, p := &f.engine.downlink, s.path
	// The loss of a slow source shows only when a later packet arrives.
	isUnproven := s.isOverdue() && p.receivedBytes < trialBytes
	if !f.canServe(s) || s.rejectionCount > 0 || p.isOnTrial() || now.Sub(p.overflowedAt) < pathLossTTL || isUnproven && !s.isRelayed() {
		return false
	}
	rate := d.getRestrictedRate()
	if s.isRelayed() {
		rate = min(rate, f.supply.directRate)
	}
	if !isTrialConclusive(rate, p.getLatency()) {
		return false
	}
	if s.isRelayed() {
		return f.supply.level == supplyLimited && p.latestRate < minDirectRate && !f.isHot && !f.isRedundant(s)
	}
	return slices.ContainsFunc(f.sources, func(other *source) bool { return other.path.hasBeenFast })
}

// startTrial asks the candidate with the least loss for a trial, if one is due. It bypasses downlink.admitRequest, which
// the backlog of the slow sources would keep false.
func (f *fetch) startTrial(now time.Time) {
	d := &f.engine.downlink
	trials := &d.sourceLoss.trials
	if f.assembly == nil || d.jitter == minJitter || now.Before(trials.nextAt) || !d.hasTrialBudget(now) || d.isHeldByCap() {
		return
	}
	var best *source
	for _, s := range f.sources {
		if f.isTrialCandidate(now, s) && (best == nil || s.path.losses.countSparePackets() > best.path.losses.countSparePackets()) {
			best = s
		}
	}
	if best == nil {
		return
	}
	p, blocks := best.path, f.getUnrequested().subtract(best.damaged)
	if blocks.count() < trialBlocks {
		return
	}
	p.losses = lossWindow{}
	trials.recordStart(now, p.getLatency())
	p.trialEndBytes = p.receivedBytes + int64(p.outstandingBytes) + trialBytes
	for remainingCount := trialBlocks; remainingCount > 0; {
		first, count := blocks.findRun(remainingCount)
		f.openExchange(now, best, wire.Get{FirstBlock: uint16(first), BlockCount: uint16(count), Hashes: f.needsHashesFrom(best)})
		blocks = blocks.subtract(newBlockRange(first, count))
		remainingCount -= count
	}
}
