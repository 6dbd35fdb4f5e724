package download

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// relayedTable is a node near the key that a search cannot ask, because it has only another address family.
type relayedTable struct {
	id identity.NodeID
	// routes has one contact for each relay whose last answer lists the table.
	routes []wire.Contact
	isRead bool
}

func (f *fetch) findRelayedTable(id identity.NodeID) int {
	return slices.IndexFunc(f.relayedTables, func(table relayedTable) bool { return table.id == id })
}

// addRelayedTables keeps the 20 closest. In an answer to GET, only they and providers are attached.
// A table is dropped only once every relay that has listed it answers without it.
func (f *fetch) addRelayedTables(relay identity.NodeID, contacts wire.Contacts) {
	for index, table := range f.relayedTables {
		if !slices.ContainsFunc(contacts, func(listed wire.Contact) bool { return listed.ID == table.id }) {
			f.relayedTables[index].routes = slices.DeleteFunc(table.routes, func(route wire.Contact) bool { return route.Via.ID == relay })
		}
	}
	f.relayedTables = slices.DeleteFunc(f.relayedTables, func(table relayedTable) bool { return len(table.routes) == 0 })
	for _, contact := range contacts {
		if contact.Via == nil || contact.Replica || contact.Cache {
			continue
		}
		if index := f.findRelayedTable(contact.ID); index < 0 {
			f.relayedTables = append(f.relayedTables, relayedTable{id: contact.ID, routes: []wire.Contact{contact}})
		} else if table := &f.relayedTables[index]; !slices.ContainsFunc(table.routes, func(route wire.Contact) bool { return route.Via.ID == contact.Via.ID }) {
			table.routes = append(table.routes, contact)
		}
	}
	slices.SortFunc(f.relayedTables, func(a, b relayedTable) int {
		return routing.CompareDistance(identity.NodeID(f.request.Key), a.id, b.id)
	})
	f.relayedTables = f.relayedTables[:min(len(f.relayedTables), routing.NeighborhoodSize)]
}

// probeRelayedTables asks the tables that have not answered.
func (f *fetch) probeRelayedTables(now time.Time) {
	for _, table := range f.relayedTables {
		if table.isRead {
			continue
		}
		if s := f.ensureSource(table.routes[0]); s.state != sourceProbing && now.Sub(s.failedAt) > maxRestartDelay && f.mayProbe(now, s) {
			f.sendProbe(now, s)
		}
	}
}

// receiveRelayedTable takes only the holders' IDs, because their routes are those of the relay.
func (f *fetch) receiveRelayedTable(now time.Time, id identity.NodeID, contacts wire.Contacts) {
	index := f.findRelayedTable(id)
	if index < 0 {
		return
	}
	f.relayedTables[index].isRead = true
	for _, contact := range contacts {
		if contact.Replica && contact.ID != f.engine.self {
			f.addReplica(now, contact.ID)
		}
	}
}
