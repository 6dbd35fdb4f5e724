// Package files stores and fetches whole files and directory trees on top of a node's chunk
// operations, in bounded memory.
package files

import (
	"context"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/upload"
)

// Fetcher fetches verified chunks. The returned channel has capacity for its one result.
type Fetcher interface {
	StartFetch(context.Context, download.Request) <-chan download.Result
}

// ParityFinder is a Fetcher whose readers can use parity.
type ParityFinder interface {
	// FindParityLists returns some candidates that query does not know, or none if there are no more.
	FindParityLists(context.Context, parity.Query) ([]parity.Ref, error)
}

// Saver stores a chunk durably. It does not use the data after it returns without an error.
type Saver interface {
	SaveChunk(context.Context, []byte, *identity.Publisher) (upload.Result, error)
}

// EarlySaver is a Saver that can look up a manifest's holders while its children are being saved.
type EarlySaver interface {
	// SaveChunkWhenReady sends no data before waitUntilReady, which may be nil, has returned nil.
	SaveChunkWhenReady(ctx context.Context, data []byte, publisher *identity.Publisher, waitUntilReady func() error) (upload.Result, error)
}

// DiscardSaver saves nothing. An upload to it computes the CID.
type DiscardSaver struct{}

// SaveChunk implements Saver. Its results have no key and no receipts.
func (DiscardSaver) SaveChunk(_ context.Context, data []byte, _ *identity.Publisher) (upload.Result, error) {
	return upload.Result{Size: len(data)}, nil
}
