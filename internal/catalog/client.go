package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const minRetryDelay, maxRetryDelay = 100 * time.Millisecond, 4 * time.Second

// Backend is a node, in this process or in another. It never sees a publisher's private key.
type Backend interface {
	FetchCatalogPage(context.Context, PageRequest) (Page, error)
	FindCatalogMarks(context.Context, MarkPair) (isMarked bool, err error)
	WriteCatalog(context.Context, Write) error
}

// Write is an entry's Chunk, if any, and the Marks to write once readers can find that.
type Write struct {
	Chunk         []byte
	Authorization identity.Authorization
	Marks         []wire.SavedKey
	// IsChunkMark means that Marks is the one mark of a saved chunk, which needs only the quorum of an upload.
	IsChunkMark bool
	// WaitUntilReady, if set, is called before Chunk is sent. Its error ends the write.
	WaitUntilReady func() error `json:"-"`
}

// Client reads and writes the catalog. It is safe for concurrent use.
type Client struct {
	Backend Backend
	Network identity.NetworkID
	// Timeout limits a resolution, and the time without progress of each page of a listing or of a name's history.
	// Zero selects download.DefaultTimeout.
	Timeout time.Duration
	// seeksEqualEditions is set within Resolve. A writer needs only the number of the last edition.
	seeksEqualEditions bool
}

func newTimeoutError(timeout time.Duration) error {
	return fmt.Errorf("%w: the catalog's nodes did not answer within %v", download.ErrTimeout, timeout)
}

// fetchPage retries a page until c.Timeout passes without progress. The history of a name can have any length, so its
// progress also restarts the timeout of ctx. An exhaustive request only follows a failed attempt, and does not.
func (c Client) fetchPage(ctx context.Context, request PageRequest) (Page, error) {
	return retryUntilIdleTimeout(ctx, c.Timeout, func(pageCtx context.Context) (Page, error) {
		if !request.IsResolution || request.IsLatestOnly || request.IsExhaustive {
			return c.Backend.FetchCatalogPage(pageCtx, request)
		}
		return c.Backend.FetchCatalogPage(rpc.WithProgressHandler(pageCtx, func() {
			rpc.ReportProgress(pageCtx)
			rpc.ReportProgress(ctx)
		}), request)
	})
}

// retryUntilIdleTimeout is retryUntilTimeout, except that rpc.ReportProgress restarts timeout. Attempts that fail
// can report progress too, so none starts later than timeout after the first failure.
func retryUntilIdleTimeout[Result any](ctx context.Context, timeout time.Duration, attempt func(context.Context) (Result, error)) (Result, error) {
	timeout = cmp.Or(timeout, download.DefaultTimeout)
	idleCtx, cancel := rpc.WithIdleTimeout(ctx, timeout)
	defer cancel()
	lastErr := newTimeoutError(timeout)
	runAttempt := func(context.Context) (Result, error) {
		result, err := attempt(idleCtx)
		if errors.Is(err, download.ErrTimeout) {
			lastErr = err
		}
		return result, err
	}
	result, err := runAttempt(idleCtx)
	if errors.Is(err, download.ErrTimeout) && rpc.Sleep(idleCtx, minRetryDelay) {
		result, err = retryUntilTimeout(idleCtx, timeout, runAttempt)
	}
	if err != nil && idleCtx.Err() != nil {
		return result, cmp.Or(context.Cause(ctx), lastErr)
	}
	return result, err
}

// retryUntilTimeout repeats attempt while its error wraps download.ErrTimeout.
func retryUntilTimeout[Result any](ctx context.Context, timeout time.Duration, attempt func(context.Context) (Result, error)) (Result, error) {
	timeout = cmp.Or(timeout, download.DefaultTimeout)
	lastErr := newTimeoutError(timeout)
	attemptCtx, cancel := rpc.WithRunningTimeout(ctx, timeout)
	defer cancel()
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		result, err := attempt(attemptCtx)
		if errors.Is(err, download.ErrTimeout) {
			lastErr = err
		} else if err == nil || attemptCtx.Err() == nil {
			return result, err
		}
		if !rpc.Sleep(attemptCtx, delay) {
			return result, cmp.Or(context.Cause(ctx), lastErr)
		}
	}
}

// mapConcurrently returns the result of convert for each input, or the first error.
func mapConcurrently[Input, Result any](ctx context.Context, inputs []Input, convert func(context.Context, Input) (Result, error)) ([]Result, error) {
	const maxConcurrency = 16
	results := make([]Result, len(inputs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrency)
	for index, input := range inputs {
		group.Go(func() (err error) {
			results[index], err = convert(ctx, input)
			return err
		})
	}
	return results, group.Wait()
}
