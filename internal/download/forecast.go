package download

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

const (
	// neverFinishes is the finishing time of bytes that no source offers.
	neverFinishes = time.Hour
	// The last block of a range often needs a retransmission, which may need another. From a bandwidth-delay
	// product of minRepairedBytes on, repair rows usually save one of those rounds.
	retransmissionRounds, minRepairedBytes = 2, 1 << 20
	// A source that is negligibleFactor times slower than another shortens a fetch by far less than one of its
	// blocks can be late, so it must finish negligibleLead earlier.
	negligibleFactor, negligibleLead = 16, 400 * time.Millisecond
	// pendingShare of its likely rate is expected of a holder that has yet to answer its probe, up to maxPendingAge.
	// A probe is overdue earlier, since the RTT of a new peer is a guess.
	pendingShare, maxPendingAge = 0.75, 350 * time.Millisecond
	// A source that rejects or lags is expected back after minRecoveryTime, or twice as long as it has sent no block.
	minRecoveryTime = 300 * time.Millisecond
	// A range is rounded up to what its source sends in minRangeDuration, but at most to maxRoundedBlocks. No
	// forecast is more exact, and each range has its own request and repair rows.
	minRangeDuration, maxRoundedBlocks = 12 * time.Millisecond, 8
)

// offer is what one source can add to a fetch: rate bytes a second, after delay.
type offer struct {
	delay time.Duration
	rate  float64
}

func (o offer) countBlocks(limit time.Duration) float64 {
	return o.rate * max(limit-o.delay, 0).Seconds() / chunk.BlockSize
}

func (o offer) estimateBlockTime() time.Duration { return o.delay + toDuration(chunk.BlockSize/o.rate) }

// estimateFinishTime returns the least time in which offers can deliver blockCount blocks, which is when all
// that take part end together. It sorts offers.
func estimateFinishTime(offers []offer, blockCount int) time.Duration {
	slices.SortFunc(offers, func(a, b offer) int { return cmp.Compare(a.delay, b.delay) })
	finishTime, rate, byteCount := neverFinishes, 0.0, float64(blockCount*chunk.BlockSize)
	for _, o := range offers {
		if o.delay >= finishTime {
			break
		}
		rate += o.rate
		byteCount += o.rate * o.delay.Seconds()
		finishTime = toDuration(byteCount / rate)
	}
	return finishTime
}

// estimateRetransmissionTime returns how long a range on p may take after its last byte was first sent.
func (e *engine) estimateRetransmissionTime(p *path) time.Duration {
	if e.downlink.getRate()*p.roundTrip.Seconds() > minRepairedBytes {
		return (retransmissionRounds - 1) * p.roundTrip
	}
	return retransmissionRounds * p.roundTrip
}

// getOffer allows for the backoff and the backlog of s, and for the other fetches that share its path.
func (f *fetch) getOffer(now time.Time, s *source) offer {
	p := s.path
	delay := p.estimateDelay(now, 0) + max(p.retryAt.Sub(now), 0) + f.engine.estimateRetransmissionTime(p)
	if f.isNegligible(s) {
		delay += negligibleLead
	}
	shareCount := max(len(p.waiting.streams), 1)
	if f.request.IsUnordered && p.contendingStream == f.stream.id {
		shareCount = max(shareCount, p.contenderCount)
	}
	rate := p.rate
	if p.uplinkRate > 0 {
		rate = min(rate, 1.25*p.uplinkRate) // A queue that empties makes a sample too high.
	}
	return offer{delay: delay, rate: min(rate/float64(shareCount), f.engine.downlink.getRate())}
}

func (f *fetch) isNegligible(s *source) bool {
	// Behind a congested downlink no source can reach its offered rate. Against that rate, every source but the
	// busiest could be negligible, and would get no request that corrects its own.
	if d := &f.engine.downlink; d.isCongested() && d.getRate() <= negligibleFactor*s.path.rate {
		return false
	}
	return slices.ContainsFunc(f.sources, func(other *source) bool {
		return max(other.path.rate, other.path.getOfferedRate()) > negligibleFactor*s.path.rate && other != s && f.canServe(other) && other.damaged.isEmpty() && f.mayUse(other)
	})
}

// isDependable reports whether a forecast may count on s.
func (f *fetch) isDependable(s *source) bool {
	return f.isServing(s) && s.damaged.isEmpty() && !f.isLagging(s) && f.mayUse(s)
}

// getPendingOffer returns what the expected holder of an open probe will probably offer. Without it the first
// holder to answer, however slow, would get a whole window.
func (f *fetch) getPendingOffer(now time.Time, probe *exchange) offer {
	e, s := f.engine, probe.source
	age, rate := now.Sub(probe.sentAt), s.path.rate
	if s.path.lastSeenAt.IsZero() && s.contact.AlwaysOn {
		rate = max(rate, e.alwaysOnRate)
	}
	roundTrip := max(s.path.roundTrip, age)
	return offer{delay: 2*roundTrip - age + e.estimateRetransmissionTime(s.path), rate: pendingShare * min(rate, e.downlink.getRate())}
}

