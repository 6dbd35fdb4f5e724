package download

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// startRestrictedFetch returns a fetch of one chunk whose first source has overflowed, and has restricted the downlink to rate.
func startRestrictedFetch(t *testing.T, rate float64) (m *model, f *fetch, healthy *source) {
	m = newModel(t, 50*megabit, newHolder(100*megabit), newHolder(100*megabit))
	f = m.startFile(1, true)[0]
	m.runFor(3 * testRoundTrip)
	d := &m.engine.downlink
	d.observePathLoss(m.now, f.findSource(m.nodes[0].contact).path, lossWindowPackets, lossWindowPackets/2)
	d.capacity, d.lossLimiter.linkRate, d.jitter = rate, rate, maxPolicerBurst
	return m, f, f.findSource(m.nodes[1].contact)
}

func TestTrialExemptsOnlyTheSourceWithoutLoss(t *testing.T) {
	m, f, healthy := startRestrictedFetch(t, megabit)
	outstandingBytes := healthy.path.outstandingBytes
	f.startTrial(m.now)
	if addedBytes := healthy.path.outstandingBytes - outstandingBytes; addedBytes != trialBytes {
		t.Errorf("the trial requested %d bytes, expected %d", addedBytes, trialBytes)
	}
	for _, s := range f.sources {
		if limit := m.engine.downlink.getSenderLimit(s.path); (limit == 0) != (s == healthy) {
			t.Errorf("source %v has a limit of %d bytes/s, expected 0 only for %v", s.contact.ID, limit, healthy.contact.ID)
		}
	}
}

func TestNoTrialIfAPolicerCouldSaveUpItsBytes(t *testing.T) {
	m, f, healthy := startRestrictedFetch(t, megabit)
	healthy.path.roundTrip = 600 * time.Millisecond
	if f.startTrial(m.now); healthy.path.isOnTrial() {
		t.Error("a trial has started at 1 Mbit/s and an RTT of 600 ms")
	}
}

func TestTrialsTakeABoundedShareOfTheDemand(t *testing.T) {
	for demandBytes, expectedCount := range map[float64]int{1e6: 0, 3e6: 3, 1e9: maxTrialCount} {
		d := newLinkDriver(demandBytes)
		trials := &d.sourceLoss.trials
		for d.hasTrialBudget(d.getTime()) {
			trials.recordStart(d.getTime(), testRoundTrip)
		}
		if trials.count != expectedCount {
			t.Errorf("a demand of %.0f bytes allows %d trials, expected %d", demandBytes, trials.count, expectedCount)
		}
		if count := trials.getCount(d.getTime().Add(2 * pathLossTTL)); count != 0 {
			t.Errorf("%d trials count after %v, expected 0", count, 2*pathLossTTL)
		}
	}
}

func TestTrialWithoutLossCountsAfterAFalseWitness(t *testing.T) {
	r, _ := newRestrictedReader(t)
	r.sourceLoss.refutedAt = r.getTime()
	r.lossLimiter.linkRate, r.capacity = megabit, megabit
	p := &path{trialEndBytes: trialBytes, receivedBytes: trialBytes - chunk.BlockSize/2}
	r.observePathLoss(r.getTime(), p, 3*minWitnessPackets, 0)
	r.assertLimit(t, false)
}

func TestRangesOfASlowSourceAreCanceledOnlyBesideAProvenOne(t *testing.T) {
	for _, isProven := range []bool{false, true} {
		m := newModel(t, 50*megabit, newHolder(100*megabit), newHolder(100*megabit))
		f := m.startFile(1, true)[0]
		m.runFor(4 * testRoundTrip)
		slow, fast := f.findSource(m.nodes[0].contact), f.findSource(m.nodes[1].contact)
		slow.path.rate = slowSourceRate / 4
		if !isProven {
			fast.path.latestRate = 0
		}
		for _, x := range f.exchanges {
			if x.source == slow {
				x.overdueAt = slow.path.lastSeenAt.Add(-tickInterval)
				x.setOverdue(true)
			}
		}
		if f.cancelSlowRanges(m.now); (slow.openCount == 0) != isProven {
			t.Errorf("with isProven %t the slow source has %d open requests", isProven, slow.openCount)
		}
	}
}
