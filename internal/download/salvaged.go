package download

import (
	"context"
	"time"
)

func (d *Downloader) waitForSalvagedBlocks(ctx context.Context, f *fetch, salvaged <-chan []Block) {
	select {
	case blocks := <-salvaged:
		d.handleFetchEvent(f, func(now time.Time) { f.addSalvagedBlocks(now, blocks) })
	case <-ctx.Done():
	}
}

// addSalvagedBlocks verifies blocks as it would those of a source. All have the same ChunkSize and verified Hashes.
func (f *fetch) addSalvagedBlocks(now time.Time, blocks []Block) {
	if len(blocks) == 0 {
		return
	}
	if size := blocks[0].ChunkSize; f.assembly == nil || f.assembly.size != size {
		f.assumeSize(size)
	}
	a := f.assembly
	if a.needsHashes() {
		for _, faulty := range a.addHashes(blocks[0].Hashes, nil) {
			f.failSource(now, faulty, sourceFaulty)
		}
	}
	for _, block := range blocks {
		if a.getMissing().has(block.Index) {
			a.addBlock(block.Index, block.Data, nil)
		}
	}
	f.reportBlocks(now) // A fetch that follows another can be canceled before it runs.
}
