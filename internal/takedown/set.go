package takedown

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/lumen-archive/lumen/internal/identity"
)

const (
	// MaxTakedownsSize is the size of a set beyond which only undos can be published.
	MaxTakedownsSize = 3 << 20
	// MaxSetSize bounds a merged set. It has room for an undo of each takedown, and for concurrent takedowns.
	MaxSetSize = 8 << 20
	// MaxRangeCount is about the number of ranges that fit, which is 500 GB of whole chunks.
	MaxRangeCount = 130_000
)

// ErrTooLarge means that a statement does not fit beside those of the network.
var ErrTooLarge = fmt.Errorf("a network's takedowns, undone ones included, are limited to %d bytes, or about %d chunks: take down a smaller "+
	"path, or revoke a moderator, which voids its takedowns and frees their space", MaxTakedownsSize, MaxRangeCount)

// set has the statements of the moderators that are not revoked. It is immutable.
type set struct {
	statements  map[Hash]*verified
	revocations *identity.RevocationSet
	// active has the takedowns that no undo cancels, and blocked their bytes.
	active  map[Hash]*verified
	blocked Ranges
	// digest is 0 for the empty set.
	digest uint64
	size   int
}

// newSet takes ownership of statements.
func newSet(statements map[Hash]*verified, revocations *identity.RevocationSet) *set {
	maps.DeleteFunc(statements, func(_ Hash, v *verified) bool { return revocations.Contains(v.moderator) })
	s := &set{statements: statements, revocations: revocations, active: maps.Clone(statements)}
	maps.DeleteFunc(s.active, func(_ Hash, v *verified) bool { return len(v.Ranges) == 0 })
	for id, v := range statements {
		s.digest += binary.BigEndian.Uint64(id[:])
		s.size += v.signed.getSize()
		for _, canceled := range v.Cancels {
			delete(s.active, canceled)
		}
	}
	var ranges []Range
	for _, v := range s.active {
		ranges = append(ranges, v.Ranges...)
	}
	s.blocked = NewRanges(ranges)
	return s
}

// merge returns s itself if no statement is new. The error is that of the first one that it left out.
// The result does not depend on the order of the statements.
func (s *set) merge(offered []Signed, certificates *identity.Authorizer) (_ *set, firstErr error) {
	added := make(map[Hash]*verified)
	for _, signed := range offered {
		id := signed.getID()
		if s.statements[id] != nil || added[id] != nil {
			continue
		}
		v, err := signed.verify(certificates)
		switch {
		case err != nil:
			return s, err // No correct peer sends one, and each costs a verification.
		case s.revocations.Contains(v.moderator):
			firstErr = cmp.Or(firstErr, fmt.Errorf("%w: moderator key %s", identity.ErrRevoked, v.moderator))
		default:
			added[id] = v
		}
	}
	if len(added) == 0 {
		return s, firstErr
	}
	union, addedCount := maps.Clone(added), len(added)
	maps.Copy(union, s.statements)
	for _, id := range listExcess(union) {
		delete(union, id)
		if added[id] != nil {
			addedCount--
			firstErr = cmp.Or(firstErr, ErrTooLarge)
		}
	}
	if addedCount == 0 {
		return s, firstErr
	}
	return newSet(union, s.revocations), firstErr
}

// listExcess returns the largest statements, without which the others fit in MaxSetSize.
func listExcess(statements map[Hash]*verified) []Hash {
	size := 0
	for _, v := range statements {
		size += v.signed.getSize()
	}
	if size <= MaxSetSize {
		return nil
	}
	ids := slices.SortedFunc(maps.Keys(statements), func(a, b Hash) int {
		return cmp.Or(cmp.Compare(statements[b].signed.getSize(), statements[a].signed.getSize()), compareHashes(a, b))
	})
	count := 0
	for ; size > MaxSetSize; count++ {
		size -= statements[ids[count]].signed.getSize()
	}
	return ids[:count]
}

// checkSpace returns ErrTooLarge unless statements may be published beside those of s.
func (s *set) checkSpace(statements []Signed) error {
	size := s.size
	for _, signed := range statements {
		if s.statements[signed.getID()] != nil {
			continue
		}
		size += signed.getSize()
		if size > MaxSetSize || size > MaxTakedownsSize && !signed.isUndo() {
			return ErrTooLarge
		}
	}
	return nil
}

func (s *set) listIDs() []Hash { return slices.SortedFunc(maps.Keys(s.statements), compareHashes) }

// listAbsentFrom returns the statements whose IDs are not in known, which is in ascending order.
func (s *set) listAbsentFrom(known []Hash) (absent []Signed) {
	for id, v := range s.statements {
		if _, isKnown := slices.BinarySearchFunc(known, id, compareHashes); !isKnown {
			absent = append(absent, v.signed)
		}
	}
	return absent
}
