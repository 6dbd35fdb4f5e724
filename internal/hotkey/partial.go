package hotkey

import (
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/download"
)

// maxAwaitedLead is how far beyond the number of received blocks a block is still worth waiting for.
const maxAwaitedLead = 64

// PartialCopy holds the verified blocks of a chunk that this node is pulling, so that readers can
// follow the pull instead of competing with it. It is safe for concurrent use.
type PartialCopy struct {
	// Size is the size of the whole chunk.
	Size      int
	hashes    []byte
	startedAt time.Time

	mu         sync.Mutex
	data       []byte
	hasBlock   []bool
	blockCount int
	// changed is closed and replaced for each new block.
	changed chan struct{}
}

func newPartialCopy(first download.Block) *PartialCopy {
	return &PartialCopy{
		Size: first.ChunkSize, hashes: first.Hashes, startedAt: time.Now(), changed: make(chan struct{}),
		data: make([]byte, first.ChunkSize), hasBlock: make([]bool, chunk.CountBlocks(first.ChunkSize)),
	}
}

func (p *PartialCopy) addBlock(block download.Block) {
	p.mu.Lock()
	defer p.mu.Unlock()
	copy(p.data[block.Index*chunk.BlockSize:], block.Data)
	p.hasBlock[block.Index] = true
	p.blockCount++
	close(p.changed)
	p.changed = make(chan struct{})
}

// GetRate returns the bytes per second at which blocks have arrived.
func (p *PartialCopy) GetRate() int64 {
	const minDuration = 50 * time.Millisecond
	p.mu.Lock()
	defer p.mu.Unlock()
	return int64(float64(p.blockCount*chunk.BlockSize) / max(time.Since(p.startedAt), minDuration).Seconds())
}

// AwaitBlocks waits until count blocks from first on have arrived, or until timeout. It returns how
// many consecutive ones can be read.
func (p *PartialCopy) AwaitBlocks(first, count int, timeout time.Duration) (readableCount int) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for {
		p.mu.Lock()
		for readableCount < count && p.hasBlock[first+readableCount] {
			readableCount++
		}
		changed, isFarAhead := p.changed, first+readableCount > p.blockCount+maxAwaitedLead
		p.mu.Unlock()
		if readableCount == count || isFarAhead {
			return readableCount
		}
		select {
		case <-changed:
		case <-timer.C:
			return readableCount
		}
	}
}

// ReadBlocks is store.Store.ReadBlocks for blocks that AwaitBlocks has counted.
func (p *PartialCopy) ReadBlocks(_ chunk.Key, first, count int, buffer []byte) ([]byte, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return chunkfile.CopyBlocks(p.data, first, count, buffer)
}

// ReadHashes is store.Store.ReadHashes.
func (p *PartialCopy) ReadHashes(chunk.Key) ([]byte, error) { return p.hashes, nil }
