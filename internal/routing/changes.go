package routing

import (
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// WideBucketWidth lets version 3 know all of a network of up to 16,000 reachable nodes. In a
	// larger one the farthest buckets are samples, and lookups into them take a second hop.
	WideBucketWidth = 8192
	// maxEntries bounds the table, and keeps a whole one within one message body. Beyond it,
	// buckets grow only to the width of version 1.
	maxEntries = 24_000
	// directEvidenceLifetime is how long a direct contact outweighs a report of silence.
	directEvidenceLifetime = 10 * time.Second
)

// MarkSynced records that the table has been filled from another node's.
func (t *Table) MarkSynced() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isSynced = true
}

// IsSynced reports whether MarkSynced has been called.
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

// ListChanges returns what changed after since or, if that is the zero time, every live node.
func (t *Table) ListChanges(since time.Time) (changes wire.TableChanges) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, e := range t.entries {
		isChanged := e.changedAt.After(since)
		if e.isReportedSilent && isChanged && !since.IsZero() {
			changes.Silent = append(changes.Silent, wire.SilentNode{ID: e.contact.ID, Sequence: e.sequence})
		} else if !e.isReportedSilent && (isChanged || since.IsZero() && e.isLive()) {
			changes.Records = append(changes.Records, e.signed)
		}
	}
	return changes
}

// MergeRecord adds a record that another node has passed on. Checking 14,000 signatures would take
// a second, so a new entry from a whole table is taken unchecked: the handshake before its first
// use proves its key, and until then it is never passed on as news and never displaces anything.
func (t *Table) MergeRecord(network identity.NetworkID, record identity.Record, signed identity.SignedRecord, isBulk bool) {
	contact := wire.NewContact(record)
	known, isKnown := t.Find(contact.ID)
	if isKnown && (known.Sequence == record.Sequence || known.Sequence > record.Sequence && known.isAuthentic) {
		return
	}
	// Signatures are checked without the lock, which the packet path needs.
	if isKnown && known.Sequence > record.Sequence && known.Signed.IsAuthentic(network) {
		return
	}
	isChecked := isKnown || !isBulk
	if isChecked && !signed.IsAuthentic(network) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	_, e := t.findLocked(contact.ID)
	if e == nil && !isKnown {
		e = t.insertLocked(contact)
	}
	if e == nil || e.sequence != known.Sequence {
		return
	}
	e.contact, e.silentAt = contact, time.Time{}
	e.setRecord(signed, record.Sequence, isChecked)
}

// MergeSilent applies another node's report that a node is silent.
func (t *Table) MergeSilent(report wire.SilentNode) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	_, e := t.findLocked(report.ID)
	if e == nil || e.isReportedSilent || e.sequence > report.Sequence || e.isLive() && now.Sub(e.heardAt) < directEvidenceLifetime {
		return
	}
	e.isReportedSilent, e.changedAt, e.silentAt = true, now, now
}
