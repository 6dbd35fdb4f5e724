package routing

import (
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxEntries bounds the table to about 25 MB. In a network of more reachable nodes the table is a sample, buckets
	// grow only to the width of version 1, and most lookups take a second hop.
	maxEntries = 1 << 17
	// WideBucketWidth leaves maxEntries as the only limit of version 3.
	WideBucketWidth = maxEntries
	// MaxChangeAge is how far back ListChanges reaches.
	MaxChangeAge = 6 * time.Minute
	// directEvidenceLifetime is how long a direct contact outweighs a report that the node is unresponsive.
	directEvidenceLifetime = 10 * time.Second
)

// IsSynced reports whether MergeSnapshot has been called.
func (t *Table) IsSynced() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.isSynced
}

// Covers reports whether the table should have all of the nodes closest to target.
func (t *Table) Covers(target identity.NodeID) bool {
	bucket := min(CountCommonBits(t.self, target), idBits-1)
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.isSynced && int(t.bucketSizes[bucket]) < t.bucketWidth && len(t.entries) < maxEntries
}

// ListChanges returns what changed after since, which is at most MaxChangeAge ago.
func (t *Table) ListChanges(since time.Time) wire.TableChanges { return t.listChanges(since, nil) }

// ListCompactChanges is ListChanges for a node that passes nothing on, and so needs no signatures. It has
// unsigned contacts in place of the records from which MergeContacts learns as much, at a third of their size.
func (t *Table) ListCompactChanges(since time.Time, includesAlternates bool) wire.TableChanges {
	return t.listChanges(since, &pageBuilder{includesAlternates: includesAlternates})
}

func (t *Table) listChanges(since time.Time, unsigned *pageBuilder) (changes wire.TableChanges) {
	after := max(since.Sub(t.epoch), 0)
	t.mu.Lock()
	defer t.mu.Unlock()
	for index := range t.entries {
		switch e := &t.entries[index]; {
		case e.changedAt <= after:
		case e.isReportedUnresponsive:
			changes.Unresponsive = append(changes.Unresponsive, wire.UnresponsiveNode{Position: keyspace.GetPosition(e.id), Sequence: e.sequence})
		case e.signed == nil:
		case unsigned == nil || e.hasMoved || e.isOutdated:
			changes.Records = append(changes.Records, e.signed)
		default:
			unsigned.addEntry(e)
		}
	}
	if unsigned != nil {
		changes.Snapshot = unsigned.finishPages()
	}
	return changes
}

// MergeRecords adds the records that another node has passed on, if isUsable is true for them.
//
// That of an unknown node stays unverified, since anyone can sign a new identity, and a verified record
// replaces a forged one. A table that no other node pulls from takes on trust whatever a snapshot could have told it.
func (t *Table) MergeRecords(network identity.NetworkID, records []identity.SignedRecord, isPassedOn bool, isUsable func(*identity.Record) bool) {
	var unverified []entry
	for _, signed := range records {
		record, err := signed.Decode()
		if err != nil || !isUsable(&record) {
			continue
		}
		contact := wire.NewContact(record)
		alternate, isDialable := t.selectAddress(&contact, record.Alternate)
		known, isKnown := t.Find(contact.ID)
		isUpdate := record.Sequence > known.Sequence && contact.Address == known.Address
		if !isDialable || isKnown && (isPassedOn || !isUpdate) {
			t.MergeRecord(network, record, signed)
			continue
		}
		e := entry{sequence: record.Sequence, signed: signed, isOutdated: wire.IsOutdated(record.Capabilities)}
		e.setAlive(contact, alternate)
		unverified = append(unverified, e)
	}
	t.mergeUnverified(unverified)
}

// MergeRecord verifies and adds a record that another node has passed on.
func (t *Table) MergeRecord(network identity.NetworkID, record identity.Record, signed identity.SignedRecord) {
	contact := wire.NewContact(record)
	alternate, isDialable := t.selectAddress(&contact, record.Alternate)
	known, isKnown := t.Find(contact.ID)
	if !isDialable && !isKnown {
		return
	}
	// An unverified entry must not keep out a record that differs from it.
	isEqual := known.Sequence == record.Sequence && known.Contact == contact
	if isKnown && (isEqual || known.Sequence >= record.Sequence && known.isAuthentic) {
		return
	}
	// Signatures are checked without the lock, which the packet path needs.
	isSuperseded := known.Sequence >= record.Sequence && known.signed != nil && known.signed.IsAuthentic(network)
	if isSuperseded || !signed.IsAuthentic(network) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	_, e := t.findLocked(contact.ID)
	if e == nil && !isKnown {
		e = t.insertLocked(contact)
	}
	if e != nil && e.sequence == known.Sequence {
		e.setAlive(contact, alternate)
		e.setRecord(signed, record.Sequence, t.getNow())
		e.isOutdated = wire.IsOutdated(record.Capabilities)
		if !isDialable {
			t.removeLocked(contact.ID)
		}
	}
}

// MergeUnresponsive applies another node's report that a node is unresponsive.
func (t *Table) MergeUnresponsive(report wire.UnresponsiveNode) {
	now := t.getNow()
	t.mu.Lock()
	defer t.mu.Unlock()
	index, _ := t.findLocked(keyspace.Range{First: report.Position}.GetFirstKey())
	if index == len(t.entries) || keyspace.GetPosition(t.entries[index].id) != report.Position {
		return
	}
	e := &t.entries[index]
	if e.isReportedUnresponsive || e.sequence > report.Sequence || e.isLive() && now-e.lastSeenAt < directEvidenceLifetime {
		return
	}
	e.isReportedUnresponsive, e.changedAt = true, now
	if e.isLive() { // A late report must not separate concurrent departures.
		e.unresponsiveAt = now
	}
}
