package files

// This file decides how far a sequential reader is read ahead. It gets what it would consume in a few fetch
// latencies if it never had to wait. If the memory does not suffice for all, each gets the same time at its
// present rate. journal/read-ahead.md has the alternatives.

import (
	"math"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

const (
	// minReadAhead is what a stream may hold whatever the memory.
	minReadAhead = 4 * chunk.BlockSize
	// readAheadGrowth is the read-ahead as a multiple of the bytes that were read in sequence, so a reader that
	// soon seeks again wastes little.
	readAheadGrowth = 8
	// The horizon, which is the read-ahead in time, is horizonLatencies times the fetch latency, within these limits.
	// It has to cover the lookup of a chunk whose first holders do not answer.
	horizonLatencies       = 16
	minHorizon, maxHorizon = 500 * time.Millisecond, 10 * time.Second
	// A reader that is faster than its sources gets stripedReadAhead, which keeps the holders of many chunks busy, or
	// pipelineLatencies times the bandwidth-delay product if that is more.
	stripedReadAhead  = 64 << 20
	pipelineLatencies = 3
	// While more than crowdedWaitCount streams wait for data, each reads at most crowdedHorizon ahead. Larger
	// ranges would not arrive faster, but at longer intervals.
	crowdedWaitCount = 16
	crowdedHorizon   = 2 * time.Second

	// A reader that has declared its end is first assumed to take assumedRate, in bytes a second.
	assumedRate = 125e6
	// maxStartDebt bounds the bytes that were requested on that assumption and have not been read, for all streams together.
	// The debt also decays with startDebtDecayTime, and by one in startRefundDivisor of the bytes that anyone reads.
	maxStartDebt       = 8 * chunk.MaxSize
	startDebtDecayTime = 5 * time.Minute
	startRefundDivisor = 32

	// rateDecayTime is the time constant of the measured rates.
	rateDecayTime = 250 * time.Millisecond
)

// decayingSum is a sum whose terms decay exponentially. All calls for one sum pass the same decayTime.
type decayingSum struct {
	value     float64
	updatedAt time.Time
}

// add returns the new sum, which is never negative.
func (s *decayingSum) add(now time.Time, term float64, decayTime time.Duration) float64 {
	if now.After(s.updatedAt) {
		s.value *= math.Exp(-now.Sub(s.updatedAt).Seconds() / decayTime.Seconds())
		s.updatedAt = now
	}
	s.value = max(s.value+term, 0)
	return s.value
}

// readRate measures one sequential reader.
type readRate struct {
	totalBytes int64
	// The next three are decaying sums. busySeconds leaves out the time in which the reader waited for data.
	recentBytes, elapsedSeconds, busySeconds float64
	recordedAt                               time.Time
}

// record adds the bytes that were read since the last call, for which the reader has waited for waitTime.
func (r *readRate) record(now time.Time, byteCount int64, waitTime time.Duration) {
	elapsed := now.Sub(r.recordedAt)
	decay := math.Exp(-elapsed.Seconds() / rateDecayTime.Seconds())
	r.totalBytes += byteCount
	r.recentBytes = r.recentBytes*decay + float64(byteCount)
	r.elapsedSeconds = r.elapsedSeconds*decay + elapsed.Seconds()
	r.busySeconds = r.busySeconds*decay + max(elapsed-waitTime, 0).Seconds()
	r.recordedAt = now
}

// extrapolateBytes returns what a reader that took seconds for the recent bytes would read in duration.
func (r *readRate) extrapolateBytes(seconds float64, duration time.Duration) float64 {
	if seconds == 0 {
		return math.Inf(1)
	}
	return r.recentBytes / seconds * duration.Seconds()
}

// extrapolateSustainedBytes includes the reader's waits, and is not misled by one burst.
func (r *readRate) extrapolateSustainedBytes(duration time.Duration) float64 {
	return r.extrapolateBytes(max(r.elapsedSeconds, rateDecayTime.Seconds()), duration)
}

// computeDemand returns the read-ahead that the reader can use. It starts at initialBytes, and grows once
// unprovenBytes have been read.
func (r *readRate) computeDemand(latency time.Duration, initialBytes, unprovenBytes int64) int64 {
	demand := float64(initialBytes + readAheadGrowth*max(r.totalBytes-unprovenBytes, 0))
	if r.totalBytes > 0 {
		horizon := min(max(horizonLatencies*latency, minHorizon), maxHorizon)
		pipelineBytes := r.extrapolateBytes(r.elapsedSeconds, pipelineLatencies*latency)
		demand = min(demand, r.extrapolateBytes(r.busySeconds, horizon), max(stripedReadAhead, pipelineBytes))
	}
	return int64(demand)
}

// getLatency returns the typical duration of a small fetch.
func (m *Memory) getLatency() time.Duration { return time.Duration(m.latency.Load()) }

func (m *Memory) recordFetch(size int, fetchTime time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.fetchedBytes.add(time.Now(), float64(size), fetchDecayTime)
	if size > firstRangeSize {
		return
	}
	if previous := m.getLatency(); previous > 0 {
		fetchTime = previous + (fetchTime-previous)/8
	}
	m.latency.Store(int64(fetchTime))
}

// getStreamBudgetLocked returns how far the reserved bytes may grow through read-ahead.
func (m *Memory) getStreamBudgetLocked() int {
	return m.getContentLimitLocked()/4*3 - m.evictableManifests.weight
}

// isUnderPressure reports whether streams are limited to their shares.
func (m *Memory) isUnderPressure() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.reservedBytes > m.getStreamBudgetLocked()/2
}

