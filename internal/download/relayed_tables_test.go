package download

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// findHolderInFarthestTable lets only the farthest of tableCount tables of another address family have a record.
func findHolderInFarthestTable(t *testing.T, tableCount int) error {
	const relayCount = 6
	m := newModel(t, 50*megabit, newNonHolders(relayCount+tableCount)...)
	request, holderID := m.addChunk(1000), identity.NodeID{1, 2, 3}
	tables := slices.SortedFunc(slices.Values(m.nodes[relayCount:]), func(a, b *modelNode) int {
		return routing.CompareDistance(identity.NodeID(request.Key), a.contact.ID, b.contact.ID)
	})
	var contacts wire.Contacts
	for _, table := range tables {
		table.isRelayed, table.isUnknown = true, true
		contacts = append(contacts, wire.Contact{ID: table.contact.ID, Via: &m.nodes[0].contact})
	}
	m.nodes[0].listContacts = func(get wire.Get) wire.Contacts {
		first := 1 + slices.IndexFunc(contacts, func(listed wire.Contact) bool { return get.After != nil && listed.ID == *get.After })
		return contacts[first:min(first+routing.NeighborhoodSize, len(contacts))]
	}
	farthest := tables[tableCount-1]
	farthest.listContacts = func(wire.Get) wire.Contacts { return wire.Contacts{{ID: holderID, Replica: true}} }
	f := m.startFetch(request)
	m.runFor(5 * time.Second)
	if !slices.Contains(f.replicas, holderID) {
		return fmt.Errorf("the holder is unknown after %d requests to its table", countRequests(farthest))
	}
	return nil
}

func TestFetchOfASavedChunkReadsTheTablesOfAnotherAddressFamily(t *testing.T) {
	for _, tableCount := range []int{1, routing.NeighborhoodSize} {
		if err := findHolderInFarthestTable(t, tableCount); err != nil {
			t.Errorf("tableCount %d: %v", tableCount, err)
		}
	}
}

func TestFetchReadsRecordsThatSpilledInAnotherAddressFamily(t *testing.T) {
	for _, tableCount := range []int{routing.NeighborhoodSize + 1, lookup.MaxWidth} {
		if err := findHolderInFarthestTable(t, tableCount); err != nil {
			t.Errorf("tableCount %d: %v", tableCount, err)
		}
	}
}
