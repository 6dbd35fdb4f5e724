package routing

import (
	"bytes"
	"net/netip"
	"slices"

	"github.com/lumen-archive/lumen/internal/wire"
)

// GetSnapshot returns every live node, in order of ID. Few callers need alternate addresses.
func (t *Table) GetSnapshot(includesAlternates bool) (pages []wire.SnapshotPage) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for entries := range slices.Chunk(t.entries, wire.MaxContacts) {
		page := wire.SnapshotPage{Contacts: make(wire.Contacts, 0, len(entries)), Sequences: make([]uint64, 0, len(entries))}
		alternates := make([]netip.AddrPort, 0, wire.MaxContacts)
		for index := range entries {
			if e := &entries[index]; e.isLive() && !e.isReportedUnresponsive {
				page.Contacts = append(page.Contacts, e.getContact())
				page.Sequences = append(page.Sequences, e.sequence)
				alternates = append(alternates, e.alternate.unpack())
			}
		}
		if includesAlternates && slices.ContainsFunc(alternates, netip.AddrPort.IsValid) {
			page.Alternates = slices.Clone(alternates)
		}
		pages = append(pages, page)
	}
	return pages
}

// MergeSnapshot adds the nodes of another node's table for which isUsable is true. They are
// unverified: the handshake before a node's first use proves its key, and until then it is never
// passed on as a change, displaces no entry, and changes the address of no live one.
func (t *Table) MergeSnapshot(pages []wire.SnapshotPage, isUsable func(wire.Contact) bool) {
	type listedNode struct {
		contact   *wire.Contact
		alternate netip.AddrPort
		sequence  uint64
	}
	var nodes []listedNode
	for _, page := range pages {
		for index := range min(len(page.Contacts), len(page.Sequences)) {
			contact, alternate := &page.Contacts[index], netip.AddrPort{}
			if index < len(page.Alternates) && isUsable(wire.Contact{Weight: contact.Weight, Address: page.Alternates[index]}) {
				alternate = page.Alternates[index]
			}
			alternate, isDialable := t.selectAddress(contact, alternate)
			if isDialable && contact.ID != t.self && isUsable(*contact) {
				nodes = append(nodes, listedNode{contact, alternate, page.Sequences[index]})
			}
		}
	}
	slices.SortFunc(nodes, func(a, b listedNode) int { return bytes.Compare(a.contact.ID[:], b.contact.ID[:]) })
	nodes = slices.CompactFunc(nodes, func(a, b listedNode) bool { return a.contact.ID == b.contact.ID })

	t.mu.Lock()
	defer t.mu.Unlock()
	// A table or bucket that overflows must be a uniform sample.
	t.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	t.isSynced = true
	added := nodes[:0]
	for _, node := range nodes {
		_, e := t.findLocked(node.contact.ID)
		switch bucket := CountCommonBits(t.self, node.contact.ID); {
		case e == nil && t.hasRoomLocked(bucket, len(t.entries)+len(added)):
			added = append(added, node)
			t.bucketSizes[bucket]++
		case e != nil && node.sequence > e.sequence && (!e.isLive() || e.getAddress() == node.contact.Address):
			e.setAlive(*node.contact, node.alternate)
			e.sequence, e.signed, e.isAuthentic, e.isReportedUnresponsive = node.sequence, nil, false, false
		}
	}
	// One sort replaces thousands of insertions, each of which would move half of the table.
	t.entries = slices.Grow(t.entries, len(added))
	for _, node := range added {
		e := entry{sequence: node.sequence}
		e.setAlive(*node.contact, node.alternate)
		t.entries = append(t.entries, e)
	}
	slices.SortFunc(t.entries, func(a, b entry) int { return bytes.Compare(a.id[:], b.id[:]) })
}
