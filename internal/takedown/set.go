package takedown

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lumen-archive/lumen/internal/identity"
)

const (
	// MaxTakedownsSize is the size of a set beyond which only undos can be published.
	MaxTakedownsSize = 300 << 20
	// MaxSetSize bounds a node's set. It has room for an undo of each takedown, and for concurrent takedowns.
	MaxSetSize = 640 << 20
	// MaxRangeCount is about the number of ranges in the largest statement, which is 500 GB of whole chunks.
	MaxRangeCount = 130_000

	// maxSmallSize bounds a statement, and the sets that readers copy. It is also the MaxTakedownsSize of a5fea08.
	maxSmallSize = 3 << 20
	// MaxWholeSize bounds a set that is handled as a whole: in a client, in a5fea08, and as one Ranges.
	MaxWholeSize = 8 << 20
)

// ErrTooLarge means that a statement does not fit beside those of the network.
var ErrTooLarge = fmt.Errorf("a takedown is limited to about %d chunks, and all of a network's, undone ones included, to %d bytes: take down a smaller "+
	"path, or revoke a moderator, which voids its takedowns and frees their space", MaxRangeCount, MaxTakedownsSize)

// record describes a statement. Its number is its index in set.records.
type record struct {
	id Hash
	// moderatorNumber is an index of set.moderators.
	moderatorNumber uint32
	// size is that of Signed.getSize, or 0 once the statement is removed.
	size uint32
	location
}

// summary is the state of a set after a change. It is immutable.
type summary struct {
	// digest is 0 for the empty set.
	digest uint64
	size   int
	// recordCount never falls, so a saved summary tells which statements are durable.
	recordCount int
	revocations *identity.RevocationSet
}

type snapshot struct {
	summary *summary
	blocked Ranges
}

// set indexes the statements of the moderators that are not revoked. It is safe for concurrent use.
type set struct {
	sizeLimit int
	summary   atomic.Pointer[summary]
	// snapshot is the last result of listBlocked.
	snapshot atomic.Pointer[snapshot]

	mutex      sync.RWMutex // Guards the fields below, and serializes the changes of summary.
	records    []record
	moderators []identity.PublicKey
	ids        map[uint16]*idBucket
	// chunks also has the ranges of canceled takedowns, so that a lookup finds their undos.
	chunks, subjects, cancels hashIndex
	// unsealed has the statements that are in no segment, and unsealedSize is their size.
	unsealed     map[uint32]Signed
	unsealedSize int
}

func newSet(sizeLimit int, revocations *identity.RevocationSet) *set {
	s := &set{
		sizeLimit: sizeLimit, ids: make(map[uint16]*idBucket), unsealed: make(map[uint32]Signed),
		chunks: newHashIndex(), subjects: newHashIndex(), cancels: newHashIndex(),
	}
	s.summary.Store(&summary{revocations: revocations})
	return s
}

func (s *set) getSummary() *summary { return s.summary.Load() }

func (s *set) findNumber(id Hash) (number uint32, isFound bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.findNumberLocked(id)
}

func (s *set) findRecord(id Hash) (record, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if number, isFound := s.findNumberLocked(id); isFound {
		return s.records[number], true
	}
	return record{}, false
}

func (s *set) findNumberLocked(id Hash) (number uint32, isFound bool) {
	if bucket := s.ids[id.getIDBucketNumber()]; bucket != nil {
		tag := id.getTag()
		for _, entry := range bucket.entries {
			if entry.tag == tag && s.records[entry.number].id == id {
				return entry.number, true
			}
		}
	}
	return 0, false
}

// merge adds statements. The error is that of the first one that it left out.
func (s *set) merge(offered []Signed, certificates *identity.Authorizer) (firstErr error) {
	for _, signed := range offered {
		id := signed.getID()
		if _, isKnown := s.findNumber(id); isKnown {
			continue
		}
		v, err := signed.verify(certificates)
		if err != nil {
			return err // No correct peer sends one, and each costs a verification.
		}
		firstErr = cmp.Or(firstErr, s.addStatement(id, v, location{}))
	}
	return firstErr
}

