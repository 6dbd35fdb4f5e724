package download

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/transport"
)

func newHolders(count int) (nodes []*modelNode) {
	for range count {
		nodes = append(nodes, newHolder(100*megabit))
	}
	return nodes
}

func TestSourcesOfAFetchFallWithTheFreeNATEntries(t *testing.T) {
	for freeCount, expected := range map[int]int{500: 5, 120: 3, 10: 1, -maxQueuedDials: 0} {
		m := newModel(t, 1000*megabit, newHolders(5)...)
		m.engine.dials.DialBudget = transport.DialBudget{FreeCount: freeCount, ReserveCount: 200}
		m.startFetch(m.addChunk(chunk.MaxSize))
		if len(m.open) != expected {
			t.Errorf("%d probes with %d free entries, expected %d", len(m.open), freeCount, expected)
		}
	}
}

func TestWaitForADialDoesNotCountTowardTheTimeout(t *testing.T) {
	m := newModel(t, 1000*megabit, newHolders(5)...)
	m.engine.dials.DialBudget = transport.DialBudget{FreeCount: -maxQueuedDials, ReserveCount: 200}
	f := m.startFetch(m.addChunk(chunk.BlockSize))
	m.runFor(5 * DefaultTimeout)
	if cause := f.findTimeoutCause(); cause != CauseDialLimit || len(m.open) > 0 {
		t.Errorf("the cause is %q with %d requests, expected %q and 0", cause, len(m.open), CauseDialLimit)
	}
	m.engine.dials.FreeCount = 0
	m.finishWithin(time.Second)
}

func TestNextDialGoesToANewStream(t *testing.T) {
	m := newModel(t, 1000*megabit, newHolders(5)...)
	m.engine.dials.DialBudget = transport.DialBudget{FreeCount: -maxQueuedDials, ReserveCount: 200}
	m.startFile(8, true)
	request := m.addChunk(chunk.BlockSize)
	request.Stream = 1
	lookup := m.startFetch(request)
	m.engine.dials.FreeCount++
	m.runFor(tickInterval)
	if lookup.trace.RequestCount != 1 || m.engine.dials.FreeCount != -maxQueuedDials {
		t.Errorf("the new stream has %d requests and FreeCount is %d, expected 1 and %d", lookup.trace.RequestCount, m.engine.dials.FreeCount, -maxQueuedDials)
	}
}

func TestLongDownloadLeavesNATEntriesToItsLaterChunks(t *testing.T) {
	allowance := dialAllowance{transport.DialBudget{FreeCount: 600, ReserveCount: 200}}
	if allowance.isScarceFor(50) || !allowance.isScarceFor(250) {
		t.Error("600 free entries must suffice for 50 following chunks, and not for 250")
	}
	if limit := allowance.getSourceLimit(250, 0); limit != 2 {
		t.Errorf("a limit of %d sources, expected 2", limit)
	}
}

func TestOverdueRangeDoesNotTakeAScarceNATEntry(t *testing.T) {
	d := newLocatorDriver(t, newHolders(2)...)
	d.network.dials.DialBudget = transport.DialBudget{ReserveCount: 200}
	late := d.ensureSource(d.model.nodes[0].contact)
	late.state = sourceConfirmed
	late.hasDelivered = true
	late.overdueCount = 1
	for stallTime, expected := range map[time.Duration]bool{testRoundTrip: false, time.Second: true} {
		d.demand.clock.stallTime = stallTime
		if mayDial := d.mayDial(d.model.now, d.model.nodes[1].contact); mayDial != expected {
			t.Errorf("mayDial is %t after a stall of %v, expected %t", mayDial, stallTime, expected)
		}
	}
}
