package download

import (
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

const (
	// minWitnessPackets is one block. At 50% loss, 1 path in 4,000 delivers that without a loss.
	minWitnessPackets = 12
	// witnessTTL is how long a witness's latest packets count as evidence.
	witnessTTL = 5 * time.Second
	// A false witness costs an overflow of the link. So a path is no witness for pathLossTTL after its
	// excess loss, and no path is for refutationTTL after that of a witness, unless the rate has collapsed.
	pathLossTTL, refutationTTL = 10 * time.Minute, time.Minute
	// From severeLossRatio on, a path's retransmissions alone give a send ratio of 1.5.
	severeLossRatio = 1.0 / 3
	// collapsedCapacity is below the rate of a link of 128 kbit/s.
	collapsedCapacity = 3 * minCapacity
)

// sourceLoss separates the loss of sources from that of the downlink, which is common to all paths. A witness
// is a path that delivers without excess loss while loss restricts the downlink. That ends the restriction, and
// the lossy paths' loss does not count. If the downlink was the cause, a witness then loses packets too.
type sourceLoss struct {
	// witnessedAt is the latest packet of a witness, and refutedAt the latest excess loss of one.
	witnessedAt, refutedAt time.Time
	// debt is the loss that witnesses have kept out of lossLimiter.excessCount, less what they have earned since.
	debt   float64
	trials linkTrials
}

// observePathLoss takes packetCount packets that were due on p, before observeArrivals sees them.
func (d *downlink) observePathLoss(now time.Time, p *path, packetCount, missedCount int64) {
	s := &d.sourceLoss
	p.losses.addPackets(packetCount, missedCount)
	p.cleanPacketCount += packetCount
	if missedCount > 0 {
		p.cleanPacketCount = 0
	}
	d.interval.pathCounts.add(p, packetCount, missedCount)
	if p.receivedBytes >= minTrainBytes {
		d.rampUp.observeTrain(p.uplinkRate) // A busy source sends whole blocks in turn.
	}
	// Such strong evidence counts from a path that has just lost packets, as after an outage, or just after a false witness.
	isCredible := now.Sub(s.refutedAt) >= refutationTTL || now.Sub(p.lossyAt) >= pathLossTTL
	// The refuting bytes may be those of another path. A lossy p would be a false witness, and bar the true one.
	if missedCount == 0 && p.cleanPacketCount >= minWitnessPackets && isCredible && d.overflow.isRefuted() {
		p.losses = lossWindow{}
		s.witnessedAt, p.witnessedAt = now, now
		s.debt = max(s.debt, d.lossLimiter.excessCount)
		s.trials.count = 0
		d.endLossRestriction(p)
		d.undoOverflow(now)
	}
	hasWitness := now.Sub(s.witnessedAt) < witnessTTL
	if p.isLossy() {
		p.lossyAt = now
		if p.losses.missedCount >= minSampleLosses {
			p.overflowedAt = now
		}
		if p.witnessedAt.After(s.refutedAt) && now.Sub(p.witnessedAt) < refutationTTL {
			d.lossLimiter.excessCount += s.debt
			*s = sourceLoss{refutedAt: now, trials: s.trials}
		} else if hasWitness {
			d.interval.excludedCount += missedCount
			s.debt += float64(missedCount)
		}
		return
	}
	// A trial counts after a refutation too, since a slow source whose loss showed late may have been the false witness.
	hasPassedTrial := p.hasPassedTrial()
	isWitness := p.losses.missedCount <= maxRandomLossRatio*(p.losses.packetCount-minWitnessPackets) && d.mayWitness(now, p)
	if !isWitness && !hasPassedTrial {
		return
	}
	switch isRestricted := d.isRestrictedByLoss(); {
	case isRestricted && (!hasWitness || hasPassedTrial):
		s.debt = max(d.lossLimiter.excessCount, 0)
		d.endLossRestriction(p)
	case isRestricted, !hasWitness:
		return // A restriction that began despite a witness lasts for witnessTTL.
	}
	s.debt = max(s.debt-toleratedLossRatio*float64(packetCount), 0)
	s.witnessedAt, p.witnessedAt = now, now
}

func (d *downlink) isRestrictedByLoss() bool { return d.lossLimiter.isActive() || d.jitter > maxJitter }

// isLossExplained reports whether there is evidence that the sources lose packets themselves.
func (d *downlink) isLossExplained(now time.Time) bool {
	return now.Sub(d.sourceOverloadedAt) < sourceOverloadTTL || now.Sub(d.sourceLoss.witnessedAt) < witnessTTL
}

func (d *downlink) mayWitness(now time.Time, p *path) bool {
	return now.Sub(p.lossyAt) >= pathLossTTL && (now.Sub(d.sourceLoss.refutedAt) >= refutationTTL || d.isCollapsed())
}

func (d *downlink) isCollapsed() bool {
	return d.capacity < collapsedCapacity || d.lossLimiter.isActive() && d.lossLimiter.linkRate < collapsedCapacity
}

// endLossRestriction lets the capacity grow again, from at least one block per latency of witness.
func (d *downlink) endLossRestriction(witness *path) {
	d.lossLimiter = lossLimiter{excessCount: min(d.lossLimiter.excessCount, 0)}
	d.losses = lossWindow{baseRatio: d.losses.baseRatio, heavyRatio: d.losses.heavyRatio}
	d.jitter, d.gain = maxJitter, 1
	d.capacity = max(d.capacity, chunk.BlockSize/witness.getLatency().Seconds())
}

func (p *path) isLossy() bool { return p.losses.exceedsRatio(maxRandomLossRatio) }

func (p *path) hasSevereLoss() bool {
	return p.isLossy() && p.losses.missedCount > severeLossRatio*p.losses.packetCount
}
