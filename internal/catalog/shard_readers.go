package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/voter"
)

// shardReaders read the shards of one listing concurrently, each at most two pages ahead of the consumer.
type shardReaders struct {
	backend Backend
	cancel  context.CancelFunc
	readers sync.WaitGroup
	results [voter.ShardCount]chan pageResult
	// changed is signaled after each result, and after each report of progress.
	changed     chan struct{}
	hasProgress atomic.Bool
	// unfinished has the shards whose last page has not been consumed, in ascending order.
	unfinished []int
	// lastErr is that of the last failed attempt.
	lastErr error
}

type pageResult struct {
	Page
	err error
}

func startShardReaders(ctx context.Context, backend Backend, requests []PageRequest) *shardReaders {
	r := &shardReaders{backend: backend, changed: make(chan struct{}, 1)}
	ctx, r.cancel = context.WithCancel(rpc.WithProgressHandler(ctx, func() {
		r.hasProgress.Store(true)
		rpc.Signal(r.changed)
	}))
	for _, request := range requests {
		r.unfinished = append(r.unfinished, int(request.Shard))
		r.results[request.Shard] = make(chan pageResult, 1)
		r.readers.Go(func() { r.readShard(ctx, request) })
	}
	return r
}

func (r *shardReaders) stop() {
	r.cancel()
	r.readers.Wait()
}

// readShard repeats a request that fails.
func (r *shardReaders) readShard(ctx context.Context, request PageRequest) {
	for delay := minRetryDelay; ctx.Err() == nil; {
		page, err := r.backend.ReadCatalogPage(ctx, request)
		select {
		case r.results[request.Shard] <- pageResult{page, err}:
			rpc.Signal(r.changed)
		case <-ctx.Done():
		}
		switch {
		case err != nil:
			rpc.Sleep(ctx, delay)
			delay = min(2*delay, maxRetryDelay)
		case page.IsLast:
			return
		default:
			request.Cursor = page.Cursor
		}
	}
}

// waitForPage returns a page of the lowest shard that has one, or an *IncompleteError after timeout. Progress restarts
// timeout only until an attempt has failed, since attempts that fail can report progress too.
func (r *shardReaders) waitForPage(ctx context.Context, timeout time.Duration) (shard int, _ Page, _ error) {
	idleCtx, cancel := rpc.WithIdleTimeout(ctx, timeout)
	defer cancel()
	for hasFailed := false; ; {
		for index, shard := range r.unfinished {
			if len(r.results[shard]) == 0 {
				continue
			}
			result := <-r.results[shard]
			if errors.Is(result.err, download.ErrTimeout) {
				r.lastErr = result.err
				hasFailed = true
				continue
			}
			if result.IsLast {
				r.unfinished = slices.Delete(r.unfinished, index, index+1)
			}
			return shard, result.Page, result.err
		}
		if r.hasProgress.Swap(false) && !hasFailed {
			rpc.ReportProgress(idleCtx)
		}
		select {
		case <-r.changed:
		case <-idleCtx.Done():
			cause := diagnoseTimeout(r.backend, cmp.Or(r.lastErr, newTimeoutError(timeout)))
			return 0, Page{}, cmp.Or[error](context.Cause(ctx), &IncompleteError{Shards: r.unfinished, Cause: cause})
		}
	}
}
