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

func (l *locator) findRelayedTable(id identity.NodeID) int {
	return slices.IndexFunc(l.relayedTables, func(table relayedTable) bool { return table.id == id })
}

// addRelayedTables keeps the 20 closest. In an answer to GET, only they and providers are attached.
// A table is dropped only once every relay that has listed it answers without it.
func (l *locator) addRelayedTables(relay identity.NodeID, contacts wire.Contacts) {
	for index, table := range l.relayedTables {
		if !slices.ContainsFunc(contacts, func(listed wire.Contact) bool { return listed.ID == table.id }) {
			l.relayedTables[index].routes = slices.DeleteFunc(table.routes, func(route wire.Contact) bool { return route.Via.ID == relay })
		}
	}
	l.relayedTables = slices.DeleteFunc(l.relayedTables, func(table relayedTable) bool { return len(table.routes) == 0 })
	for _, contact := range contacts {
		if contact.Via == nil || contact.Replica || contact.Cache {
			continue
		}
		if index := l.findRelayedTable(contact.ID); index < 0 {
			l.relayedTables = append(l.relayedTables, relayedTable{id: contact.ID, routes: []wire.Contact{contact}})
		} else if table := &l.relayedTables[index]; !slices.ContainsFunc(table.routes, func(route wire.Contact) bool { return route.Via.ID == contact.Via.ID }) {
			table.routes = append(table.routes, contact)
		}
	}
	slices.SortFunc(l.relayedTables, func(a, b relayedTable) int {
		return routing.CompareDistance(identity.NodeID(l.key), a.id, b.id)
	})
	l.relayedTables = l.relayedTables[:min(len(l.relayedTables), routing.NeighborhoodSize)]
}

// probeRelayedTables asks the tables that have not answered.
func (l *locator) probeRelayedTables(now time.Time) {
	for _, table := range l.relayedTables {
		if table.isRead {
			continue
		}
		if s := l.ensureSource(table.routes[0]); s.state != sourceProbing && now.Sub(s.failedAt) > maxRestartDelay && l.mayProbe(now, s) {
			l.sendProbe(now, s)
		}
	}
}

// receiveRelayedTable takes only the holders' IDs, because their routes are those of the relay.
func (l *locator) receiveRelayedTable(now time.Time, id identity.NodeID, contacts wire.Contacts) {
	index := l.findRelayedTable(id)
	if index < 0 {
		return
	}
	l.relayedTables[index].isRead = true
	for _, contact := range contacts {
		if contact.Replica && contact.ID != l.network.self {
			l.addReplica(now, contact.ID)
		}
	}
}
