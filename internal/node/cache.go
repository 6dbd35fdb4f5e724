package node

import (
	"bytes"
	"context"
	"errors"

	"github.com/lumen-archive/lumen/internal/chunk"
)

const maxPendingCacheBytes = 2 * chunk.MaxSize

// ErrNotCached means that the node has no copy of the chunk to announce.
var ErrNotCached = errors.New("the chunk is not cached")

func (n *Node) isSpreading() bool {
	return n.config.Version >= 3 && !n.config.Controls.DisableSpreading
}

// cacheChunk keeps a fetched chunk that is likely to be asked for again: one of a single block,
// which is usually a manifest, or a hot one that this node can serve. It runs on the packet path.
func (n *Node) cacheChunk(key chunk.Key, data []byte, isHot bool) {
	record, _ := n.endpoint.Self.GetRecord()
	isOffered := isHot && n.isSpreading() && record.Address.IsValid()
	if !n.cache.Fits(len(data)) || len(data) > chunk.BlockSize && !isOffered {
		return
	}
	if reader, _ := n.server.FindChunk(key); reader != nil {
		return
	}
	if !isOffered {
		_ = n.cache.Put(key, data) // It fails only once the node is closed.
		return
	}
	release := n.cacheGate.Acquire(n.endpoint.Self.ID, max(len(data), chunk.BlockSize))
	if release == nil {
		return
	}
	data = bytes.Clone(data)
	n.workers.Go(func() {
		err := n.cache.Put(key, data)
		release()
		if err == nil && isOffered {
			_ = n.announcer.Announce(n.ctx, key) // Readers have other sources.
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
