package files

import (
	"cmp"
	"context"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
)

// CompleteRange makes request.Buffer, which has unverified bytes, equal to the extent of progress. It fetches the
// first block with the chunk's block hashes, and then only the blocks that do not match those. Request.IsResumed
// does the same for a whole chunk.
func (r *Resolver) CompleteRange(ctx context.Context, progress *ChunkProgress, request download.Request) error {
	received := sparseExtent{Extent: progress.Extent, data: request.Buffer, Blocks: progress.Blocks}
	startRun := func(run Extent, trace *download.Trace) (wait func() error) {
		f := fetch{Extent: run, request: run.BuildRequest(), blocks: progress.Blocks, trace: trace, supply: newSupply()}
		buffer := received.getRange(run)
		f.request.Buffer = buffer[:len(buffer):len(buffer)]
		f.request.Stream = request.Stream
		f.request.IsUnordered = true
		f.request.NeedsHashes = trace != nil
		waitForData := r.startFetch(ctx, f)
		return func() error {
			data, err := waitForData()
			if err == nil {
				copy(buffer, data) // A local replica or a reconstruction has a buffer of its own.
				progress.Blocks.MarkRangeVerified(run.Offset, run.Offset+run.Length)
			}
			return err
		}
	}
	first := progress.Extent
	first.Length = min(first.Length, chunk.BlockSize)
	var trace download.Trace
	if err := startRun(first, &trace)(); err != nil {
		return err
	}
	hasHashes := chunk.VerifyHashes(progress.Link.CID.Key, trace.Hashes)
	var runs []Extent
	for block := range progress.SplitBlocks() {
		index, lastIndex := block.Offset/chunk.BlockSize, len(runs)-1
		switch {
		case received.hasRange(block):
		case hasHashes && chunk.VerifyBlock(progress.Link.CID.Key, trace.Hashes, index, received.getRange(block)):
			progress.Blocks.MarkVerified(index)
		case lastIndex >= 0 && runs[lastIndex].Offset+runs[lastIndex].Length == block.Offset:
			runs[lastIndex].Length += block.Length
		default:
			runs = append(runs, block)
		}
	}
	results := make(chan error, len(runs))
	for _, run := range runs {
		wait := startRun(run, nil)
		go func() { results <- wait() }()
	}
	var err error
	for range runs {
		err = cmp.Or(err, <-results)
	}
	return err
}

// PrefetchFileManifest starts loading the manifest of file, if it has one.
func (r *Resolver) PrefetchFileManifest(ctx context.Context, file Item) {
	if file.Content.Link.CID.IsManifest {
		r.startLoad(ctx, file.Content.Link, file.GetScope())
	}
}
