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
