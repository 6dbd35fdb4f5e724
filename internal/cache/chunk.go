package cache

import (
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/identity"
)

// Chunk holds the verified blocks of a chunk. It can be read while they arrive, so that readers follow
// a copy instead of competing with it. It is safe for concurrent use.
type Chunk struct {
	// Size is the size of the whole chunk.
	Size int
	// Authorization may be nil. It must not change once the chunk is in a Cache.
	Authorization identity.Authorization
	hashes        []byte

	mutex sync.Mutex
	data  []byte
	// isMissing is indexed by block, and valid while missingCount is positive.
	isMissing    []bool
	missingCount int
	// changed is closed and replaced for each new block.
	changed chan struct{}
}

// NewChunk returns a chunk of size bytes that has its block hashes, and no block yet.
func NewChunk(size int, hashes []byte) *Chunk {
	blockCount := chunk.CountBlocks(size)
	return &Chunk{
		Size: size, hashes: hashes, data: make([]byte, size), changed: make(chan struct{}),
		isMissing: slices.Repeat([]bool{true}, blockCount), missingCount: blockCount,
	}
}

// AddBlock copies a verified block.
func (c *Chunk) AddBlock(index int, block []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.missingCount == 0 || !c.isMissing[index] {
		return
	}
	copy(c.data[index*chunk.BlockSize:], block)
	c.isMissing[index] = false
	c.missingCount--
	close(c.changed)
	c.changed = make(chan struct{})
}

// CountMissingBlocks returns 0 for a complete chunk.
func (c *Chunk) CountMissingBlocks() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.missingCount
}

// AwaitBlocks waits up to timeout for block first. It returns how many of the count blocks from there
// on can be read without a gap.
func (c *Chunk) AwaitBlocks(first, count int, timeout time.Duration) int {
	var expired <-chan time.Time
	for {
		readableCount, changed := c.countReadable(first, count)
		if readableCount > 0 || timeout <= 0 {
			return readableCount
		}
		if expired == nil {
			expired = time.After(timeout)
		}
		select {
		case <-changed:
		case <-expired:
			return 0
		}
	}
}

func (c *Chunk) countReadable(first, count int) (readableCount int, changed <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.missingCount > 0 {
		if gap := slices.Index(c.isMissing[first:first+count], true); gap >= 0 {
			return gap, c.changed
		}
	}
	return count, nil
}

// ReadBlocks is store.Store.ReadBlocks. The chunk is complete, or AwaitBlocks has counted the blocks.
func (c *Chunk) ReadBlocks(_ chunk.Key, first, count int, buffer []byte) ([]byte, error) {
	// A block never changes once it is present, so copying it needs no lock.
	return chunkfile.CopyBlocks(c.data, first, count, buffer)
}

// ReadHashes is store.Store.ReadHashes.
func (c *Chunk) ReadHashes(chunk.Key) ([]byte, error) { return c.hashes, nil }

// ReadAuthorization is store.Store.ReadAuthorization, but the result may be nil.
func (c *Chunk) ReadAuthorization(chunk.Key) (identity.Authorization, error) {
	return c.Authorization, nil
}
