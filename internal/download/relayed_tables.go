package download

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// relayedTable is a node near the key that a search cannot ask, because it has only another address family.
type relayedTable struct {
	id identity.NodeID
	// routes has one contact for each relay that has listed the table. They take turns.
	routes     []wire.Contact
	probeCount int
	isRead     bool
}

// relayedSearch is the search among those nodes. Like lookup.Search, it widens by one neighborhood at a time.
type relayedSearch struct {
	// tables are the lookup.MaxWidth closest, closest first.
	tables         []relayedTable
	extensionCount int
}

func (r *relayedSearch) findTable(id identity.NodeID) int {
	return slices.IndexFunc(r.tables, func(table relayedTable) bool { return table.id == id })
}

func (r *relayedSearch) getWidth() int { return (1 + r.extensionCount) * routing.NeighborhoodSize }

// addTables takes an answer to GET, in which only such tables and providers are attached.
func (r *relayedSearch) addTables(target identity.NodeID, contacts wire.Contacts) {
	for _, contact := range contacts {
		if contact.Via == nil || contact.Replica || contact.Cache {
			continue
		}
		index := r.findTable(contact.ID)
		if index < 0 {
			index = len(r.tables)
			r.tables = append(r.tables, relayedTable{id: contact.ID})
		}
		table := &r.tables[index]
		isKnown := slices.ContainsFunc(table.routes, func(route wire.Contact) bool { return route.Via.ID == contact.Via.ID })
		if !isKnown && len(table.routes) < maxRouteCount {
			table.routes = append(table.routes, contact)
		}
	}
	slices.SortFunc(r.tables, func(a, b relayedTable) int { return routing.CompareDistance(target, a.id, b.id) })
	r.tables = r.tables[:min(len(r.tables), lookup.MaxWidth)]
}

// probeRelayedTables asks the tables that have not answered. Once each has had its chance, it asks a relay for the next
// ones, over which the records may have spilled.
func (l *locator) probeRelayedTables(now time.Time) {
	r := &l.relayedSearch
	window, isSettled := r.tables[:min(len(r.tables), r.getWidth())], true
	for index := range window {
		if table := &window[index]; !table.isRead && !l.probeRelayedTable(now, table) {
			isSettled = false
		}
	}
	isLastPage := len(window) <= r.getWidth()-routing.NeighborhoodSize || r.getWidth() == lookup.MaxWidth
	if !isSettled || isLastPage || len(l.replicas) > 0 {
		return
	}
	farthest := window[len(window)-1]
	if relay := l.ensureSource(*farthest.routes[0].Via); (relay.state == sourceDenied || relay.state == sourceUnconfirmed) && l.mayProbe(now, relay) {
		relay.state = sourceProbing
		l.transfer.openExchange(now, relay, wire.Get{Providers: true, After: &farthest.id})
		r.extensionCount++
	}
}

// probeRelayedTable reports whether table has had its chance to answer.
func (l *locator) probeRelayedTable(now time.Time, table *relayedTable) bool {
	if table.probeCount > 0 {
		last := l.ensureSource(table.routes[(table.probeCount-1)%len(table.routes)])
		if last.state == sourceProbing || now.Sub(last.failedAt) <= maxRestartDelay {
			return last.state != sourceProbing || last.isOverdue()
		}
	}
	if s := l.ensureSource(table.routes[table.probeCount%len(table.routes)]); s.state != sourceProbing && l.mayProbe(now, s) {
		table.probeCount++
		l.sendProbe(now, s)
	}
	return table.probeCount > 1
}

// receiveRelayedTable takes only the holders' IDs, because their routes are those of the relay.
func (l *locator) receiveRelayedTable(now time.Time, id identity.NodeID, contacts wire.Contacts) {
	index := l.relayedSearch.findTable(id)
	if index < 0 {
		return
	}
	l.relayedSearch.tables[index].isRead = true
	for _, contact := range contacts {
		if contact.Replica && contact.ID != l.network.self {
			l.addReplica(now, contact.ID)
		}
	}
}
