package node

import (
	"context"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/upload"
)

// SaveChunk returns once 5 other nodes have signed for data, readers can find them, and no reader
// can get not-found.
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
	if err := n.voters.WaitUntilFounded(ctx); err != nil {
		return upload.Result{}, newVoterError(ctx, upload.Result{Key: chunk.Sum(data)}, err)
	}
	var authorization identity.Authorization
	result, err := n.uploader.SaveChunk(ctx, data, func(key chunk.Key) identity.Authorization {
		n.voters.PrepareWrite(key)
		authorization = authorize(key)
		return authorization
	}, waitUntilReady)
	if err != nil {
		return upload.Result{}, err
	}
	// The mark follows the receipts, so a network repair finds the chunk of every mark that it discards.
	if err := n.voters.WriteMark(ctx, result.Key, authorization); err != nil {
		return upload.Result{}, newVoterError(ctx, result, err)
	}
	return result, nil
}

// newVoterError reports cause as a refusal, unless ctx has ended.
func newVoterError(ctx context.Context, partial upload.Result, cause error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return &upload.RefusedError{Key: partial.Key, ReceiptCount: len(partial.Receipts), Reason: cause.Error()}
}
