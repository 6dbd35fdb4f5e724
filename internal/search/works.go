package search

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// workState says how far a work's files are indexed. The values are stored.
type workState int

const (
	// statePending is that of a new edition, and of one whose indexing makes progress.
	statePending workState = iota
	// stateStalled follows an attempt that has stalled for shortStallTimeout.
	stateStalled
	// stateUnavailable follows a failure, until the next attempt is due.
	stateUnavailable
	// stateOverLimit means that the publisher's pages have reached Config.MaxPublisherSize.
	stateOverLimit
	// stateBlocked means that the root has been taken down, so that no result is missing.
	stateBlocked
	// stateIndexedTree is final, and so is stateIndexedFile, which also covers void and invalid content.
	stateIndexedTree
	stateIndexedFile
)

// work is a row of the table works.
type work struct {
	id int64
	// encodedEntry is empty if all entries are void.
	encodedEntry string
	state        workState
	failureCount int
}

const workColumns = "works.id, works.entry, works.state, works.failure_count"

func (w *work) listTargets() []any { return []any{&w.id, &w.encodedEntry, &w.state, &w.failureCount} }

func decodeEntry(encoded string) (entry catalog.Entry, _ error) {
	if encoded == "" {
		return entry, nil
	}
	if err := json.Unmarshal([]byte(encoded), &entry); err != nil {
		return entry, fmt.Errorf("%w: %w", errDamaged, err)
	}
	return entry, nil
}

// deriveID returns the first bitCount bits of key. IDs are hashes, so that all indexes order equal ranks alike.
func deriveID(key chunk.Key, bitCount int) int64 {
	return int64(binary.BigEndian.Uint64(key[:]) >> (64 - bitCount))
}

func (t transaction) getWork(id int64) (w work, err error) {
	err = t.scanRow("SELECT "+workColumns+" FROM works WHERE id = ?", []any{id}, w.listTargets()...)
	return w, err
}

// addEntries also records that known entries have become void, which no later revocation list undoes.
func (t transaction) addEntries(entries []catalog.Entry, now time.Time) error {
	workIDs := make(map[int64]bool)
	for _, entry := range entries {
		isVoid, workID := entry.IsVoid, deriveID(entry.GetKey(), documentIDBits)
		entry.IsVoid = false
		entry.IsRevoked = false
		encoded, err := json.Marshal(entry)
		if err != nil {
			return err
		}
		hash := chunk.Sum(encoded)
		err = t.execute("INSERT INTO entries VALUES (?, ?, ?, ?, ?, ?, ?) ON CONFLICT DO UPDATE SET is_void = 1 WHERE excluded.is_void",
			hash[:], workID, int64(min(entry.Edition, math.MaxInt64)), entry.PublishedAt.Unix(), entry.PublicKey, isVoid, string(encoded))
		if err != nil {
			return err
		}
		workIDs[workID] = true
	}
	var removed, added []document
	for _, id := range slices.Sorted(maps.Keys(workIDs)) {
		previous, latest, err := t.updateWork(id, now)
		if err != nil {
			return err
		}
		if previous != (catalog.Entry{}) {
			removed = append(removed, buildWorkDocument(id, previous))
		}
		if latest != (catalog.Entry{}) {
			added = append(added, buildWorkDocument(id, latest))
		}
	}
	if err := t.deleteDocuments("work_terms", removed...); err != nil {
		return err
	}
	return t.insertDocuments("work_terms", added...)
}

// updateWork gives a work its latest entry. Both results are zero if that is unchanged.
func (t transaction) updateWork(id int64, now time.Time) (previous, latest catalog.Entry, _ error) {
	w, err := t.getWork(id)
	if err != nil {
		return previous, latest, err
	}
	var encoded string
	err = t.scanRow("SELECT entry FROM entries WHERE work_id = ? AND is_void = 0 ORDER BY edition DESC, published_at DESC, hash DESC LIMIT 1", []any{id}, &encoded)
	if err != nil || encoded == w.encodedEntry {
		return previous, latest, err
	}
	if previous, err = decodeEntry(w.encodedEntry); err != nil {
		return previous, latest, err
	}
	if latest, err = decodeEntry(encoded); err != nil {
		return previous, latest, err
	}
	state := statePending
	if !latest.CID.IsManifest && w.encodedEntry == "" && w.id == 0 {
		state = stateIndexedFile // It has neither pages nor stale ones.
	}
	// A publisher's clock cannot keep a work at the top. The latest works are indexed first.
	const tieBits = 28
	publishedAt := max(min(latest.PublishedAt.Unix(), now.Unix()), 0)
	position := math.MaxInt64 - (publishedAt<<tieBits | id&(1<<tieBits-1))
	return previous, latest, t.execute("REPLACE INTO works VALUES (?, ?, ?, ?, ?, 0)", id, encoded, position, state, -now.UnixMilli())
}

// applyRevocations voids the entries after the cutoffs of revocations. A catalog cursor does not repeat them.
func (t transaction) applyRevocations(revocations *identity.RevocationSet, now time.Time) error {
	keys, err := listValues[string](t, "SELECT DISTINCT public_key FROM entries")
	if err != nil {
		return err
	}
	for _, key := range keys {
		if !(catalog.Entry{PublicKey: key}).WithRevocations(revocations).IsRevoked {
			continue
		}
		if err := t.voidEntries(key, revocations, now); err != nil {
			return err
		}
	}
	return t.setSetting("revocation_digest", formatDigest(revocations))
}

func formatDigest(revocations *identity.RevocationSet) string {
	return strconv.FormatUint(revocations.Digest(), 16)
}

func (t transaction) voidEntries(publicKey string, revocations *identity.RevocationSet, now time.Time) error {
	rowIDs, err := listValues[int64](t, "SELECT rowid FROM entries WHERE public_key = ? AND is_void = 0", publicKey)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(rowIDs, entryBatchSize) {
		var entries []catalog.Entry
		for _, rowID := range batch {
			var encoded string
			if err := t.scanRow("SELECT entry FROM entries WHERE rowid = ?", []any{rowID}, &encoded); err != nil {
				return err
			}
			entry, err := decodeEntry(encoded)
			if err != nil {
				return err
			}
			if entry = entry.WithRevocations(revocations); entry.IsVoid {
				entries = append(entries, entry)
			}
		}
		if err := t.addEntries(entries, now); err != nil {
			return err
		}
	}
	return nil
}
