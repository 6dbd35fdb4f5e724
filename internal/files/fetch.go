package files

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// takedownPollInterval separates the reads of the blocklist for a fetch whose holders are missing.
const takedownPollInterval = time.Second

// fetch gets the blocks of an extent from the chunk's holders or from parity, whichever is first.
type fetch struct {
	Extent
	request download.Request
	// output is what the fetch's download has written, or nil if that cannot be read.
	output *OutputIndex
	// blocks receives the verified blocks of request.Buffer.
	blocks *chunk.BlockTracker
	// awaited, if not nil, is unset while the fetch only reads ahead.
	awaited *latch
	// trace, if not nil, receives that of a success.
	trace *download.Trace
	supply
}

// getReceivedBlocks returns a view of request.Buffer. isTracked is false for a fetch that has none.
func (f fetch) getReceivedBlocks() (_ sparseExtent, isTracked bool) {
	return sparseExtent{Extent: f.Extent, data: f.request.Buffer, Blocks: f.blocks}, len(f.request.Buffer) == f.Length
}

// supply is how badly a chunk's holders serve a fetch. Each state implies those before it.
type supply struct{ late, missing, failed *latch }

func newSupply() supply { return supply{late: newLatch(), missing: newLatch(), failed: newLatch()} }

func (s supply) markMissing() {
	s.missing.set()
	s.late.set()
}

// startFetch starts f, bypassing the cache, and returns a function that waits for its data.
func (r *Resolver) startFetch(ctx context.Context, f fetch) func() ([]byte, error) {
	f.request.Timeout = r.timeout
	f.request.OnLate = f.late.set
	f.request.OnMissing = f.markMissing
	f.request.OnBlock = func(block download.Block) {
		f.blocks.MarkIfInBuffer(block.Index, block.Data, f.request.Buffer, f.Offset)
	}
	fetchCtx, cancel := context.WithCancel(ctx)
	results := r.fetcher.StartFetch(fetchCtx, f.request)
	return func() ([]byte, error) {
		result := r.waitForResult(fetchCtx, cancel, f, results)
		r.reportChunk(f.request, result.Trace)
		switch {
		case result.Err == nil:
			r.memory.parityBudget.recordFetch(len(result.Data))
			if f.trace != nil {
				*f.trace = result.Trace
			}
			return result.Data, nil
		case ctx.Err() != nil:
			return nil, context.Cause(ctx)
		case errors.Is(result.Err, download.ErrWrongSize):
			return nil, NewWrongSizeError(f.request)
		}
		return nil, result.Err
	}
}

// StartUncachedFetch is startFetch for the whole blocks e, with a buffer of its own.
func (r *Resolver) StartUncachedFetch(ctx context.Context, e Extent, streamID uint64) func() ([]byte, error) {
	f := fetch{Extent: e, request: e.BuildRequest(), blocks: new(chunk.BlockTracker), supply: newSupply()}
	f.request.Stream = streamID
	return r.startFetch(ctx, f)
}

// NewWrongSizeError blames the manifest that lists the size of request.
func NewWrongSizeError(request download.Request) error {
	return fmt.Errorf("%w: chunk %s does not have the listed size of %d bytes", manifest.ErrInvalid, request.Key, request.Size)
}

// IsChunkFailure reports whether the error of a fetch concerns its chunk, and not the client or its node.
func IsChunkFailure(err error) bool {
	return IsUnavailable(err) || errors.Is(err, takedown.ErrBlocked) || errors.Is(err, download.ErrWrongSize)
}

// waitForResult races the holders against a recovery. A failed recovery never replaces their error.
func (r *Resolver) waitForResult(ctx context.Context, cancel context.CancelFunc, f fetch, results <-chan download.Result) download.Result {
	defer cancel()
	select { // Most fetches succeed before they are late, and need no goroutine for a recovery.
	case result := <-results:
		if result.Err == nil {
			return result
		}
		failure := make(chan download.Result, 1)
		failure <- result
		results = failure
	case <-f.late.done:
	}
	var recovered []byte
	var recovering sync.WaitGroup
	recovery := &recovery{resolver: r, fetch: f}
	if f.Scope.IsManifest {
		recovering.Go(func() {
			recovered = recovery.run(ctx)
			if recovered != nil {
				cancel()
			}
		})
	}
	stopWatching := r.cancelOnTakedown(ctx, cancel, f)
	result := <-results
	isFinal := !IsUnavailable(result.Err) && !errors.Is(result.Err, context.Canceled)
	isNodeUnresponsive := errors.Is(result.Err, download.ErrNodeUnresponsive)
	if isFinal || isNodeUnresponsive {
		cancel()
	}
	if result.Err != nil {
		recovery.isDenied.Store(errors.Is(result.Err, download.ErrNotFound))
		recovery.hasTimedOut.Store(errors.Is(result.Err, download.ErrTimeout))
		f.failed.set()
		f.markMissing()
	}
	recovering.Wait()
	if err := stopWatching(); err != nil {
		return download.Result{Err: err, Trace: result.Trace}
	}
	if isNodeUnresponsive { // Parity and the blocklist come from the same node, and would each take another timeout.
		return result
	}
	if IsUnavailable(result.Err) || recovered != nil {
		// The takedown may have arrived during the fetch.
		if err := r.checkBlocklist(context.WithoutCancel(ctx), f.Extent, Extent.IsWithheld, f.Link.CID, ""); err != nil {
			return download.Result{Err: err, Trace: result.Trace}
		}
	}
	if received, isTracked := f.getReceivedBlocks(); isTracked && IsUnavailable(result.Err) && recovered == nil && recovery.partial.data != nil {
		received.copyFrom(recovery.partial)
	}
	if isFinal || recovered == nil {
		return result
	}
	return download.Result{Data: recovered, Trace: result.Trace}
}

// cancelOnTakedown calls cancel if a takedown withholds f after its holders have stopped serving it. Otherwise the fetch,
// and then its recovery, would repeat their requests until their timeouts. stop returns takedown.ErrBlocked in that case, or nil.
func (r *Resolver) cancelOnTakedown(ctx context.Context, cancel context.CancelFunc, f fetch) (stop func() error) {
	ctx, stopPolling := context.WithCancel(ctx)
	var polling sync.WaitGroup
	var blockedErr error
	polling.Go(func() {
		for waitFor(ctx, f.missing.done) && waitFor(ctx, time.After(takedownPollInterval)) {
			if err := r.checkBlocklist(ctx, f.Extent, Extent.IsWithheld, f.Link.CID, ""); errors.Is(err, takedown.ErrBlocked) {
				blockedErr = err
				cancel()
			}
		}
	})
	return func() error {
		stopPolling()
		polling.Wait()
		return blockedErr
	}
}

// IsUnavailable reports whether err concerns one chunk, so that others may still be fetched.
func IsUnavailable(err error) bool {
	return errors.Is(err, download.ErrNotFound) || errors.Is(err, download.ErrTimeout)
}

// FetchFromHolders bypasses the cache and parity.
func (r *Resolver) FetchFromHolders(ctx context.Context, request download.Request) download.Result {
	request.Timeout = r.timeout
	return <-r.fetcher.StartFetch(ctx, request)
}
