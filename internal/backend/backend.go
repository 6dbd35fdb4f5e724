// Package backend gives a client the operations of a node, which is in the same process or behind a control socket.
package backend

import (
	"context"
	"errors"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/control"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/survey"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/upload"
)

// Backend is a node in this process or in another.
type Backend interface {
	files.Fetcher
	files.ParityFinder
	ingest.Saver
	ingest.ReplicaRaiser
	catalog.Backend
	files.BlocklistSource
	FetchAuthorization(context.Context, manifest.Link) (identity.Authorization, error)
	PublishTakedowns(ctx context.Context, subject takedown.Hash, statements []takedown.Signed) (takedown.Active, error)
	RefreshTakedowns(context.Context) error
	SaveAuthorizedChunk(context.Context, []byte, identity.Authorization) (upload.Result, error)
	RestoreChunk(context.Context, []byte, identity.Authorization) (upload.Result, error)
	FindRecordedAuthorization(context.Context, chunk.Key) (identity.Authorization, error)
	MeasureUsage(context.Context, survey.UsageQuery) (survey.Usage, error)
	CheckSpace(ctx context.Context, size int64) error
	CheckChunk(context.Context, chunk.Key) (repair.Health, error)
	RepairChunk(context.Context, chunk.Key) (repair.Health, error)
	PublishRevocations(ctx context.Context, signed []byte) error
	ReadRevocationSet(context.Context) (*identity.RevocationSet, error)
}

// NewPublicClient returns a *lumen.Client that uses backend. Package lumen sets it, so that the tests of this
// module can run the public API on emulated nodes.
var NewPublicClient func(network *identity.Network, backend Backend, timeout time.Duration) any

// IsRetryable implements lumen.IsRetryable.
func IsRetryable(err error) bool {
	if refused, isRefused := errors.AsType[*upload.RefusedError](err); isRefused {
		return refused.Cause == upload.CauseUnavailable
	}
	return errors.Is(err, download.ErrTimeout) || errors.Is(err, control.ErrNoNode) || errors.Is(err, disk.ErrLocked)
}
