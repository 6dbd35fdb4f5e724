package hotkey

import (
	"cmp"
	"math"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

// journal/hot-copies.md has the measurements behind these constants.
const (
	// rateWindow averages rates, and popularityWindow the number of readers.
	rateWindow       = 500 * time.Millisecond
	popularityWindow = 20 * time.Second
	// copyTime is about how long a copy takes, from its offer until readers have found it.
	copyTime = time.Second
	// capacityMargin is the supply that a unit of demand needs, since readers spread unevenly.
	capacityMargin = 1.25
	// A copy costs as many bytes as a reader, so readersPerCopy bounds the overhead of copies.
	readersPerCopy = 5
	// A crowd has minCrowdArrivals readers in rateWindow, or minCrowdWaitingCount that wait at once.
	minCrowdArrivals, minCrowdWaitingCount = 4, 3
	// maxSourceRate is the most that one source counts for: 8 chunks a second.
	// A crowd thus never depends on one node's claim, CPU or survival.
	maxSourceRate = 8 * chunk.MaxSize
	// Copies of a small chunk cost next to nothing, and with more of them readers find one nearby.
	maxSmallSourceRate = 128 * chunk.BlockSize
)

// decayingSum weights each addend by exp(-age/window).
type decayingSum struct {
	sum       float64
	updatedAt time.Time
}

func (s decayingSum) getSum(now time.Time, window time.Duration) float64 {
	return s.sum * math.Exp(-float64(now.Sub(s.updatedAt))/float64(window))
}

func (s *decayingSum) add(now time.Time, window time.Duration, addend float64) {
	*s = decayingSum{sum: s.getSum(now, window) + addend, updatedAt: now}
}

// demand measures the readers of one chunk. What a source sends says nothing about those that it
// cannot serve, so demand is the rate at which readers arrive times the bytes that each needs.
type demand struct {
	// These sum the arrivals over rateWindow and over popularityWindow. A reader of a short range counts
	// as that part of a reader.
	recentCount, readerCount decayingSum
}

// getReadSize is at least a block, which costs about as much as the handshake and the headers of a read.
func getReadSize(size int) float64 { return float64(max(size, chunk.BlockSize)) }

func (d *demand) addArrival(now time.Time, get *wire.Get, size int) {
	neededBytes := min(uint64(size), cmp.Or(get.RemainingBytes, chunk.MaxSize))
	share := getReadSize(int(neededBytes)) / getReadSize(size)
	d.recentCount.add(now, rateWindow, share)
	d.readerCount.add(now, popularityWindow, share)
}

// getRate returns bytes per second. While waitingCount readers wait for this node, it is at least what
// would serve them within maxServingTime, even if no more arrive.
func (d *demand) getRate(now time.Time, size int, waitingCount float64) float64 {
	waitingCount = min(waitingCount, d.readerCount.getSum(now, popularityWindow))
	return getReadSize(size) * max(d.recentCount.getSum(now, rateWindow)/rateWindow.Seconds(), waitingCount/maxServingTime.Seconds())
}

// countAffordableCopies returns how many copies the readers justify: the recent ones, and those that
// will arrive while a copy is made. One arrival alone is no evidence of a rate.
func (d *demand) countAffordableCopies(now time.Time) int {
	expectedCount := max(d.recentCount.getSum(now, rateWindow)-1, 0) * float64(copyTime/rateWindow)
	return int((d.readerCount.getSum(now, popularityWindow) + expectedCount) / readersPerCopy)
}

// isCrowd reports whether the readers delay each other. A single fast reader also congests an uplink, and would
// lose its repair rows and hedges on every chunk that is merely popular. waitingCount is that of getRate.
func (d *demand) isCrowd(now time.Time, waitingCount float64) bool {
	return d.recentCount.getSum(now, rateWindow) >= minCrowdArrivals || waitingCount >= minCrowdWaitingCount
}

// planCopies is the replication rule. candidateRates are the rates that other nodes can give to the
// chunk, in order of preference. It returns how many of them must have a copy to cancel the deficit,
// and whether they do.
func planCopies(demandRate, ownRate float64, candidateRates []float64, maxCount int) (copyCount int, isCovered bool) {
	deficit := capacityMargin*demandRate - min(ownRate, maxSourceRate)
	for deficit > 0 && copyCount < min(maxCount, len(candidateRates)) {
		deficit -= min(candidateRates[copyCount], maxSourceRate)
		copyCount++
	}
	return copyCount, deficit <= 0
}