// estimateSupplyTime returns how long the sources of f, but for excluded, need for blockCount more blocks.
func (f *fetch) estimateSupplyTime(now time.Time, blockCount int, excluded *source) time.Duration {
	offers := make([]offer, 0, maxSourceCount)
	for _, s := range f.sources {
		switch {
		case s == excluded || !f.canServe(s):
		case f.isDependable(s):
			offers = append(offers, f.getOffer(now, s))
		case s.damaged.isEmpty() && !s.isRelayed() && !f.isHot:
			silentTime := min(now.Sub(s.path.deliveredAt), now.Sub(f.trace.Start))
			delay := s.path.roundTrip + max(minRecoveryTime, 2*silentTime)
			offers = append(offers, offer{delay: delay, rate: pendingShare * s.path.rate})
		}
	}
	for _, x := range f.exchanges {
		isPending := x.source.state == sourceProbing && f.locator.isExpectedHolder(x.source) && (!x.isOverdue || now.Sub(x.sentAt) < maxPendingAge)
		if isPending && !x.source.isRelayed() && !f.isHot { // The sources of a hot chunk mostly redirect.
			offers = append(offers, f.getPendingOffer(now, x))
		}
	}
	return estimateFinishTime(offers, blockCount)
}

// getStalledBlocks returns the requested blocks that other sources will probably have to deliver.
func (f *fetch) getStalledBlocks() (blocks blockSet) {
	for _, x := range f.exchanges {
		if x.isStalled() {
			blocks = blocks.union(x.getBlocks())
		}
	}
	return blocks.intersect(f.assembly.getMissing())
}

// isStalled reports whether most of the body of x is missing, and late.
func (x *exchange) isStalled() bool { return x.lagTime > 0 || x.isOverdue && x.needsSample }

// countTimelyBlocks returns how many blocks s can deliver within deadline. Less than a block counts as one
// unless another source would deliver it sooner, so the fastest never waits.
func (f *fetch) countTimelyBlocks(now time.Time, s *source, deadline time.Duration) int {
	own := f.getOffer(now, s)
	if count := own.countBlocks(deadline); count >= 1 {
		minCount := min(own.rate*minRangeDuration.Seconds()/chunk.BlockSize, maxRoundedBlocks)
		return int(math.Ceil(min(max(count, minCount), maxBlocks)))
	}
	isFaster := func(other *source) bool {
		return f.isDependable(other) && f.getOffer(now, other).estimateBlockTime() < own.estimateBlockTime()
	}
	// Slower sources can set a deadline before own.delay together, and each of them leaves the block to s. So s
	// waits only if the deadline is that of pending or recovering sources.
	startsInTime := func(other *source) bool { return f.isDependable(other) && f.getOffer(now, other).delay <= deadline }
	isLate := own.delay > deadline && !slices.ContainsFunc(f.sources, startsInTime)
	if isLate || slices.ContainsFunc(f.sources, isFaster) {
		return 0
	}
	return 1
}

// estimateRemainingTime returns how long f will take if the downlink has room for it.
func (f *fetch) estimateRemainingTime(now time.Time) (remainingTime time.Duration) {
	if f.trace.FirstHolder == 0 {
		return 3 * f.engine.host.roundTrip
	}
	// The doubtful blocks come from their present sources or from the others, whichever is sooner.
	doubtful, doubtfulTime := f.assembly.getMissing(), time.Duration(0)
	for _, x := range f.exchanges {
		switch {
		case x.expectedBytes == 0:
		case x.isStalled():
			doubtfulTime = max(doubtfulTime, x.estimateRemainingTime(now))
		default:
			remainingTime = max(remainingTime, x.estimateRemainingTime(now))
			doubtful = doubtful.subtract(x.getBlocks())
		}
	}
	if doubtful.isEmpty() {
		return remainingTime
	}
	if unrequested := f.getUnrequested(); !unrequested.isEmpty() {
		doubtfulTime = max(doubtfulTime, f.estimateSupplyTime(now, unrequested.count(), nil))
	}
	return max(remainingTime, min(doubtfulTime, f.estimateSupplyTime(now, doubtful.count(), nil)))
}

// updateForecast sets the slackTime of each fetch: the time that the downlink needs anyway, or else the chunks
// before it, which in an unordered stream are all others.
func (s *stream) updateForecast(now time.Time) {
	s.countContenders()
	defer s.reportStragglers(now)
	var slowest *fetch
	var longestTime, secondLongestTime time.Duration
	for _, f := range s.fetches {
		f.slackTime = max(f.getDueTime(), longestTime)
		if f.phase != phaseRunning {
			continue
		}
		f.markLaggingRanges(now)
		if len(s.fetches) == 1 {
			return
		}
		// A fetch that takes longer than stallThreshold will get other sources, or parity.
		if remainingTime := f.estimateRemainingTime(now); remainingTime < stallThreshold {
			secondLongestTime = max(secondLongestTime, min(longestTime, remainingTime))
			if remainingTime > longestTime {
				slowest = f
				longestTime = remainingTime
			}
		}
	}
	for _, f := range s.fetches {
		switch {
		case !f.request.IsUnordered:
		case f == slowest:
			f.slackTime = max(f.getDueTime(), secondLongestTime)
		default:
			f.slackTime = max(f.getDueTime(), longestTime)
		}
	}
}

// countContenders sets path.contenderCount for the paths of s.
func (s *stream) countContenders() {
	for _, f := range s.fetches {
		for _, source := range f.sources {
			source.path.contendingStream = s.id
			source.path.contenderCount = 0
		}
	}
	for _, f := range s.fetches {
		if !f.request.IsUnordered || f.assembly == nil || f.getUnrequested().isEmpty() {
			continue
		}
		for _, source := range f.sources {
			if source.state == sourceConfirmed {
				source.path.contenderCount++
			}
		}
	}
}
