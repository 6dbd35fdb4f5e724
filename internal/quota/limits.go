// Package quota keeps an upload within the network's free space and its publisher's quota, and reports what
// publishers have stored.
package quota

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/survey"
	"github.com/lumen-archive/lumen/internal/upload"
)

// probeTimeout is how long a chunk may take to show that it is already stored.
const probeTimeout = 5 * time.Second

// Network is what this package needs of a node.
type Network interface {
	files.Fetcher
	ingest.Saver
	ingest.ReplicaRaiser
	CheckSpace(ctx context.Context, size int64) error
	MeasureUsage(context.Context, survey.UsageQuery) (survey.Usage, error)
}

// Limits are those of one upload.
type Limits struct {
	Network Network
	// Guard is nil for a publisher without a quota.
	Guard *Guard
	// IsUpdate means that the upload extends a stored tree.
	IsUpdate bool
}

// InputReader passes the whole input of an upload to saver, and each result except those of parity to onChunk.
type InputReader func(saver ingest.Saver, onChunk func(upload.Result)) error

// CheckUpload refuses an upload of size bytes that cannot fit, because the chunks that it would leave
// behind are permanent. It returns ingest.ErrSkipParity if the network has space only for the content.
func (l Limits) CheckUpload(ctx context.Context, size int64, readInput InputReader) error {
	if err := l.Guard.checkSize(ctx, 0); err != nil && !isQuotaRefusal(err) {
		return err
	}
	// Any other error leaves the question open.
	lacksSpace := func(size int64) bool { return errors.Is(l.Network.CheckSpace(ctx, size), upload.ErrRefused) }
	estimateParity := parity.EstimateSize
	if l.IsUpdate {
		estimateParity = parity.EstimateUpdateSize
	}
	if size += estimateParity(size); l.Guard.checkSize(ctx, size) == nil && !lacksSpace(size) {
		return nil
	}
	// Repeated chunks, and those of an earlier attempt, need no space.
	counter := &newChunkCounter{Limits: l}
	var newContentBytes int64
	err := readInput(counter, func(counted upload.Result) { newContentBytes += int64(counted.Size) })
	if quotaErr := counter.checkQuota(ctx); quotaErr != nil {
		return describeEarlyRefusal(quotaErr)
	}
	if err != nil || !lacksSpace(counter.newBytes.Load()) {
		return err
	}
	if err := l.Network.CheckSpace(ctx, newContentBytes); errors.Is(err, upload.ErrRefused) {
		return describeEarlyRefusal(err)
	}
	return ingest.ErrSkipParity
}

func describeEarlyRefusal(err error) error {
	return fmt.Errorf("%w, and nothing was sent: %w", upload.ErrRefused, err)
}

func isQuotaRefusal(err error) bool {
	refused, isRefused := errors.AsType[*upload.RefusedError](err)
	return isRefused && refused.Cause == upload.CauseQuota
}

func isStored(ctx context.Context, fetcher files.Fetcher, data []byte) bool {
	request := download.Request{Key: chunk.Sum(data), Size: len(data), Length: min(len(data), 1), Timeout: probeTimeout}
	return (<-fetcher.StartFetch(ctx, request)).Err == nil
}

// newChunkCounter is an ingest.Saver that only measures the chunks that the network lacks.
type newChunkCounter struct {
	Limits
	newBytes atomic.Int64
}

// SaveChunk returns a Size of 0 for a chunk that is stored. It ends the count once that exceeds the quota.
func (n *newChunkCounter) SaveChunk(ctx context.Context, data []byte, _ *identity.Publisher) (upload.Result, error) {
	if isStored(ctx, n.Network, data) {
		return upload.Result{}, nil
	}
	n.newBytes.Add(int64(len(data)))
	return upload.Result{Size: len(data)}, n.checkQuota(ctx)
}

// checkQuota lets a key that is beyond its quota publish what is stored already.
func (n *newChunkCounter) checkQuota(ctx context.Context) error {
	if newBytes := n.newBytes.Load(); newBytes > 0 {
		return n.Guard.checkSize(ctx, newBytes)
	}
	return nil
}
