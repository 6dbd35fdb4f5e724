package node

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/records"
	"github.com/lumen-archive/lumen/internal/upload"
	"github.com/lumen-archive/lumen/internal/voter"
)

// SaveChunk returns once 5 other nodes have signed for data, readers can find them, and no reader
// can get not-found.
// publisher may be nil in an open network.
func (n *Node) SaveChunk(ctx context.Context, data []byte, publisher *identity.Publisher) (upload.Result, error) {
	return n.SaveChunkWhenReady(ctx, data, publisher, nil)
}

// SaveChunkWhenReady implements ingest.EarlySaver.
func (n *Node) SaveChunkWhenReady(ctx context.Context, data []byte, publisher *identity.Publisher, waitUntilReady func() error) (upload.Result, error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	return n.saver.saveChunk(ctx, data, func(key chunk.Key) identity.Authorization { return publisher.Authorize(n.config.Network.ID, key) }, waitUntilReady)
}

// SaveAuthorizedChunk is SaveChunk for a caller that keeps the publisher's key to itself.
func (n *Node) SaveAuthorizedChunk(ctx context.Context, data []byte, authorization identity.Authorization) (upload.Result, error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	return n.saver.saveChunk(ctx, data, func(chunk.Key) identity.Authorization { return authorization }, nil)
}

// FindRecordedAuthorization returns the authentic authorization in the provider records of key, or nil.
func (n *Node) FindRecordedAuthorization(ctx context.Context, key chunk.Key) (identity.Authorization, error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	return records.FetchAuthorization(ctx, n.endpoint, n.finder, key, func(group provider.Group) bool {
		return n.authorizations.isAuthentic(key, group.Authorization)
	}), context.Cause(ctx)
}

// RestoreChunk stores a chunk that was saved before and has lost its replicas. It writes no mark, so
// the publisher of authorization may be revoked.
func (n *Node) RestoreChunk(ctx context.Context, data []byte, authorization identity.Authorization) (upload.Result, error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	key := chunk.Sum(data)
	switch isMarked, err := n.findMark(ctx, key); {
	case err != nil:
		return upload.Result{}, newVoterError(ctx, upload.Result{Key: key}, err)
	case !isMarked || !n.authorizations.isAuthentic(key, authorization):
		return upload.Result{}, &upload.RefusedError{Key: key, Cause: upload.CauseUnauthorized, Reason: "it was never saved with this authorization, so it needs a publisher key"}
	}
	return n.saver.saveAsRepair(ctx, data, authorization)
}

// chunkSaver orders the writes of a chunk's replicas and of its mark.
type chunkSaver struct {
	uploader *upload.Uploader
	voters   *voter.Service
}

func (s chunkSaver) saveAsRepair(ctx context.Context, data []byte, authorization identity.Authorization) (upload.Result, error) {
	return s.uploader.Save(ctx, upload.Job{
		Key: chunk.Sum(data), Size: len(data), Data: data, Authorization: authorization, Goal: placement.Goal{Count: placement.ReplicaCount}, IsRepair: true,
	})
}

func (s chunkSaver) saveChunk(ctx context.Context, data []byte, authorize func(chunk.Key) identity.Authorization, waitUntilReady func() error) (upload.Result, error) {
	key := chunk.Sum(data)
	authorization := authorize(key)
	s.voters.PrepareWrite(key)
	var founding, marks errgroup.Group
	founding.Go(func() error {
		if err := s.voters.WaitUntilFounded(ctx); err != nil {
			return newVoterError(ctx, upload.Result{Key: key}, err)
		}
		return nil
	})
	// A new client needs two round trips to learn that the network is founded. That is a third of the
	// time of a small chunk, whose lookup therefore starts at once.
	if waitUntilReady == nil && len(data) < placement.MinLargeChunkSize {
		waitUntilReady = founding.Wait
	} else if err := founding.Wait(); err != nil {
		return upload.Result{}, err
	}
	result, err := s.uploader.Save(ctx, upload.Job{
		Key: key, Size: len(data), Data: data, Authorization: authorization,
		Goal: placement.Goal{Count: placement.ReplicaCount}, WaitUntilReady: waitUntilReady,
		// The mark follows the receipts, so a network repair finds the chunk of every mark that it discards.
		OnReceipts: func() { marks.Go(func() error { return s.voters.WriteMark(ctx, key, authorization) }) },
	})
	if err != nil {
		return upload.Result{}, err
	}
	if err := marks.Wait(); err != nil {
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
