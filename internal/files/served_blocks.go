package files

import (
	"context"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
)

// sparseExtent has some of the blocks of a block-aligned extent.
type sparseExtent struct {
	Extent
	// data begins at the extent's offset, and is valid only where blocks says so.
	data   []byte
	Blocks *chunk.BlockTracker
}

func newSparseExtent(e Extent) sparseExtent {
	return sparseExtent{Extent: e, data: make([]byte, e.Length), Blocks: new(chunk.BlockTracker)}
}

func (s sparseExtent) hasRange(e Extent) bool {
	return s.Blocks.IsRangeVerified(e.Offset, e.Offset+e.Length)
}

func (s sparseExtent) isComplete() bool { return s.hasRange(s.Extent) }

func (s sparseExtent) getRange(e Extent) []byte { return s.data[e.Offset-s.Offset:][:e.Length] }

func (s sparseExtent) setBlock(block Extent, data []byte) {
	copy(s.getRange(block), data)
	s.Blocks.MarkVerified(block.Offset / chunk.BlockSize)
}

// copyFrom adds the blocks of source that s lacks. It writes no other, because those can have a concurrent reader.
func (s sparseExtent) copyFrom(source sparseExtent) {
	for block := range s.SplitBlocks() {
		if !s.hasRange(block) && source.hasRange(block) {
			s.setBlock(block, source.getRange(block))
		}
	}
}

// findMissingRange returns the shortest extent that covers the blocks of e that s lacks.
func (s sparseExtent) findMissingRange(e Extent) Extent {
	missing := Extent{Link: e.Link, Offset: e.Offset}
	for block := range e.SplitBlocks() {
		if s.hasRange(block) {
			continue
		}
		if missing.Length == 0 {
			missing.Offset = block.Offset
		}
		missing.Length = block.Offset + block.Length - missing.Offset
	}
	return missing
}

// FetchServedBlocks returns the blocks of e that the holders serve, bypassing the cache and parity, and the error of
// each fetch that failed. Unless waitsForTimeout is set, a fetch ends once no holder that answers has a further block.
func (r *Resolver) FetchServedBlocks(ctx context.Context, e Extent, blocked Blocklist, waitsForTimeout bool) (_ sparseExtent, errs []error) {
	served, ref, streamID := newSparseExtent(e.alignToBlocks()), NewRef(e.Link), GenerateStreamID()
	var waits []func()
	for _, part := range ListOtherExtents(ref, blocked.ListWithheldRanges(ref)) {
		start, end := max(part.Offset, served.Offset), min(part.Offset+part.Length, served.Offset+served.Length)
		if start >= end {
			continue
		}
		part.Offset, part.Length = start, end-start
		fetchCtx, cancel := context.WithCancel(ctx)
		request, buffer := part.BuildRequest(), served.getRange(part)
		request.Timeout, request.Stream, request.Buffer = r.timeout, streamID, buffer[:len(buffer):len(buffer)]
		request.OnBlock = func(block download.Block) { served.Blocks.MarkIfInBuffer(block.Index, block.Data, buffer, start) }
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
			served.Blocks.MarkRangeVerified(start, end)
		})
	}
	for _, wait := range waits {
		wait()
	}
	return served, errs
}
