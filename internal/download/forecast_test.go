package download

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestOffersDeliverExactlyTheBlocksByTheFinishTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		offers, blockCount := make([]offer, 1+random.IntN(6)), 1+random.IntN(maxBlocks)
		for index := range offers {
			offers[index] = offer{delay: time.Duration(random.Int64N(1e9)), rate: megabit * math.Pow(1000, random.Float64())}
		}
		finishTime, deliveredCount := estimateFinishTime(offers, blockCount), 0.0
		for _, o := range offers {
			deliveredCount += o.countBlocks(finishTime)
		}
		if math.Abs(deliveredCount-float64(blockCount)) > 0.01 {
			t.Fatalf("%v deliver %.2f blocks in %v, expected %d", offers, deliveredCount, finishTime, blockCount)
		}
	}
	if finishTime := estimateFinishTime(nil, 1); finishTime != neverFinishes {
		t.Errorf("no offers finish in %v, expected %v", finishTime, neverFinishes)
	}
}

// newFastModel returns a reader that knows its link of 1 Gbit/s.
func newFastModel(t *testing.T, holders ...*modelNode) *model {
	m := newModel(t, 1000*megabit, holders...)
	m.engine.downlink.capacity = m.downlinkRate
	m.engine.downlink.congestedCount = 1
	return m
}

// startListedChunk starts a chunk whose holders are known.
func (m *model) startListedChunk() *fetch {
	request := m.addChunk(chunk.MaxSize)
	request.IsUnordered = true
	request.Providers = m.listContacts(func(n *modelNode) bool { return n.isHolder })
	return m.startFetch(request)
}

func TestSlowHolderThatAnswersFirstLeavesItsBlocksToPendingOnes(t *testing.T) {
	slow, fast := newHolder(10*megabit), newHolder(800*megabit)
	fast.contact.AlwaysOn = true
	fast.extraDelay = 10 * time.Millisecond
	m := newFastModel(t, slow, fast)
	m.engine.alwaysOnRate = fast.uplinkRate
	m.startListedChunk()
	m.finishWithin(time.Second)
	if maxBytes := 10 * chunk.BlockSize; slow.sentBytes > maxBytes {
		t.Errorf("the slow holder sent %d bytes, expected at most %d", slow.sentBytes, maxBytes)
	}
}

func TestRangesOfALaggingHolderAreHedgedEarly(t *testing.T) {
	for name, degrade := range map[string]func(*modelNode){
		"stalled disk":  func(n *modelNode) { n.isUnresponsive = true },
		"fallen uplink": func(n *modelNode) { n.actualRate = megabit },
	} {
		lagging, healthy := newHolder(200*megabit), newHolder(200*megabit)
		m := newFastModel(t, lagging, healthy)
		f := m.startListedChunk()
		m.runFor(testRoundTrip + tickInterval)
		degrade(lagging)
		m.finishWithin(time.Second)
		if trace := m.results[f].Trace; trace.Finish > 600*time.Millisecond || trace.DuplicateBytes > 2*chunk.BlockSize {
			t.Errorf("%s: the chunk took %v with %d duplicate bytes, expected at most 600 ms and 2 blocks", name, trace.Finish, trace.DuplicateBytes)
		}
	}
}

func TestSlowEndOfAFastResponseIsExpectedToLast(t *testing.T) {
	sentAt := time.Unix(1e9, 0)
	now := sentAt.Add(600 * time.Millisecond)
	x := exchange{
		source: &source{path: &path{roundTrip: 40 * time.Millisecond}}, size: chunk.MaxSize, isUrgent: true, isOverdue: true,
		sentAt: sentAt, dueAt: sentAt.Add(100 * time.Millisecond), progressAt: now, expectedBytes: 500_000, receivedBytes: 480_000,
	}
	if remainingTime, expected := x.estimateRemainingTime(now), now.Sub(x.dueAt); remainingTime < expected {
		t.Errorf("the remaining time is %v, expected at least the lateness of %v", remainingTime, expected)
	}
}

func TestOnlyARequestWithAnAlternativeStatesAMaxDelay(t *testing.T) {
	for holderCount := 1; holderCount <= 2; holderCount++ {
		holders := []*modelNode{newHolder(200 * megabit), newHolder(200 * megabit)}[:holderCount]
		m := newFastModel(t, holders...)
		m.startListedChunk()
		m.finishWithin(time.Second)
		hasMaxDelay := slices.ContainsFunc(holders[holderCount-1].requests, func(get wire.Get) bool { return get.MaxDelayMs > 0 })
		if hasMaxDelay != (holderCount > 1) {
			t.Errorf("with %d holders, hasMaxDelay is %t", holderCount, hasMaxDelay)
		}
	}
}

func TestSourceIsNotNegligibleForItsShareOfACongestedDownlink(t *testing.T) {
	m := newModel(t, 20*megabit, newHolder(100*megabit), newHolder(100*megabit))
	f := m.startFetch(m.addChunk(chunk.MaxSize))
	m.runFor(500 * time.Millisecond)
	m.engine.downlink.standingDelay = 2 * maxQueueDelay
	for rate, expected := range map[float64]bool{3 * megabit: false, 0.5 * megabit: true} {
		f.sources[0].path.rate = rate
		if actual := f.isNegligible(f.sources[0]); actual != expected {
			t.Errorf("isNegligible is %v at %v Mbit/s, expected %v", actual, rate/megabit, expected)
		}
	}
}

func TestLastBlockIsAssignedAlthoughSlowSourcesTogetherPrecedeTheFastest(t *testing.T) {
	m := newModel(t, 20*megabit, newHolder(10*megabit), newHolder(10*megabit), newHolder(10*megabit), newHolder(10*megabit))
	f := m.startFetch(m.addChunk(chunk.MaxSize))
	m.runFor(500 * time.Millisecond)
	for _, x := range slices.Clone(f.exchanges) {
		x.close()
	}
	for _, s := range f.sources {
		s.path.rate = megabit
	}
	fastest := f.sources[0]
	fastest.path.rate = 10 * megabit
	fastest.path.roundTrip = testRoundTrip + 25*time.Millisecond
	deadline := f.estimateSupplyTime(m.now, 1, nil)
	if delay := f.getOffer(m.now, fastest).delay; delay <= deadline {
		t.Fatalf("the delay of the fastest source is %v, expected more than the deadline %v", delay, deadline)
	}
	for _, s := range f.sources {
		if count := f.countTimelyBlocks(m.now, s, deadline); (count == 1) != (s == fastest) {
			t.Errorf("a source of %v Mbit/s may get %d blocks, expected 1 for the fastest and otherwise 0", s.path.rate/megabit, count)
		}
	}
}

func TestHolderWithoutRecordsLeavesBlocksToPredictedOnes(t *testing.T) {
	first, second := newHolder(400*megabit), newHolder(400*megabit)
	second.contact.AlwaysOn = true
	second.extraDelay = 10 * time.Millisecond
	first.listContacts = func(wire.Get) wire.Contacts { return nil }
	m := newFastModel(t, first, second)
	m.engine.alwaysOnRate = second.uplinkRate
	request := m.addChunk(chunk.MaxSize)
	request.IsUnordered = true
	m.addHint(request, m.nodes)
	m.startFetch(request)
	m.finishWithin(time.Second)
	if minBytes := chunk.MaxSize / 4; second.sentBytes < minBytes {
		t.Errorf("the second holder sent %d bytes, expected at least %d", second.sentBytes, minBytes)
	}
}
