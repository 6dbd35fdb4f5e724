package keyspace

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sort"
)

// Set is a list of disjoint ranges in ascending order. Sets are immutable. The operations return
// sets in which no two ranges are adjacent, so that equal results are equal slices.
type Set []Range

// Contains reports whether position is in s.
func (s Set) Contains(position uint64) bool {
	index := sort.Search(len(s), func(index int) bool { return s[index].Last >= position })
	return index < len(s) && s[index].First <= position
}

// Covers reports whether other is a subset of s.
func (s Set) Covers(other Set) bool { return len(other.Subtract(s)) == 0 }

// Overlaps reports whether s and other have a position in common.
func (s Set) Overlaps(other Set) bool {
	for len(s) > 0 && len(other) > 0 {
		switch {
		case s[0].Last < other[0].First:
			s = s[1:]
		case other[0].Last < s[0].First:
			other = other[1:]
		default:
			return true
		}
	}
	return false
}

// Union returns the positions that are in s or in other.
func (s Set) Union(other Set) Set { return FindCovered([]Set{s, other}, 1) }

// Intersect returns the positions that are in both s and other.
func (s Set) Intersect(other Set) Set {
	var result Set
	for len(s) > 0 && len(other) > 0 {
		if overlap := (Range{max(s[0].First, other[0].First), min(s[0].Last, other[0].Last)}); overlap.First <= overlap.Last {
			result = result.Append(overlap)
		}
		if s[0].Last < other[0].Last {
			s = s[1:]
		} else {
			other = other[1:]
		}
	}
	return result
}

// Subtract returns the positions of s that are not in other.
func (s Set) Subtract(other Set) Set {
	complement := make(Set, 0, len(other)+1)
	var first uint64
	for _, excluded := range other {
		if excluded.First > first {
			complement = append(complement, Range{first, excluded.First - 1})
		}
		if excluded.Last == math.MaxUint64 {
			return s.Intersect(complement)
		}
		first = excluded.Last + 1
	}
	return s.Intersect(append(complement, Range{first, math.MaxUint64}))
}

// Append extends a set under construction with a range that lies after all of it.
func (s Set) Append(next Range) Set {
	if len(s) > 0 && s[len(s)-1].Last+1 == next.First {
		s[len(s)-1].Last = next.Last
		return s
	}
	return append(s, next)
}

// FindCovered returns the positions that are in at least minCount of sets. minCount must be positive.
func FindCovered(sets []Set, minCount int) Set {
	if len(sets) < minCount {
		return nil
	}
	rangeCount := 0
	for _, set := range sets {
		rangeCount += len(set)
	}
	firsts, lasts := make([]uint64, 0, rangeCount), make([]uint64, 0, rangeCount)
	for _, set := range sets {
		for _, r := range set {
			firsts, lasts = append(firsts, r.First), append(lasts, r.Last)
		}
	}
	slices.Sort(firsts)
	slices.Sort(lasts)
	// A position is in minCount ranges if, for some index, index+minCount ranges have begun there
	// and at most index have ended before it.
	var result Set
	for index := 0; index+minCount <= rangeCount; index++ {
		covered := Range{firsts[index+minCount-1], lasts[index]}
		switch {
		case covered.First > covered.Last:
		case len(result) > 0 && covered.First <= result[len(result)-1].Last:
			result[len(result)-1].Last = covered.Last
		default:
			result = result.Append(covered)
		}
	}
	return result
}

// MarshalBinary returns First and Last+1 of each range, with their bits reversed, as varints. The
// bounds of a prefix end in zeros, so they take 2 or 3 bytes each. It never fails.
func (s Set) MarshalBinary() ([]byte, error) {
	var data []byte
	for _, r := range s {
		data = binary.AppendUvarint(binary.AppendUvarint(data, bits.Reverse64(r.First)), bits.Reverse64(r.Last+1))
	}
	return data, nil
}

// UnmarshalBinary decodes a set, and refuses ranges that are reversed, overlap or are out of order.
func (s *Set) UnmarshalBinary(data []byte) error {
	var set Set
	for len(data) > 0 {
		var bounds [2]uint64
		for index := range bounds {
			reversed, size := binary.Uvarint(data)
			if size <= 0 {
				return fmt.Errorf("range %d of the set is truncated", len(set))
			}
			bounds[index], data = bits.Reverse64(reversed), data[size:]
		}
		r := Range{bounds[0], bounds[1] - 1}
		if r.First > r.Last || (len(set) > 0 && set[len(set)-1].Last >= r.First) {
			return fmt.Errorf("range %d of the set, %016x to %016x, is out of order", len(set), r.First, r.Last)
		}
		set = append(set, r)
	}
	*s = set
	return nil
}
