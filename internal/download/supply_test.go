package download

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

func TestCrashedHoldersDoNotInterruptARelayedOne(t *testing.T) {
	const relayedRate = 10 * megabit
	nodes := append(newNonHolders(3), &modelNode{isHolder: true, isRelayed: true, isUnknown: true, uplinkRate: relayedRate})
	for range 4 {
		nodes = append(nodes, &modelNode{isHolder: true, isDown: true})
	}
	m := newModel(t, 1000*megabit, nodes...)
	request, isLate := m.addChunk(chunk.MaxSize), false
	request.IsUnordered = true
	request.OnLate = func() { isLate = true }
	m.engine.downlink.capacity = m.downlinkRate
	m.startFetch(request)
	if m.runFor(2 * time.Second); !isLate {
		t.Error("OnLate has not run after 2 s")
	}
	m.finishWithin(toDuration(chunk.MaxSize / relayedRate))
}

func TestHolderIsDialedAgainWhileRouteSearchesAwaitDeadNodes(t *testing.T) {
	holder := newHolder(100 * megabit)
	holder.isDown = true
	nodes := append(newNonHolders(3), holder)
	// Dead nodes keep the lookup from settling. Its restart would also dial the holder again.
	for range 20 {
		nodes = append(nodes, &modelNode{isDown: true})
	}
	m := newModel(t, 50*megabit, nodes...)
	m.routeSearchDelay = time.Minute
	m.startFetch(m.addChunk(10_000))
	m.runFor(12 * time.Second)
	holder.isDown = false
	m.finishWithin(sessionTimeout + 2*stallThreshold)
}
