package download

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/wire"
)

func listNoContacts(wire.Get) wire.Contacts { return nil }

func newUnknownHolder() *modelNode {
	return &modelNode{isHolder: true, uplinkRate: 10 * megabit, isUnknown: true}
}

func TestBusyNeighborDoesNotKeepTheSearchFromWidening(t *testing.T) {
	for _, retryAfter := range []time.Duration{200 * time.Millisecond, 5 * time.Second} {
		closest, holder := newNonHolders(20), newUnknownHolder()
		m := newModel(t, 50*megabit, append(closest, holder)...)
		for _, n := range closest {
			n.listContacts = func(get wire.Get) wire.Contacts {
				return m.listContacts(func(other *modelNode) bool { return other == holder && get.After != nil })
			}
		}
		closest[0].reject = func(wire.Get) *wire.Reject { return wire.NewBusy(retryAfter) }
		// The later fetches find the neighbor's path in a backoff.
		for range 10 {
			m.startFetch(m.addChunk(1000))
			m.runFor(250 * time.Millisecond)
		}
		m.finishWithin(5 * time.Second)
	}
}

func TestRejectionOfTheOnlyKnownPeerNamesCloserNodes(t *testing.T) {
	holder := newUnknownHolder()
	bootstrapPeer := &modelNode{listContacts: listNoContacts, reject: func(wire.Get) *wire.Reject {
		return &wire.Reject{Reason: wire.ReasonBusy, Closer: wire.Contacts{holder.contact}}
	}}
	m := newModel(t, 50*megabit, bootstrapPeer, holder)
	m.startFetch(m.addChunk(1000))
	m.finishWithin(time.Second)
}

func TestNotFoundPassesOverAtMostFourBusyNodes(t *testing.T) {
	for busyCount, expected := range map[int]error{1: ErrNotFound, 4: ErrNotFound, placement.ReplicaCount: ErrTimeout} {
		m := newModel(t, 50*megabit, newNonHolders(12)...)
		m.isAbsent = true
		for _, n := range m.nodes[:busyCount] {
			n.reject = rejectAsBusy
		}
		f := m.startFetch(m.addChunk(1000))
		m.runFor(time.Minute)
		if err := m.results[f].Err; !errors.Is(err, expected) {
			t.Errorf("%d busy nodes: error %v, expected %v", busyCount, err, expected)
		}
	}
}

func TestThrottledFetchFindsTheRelayOfTheLastHolder(t *testing.T) {
	nodes := []*modelNode{{isHolder: true, uplinkRate: 10 * megabit, isRelayed: true}}
	for range 4 {
		nodes = append(nodes, &modelNode{isHolder: true, isUnresponsive: true})
	}
	m := newModel(t, 50*megabit, slices.Concat(nodes, newNonHolders(15))...)
	m.engine.arePeersOverloaded = true
	request := m.addChunk(1000)
	request.Timeout = 10 * time.Second
	request.Providers = m.listContacts(func(n *modelNode) bool { return n.isHolder })
	m.startFetch(request)
	m.finishWithin(request.Timeout / 2)
}

// The voters deny an upload of the first release, which has no mark.
func TestSlowHoldersOfAnUnmarkedChunkPreventNotFound(t *testing.T) {
	for _, nonHolderCount := range []int{7, 15} {
		for _, busyCount := range []int{0, 4} {
			var holders []*modelNode
			for range placement.ReplicaCount {
				holders = append(holders, &modelNode{isHolder: true, uplinkRate: 10 * megabit, extraDelay: 6 * time.Second})
			}
			m := newModel(t, 50*megabit, append(newNonHolders(nonHolderCount), holders...)...)
			m.isAbsent = true
			for _, n := range m.nodes {
				n.listContacts = listNoContacts
			}
			for _, n := range holders[:busyCount] {
				n.reject, n.extraDelay = rejectAsBusy, 0
			}
			m.startFetch(m.addChunk(1000))
			m.finishWithin(15 * time.Second)
		}
	}
}

func TestNotFoundAwaitsTheFailureOfAllButFourStoppedNodes(t *testing.T) {
	for downCount, limit := range map[int]time.Duration{4: sessionTimeout / 2, 12: sessionTimeout * 3 / 2} {
		m := newModel(t, 50*megabit, newNonHolders(30)...)
		m.isAbsent = true
		for _, n := range m.nodes[:downCount] {
			n.isDown = true
		}
		f := m.startFetch(m.addChunk(1000))
		if elapsed := m.runFor(time.Minute); !errors.Is(m.results[f].Err, ErrNotFound) || elapsed > limit {
			t.Errorf("%d stopped nodes: error %v after %v, expected %v within %v", downCount, m.results[f].Err, elapsed, ErrNotFound, limit)
		}
	}
}

func TestNotFoundDespiteFiveBlockedRoutes(t *testing.T) {
	m := newModel(t, 50*megabit, newNonHolders(20)...)
	m.isAbsent = true
	for _, n := range m.nodes[:5] {
		n.isDown = true
	}
	m.nodes[5].listContacts = func(wire.Get) wire.Contacts { return m.listContacts(func(*modelNode) bool { return true }) }
	f := m.startFetch(m.addChunk(1000))
	m.runFor(time.Minute)
	if err := m.results[f].Err; !errors.Is(err, ErrNotFound) {
		t.Errorf("error %v, expected %v", err, ErrNotFound)
	}
}

func TestOnlyTheVotersDecideWhileTablesOfAnotherAddressFamilyAreDown(t *testing.T) {
	for isAbsent, expected := range map[bool]error{true: ErrNotFound, false: ErrTimeout} {
		m := newModel(t, 50*megabit, newNonHolders(10)...)
		m.isAbsent = isAbsent
		contacts := m.listContacts(func(*modelNode) bool { return true })
		for index, n := range m.nodes {
			n.listContacts = func(wire.Get) wire.Contacts { return contacts }
			if index >= 5 {
				n.isRelayed, n.isUnknown, n.isDown = true, true, true
				contacts[index] = wire.Contact{ID: n.contact.ID, Via: &m.nodes[0].contact}
			}
		}
		f := m.startFetch(m.addChunk(1000))
		m.runFor(time.Minute)
		if err := m.results[f].Err; !errors.Is(err, expected) {
			t.Errorf("isAbsent %t: error %v, expected %v", isAbsent, err, expected)
		}
	}
}
