package files

import (
	"context"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
)

// sparseExtent has some of the blocks of a block-aligned extent.
type sparseExtent struct {
	extent
	// data begins at the extent's offset, and is valid only where blocks says so.
	data   []byte
	blocks *chunk.BlockTracker
}

func newSparseExtent(e extent) sparseExtent {
	return sparseExtent{extent: e, data: make([]byte, e.length), blocks: new(chunk.BlockTracker)}
}

func (s sparseExtent) hasRange(e extent) bool {
	return s.blocks.IsRangeVerified(e.offset, e.offset+e.length)
}

func (s sparseExtent) isComplete() bool { return s.hasRange(s.extent) }

func (s sparseExtent) getRange(e extent) []byte { return s.data[e.offset-s.offset:][:e.length] }

func (s sparseExtent) setBlock(block extent, data []byte) {
	copy(s.getRange(block), data)
	s.blocks.MarkVerified(block.offset / chunk.BlockSize)
}

// copyFrom adds the blocks of source that s lacks. It writes no other, because those can have a concurrent reader.
func (s sparseExtent) copyFrom(source sparseExtent) {
	for block := range s.splitBlocks() {
		if !s.hasRange(block) && source.hasRange(block) {
			s.setBlock(block, source.getRange(block))
		}
	}
}

// findMissingRange returns the shortest extent that covers the blocks of e that s lacks.
func (s sparseExtent) findMissingRange(e extent) extent {
	missing := extent{link: e.link, offset: e.offset}
	for block := range e.splitBlocks() {
		if s.hasRange(block) {
			continue
		}
		if missing.length == 0 {
			missing.offset = block.offset
		}
		missing.length = block.offset + block.length - missing.offset
	}
	return missing
}

// fetchServedBlocks returns the blocks of e that the holders serve, bypassing the cache and parity, and the error of
// each fetch that failed. Unless waitsForTimeout is set, a fetch ends once no holder that answers has a further block.
func (r *Resolver) fetchServedBlocks(ctx context.Context, e extent, blocked blocklist, waitsForTimeout bool) (_ sparseExtent, errs []error) {
	served, ref, streamID := newSparseExtent(e.alignToBlocks()), newRef(e.link), generateStreamID()
	var waits []func()
	for _, part := range listOtherExtents(ref, blocked.listWithheldRanges(ref)) {
		start, end := max(part.offset, served.offset), min(part.offset+part.length, served.offset+served.length)
		if start >= end {
			continue
		}
		part.offset, part.length = start, end-start
		fetchCtx, cancel := context.WithCancel(ctx)
		request, buffer := part.buildRequest(), served.getRange(part)
		request.Timeout, request.Stream, request.Buffer = r.timeout, streamID, buffer[:len(buffer):len(buffer)]
		request.OnBlock = func(block download.Block) { served.blocks.MarkIfInBuffer(block.Index, block.Data, buffer, start) }
		if !waitsForTimeout {
			request.OnMissing = cancel
		}
		results := r.fetcher.StartFetch(fetchCtx, request)
		waits = append(waits, func() {
			defer cancel()
			result := <-results
			r.reportChunk(request, result.Trace)
			if result.Err != nil {
				errs = append(errs, result.Err)
				return
			}
			// A read of the node's own replica does not call OnBlock, and can return another buffer.
			copy(buffer, result.Data)
			served.blocks.MarkRangeVerified(start, end)
		})
	}
	for _, wait := range waits {
		wait()
	}
	return served, errs
}
