package audit

import (
	"context"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/upload"
	"github.com/lumen-archive/lumen/internal/wire"
)

// ConfirmSaved returns nil if every chunk of root has its receipts and its mark, and otherwise an upload.RefusedError.
func (c *Checker) ConfirmSaved(ctx context.Context, root files.Item, publisher *identity.Publisher) error {
	checkChunk := func(ctx context.Context, audited AuditedChunk) (ChunkState, error) {
		return ChunkState{IsAvailable: true}, c.confirmChunkSaved(ctx, audited.Key, publisher)
	}
	options := Options{CheckChunk: checkChunk, Concurrency: maxConcurrentChecks, OmitParity: true, OnFile: func(FileHealth) {}}
	return Run(ctx, c.Resolver, root, options)
}

// confirmChunkSaved returns nil if key has its receipts and its mark, which it writes if needed. A mark alone
// proves no receipts, because a network repair marks every stored chunk.
func (c *Checker) confirmChunkSaved(ctx context.Context, key chunk.Key, publisher *identity.Publisher) error {
	health, err := c.CheckChunk(ctx, key, false)
	if err != nil {
		return err
	}
	refusal := &upload.RefusedError{Key: key, ReceiptCount: len(health.Holders), Reason: "the content is not saved completely, so repair it or upload it again"}
	if len(health.Holders) < placement.ReplicaCount {
		return refusal
	}
	const markTimeout = 5 * time.Second
	markCtx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	if isMarked, err := c.Catalog.Backend.FindMark(markCtx, key); isMarked && err == nil {
		return nil
	}
	if !health.hasHolder(repair.Verified, repair.Unverified) && !health.hasDenylistedReplica {
		return refusal
	}
	mark := wire.SavedKey{Key: key, Authorization: publisher.Authorize(c.Network.ID, key)}
	return c.Catalog.Backend.WriteMark(ctx, mark)
}
