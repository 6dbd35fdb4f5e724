package repair

import (
	"iter"
	"math"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/store"
)

// defaultSweepLength is how many keys a periodic task visits without a reason, in about 0.1 s. That covers most nodes at once,
// and 5 million keys in 3 hours.
const defaultSweepLength = 64 << 10

// keyIterator yields keys in ascending order, from the position first on.
type keyIterator func(first uint64) iter.Seq[chunk.Key]

func newStoreIterator(chunks *store.Store) keyIterator {
	return func(first uint64) iter.Seq[chunk.Key] {
		return chunks.IterateKeys(keyspace.Range{First: first}.GetFirstKey())
	}
}

// sweep goes round a set of keys, a limited number at a time. The zero value starts at the first key.
type sweep struct {
	next uint64
	// lapCount is how often it has passed the last key.
	lapCount int
}

// visitKeys visits the next limit keys, and reports whether those were all.
func (s *sweep) visitKeys(iterate keyIterator, limit int, visit func(chunk.Key)) (isComplete bool) {
	ranges := keyspace.Set{{First: s.next, Last: math.MaxUint64}}
	if s.next > 0 {
		ranges = append(ranges, keyspace.Range{Last: s.next - 1})
	}
	for _, keys := range ranges {
		for key := range iterate(keys.First) {
			position := keyspace.GetPosition(key)
			if position > keys.Last {
				break
			}
			if limit == 0 {
				s.next = position
				return false
			}
			limit--
			visit(key)
		}
		if keys.Last == math.MaxUint64 {
			s.lapCount++
		}
	}
	return true
}
