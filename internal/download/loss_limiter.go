package download

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// The reader may lose toleratedLossRatio packets for each one that arrives. It may lose that share
	// of its remaining demand in advance, but for the last reservedDemand bytes.
	toleratedLossRatio = 0.13
	reservedDemand     = 3 << 20
	// The balance is bounded, in packets, so that neither a good nor a bad past counts for long.
	maxLossCredit, maxLossDebt = 2000, 6000
	// For sourceOverloadTTL after a rejection without a load report, or a report of minOverloadFlowCount other readers, no loss counts.
	minOverloadFlowCount, sourceOverloadTTL = 2, 5 * time.Second
	// minLossDebt is more than chance explains.
	minLossDebt = 16

	// A limited reader requests safeRateShare of the link's rate. If under overrunShare arrives amid
	// loss, that rate is too high.
	safeRateShare, overrunShare = 0.8, 0.6
	// A measured rate keeps the limit at measuredRateShare of it. It may be wrong, so each sample with loss above
	// maxBaseRatio multiplies that by measuredRateDecay.
	measuredRateShare, measuredRateDecay = 0.85, 0.8
	// minSenderShare of that rate is the least limit of a source.
	minSenderShare = 0.05
	// Loss above maxBaseRatio always counts as excess.
	maxBaseRatio = 0.15
	// A sample lasts for a latency, and until it has samplePackets or maxSampleDuration.
	samplePackets     = 32
	maxSampleDuration = 2 * time.Second
	// After loss, the rate holds for one sample per debtPerHold packets of debt, up to maxHoldCount. Each further
	// sample without excess loss raises it: by firstRateStep, and then by rateStepGain times the previous step.
	debtPerHold, maxHoldCount   = 5, 30
	firstRateStep, rateStepGain = 0.05, 1.5
	// A policer saves up a burst meanwhile, which misleads a probe, so there the hold may last policerHoldTime.
	policerHoldTime = 20 * time.Second
	// The assumed rate rises only up to maxProbeGain times what arrives.
	maxProbeGain = 1.5
)

// lossLimiter keeps the downlink below its rate while more packets have been lost than the limit on the
// send ratio has room for. The downlink's estimator seeks a full link, which a policer or a short
// queue gives only with steady loss. Rates are in payload bytes per second.
type lossLimiter struct {
	// excessCount is the cumulative number of lost packets above toleratedLossRatio.
	excessCount float64
	// linkRate is the assumed rate of the link, or 0 while there is no limit. Loss resets it to provenRate,
	// the most that two samples in a row have had. So loss at any rate does not lower it again and again.
	linkRate, provenRate, previousRate float64
	// floorRate is the rate of the first sample with excess loss, or of the latest below overrunShare. Loss above
	// maxBaseRatio lowers provenRate only that far, because it may be random.
	floorRate float64
	// measuredRate is the least linkRate. The samples after an overflow are far below the link's rate.
	measuredRate float64
	// baseRatio is the loss outside of probes.
	baseRatio float64
	// cleanCount counts the samples since the last with excess loss. A probe starts after holdCount.
	cleanCount, holdCount int
	sample                lossSample
}

// lossSample sums consecutive intervals.
type lossSample struct {
	lossWindow
	byteCount float64
	duration  time.Duration
}

func (l *lossLimiter) isActive() bool { return l.linkRate > 0 }

// observeSourceLoad takes the state of a path after its load report. An overloaded source loses packets
// at its own uplink, and a limit that this caused would outlast the overload.
func (d *downlink) observeSourceLoad(now time.Time, p *path) {
	// A rejection with a report may be due to this reader's own backlog.
	if p.isRejecting && p.uplinkRate == 0 || p.flowCount >= minOverloadFlowCount {
		d.sourceOverloadedAt = now
		d.lossLimiter = lossLimiter{excessCount: min(d.lossLimiter.excessCount, 0)}
	}
}

