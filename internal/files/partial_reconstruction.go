package files

import (
	"context"
	"iter"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/parity"
)

// splitRuns yields the blocks of e in runs, within each of which every one of groups has the same erasures
// by takedowns. A shard is an erasure only where it is withheld, so runs can be reconstructed where e cannot.
func (b blocklist) splitRuns(groups []parity.Group, e extent) iter.Seq[extent] {
	var withheld []parity.Ref
	for _, group := range groups {
		withheld = append(withheld, b.listWithheld(group)...)
	}
	isBoundary := func(offset int) bool {
		before, after := extent{offset: offset - chunk.BlockSize, length: 1}, extent{offset: offset, length: 1}
		return slices.ContainsFunc(withheld, func(shard parity.Ref) bool { return b.withholdsRange(shard, before) != b.withholdsRange(shard, after) }) ||
			slices.ContainsFunc(groups, func(group parity.Group) bool { return isZeroed(group, before) != isZeroed(group, after) })
	}
	return func(yield func(extent) bool) {
		run := e.alignToBlocks()
		for end := run.offset + run.length; run.offset < end; run.offset += run.length {
			for run.length = chunk.BlockSize; run.offset+run.length < end && !isBoundary(run.offset+run.length); {
				run.length += chunk.BlockSize
			}
			if run.length = min(run.length, end-run.offset); !yield(run) {
				return
			}
		}
	}
}

// isZeroed reports whether the parity of group omits any byte in the range of e.
func isZeroed(group parity.Group, e extent) bool {
	return slices.ContainsFunc(group.ZeroedRanges, func(zeroed parity.Range) bool { return zeroed.Start < e.offset+e.length && e.offset < zeroed.End })
}

// partialReconstruction has the blocks of an extent that parity has supplied so far.
type partialReconstruction struct {
	extent
	data   []byte
	filled chunk.BlockTracker
}

func newPartialReconstruction(e extent) *partialReconstruction {
	return &partialReconstruction{extent: e, data: make([]byte, e.length)}
}

// fillRuns follows the failure of each of groups, which have the chunk as a member, on the whole extent. It
// takes each run from the first group that can supply it, and reports whether the extent is complete.
func (p *partialReconstruction) fillRuns(ctx context.Context, r *Resolver, groups []parity.Group) bool {
	ranges, _ := r.getBlocked(ctx) // Without it, there is only the run that has failed.
	blocked := blocklist(ranges)
	for run := range blocked.splitRuns(groups, p.extent) {
		start, end := run.offset, run.offset+run.length
		for _, group := range groups {
			if run == p.extent || p.filled.IsRangeVerified(start, end) || !blocked.leavesParity(group, run) {
				continue
			}
			c := r.newReconstruction(p.scope, group, slices.Index(group.Members, newRef(p.link)))
			if c.fillVerified(ctx, run, run, p.data[start-p.offset:end-p.offset]) == nil {
				p.filled.MarkRangeVerified(start, end)
			}
		}
	}
	return p.filled.IsRangeVerified(p.offset, p.offset+p.length)
}

// copyTo adds the blocks of p to those of a fetch of the same extent that has ended.
func (p *partialReconstruction) copyTo(f fetch) {
	if p == nil || len(f.request.Buffer) != p.length {
		return
	}
	for start, end := range p.filled.TakeRuns(p.link.Size) {
		copy(f.request.Buffer[start-p.offset:], p.data[start-p.offset:end-p.offset])
		f.blocks.MarkRangeVerified(start, end)
	}
}
