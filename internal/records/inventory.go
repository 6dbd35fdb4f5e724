package records

import (
	"iter"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/reconcile"
)

// iterateKeys yields the stored keys in region, in ascending order.
func (s *Service) iterateKeys(region keyspace.Set) iter.Seq[chunk.Key] {
	return func(yield func(chunk.Key) bool) {
		for _, r := range region {
			// The first key of a range ends in 192 zero bits, so no chunk has it.
			for key := range s.Store.IterateKeys(r.GetFirstKey()) {
				if keyspace.GetPosition(key) > r.Last {
					break
				}
				if !yield(key) {
					return
				}
			}
		}
	}
}

// scanStore is the reconcile.Scanner of the stored chunks.
func (s *Service) scanStore(region keyspace.Set, visit func(chunk.Key, reconcile.Digest) bool) error {
	for key := range s.iterateKeys(region) {
		if !visit(key, reconcile.GetKeyDigest(key)) {
			break
		}
	}
	return s.Store.Err()
}

func (s *Service) findFirstStoredKey(region keyspace.Set) (chunk.Key, bool) {
	for key := range s.iterateKeys(region) {
		return key, true
	}
	return chunk.Key{}, false
}

// drawStoredKey returns a stored key of region, chosen uniformly.
func (s *Service) drawStoredKey(region keyspace.Set) (drawn chunk.Key, isFound bool) {
	random, count, rank := s.forkRandom(), 0, -1
	for _, r := range region {
		if first, end := s.Store.GetRanks(r); end > first {
			count += end - first
			if offset := random.IntN(count); offset < end-first {
				rank = first + offset
			}
		}
	}
	return s.Store.FindKeyByRank(rank)
}

// limitAround returns the part of region that lies among the keyCount stored keys around key.
func (s *Service) limitAround(region keyspace.Set, key chunk.Key, keyCount int) keyspace.Set {
	rank, _ := s.Store.GetRanks(keyspace.NewPrefix(keyspace.GetPosition(key), 64))
	window := keyspace.All
	if first, isFound := s.Store.FindKeyByRank(rank - keyCount/2); isFound {
		window.First = min(keyspace.GetPosition(first), keyspace.GetPosition(key))
	}
	if last, isFound := s.Store.FindKeyByRank(rank + keyCount/2); isFound {
		window.Last = max(keyspace.GetPosition(last), keyspace.GetPosition(key))
	}
	return region.Intersect(keyspace.Set{window})
}
