package download

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// ChoosePathCache returns the node whose contact has Cache set.
func (m *model) ChoosePathCache(identity.NodeID, *rand.Rand) (wire.Contact, bool) {
	for _, n := range m.nodes {
		if n.contact.Cache {
			return n.contact, true
		}
	}
	return wire.Contact{}, false
}

func (m *model) startRootFetch() *fetch {
	request := m.addChunk(8 << 10)
	request.Size = UnknownSize
	return m.startFetch(request)
}

func TestFetchInACrowdsQueueFindsANewCopy(t *testing.T) {
	holder, lateCopy := newHolder(100*megabit), &modelNode{uplinkRate: 100 * megabit}
	holder.actualRate = 0.1 * megabit
	m := newModel(t, 50*megabit, holder, lateCopy)
	m.startFile(1, true)
	m.runFor(time.Second)
	lateCopy.isHolder = true
	m.finishWithin(2200 * time.Millisecond)
}

func TestPathCacheServesARootInOneRoundTripWithoutItsHolders(t *testing.T) {
	pathCache := newHolder(100 * megabit)
	m := newModel(t, 50*megabit, pathCache, &modelNode{isHolder: true, isUnresponsive: true})
	pathCache.contact.Cache = true
	pathCache.contact.Weight = 0 // The lookup then omits it.
	m.startRootFetch()
	m.finishWithin(testRoundTrip + tickInterval)
}

func TestRootFetchDoesNotWaitForTheProbeThatAskedForTheBody(t *testing.T) {
	m := newModel(t, 50*megabit, newHolder(100*megabit), newHolder(100*megabit))
	f := m.startRootFetch()
	m.nodes[f.exchanges[0].source.contact.ID[0]-1].isUnresponsive = true
	m.finishWithin(2*testRoundTrip + tickInterval)
}

func TestFastOldHoldersCauseOneRequestForACopy(t *testing.T) {
	target := new(modelNode)
	target.contact.Version = 3
	m := newModel(t, 50*megabit, newHolder(100*megabit), target)
	m.startFile(1, true)
	m.finishWithin(2 * time.Second)
	if count := len(slices.DeleteFunc(target.requests, func(get wire.Get) bool { return !get.CopyRequested })); count != 1 {
		t.Errorf("%d requests for a copy, expected 1", count)
	}
}

func TestRootsOfOneStreamEachStateOneBlock(t *testing.T) {
	m := newModel(t, 50*megabit, newHolder(100*megabit))
	for index := range 5 {
		if statedBytes := m.startRootFetch().exchanges[0].get.RemainingBytes; statedBytes != chunk.BlockSize {
			t.Errorf("root %d states %d remaining bytes, expected %d", index, statedBytes, chunk.BlockSize)
		}
	}
}
