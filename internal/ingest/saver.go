package ingest

import (
	"context"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/upload"
)

// Saver stores a chunk durably. It does not use the data after it returns without an error.
type Saver interface {
	SaveChunk(context.Context, []byte, *identity.Publisher) (upload.Result, error)
}

// EarlySaver is a Saver that can look up a manifest's holders while its children are being saved.
type EarlySaver interface {
	// SaveChunkWhenReady sends no data before waitUntilReady, which may be nil, has returned nil.
	SaveChunkWhenReady(ctx context.Context, data []byte, publisher *identity.Publisher, waitUntilReady func() error) (upload.Result, error)
}

// ReplicaRaiser is a Saver whose holders can keep further replicas of the chunks that have too little parity.
type ReplicaRaiser interface {
	// RaiseReplicaCount takes a large chunk that the Saver has just saved.
	RaiseReplicaCount(ctx context.Context, key chunk.Key, count int)
}

// DiscardSaver saves nothing. An upload to it computes the CID.
type DiscardSaver struct{}

// SaveChunk implements Saver. Its results have no key and no receipts.
func (DiscardSaver) SaveChunk(_ context.Context, data []byte, _ *identity.Publisher) (upload.Result, error) {
	return upload.Result{Size: len(data)}, nil
}
