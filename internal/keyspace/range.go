// Package keyspace describes regions of the key space. A key's position is its first 64 bits.
package keyspace

import (
	"encoding/binary"
	"math"
)

// GetPosition returns the position of a chunk key or node ID.
func GetPosition[Key ~[32]byte](key Key) uint64 { return binary.BigEndian.Uint64(key[:8]) }

// Range is the positions from First to Last. It is closed, because a half-open range of 64-bit
// integers cannot express the whole space.
type Range struct{ First, Last uint64 }

// All is the whole key space.
var All = Range{Last: math.MaxUint64}

// NewPrefix returns the positions that share their first bitCount bits with position.
func NewPrefix(position uint64, bitCount int) Range {
	mask := uint64(math.MaxUint64) >> bitCount
	return Range{First: position &^ mask, Last: position | mask}
}

// GetFirstKey returns the smallest key in r.
func (r Range) GetFirstKey() (key [32]byte) {
	binary.BigEndian.PutUint64(key[:], r.First)
	return key
}

// Split divides r into at most partCount parts of width (Last-First)/partCount + 1, of which the
// last may be narrower. partCount must be at least 2.
func (r Range) Split(partCount int) []Range {
	span := (r.Last - r.First) / uint64(partCount)
	parts := make([]Range, 0, partCount)
	for first := r.First; ; first += span + 1 {
		if r.Last-first <= span {
			return append(parts, Range{first, r.Last})
		}
		parts = append(parts, Range{first, first + span})
	}
}