// hasStreamCapacity reports whether a stream may pin size more bytes.
func (m *Memory) hasStreamCapacity(size int) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.reservedBytes+size <= m.getStreamBudgetLocked()
}

// recordRead adds byteCount to the rate of all readers. startBytes of them were taken with takeStartCredit.
func (m *Memory) recordRead(now time.Time, byteCount, startBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.recentBytes.add(now, float64(byteCount), rateDecayTime)
	m.startDebt.add(now, -float64(startBytes+byteCount/startRefundDivisor), startDebtDecayTime)
}

// computeRateShareLocked returns the reader's fraction of all recent bytes.
func (m *Memory) computeRateShareLocked(rate *readRate) float64 {
	return min(rate.extrapolateSustainedBytes(rateDecayTime)/max(m.recentBytes.add(rate.recordedAt, 0, rateDecayTime), 1), 1)
}

// computeAllowance returns the most that a stream may hold, which now holds ownBytes.
func (m *Memory) computeAllowance(rate *readRate, ownBytes int64) int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	budget, otherBytes := float64(m.getStreamBudgetLocked()), float64(int64(m.reservedBytes)-ownBytes)
	sharedBytes := max(budget/float64(m.windowCount+1)-float64(m.streamCount*minReadAhead), 0)
	// While half of the budget is unused, a stream need not keep to its share.
	allowance := minReadAhead + sharedBytes*m.computeRateShareLocked(rate) + max(budget/2-otherBytes, 0)/2
	if m.waitCount.Load() > crowdedWaitCount {
		allowance = min(allowance, minReadAhead+rate.extrapolateSustainedBytes(crowdedHorizon))
	}
	return int64(min(allowance, budget-otherBytes))
}

// computePrefetchAllowance returns how far a traversal may be prefetched. Its segments wait in the cache, where they
// age together with those that are being read, in the half that popular segments cannot take.
func (m *Memory) computePrefetchAllowance(rate *readRate) int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	cacheBytes := float64(m.getContentLimitLocked() - m.reservedBytes)
	if m.reservedBytes <= m.getStreamBudgetLocked()/2 {
		cacheBytes = float64(m.limit) / 3 * 2
	}
	cacheBytes = max(min(cacheBytes, float64(m.cacheLimit)), 1)
	// Other readers' bytes evict the prefetch only if they amount to the cache before it is read.
	share := max(m.computeRateShareLocked(rate), min(rate.extrapolateBytes(rate.elapsedSeconds, minHorizon)/cacheBytes, 1))
	return int64(cacheBytes / 4 * share)
}

// takeStartCredit returns how many of size bytes a stream may request before its reader's rate is known.
func (m *Memory) takeStartCredit(now time.Time, size int64) int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	available := maxStartDebt - m.startDebt.add(now, 0, startDebtDecayTime)
	credit := max(min(float64(size), assumedRate*(pipelineLatencies*m.getLatency()).Seconds(), available), 0)
	m.startDebt.add(now, credit, startDebtDecayTime)
	return int64(credit)
}
