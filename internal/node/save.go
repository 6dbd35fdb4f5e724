package node

import (
	"context"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/upload"
)

// SaveChunk returns once 5 other nodes have signed for data, and readers can find them.
// publisher may be nil in an open network.
func (n *Node) SaveChunk(ctx context.Context, data []byte, publisher *identity.Publisher) (upload.Result, error) {
	return n.SaveChunkWhenReady(ctx, data, publisher, nil)
}

// SaveChunkWhenReady implements files.EarlySaver.
func (n *Node) SaveChunkWhenReady(ctx context.Context, data []byte, publisher *identity.Publisher, waitUntilReady func() error) (upload.Result, error) {
	return n.saveChunk(ctx, data, func(key chunk.Key) identity.Authorization { return publisher.Authorize(n.config.Network.ID, key) }, waitUntilReady)
}

// SaveAuthorizedChunk is SaveChunk for a caller that keeps the publisher's key to itself.
func (n *Node) SaveAuthorizedChunk(ctx context.Context, data []byte, authorization identity.Authorization) (upload.Result, error) {
	return n.saveChunk(ctx, data, func(chunk.Key) identity.Authorization { return authorization }, nil)
}

func (n *Node) saveChunk(ctx context.Context, data []byte, authorize func(chunk.Key) identity.Authorization, waitUntilReady func() error) (upload.Result, error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	return n.uploader.SaveChunk(ctx, data, authorize, waitUntilReady)
}
