package hotkey

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestPlanCopiesCancelsTheDeficit(t *testing.T) {
	equalRates := slices.Repeat([]float64{1e6}, 20)
	for name, test := range map[string]struct {
		demandRate, ownRate     float64
		candidateRates          []float64
		maxCount, expectedCount int
		isCovered               bool
	}{
		"own uplink suffices":  {4e6, 5e6, equalRates, 20, 0, true},
		"slow candidates":      {8e6, 2e6, equalRates, 20, 8, true},
		"one fast candidate":   {8e6, 2e6, []float64{20e6, 1e6}, 20, 1, true},
		"few readers":          {8e6, 2e6, equalRates, 3, 3, false},
		"few candidates":       {8e6, 2e6, equalRates[:2], 20, 2, false},
		"exaggerated rate":     {2 * maxSourceRate, 0, []float64{1e12, 1e12, 1e12, 1e12}, 20, 3, true},
		"no candidates at all": {8e6, 2e6, nil, 20, 0, false},
		"no demand, no uplink": {0, 0, equalRates, 20, 0, true},
	} {
		count, isCovered := planCopies(test.demandRate, test.ownRate, test.candidateRates, test.maxCount)
		if count != test.expectedCount || isCovered != test.isCovered {
			t.Errorf("%s: planCopies = %d, %v, expected %d, %v", name, count, isCovered, test.expectedCount, test.isCovered)
		}
	}
}

func TestDemandIsArrivalsTimesNeededBytes(t *testing.T) {
	const arrivalRate = 100
	for remainingBytes, neededBytes := range map[uint64]float64{0: chunk.MaxSize, 1 << 30: chunk.MaxSize, 1 << 20: 1 << 20, 100: chunk.BlockSize} {
		var d demand
		now := time.Unix(0, 0)
		for range 100 * arrivalRate {
			now = now.Add(time.Second / arrivalRate)
			d.addArrival(now, &wire.Get{RemainingBytes: remainingBytes}, chunk.MaxSize)
		}
		if rate := d.getRate(now, chunk.MaxSize, 0); math.Abs(rate/(arrivalRate*neededBytes)-1) > 0.02 {
			t.Errorf("RemainingBytes %d: the demand is %.0f bytes/s, expected %.0f", remainingBytes, rate, arrivalRate*neededBytes)
		}
		copiedBytes, readBytes := float64(d.countAffordableCopies(now)*chunk.MaxSize), arrivalRate*neededBytes*(popularityWindow+copyTime).Seconds()
		if copiedBytes == 0 || copiedBytes > 1.01*readBytes/readersPerCopy {
			t.Errorf("RemainingBytes %d: %.0f bytes of copies are affordable for %.0f bytes read", remainingBytes, copiedBytes, readBytes)
		}
		if later := now.Add(5 * time.Minute); d.countAffordableCopies(later) != 0 || d.getRate(later, chunk.MaxSize, 0) > 1 {
			t.Errorf("RemainingBytes %d: the demand outlasts its readers", remainingBytes)
		}
	}
}

func TestFirstCopyNeedsFewerReadersAtAHighArrivalRate(t *testing.T) {
	for interval, expectedCount := range map[time.Duration]int{0: 3, 100 * time.Millisecond: 3, time.Second: 6} {
		var d demand
		now, readerCount := time.Unix(0, 0), 0
		for ; d.countAffordableCopies(now) == 0; readerCount++ {
			now = now.Add(interval)
			d.addArrival(now, &wire.Get{}, chunk.MaxSize)
		}
		if readerCount != expectedCount {
			t.Errorf("at an interval of %v the first copy follows %d readers, expected %d", interval, readerCount, expectedCount)
		}
	}
}

func TestPopularChunkIsNoCrowdUntilItsReadersOverlap(t *testing.T) {
	for name, test := range map[string]struct {
		interval     time.Duration
		waitingCount float64
		isCrowd      bool
	}{
		"a reader a second":      {time.Second, 1, false},
		"twenty a second":        {50 * time.Millisecond, 1, true},
		"several wait at a time": {time.Second, 5, true},
	} {
		var d demand
		now := time.Unix(1e9, 0)
		for range 20 {
			now = now.Add(test.interval)
			d.addArrival(now, &wire.Get{}, chunk.MaxSize)
		}
		if isCrowd := d.isCrowd(now, test.waitingCount); isCrowd != test.isCrowd || d.countAffordableCopies(now) == 0 {
			t.Errorf("%s: isCrowd is %t with %d affordable copies, expected %t with some", name, isCrowd, d.countAffordableCopies(now), test.isCrowd)
		}
	}
}
