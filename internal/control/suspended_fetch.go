package control

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/download"
)

// errSuspended means that a fetch has given up its buffer, and must be resumed. It reaches no caller.
var errSuspended = errors.New("the fetch is suspended")

// canSuspend reports whether other calls wait while buffer is empty, and its chunk is missing. Those calls can
// be the ones with which the caller would reconstruct the chunk.
func (f *servedFetch) canSuspend(buffer []byte) bool {
	isEmpty := !f.hasBlock.Load() && !f.request.IsResumed
	return !f.missingAt.IsZero() && !f.wasSuspended && isEmpty && len(buffer) > minCallWeight && f.server.admission.hasWaiters()
}

// resume runs the fetch again once one block has arrived. Both steps are admitted as a stream of their own.
func (f *servedFetch) resume() error {
	f.wasSuspended = true
	streamID, size := rand.Uint64()|1, getFetchSize(f.request)
	if err := f.fetchFirstBlock(streamID); err != nil {
		return err
	}
	release, err := f.server.admission.acquire(f.call.ctx, f.call.request.Caller, streamID, chunkbuffer.GetWeight(size))
	if err != nil {
		return err
	}
	return f.run(chunkbuffer.Allocate(size), release)
}

func (f *servedFetch) fetchFirstBlock(streamID uint64) error {
	release, err := f.server.admission.acquire(f.call.ctx, f.call.request.Caller, streamID, minCallWeight)
	if err != nil {
		return err
	}
	defer release()
	timeout := cmp.Or(f.request.Timeout, download.DefaultTimeout)
	probe := download.Request{
		Key: f.request.Key, Size: f.request.Size, Offset: f.request.Offset, Length: 1, Stream: streamID,
		Timeout: max(timeout-time.Since(f.missingAt), timeout/2),
	}
	return (<-f.server.fetcher.StartFetch(f.call.ctx, probe)).Err
}
