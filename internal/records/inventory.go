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
			if !s.yieldRange(r, yield) {
				return
			}
		}
	}
}

func (s *Service) yieldRange(r keyspace.Range, yield func(chunk.Key) bool) bool {
	// The first key of a range ends in 192 zero bits, so no chunk has it. Most ranges are small.
	for after, pageSize := chunk.Key(r.GetFirstKey()), 16; ; pageSize = min(2*pageSize, 1024) {
		page := s.Store.ListKeys(after, pageSize)
		for _, after = range page {
			if keyspace.GetPosition(after) > r.Last {
				return true
			}
			if !yield(after) {
				return false
			}
		}
		if len(page) < pageSize {
			return true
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
