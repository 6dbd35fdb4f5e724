package store

import (
	"iter"
	"math"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/keyspace"
)

// The methods of this file do no I/O, and hold no lock while they yield. While GetIndexError is not nil, they may lack
// stored keys and name deleted ones.

// ListKeys returns, in ascending order, the first limit stored keys that are greater than after.
// No chunk has the zero key, so it lists from the start.
func (s *Store) ListKeys(after chunk.Key, limit int) (keys []chunk.Key) {
	for key := range s.IterateKeys(after) {
		if len(keys) >= limit {
			break
		}
		keys = append(keys, key)
	}
	return keys
}

// IterateKeys is ListKeys without a limit.
func (s *Store) IterateKeys(after chunk.Key) iter.Seq[chunk.Key] {
	return func(yield func(chunk.Key) bool) {
		s.index.iterate(after, nil)(func(stored replica) bool { return yield(stored.Key) })
	}
}

// FindKey returns the stored key that has position.
func (s *Store) FindKey(position uint64) (chunk.Key, bool) {
	// The first key of a range ends in 192 zero bits, so no chunk has it.
	key, isFound := s.index.findNext(keyspace.Range{First: position}.GetFirstKey())
	if !isFound || keyspace.GetPosition(key) != position {
		return chunk.Key{}, false
	}
	return key, true
}

// GetRanks returns the ranks [first, end) of the stored keys in keys. A key's rank is the number of smaller ones.
func (s *Store) GetRanks(keys keyspace.Range) (first, end int) {
	first, end = s.index.countBefore(keys.GetFirstKey()), s.index.count()
	if keys.Last < math.MaxUint64 {
		end = s.index.countBefore(keyspace.Range{First: keys.Last + 1}.GetFirstKey())
	}
	return first, max(first, end)
}

// FindKeyByRank returns the stored key that has rank.
func (s *Store) FindKeyByRank(rank int) (chunk.Key, bool) { return s.index.findByRank(rank) }

// Location is a chunk's position in the order of the disk. The zero value precedes every chunk.
type Location struct {
	Part chunkfile.Part
	Key  chunk.Key
}

// IterateLocations yields the stored chunks that follow after, one directory at a time. Reads in that order find names and
// inodes in the kernel's cache, and deletions outdate few saved listings.
func (s *Store) IterateLocations(after Location) iter.Seq[Location] {
	return func(yield func(Location) bool) {
		for _, part := range s.index.listParts() {
			if part < after.Part {
				continue
			}
			var afterKey chunk.Key
			if part == after.Part {
				afterKey = after.Key
			}
			for stored := range s.index.iterate(afterKey, &part) {
				if !yield(Location{part, stored.Key}) {
					return
				}
			}
		}
	}
}

// ListRetiredKeys returns the keys for which IsRetired is true.
func (s *Store) ListRetiredKeys() []chunk.Key { return s.index.listRetired() }

// TakeAddedKeys returns the keys that have been stored since its last call, or the first 16,384 of them.
func (s *Store) TakeAddedKeys() []chunk.Key { return s.index.takeAddedKeys() }
