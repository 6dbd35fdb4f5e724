package files

import (
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/parity"
)

// BlockedBytes is a set of bytes of chunks, such as takedown.Ranges.
type BlockedBytes interface {
	Overlaps(key chunk.Key, start, end int) bool
	CoversBlock(key chunk.Key, start, end int) bool
}

// Blocklist is the union of its elements.
type Blocklist []BlockedBytes

// WithholdsRange reports whether holders refuse any block of ref in the range of e. To a decoder
// of that range, ref is then an erasure.
func (b Blocklist) WithholdsRange(ref parity.Ref, e Extent) bool {
	start, end := e.Offset/chunk.BlockSize*chunk.BlockSize, chunk.CountBlocks(e.Offset+e.Length)*chunk.BlockSize
	return slices.ContainsFunc(b, NewRefExtent(ref, start, end-start).IsWithheld)
}

// WithholdsChunk reports whether holders refuse any block of ref.
func (b Blocklist) WithholdsChunk(ref parity.Ref) bool {
	return b.WithholdsRange(ref, Extent{Length: ref.Size})
}

// leavesParity reports whether takedowns leave group a parity chunk for the range of e, which is one of its shards.
func (b Blocklist) leavesParity(group parity.Group, e Extent) bool {
	b.loadGroup(group)
	spareCount := len(group.Parity)
	for _, shard := range group.ListShards() {
		if shard.Key != e.Link.CID.Key && b.WithholdsRange(shard, e) {
			spareCount--
		}
	}
	return spareCount > 0 && !IsZeroed(group, e)
}

// ListWithheldRanges returns the runs of blocks of ref that holders refuse.
func (b Blocklist) ListWithheldRanges(ref parity.Ref) (ranges []parity.Range) {
	if !b.WithholdsChunk(ref) {
		return nil
	}
	for block := range NewRefExtent(ref, 0, ref.Size).SplitBlocks() {
		switch lastIndex := len(ranges) - 1; {
		case !b.WithholdsRange(ref, block):
		case lastIndex >= 0 && ranges[lastIndex].End == block.Offset:
			ranges[lastIndex].End += block.Length
		default:
			ranges = append(ranges, parity.Range{Start: block.Offset, End: block.Offset + block.Length})
		}
	}
	return ranges
}

// ListOtherExtents returns the parts of ref that are outside ranges, which ascend.
func ListOtherExtents(ref parity.Ref, ranges []parity.Range) (extents []Extent) {
	start := 0
	for _, excluded := range append(slices.Clip(ranges), parity.Range{Start: ref.Size}) {
		if start < excluded.Start {
			extents = append(extents, NewRefExtent(ref, start, excluded.Start-start))
		}
		start = excluded.End
	}
	return extents
}

// ListWithheld returns the shards of group of which holders refuse any block.
func (b Blocklist) ListWithheld(group parity.Group) []parity.Ref {
	b.loadGroup(group)
	var withheld []parity.Ref
	for _, shard := range group.ListShards() {
		if b.WithholdsChunk(shard) {
			withheld = append(withheld, shard)
		}
	}
	return withheld
}
