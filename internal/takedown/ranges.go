package takedown

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// ErrBlocked means that content has been taken down, or is on a local denylist.
var ErrBlocked = errors.New("blocked")

// Hash identifies a chunk, a subject or a statement. It does not reveal a chunk's key, so the
// statements are no list of links to what they block.
type Hash [16]byte

func deriveHash(purpose string, data []byte) Hash {
	key := identity.DeriveStatementKey(purpose, data)
	return Hash(key[:])
}

func compareHashes(a, b Hash) int { return bytes.Compare(a[:], b[:]) }

// Range is the bytes [Start, End) of a chunk.
type Range struct {
	Chunk      Hash
	Start, End uint32
}

// NewRange returns the bytes [start, end) of the chunk named key.
func NewRange(key chunk.Key, start, end int) Range {
	return Range{Chunk: hashChunkKey(key), Start: uint32(start), End: uint32(end)}
}

func hashChunkKey(key chunk.Key) Hash { return deriveHash("takedown-chunk/1", key[:]) }

// Ranges is an immutable set of bytes. Its ranges are in ascending order, and neither overlap nor touch.
type Ranges []Range

// NewRanges returns the union of ranges, whose array it reuses.
func NewRanges(ranges []Range) Ranges {
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Or(compareHashes(a.Chunk, b.Chunk), cmp.Compare(a.Start, b.Start)) })
	merged := ranges[:0]
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && merged[last].Chunk == next.Chunk && next.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, next.End)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// findOverlap returns the first range that has one of the bytes [start, end) of the chunk named key.
func (r Ranges) findOverlap(key chunk.Key, start, end int) (Range, bool) {
	if len(r) == 0 || start >= end {
		return Range{}, false
	}
	target := NewRange(key, start, end)
	index, _ := slices.BinarySearchFunc(r, target, func(a, target Range) int {
		return cmp.Or(compareHashes(a.Chunk, target.Chunk), cmp.Compare(a.End, target.Start+1))
	})
	if index == len(r) {
		return Range{}, false
	}
	return r[index], r[index].Chunk == target.Chunk && r[index].Start < target.End
}

// SelectChunks returns the ranges of the chunks named keys.
func (r Ranges) SelectChunks(keys ...chunk.Key) (selected Ranges) {
	for _, key := range keys {
		selected = append(selected, r.selectChunk(hashChunkKey(key))...)
	}
	return NewRanges(selected)
}

// selectChunk returns the ranges of the chunk with the given hash.
func (r Ranges) selectChunk(hash Hash) Ranges {
	start, _ := slices.BinarySearchFunc(r, hash, func(a Range, hash Hash) int { return compareHashes(a.Chunk, hash) })
	end := start
	for end < len(r) && r[end].Chunk == hash {
		end++
	}
	return r[start:end:end]
}

// HasChunk reports whether r has any byte of the chunk with the given hash.
func (r Ranges) HasChunk(hash Hash) bool { return len(r.selectChunk(hash)) > 0 }

// Overlaps reports whether r has any of the bytes [start, end) of the chunk named key.
func (r Ranges) Overlaps(key chunk.Key, start, end int) bool {
	_, isFound := r.findOverlap(key, start, end)
	return isFound
}

// CoversBlock reports whether r has all of any block in [start, end), which are the bounds of blocks
// or of the chunk. A holder withholds only such blocks: another file needs the others to verify its bytes.
func (r Ranges) CoversBlock(key chunk.Key, start, end int) bool {
	for {
		overlap, isFound := r.findOverlap(key, start, end)
		if !isFound {
			return false
		}
		blockStart := (max(start, int(overlap.Start)) + chunk.BlockSize - 1) / chunk.BlockSize * chunk.BlockSize
		if blockStart < end && min(blockStart+chunk.BlockSize, end) <= int(overlap.End) {
			return true
		}
		start = int(overlap.End)
	}
}

// Measure returns the size and the length of r.
func (r Ranges) Measure() Amount { return Amount{Size: r.CountBytes(), RangeCount: len(r)} }

// CountBytes returns the size of r.
func (r Ranges) CountBytes() (byteCount int64) {
	for _, next := range r {
		byteCount += int64(next.End - next.Start)
	}
	return byteCount
}

const encodedRangeSize = len(Hash{}) + 4 + 4

// MarshalBinary implements encoding.BinaryMarshaler.
func (r Ranges) MarshalBinary() ([]byte, error) {
	data := make([]byte, 0, len(r)*encodedRangeSize)
	for _, next := range r {
		data = append(data, next.Chunk[:]...)
		data = binary.BigEndian.AppendUint32(data, next.Start)
		data = binary.BigEndian.AppendUint32(data, next.End)
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler. binary.Decode would use reflection for each byte of a hash.
func (r *Ranges) UnmarshalBinary(data []byte) error {
	ranges := make([]Range, len(data)/encodedRangeSize)
	for index := range ranges {
		encoded := data[index*encodedRangeSize:]
		bounds := encoded[len(Hash{}):]
		ranges[index] = Range{Chunk: Hash(encoded), Start: binary.BigEndian.Uint32(bounds), End: binary.BigEndian.Uint32(bounds[4:])}
	}
	isInvalid := func(next Range) bool { return next.Start >= next.End || next.End > chunk.MaxSize }
	if len(data)%encodedRangeSize != 0 || slices.ContainsFunc(ranges, isInvalid) {
		return fmt.Errorf("%d bytes are no list of ranges within chunks", len(data))
	}
	*r = NewRanges(ranges)
	return nil
}
