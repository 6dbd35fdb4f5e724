package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/server"
	"github.com/lumen-archive/lumen/internal/store"
)

const (
	// localHedgeDelay is how long a read of the node's own replica may take before other holders are asked.
	localHedgeDelay = 400 * time.Millisecond
	// maxLocalReads bounds the threads and buffers that a hung disk can hold.
	maxLocalReads = 16
	// localStepBlocks is how many blocks a local read takes from the disk at a time, so that a slow one shows progress.
	localStepBlocks = 16
)

// localRead is a read of the node's own replica.
type localRead struct {
	results   chan download.Result
	startTime time.Time
	// progressTime is nil while the read waits for one of maxLocalReads.
	progressTime atomic.Pointer[time.Time]
}

// localReader serves fetches from the node's own disk or cache, and hedges a late one with the other holders.
type localReader struct {
	startRemoteFetch fetchStarter
	// salvage is called only after store.ErrCorrupt, so a client has none.
	salvage func(chunk.Key) (chunkfile.Salvaged, error)
	// slots has an element for each read in progress.
	slots chan struct{}
	// progressTime is when any of those reads last got bytes.
	progressTime atomic.Pointer[time.Time]
}

func newLocalReader(startRemoteFetch fetchStarter) *localReader {
	return &localReader{startRemoteFetch: startRemoteFetch, slots: make(chan struct{}, maxLocalReads)}
}

// fetchRange answers request for a chunk of size bytes that reader has.
func (r *localReader) fetchRange(ctx context.Context, request download.Request, reader server.ChunkReader, size int) download.Result {
	local := &localRead{results: make(chan download.Result, 1), startTime: time.Now()}
	salvaged := make(chan []download.Block, 1)
	request.Salvaged = salvaged
	go func() {
		result := r.readLocalRange(ctx, local, reader, request, size)
		local.results <- result
		if errors.Is(result.Err, store.ErrCorrupt) {
			salvaged <- r.salvageLocalRange(ctx, request)
		}
	}()
	return r.hedgeLocalRead(ctx, request, local)
}

// readLocalRange reads into a buffer of its own, because a disk read can outlast its fetch.
func (r *localReader) readLocalRange(ctx context.Context, local *localRead, reader server.ChunkReader, request download.Request, size int) download.Result {
	trace := download.Trace{Start: local.startTime, ChunkSize: size}
	select {
	case r.slots <- struct{}{}:
		defer func() { <-r.slots }()
	case <-ctx.Done():
		return download.Result{Err: context.Cause(ctx)}
	}
	local.progressTime.Store(new(time.Now()))
	offset, end := request.GetRange(size)
	first, endBlock := offset/chunk.BlockSize, chunk.CountBlocks(end)
	var buffer []byte
	if cap(request.Buffer) >= end-offset { // Otherwise the caller keeps the buffer, which must not be oversized.
		buffer = chunkbuffer.Acquire(end - offset)
	}
	if buffer == nil {
		buffer = make([]byte, 0, min(endBlock*chunk.BlockSize, size)-first*chunk.BlockSize)
	}
	data := buffer[:0]
	for next := first; next < endBlock; next += localStepBlocks {
		// The result follows data in the same array.
		step, err := reader.ReadBlocks(request.Key, next, min(localStepBlocks, endBlock-next), data[len(data):])
		if err := cmp.Or(err, context.Cause(ctx)); err != nil {
			return download.Result{Err: err}
		}
		data = data[:len(data)+len(step)]
		now := time.Now()
		local.progressTime.Store(&now)
		r.progressTime.Store(&now)
	}
	trace.Finish = time.Since(trace.Start)
	trace.FirstHolder, trace.FirstBlock = trace.Finish, trace.Finish
	return download.Result{Data: data[offset-first*chunk.BlockSize : end-first*chunk.BlockSize], Trace: trace}
}

// salvageLocalRange returns the requested blocks of a damaged replica, which may have their last copy.
func (r *localReader) salvageLocalRange(ctx context.Context, request download.Request) (blocks []download.Block) {
	select {
	case r.slots <- struct{}{}:
		defer func() { <-r.slots }()
	case <-ctx.Done():
		return nil
	}
	salvaged, err := r.salvage(request.Key)
	if err != nil || !chunk.VerifyHashes(request.Key, salvaged.Hashes) {
		return nil
	}
	size := len(salvaged.Data)
	offset, end := request.GetRange(size)
	for index := offset / chunk.BlockSize; index < chunk.CountBlocks(end); index++ {
		data := salvaged.Data[index*chunk.BlockSize : min((index+1)*chunk.BlockSize, size)]
		blocks = append(blocks, download.Block{ChunkSize: size, Hashes: salvaged.Hashes, Index: index, Data: data})
	}
	return blocks
}

// hedgeLocalRead returns the result of local or, if that is late or fails, of the other holders.
func (r *localReader) hedgeLocalRead(ctx context.Context, request download.Request, local *localRead) download.Result {
	select {
	case result := <-local.results:
		if result.Err != nil {
			return <-r.startRemoteFetch(ctx, request)
		}
		if data := result.Data; cap(request.Buffer) >= len(data) {
			result.Data = request.Buffer[:len(data)]
			copy(result.Data, data)
			chunkbuffer.Release(data)
		}
		return result
	case <-ctx.Done():
		return download.Result{Err: context.Cause(ctx)}
	case <-time.After(localHedgeDelay):
		return r.raceLocalRead(ctx, request, local)
	}
}

// raceLocalRead returns the first success of local and the other holders.
func (r *localReader) raceLocalRead(ctx context.Context, request download.Request, local *localRead) download.Result {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	remote := r.startRemoteFetch(ctx, request)
	var result download.Result
	select {
	case result = <-local.results:
		if result.Err != nil {
			return <-remote
		}
		cancel()
		<-remote // The downloader uses request.Buffer until then.
	case result = <-remote:
	}
	if errors.Is(result.Err, download.ErrNotFound) || errors.Is(result.Err, download.ErrTimeout) {
		return r.waitForLocalRead(ctx, request, local)
	}
	return result
}

// waitForLocalRead waits for as long as local makes progress or, while it is queued, the reads before it do.
func (r *localReader) waitForLocalRead(ctx context.Context, request download.Request, local *localRead) download.Result {
	for {
		progressTime := *cmp.Or(local.progressTime.Load(), r.progressTime.Load(), &local.startTime)
		remaining := cmp.Or(request.Timeout, download.DefaultTimeout) - min(time.Since(progressTime), time.Since(local.startTime))
		if remaining <= 0 && len(local.results) == 0 {
			return download.Result{Err: fmt.Errorf("%w: no other holder sent chunk %s, and this node's disk does not respond", download.ErrTimeout, request.Key)}
		}
		select {
		case result := <-local.results:
			if result.Err != nil && ctx.Err() == nil {
				result.Err = fmt.Errorf("%w: no other holder sent chunk %s, and this node cannot read it: %s", download.ErrTimeout, request.Key, result.Err.Error())
			}
			return result
		case <-ctx.Done():
			return download.Result{Err: context.Cause(ctx)}
		case <-time.After(remaining):
		}
	}
}
