package routing

import (
	"bytes"
	"cmp"
	"net/netip"
	"slices"

	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/wire"
)

// pageBuilder divides entries into pages. Few receivers need alternate addresses.
type pageBuilder struct {
	includesAlternates bool
	pages              []wire.SnapshotPage
}

func (b *pageBuilder) addEntry(e *entry) {
	if len(b.pages) == 0 || len(b.pages[len(b.pages)-1].Contacts) == wire.MaxContacts {
		b.pages = append(b.pages, wire.SnapshotPage{Contacts: make(wire.Contacts, 0, wire.MaxContacts), Sequences: make([]uint64, 0, wire.MaxContacts)})
	}
	page := &b.pages[len(b.pages)-1]
	page.Contacts = append(page.Contacts, e.getContact())
	page.Sequences = append(page.Sequences, e.sequence)
	if b.includesAlternates {
		page.Alternates = append(page.Alternates, e.alternate.unpack())
	}
}

func (b *pageBuilder) finishPages() []wire.SnapshotPage {
	for index := range b.pages {
		if page := &b.pages[index]; !slices.ContainsFunc(page.Alternates, netip.AddrPort.IsValid) {
			page.Alternates = nil
		}
	}
	return b.pages
}

// GetSnapshot returns up to limit live nodes in order of ID, from position first on. next is the position of the
// following one, or 0 if there is none.
func (t *Table) GetSnapshot(first uint64, limit int, includesAlternates bool) (_ []wire.SnapshotPage, next uint64) {
	builder := pageBuilder{includesAlternates: includesAlternates}
	t.mu.Lock()
	defer t.mu.Unlock()
	index, _ := t.findLocked(keyspace.Range{First: first}.GetFirstKey())
	for ; index < len(t.entries); index++ {
		e := &t.entries[index]
		if !e.isLive() || e.isReportedUnresponsive {
			continue
		}
		if limit == 0 {
			return builder.finishPages(), keyspace.GetPosition(e.id)
		}
		limit--
		builder.addEntry(e)
	}
	return builder.finishPages(), 0
}

// MergeSnapshot is MergeContacts for the last part of another node's whole table.
func (t *Table) MergeSnapshot(pages []wire.SnapshotPage, isUsable func(wire.Contact) bool) {
	t.MergeContacts(pages, isUsable)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isSynced = true
}

// MergeContacts adds the nodes of another node's table for which isUsable is true. They are
// unverified: the handshake before a node's first use proves its key, and until then it is never
// passed on as a change, displaces no entry, and changes the address of no live one.
func (t *Table) MergeContacts(pages []wire.SnapshotPage, isUsable func(wire.Contact) bool) {
	var entries []entry
	for _, page := range pages {
		for index := range min(len(page.Contacts), len(page.Sequences)) {
			contact, alternate := &page.Contacts[index], netip.AddrPort{}
			if index < len(page.Alternates) && isUsable(wire.Contact{Weight: contact.Weight, Address: page.Alternates[index]}) {
				alternate = page.Alternates[index]
			}
			alternate, isDialable := t.selectAddress(contact, alternate)
			if isDialable && contact.ID != t.self && isUsable(*contact) {
				e := entry{sequence: page.Sequences[index]}
				e.setAlive(*contact, alternate)
				entries = append(entries, e)
			}
		}
	}
	t.mergeUnverified(entries)
}

func compareEntries(a, b entry) int { return bytes.Compare(a.id[:], b.id[:]) }

// mergeUnverified takes ownership of entries. Those with a signed record count as changes.
func (t *Table) mergeUnverified(entries []entry) {
	slices.SortFunc(entries, compareEntries)
	entries = slices.CompactFunc(entries, func(a, b entry) bool { return a.id == b.id })

	t.mu.Lock()
	defer t.mu.Unlock()
	// A table or bucket that overflows must be a uniform sample.
	t.random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	added, now := entries[:0], t.getNow()
	for _, next := range entries {
		if next.signed != nil {
			next.changedAt = now
		}
		_, e := t.findLocked(next.id)
		switch bucket := CountCommonBits(t.self, next.id); {
		case e == nil && next.id != t.self && t.hasRoomLocked(bucket, len(t.entries)+len(added)):
			added = append(added, next)
			t.bucketSizes[bucket]++
		case e != nil && next.sequence > e.sequence && (!e.isLive() || e.address == next.address):
			next.roundTrip = e.roundTrip
			next.lastSeenAt = e.lastSeenAt
			next.handoverSequence = e.handoverSequence
			*e = next
		case e != nil && next.sequence == e.sequence && !e.isAuthentic:
			e.carriers = cmp.Or(e.carriers, next.carriers) // The earlier source may have cleared them.
		}
	}
	// One merge, from the end, replaces thousands of insertions that would each move half of the table.
	slices.SortFunc(added, compareEntries)
	unmovedCount := len(t.entries)
	t.entries = append(t.entries, added...)
	for smallerCount, next := range slices.Backward(added) {
		index, _ := slices.BinarySearchFunc(t.entries[:unmovedCount], next, compareEntries)
		copy(t.entries[index+smallerCount+1:], t.entries[index:unmovedCount])
		t.entries[index+smallerCount] = next
		unmovedCount = index
	}
}
