package download

import (
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

// addHint names nodes as the holders of request, as the answer to a manifest does.
func (m *model) addHint(request Request, nodes []*modelNode) {
	added := wire.HolderHint{KeyPrefix: wire.GetKeyPrefix(request.Key)}
	for _, n := range nodes {
		contact := n.contact
		contact.Replica = true // A false claim.
		added.Holders = append(added.Holders, contact)
	}
	m.engine.holderHints.addHints([]wire.HolderHint{added})
}

func TestFalseHolderHintsCostAFewRoundTrips(t *testing.T) {
	hinted := newNonHolders(3 * wire.MaxPredictedHolders)
	for _, n := range hinted {
		n.isUnknown = true
		n.isUnresponsive = true
	}
	m := newModel(t, 1000*megabit, append(hinted, newHolder(1000*megabit))...)
	request := m.addChunk(2 * chunk.BlockSize)
	m.addHint(request, hinted)
	m.startFetch(request)
	m.finishWithin(10 * testRoundTrip)
	if count := countRequests(hinted...); count != wire.MaxPredictedHolders {
		t.Errorf("%d requests to the hinted nodes, expected %d", count, wire.MaxPredictedHolders)
	}
}

func TestHolderHintIsNoEvidenceOfAChunk(t *testing.T) {
	nodes := newNonHolders(25)
	m := newModel(t, 1000*megabit, nodes...)
	m.isAbsent = true
	request := m.addChunk(chunk.MaxSize)
	m.addHint(request, nodes)
	f := m.startFetch(request)
	m.runFor(20 * testRoundTrip)
	if !f.locator.isNotFound {
		t.Errorf("the fetch has the result %v, expected not-found", m.results[f].Err)
	}
}

func TestPredictedHoldersAreAskedBeforeTheClosestNodes(t *testing.T) {
	holder := newUnknownHolder()
	d := newLocatorDriver(t, append(newNonHolders(20), holder)...)
	current := demand{statedSize: chunk.MaxSize, size: chunk.MaxSize, missingBytes: chunk.MaxSize, clock: progressClock{timeout: DefaultTimeout}}
	d.advance(d.model.now, current)
	first, probeCount := d.exchanges[0], len(d.exchanges)
	if first.get.ExpectedSize != chunk.MaxSize {
		t.Fatalf("the probe states a size of %d, expected %d", first.get.ExpectedSize, chunk.MaxSize)
	}
	d.removeExchange(first)
	d.receivePeers(d.model.now, first.source, &wire.Peers{Predicted: wire.Contacts{holder.contact}, Wide: true})
	d.advance(d.model.now, current)
	if added := d.exchanges[probeCount-1:]; len(added) != 1 || added[0].source.contact.ID != holder.contact.ID {
		t.Errorf("%d further probes, expected only one, to the predicted holder", len(added))
	}
}
