// Package audit finds out how close files are to being unreadable, restores their lost chunks, and adds the
// parity that they lack.
package audit

import (
	"context"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/upload"
)

// Backend is the part of a node that a [Checker] uses.
type Backend interface {
	ingest.Saver
	CheckChunk(context.Context, chunk.Key) (repair.Health, error)
	RepairChunk(context.Context, chunk.Key) (repair.Health, error)
	SaveAuthorizedChunk(context.Context, []byte, identity.Authorization) (upload.Result, error)
	RestoreChunk(context.Context, []byte, identity.Authorization) (upload.Result, error)
	FindRecordedAuthorization(context.Context, chunk.Key) (identity.Authorization, error)
}

// Checker checks and repairs content through one client.
type Checker struct {
	Backend  Backend
	Network  *identity.Network
	Resolver *files.Resolver
	Memory   *files.Memory
	Catalog  catalog.Client
	// Timeout bounds the retries of one chunk's check. Zero is download.DefaultTimeout.
	Timeout time.Duration

	// memo is set within a pass over the catalog.
	memo *chunkMemo
}
