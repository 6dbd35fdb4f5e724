package files

import (
	"context"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
)

// NewDownloadResolver returns a resolver for one download, which needs all of a raw root. onChunk, if not nil,
// receives each fetch that ends before the call of stopReports.
func (m *Memory) NewDownloadResolver(fetcher Fetcher, timeout time.Duration, onChunk func(download.Request, download.Trace)) (_ *Resolver, stopReports func()) {
	r := m.NewResolver(fetcher, timeout)
	r.setOnChunk(onChunk)
	r.fetchesWholeRoot = true
	return r, func() { r.setOnChunk(nil) }
}

// ChunkProgress is the state of a download's fetch of one extent.
type ChunkProgress struct {
	Extent
	// Blocks has the verified blocks of the request's buffer.
	Blocks *chunk.BlockTracker
	supply supply
}

// NewChunkProgress returns the initial state of a fetch of the blocks that cover e.
func NewChunkProgress(e Extent) ChunkProgress {
	return ChunkProgress{Extent: e.alignToBlocks(), Blocks: new(chunk.BlockTracker), supply: newSupply()}
}

// StartDownloadFetch takes the data from the cache if it is there, as the chunk of a raw CID is. It adds
// nothing to the cache. output is nil if what the download has written cannot be read.
func (r *Resolver) StartDownloadFetch(ctx context.Context, progress *ChunkProgress, request download.Request, output *OutputIndex) (wait func() ([]byte, error)) {
	if r.memory.copyIfLoaded(progress.Extent, request.Buffer) {
		return func() ([]byte, error) { return request.Buffer, nil }
	}
	return r.startFetch(ctx, fetch{Extent: progress.Extent, request: request, output: output, blocks: progress.Blocks, supply: progress.supply})
}

// FillServedBlocks adds to buffer, which is that of a failed fetch, the missing blocks that the holders serve.
func (r *Resolver) FillServedBlocks(ctx context.Context, progress *ChunkProgress, buffer []byte) {
	blocked, _ := r.GetBlocked(ctx) // The failed fetch has checked the extent.
	received := sparseExtent{Extent: progress.Extent, data: buffer, Blocks: progress.Blocks}
	served, _ := r.FetchServedBlocks(ctx, received.findMissingRange(progress.Extent), blocked, false)
	received.copyFrom(served)
}
