package download

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// newPolicedDriver returns a reader whose policer has passed 1 MB at 100 Mbit/s, and then one block at 2 Mbit/s.
func newPolicedDriver() *linkDriver {
	d, p := newLinkDriver(20e6), &path{uplinkRate: 100 * megabit}
	d.chargedRate = 100 * megabit
	d.receiveTrain(p, 1e6, 100*megabit, 0)
	d.receiveTrain(p, chunk.BlockSize, 2*megabit, 49)
	return d
}

func TestEndOfABurstGivesThePolicersRateAtOnce(t *testing.T) {
	d := newPolicedDriver()
	assertRateWithin(t, "the expected rate", d.getRate(), 1.9*megabit, 2.1*megabit)
	d.outstandingBytes = 1e6
	if p := (&path{outstandingBytes: 1e6}); !d.needsNewLimit(p) {
		t.Error("a source with a backlog gets no limit")
	}
}

func TestLossLimitOutlastsThePauseAfterAnOverflow(t *testing.T) {
	d, p := newPolicedDriver(), new(path)
	d.demandBytes = 2e6
	d.receiveTrain(p, 2*chunk.BlockSize, 2*megabit, 49)
	d.current.lastAt += 2 * time.Second
	d.receiveTrain(p, 1500, 2*megabit, 60)
	assertRateWithin(t, "linkRate", d.lossLimiter.linkRate, 1.2*megabit, 2.1*megabit)
}

func TestFastTrainDuringAnOverflowRestoresTheCapacity(t *testing.T) {
	d := newPolicedDriver()
	d.receiveTrain(new(path), 2*chunk.BlockSize, 100*megabit, 0)
	assertRateWithin(t, "the expected rate", d.getRate(), 70*megabit, 100*megabit)
	if limit := d.getSenderLimit(new(path)); limit != 0 {
		t.Errorf("the limit of a source is %d bytes/s, expected none", limit)
	}
}

func TestFastTrainCountsAfterAFalseWitness(t *testing.T) {
	d := newPolicedDriver()
	d.sourceLoss.refutedAt = d.getTime()
	d.receiveTrain(new(path), 2*chunk.BlockSize, 100*megabit, 0)
	assertRateWithin(t, "the expected rate", d.getRate(), 70*megabit, 100*megabit)
}

func TestShortOutageKeepsTheCapacity(t *testing.T) {
	d := newLinkDriver(20e6)
	paths := []*path{{}, {}, {}, {}, {}, {}}
	d.receiveTrain(paths[0], 1e6, 200*megabit, 0)
	d.current.lastAt += 120 * time.Millisecond
	for _, p := range paths {
		d.receiveTrain(p, 1500, 200*megabit, 64)
	}
	d.receiveTrain(paths[0], chunk.BlockSize, 200*megabit, 0)
	assertRateWithin(t, "the expected rate", d.getRate(), 60*megabit, 200*megabit)
}

func TestRandomLossIsNoOverflow(t *testing.T) {
	for _, c := range []struct {
		lossRatio   float64
		burstLength int64
	}{{0.1, 1}, {0.005, 10}} {
		var meter overflowMeter
		var current arrivals
		random := rand.New(rand.NewPCG(1, 2))
		for range 20000 {
			for random.Float64() < c.lossRatio {
				current.missedCount += c.burstLength
			}
			current.packetCount++
			current.byteCount += 1500
			current.lastAt += time.Millisecond
			if meter.observeArrivals(current, false) {
				t.Fatalf("loss of %+v gave a sample at packet %d", c, current.packetCount)
			}
		}
	}
}

func TestLossyPathIsNoWitnessForTheTrainOfAnother(t *testing.T) {
	d, healthy, lossy := newPolicedDriver(), new(path), new(path)
	for range 2 * minWitnessPackets {
		d.receiveTrain(healthy, 1500, 100*megabit, 0)
		d.observePathLoss(d.getTime(), lossy, 1, 0)
		d.observePathLoss(d.getTime(), lossy, 3, 2)
	}
	if !lossy.witnessedAt.IsZero() || healthy.witnessedAt.IsZero() {
		t.Errorf("witnessedAt is %v for the lossy path and %v for the healthy one, expected only the latter to be set",
			lossy.witnessedAt, healthy.witnessedAt)
	}
}