// addStatement keeps v itself unless stored names a segment.
func (s *set) addStatement(id Hash, v *verified, stored location) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next, size := *s.getSummary(), v.signed.getSize()
	switch _, isKnown := s.findNumberLocked(id); {
	case isKnown:
		return nil
	case next.revocations.Contains(v.moderator):
		return fmt.Errorf("%w: moderator key %s", identity.ErrRevoked, v.moderator)
	case next.size+size > s.sizeLimit:
		return ErrTooLarge
	}
	moderatorNumber := slices.Index(s.moderators, v.moderator)
	if moderatorNumber < 0 {
		moderatorNumber = len(s.moderators)
		s.moderators = append(s.moderators, v.moderator)
	}
	number := uint32(len(s.records))
	s.records = append(s.records, record{id: id, moderatorNumber: uint32(moderatorNumber), size: uint32(size), location: stored})
	if !stored.isSealed() {
		s.unsealed[number] = v.signed
		s.unsealedSize += size
	}
	bucket := cmp.Or(s.ids[id.getIDBucketNumber()], new(idBucket))
	s.ids[id.getIDBucketNumber()] = bucket
	bucket.entries = append(bucket.entries, idEntry{tag: id.getTag(), number: number})
	bucket.digest += id.getPrefix()
	s.subjects.addEntry(indexEntry{Range{Chunk: v.Subject}, number})
	for _, blocked := range v.Ranges {
		s.chunks.addEntry(indexEntry{blocked, number})
	}
	for _, canceled := range v.Cancels {
		s.cancels.addEntry(indexEntry{Range{Chunk: canceled}, number})
	}
	next.digest += id.getPrefix()
	next.size += size
	next.recordCount++
	s.summary.Store(&next)
	return nil
}

// applyRevocations removes the statements of revoked moderators.
func (s *set) applyRevocations(getRevocations func() *identity.RevocationSet) (isChanged bool) {
	if s.getSummary().revocations == getRevocations() {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.getSummary()
	next := *previous
	next.revocations = getRevocations()
	s.summary.Store(&next)
	isNewlyRevoked := func(key identity.PublicKey) bool {
		return next.revocations.Contains(key) && !previous.revocations.Contains(key)
	}
	if !slices.ContainsFunc(s.moderators, isNewlyRevoked) {
		return false
	}
	isRevoked := make([]bool, len(s.moderators))
	for number, key := range s.moderators {
		isRevoked[number] = next.revocations.Contains(key)
	}
	s.removeLocked(func(r *record) bool { return isRevoked[r.moderatorNumber] })
	return true
}

// removeLocked takes time in proportion to the whole set.
func (s *set) removeLocked(isSelected func(*record) bool) {
	next := *s.getSummary()
	for number := range s.records {
		r := &s.records[number]
		if r.size == 0 || !isSelected(r) {
			continue
		}
		next.digest -= r.id.getPrefix()
		next.size -= int(r.size)
		s.ids[r.id.getIDBucketNumber()].digest -= r.id.getPrefix()
		if !r.isSealed() {
			delete(s.unsealed, uint32(number))
			s.unsealedSize -= int(r.size)
		}
		r.size = 0
	}
	isRemoved := func(number uint32) bool { return s.records[number].size == 0 }
	for _, bucket := range s.ids {
		bucket.entries = slices.DeleteFunc(bucket.entries, func(entry idEntry) bool { return isRemoved(entry.number) })
	}
	for _, index := range []hashIndex{s.chunks, s.subjects, s.cancels} {
		index.removeEntries(isRemoved)
	}
	s.summary.Store(&next)
}

func (s *set) isCanceledLocked(number uint32) bool {
	return len(s.cancels.findNumbers(s.records[number].id)) > 0
}

// findBlocked returns the blocked bytes of the chunks with the given hashes.
func (s *set) findBlocked(chunks ...Hash) (blocked Ranges) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, hash := range chunks {
		for entry := range s.chunks.findEntries(hash.getPrefix()) {
			if entry.Chunk == hash && !s.isCanceledLocked(entry.number) {
				blocked = append(blocked, entry.Range)
			}
		}
	}
	return NewRanges(blocked)
}

// listBlocked returns all blocked bytes. The set should have at most MaxWholeSize.
func (s *set) listBlocked() Ranges {
	if last := s.snapshot.Load(); last != nil && last.summary == s.getSummary() {
		return last.blocked
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var ranges []Range
	for _, bucket := range s.chunks.buckets {
		for _, entry := range bucket {
			if !s.isCanceledLocked(entry.number) {
				ranges = append(ranges, entry.Range)
			}
		}
	}
	next := &snapshot{summary: s.getSummary(), blocked: NewRanges(ranges)}
	s.snapshot.Store(next)
	return next.blocked
}

// listUncanceled returns the IDs of the statements of subject that no undo cancels.
func (s *set) listUncanceled(subject Hash) (ids []Hash) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, number := range s.subjects.findNumbers(subject) {
		if !s.isCanceledLocked(number) {
			ids = append(ids, s.records[number].id)
		}
	}
	return ids
}

// checkSpace returns ErrTooLarge unless statements may be published beside a set of setSize bytes.
func checkSpace(statements []Signed, setSize, takedownsSizeLimit int) error {
	for _, signed := range statements {
		setSize += signed.getSize()
		if signed.getSize() > maxSmallSize || setSize > MaxSetSize || setSize > takedownsSizeLimit && !signed.isUndo() {
			return ErrTooLarge
		}
	}
	return nil
}