// updateLossLimit takes an interval in which packetCount packets were due, and byteCount payload bytes arrived.
// A rate between arrival times would overstate a policer, whose packets arrive in bursts.
func (d *downlink) updateLossLimit(now time.Time, packetCount, missedCount int64, byteCount float64, elapsed time.Duration) {
	if now.Sub(d.sourceOverloadedAt) < sourceOverloadTTL+elapsed {
		return
	}
	l, sample := &d.lossLimiter, &d.lossLimiter.sample
	l.excessCount += float64(missedCount) - toleratedLossRatio*float64(packetCount-max(missedCount, 0))
	l.excessCount = min(max(l.excessCount, -maxLossCredit), maxLossDebt)
	advanceBytes := toleratedLossRatio * max(d.getTotalDemand()-d.receivedBytes-reservedDemand, 0)
	debt := l.excessCount - min(advanceBytes/fullPacketSize, maxLossDebt/2)
	rate := byteCount / elapsed.Seconds()
	switch {
	case debt <= 0, !l.isActive() && debt < minLossDebt:
		if l.isActive() {
			d.lowerCapacity(l.linkRate) // It may still be that of a policer's burst.
		}
		*l = lossLimiter{excessCount: l.excessCount}
		return
	case !l.isActive():
		// A policer passes a few packets at any rate.
		credibility := min(float64(packetCount-missedCount)/samplePackets, 1)
		l.linkRate = max(credibility*rate, d.previousRate, minCapacity)
		l.linkRate = cmp.Or(d.getMeasuredRate(), l.linkRate)
		l.measuredRate = measuredRateShare * d.getMeasuredRate()
		l.baseRatio = d.losses.baseRatio
		return
	}
	d.jitter = max(d.jitter, maxJitter) // Without congestion, every burst would raise the capacity.
	sample.packetCount += float64(packetCount)
	sample.missedCount += float64(missedCount)
	sample.byteCount += byteCount
	sample.duration += elapsed
	isFull := sample.packetCount-sample.missedCount >= samplePackets || sample.duration >= maxSampleDuration
	if isFull && sample.duration.Seconds() >= d.getLatency() {
		holdLimit := maxHoldCount
		if !d.hasQueue() {
			holdLimit = max(holdLimit, int(policerHoldTime/sample.duration))
		}
		l.endSample(min(int(debt/debtPerHold), holdLimit))
	}
	l.linkRate = max(l.linkRate, l.measuredRate)
	// A link with a queue passes no bursts, so its rate is known, and a lower one is that of a source.
	if d.hasQueue() {
		l.linkRate = max(l.linkRate, slices.Max(d.provenRates[:]))
	}
}

// lowerLinkRate does not wait for a sample, which would lose a window per latency.
func (l *lossLimiter) lowerLinkRate(rate float64) {
	l.linkRate = min(l.linkRate, rate)
	l.provenRate = min(l.provenRate, rate)
	l.measuredRate = min(l.measuredRate, rate)
}

func (d *downlink) lowerCapacity(rate float64) {
	d.capacity = min(d.capacity, rate)
	for index := range d.provenRates {
		d.provenRates[index] = min(d.provenRates[index], rate)
	}
}

func (l *lossLimiter) endSample(holdCount int) {
	sample := l.sample
	l.sample = lossSample{}
	rate := max(sample.byteCount/sample.duration.Seconds(), minCapacity)
	isProbing := l.linkRate > l.provenRate && l.cleanCount > l.holdCount
	l.provenRate = max(l.provenRate, min(rate, l.previousRate))
	l.previousRate = rate
	isLossy := sample.exceedsRatio(l.baseRatio)
	if !isProbing {
		l.baseRatio += (min(max(sample.missedCount, 0)/sample.packetCount, maxBaseRatio) - l.baseRatio) / 8
	}
	if isLossy {
		l.floorRate = cmp.Or(l.floorRate, rate)
		if l.provenRate == 0 || rate < overrunShare*l.provenRate {
			l.provenRate, l.floorRate = rate, rate
		} else if sample.exceedsRatio(maxBaseRatio) {
			// A policer's burst may have raised provenRate, and the loss would then last.
			l.provenRate = min(l.provenRate, max(rate, l.floorRate))
		}
		if sample.exceedsRatio(maxBaseRatio) {
			l.measuredRate *= measuredRateDecay
		}
		l.holdCount = holdCount
		l.linkRate = l.provenRate
		l.cleanCount = 0
		return
	}
	if l.cleanCount >= l.holdCount {
		step := min(firstRateStep*math.Pow(rateStepGain, float64(l.cleanCount-l.holdCount)), 1)
		l.linkRate = max(min(l.linkRate*(1+step), maxProbeGain*rate), l.linkRate)
	}
	l.cleanCount++
}
