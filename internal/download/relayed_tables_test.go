package download

import (
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestFetchOfASavedChunkReadsTheTablesOfAnotherAddressFamily(t *testing.T) {
	m := newModel(t, 50*megabit, newNonHolders(7)...)
	table, holderID := m.nodes[6], identity.NodeID{1, 2, 3}
	table.isRelayed, table.isUnknown = true, true
	table.listContacts = func(wire.Get) wire.Contacts { return wire.Contacts{{ID: holderID, Replica: true}} }
	m.nodes[0].listContacts = func(wire.Get) wire.Contacts { return wire.Contacts{{ID: table.contact.ID, Via: &m.nodes[0].contact}} }
	f := m.startFetch(m.addChunk(1000))
	m.runFor(5 * time.Second)
	if !slices.Contains(f.replicas, holderID) {
		t.Errorf("the holder is unknown after %d requests to its table", countRequests(table))
	}
}
