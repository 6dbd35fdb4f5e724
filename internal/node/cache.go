package node

import (
	"bytes"
	"context"
	"errors"

	"github.com/lumen-archive/lumen/internal/cache"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/server"
)

const maxPendingCacheBytes = 2 * chunk.MaxSize

// ErrNotCached means that the node has no copy of the chunk to announce.
var ErrNotCached = errors.New("the chunk is not cached")

func (c *Config) isSpreading() bool {
	return c.Version >= 3 && !c.Controls.DisableSpreading
}

// chunkCacher puts fetched chunks into cache, and announces the hot ones.
type chunkCacher struct {
	cache       *cache.Cache
	self        *rpc.Self
	isSpreading bool
	findChunk   func(chunk.Key) (server.ChunkReader, int)
	announce    func(context.Context, chunk.Key) error
	// startTask runs its argument in a goroutine, whose context ends when the node closes.
	startTask func(func(context.Context))
	// gate bounds the chunks that wait to be cached.
	gate *rpc.Gate
}

// cacheChunk keeps a fetched chunk that is likely to be asked for again: one of a single block,
// which is usually a manifest, or a hot one that this node can serve. It runs on the packet path.
func (c *chunkCacher) cacheChunk(key chunk.Key, data []byte, isHot bool) {
	record, _ := c.self.GetRecord()
	isOffered := isHot && c.isSpreading && record.Address.IsValid()
	if !c.cache.Fits(len(data)) || len(data) > chunk.BlockSize && !isOffered {
		return
	}
	if reader, _ := c.findChunk(key); reader != nil {
		return
	}
	if !isOffered {
		_ = c.cache.Put(key, data) // It fails only once the node is closed.
		return
	}
	release := c.gate.Acquire(c.self.ID, max(len(data), chunk.BlockSize))
	if release == nil {
		return
	}
	data = bytes.Clone(data)
	c.startTask(func(ctx context.Context) {
		err := c.cache.Put(key, data)
		release()
		if err == nil && isOffered {
			_ = c.announce(ctx, key) // Readers have other sources.
		}
	})
}

// Announce offers a cached chunk to other readers for the next 30 s. It does nothing in a node
// that cannot be dialed.
func (n *Node) Announce(ctx context.Context, key chunk.Key) error {
	if reader, _ := n.server.FindChunk(key); reader == nil {
		return ErrNotCached
	}
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	return n.announcer.Announce(ctx, key)
}
