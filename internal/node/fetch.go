package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/server"
)

const (
	// localHedgeDelay is how long a read of the node's own replica may take before other holders are asked.
	localHedgeDelay = 400 * time.Millisecond
	// maxLocalReads bounds the threads and buffers that a hung disk can hold.
	maxLocalReads = 16
)

func (n *Node) createDownloader() {
	n.localReads = make(chan struct{}, maxLocalReads)
	n.downloader = download.NewDownloader(download.Config{
		Endpoint: n.endpoint, Finder: n.finder, Random: n.config.newRandom("download"),
		Controls: n.config.Controls.Download,
		OnChunk:  n.cacheChunk, ConfirmAbsence: n.confirmAbsence,
	})
}

// StartFetch begins a fetch, and returns the channel that receives its one Result.
func (n *Node) StartFetch(ctx context.Context, request download.Request) <-chan download.Result {
	reader, size := n.server.FindChunk(request.Key)
	if reader == nil || n.config.Controls.BypassOwnCache || request.Validate() != nil || request.Contradicts(size) {
		return n.downloader.StartFetch(ctx, request)
	}
	results := make(chan download.Result, 1)
	go func() {
		ctx, cancel := n.bindContext(ctx)
		defer cancel()
		local := make(chan download.Result, 1)
		go func() { local <- n.readLocalRange(ctx, reader, request, size) }()
		results <- n.hedgeLocalRead(ctx, request, local)
	}()
	return results
}

// readLocalRange reads into a buffer of its own, because a disk read can outlast its fetch.
func (n *Node) readLocalRange(ctx context.Context, reader server.ChunkReader, request download.Request, size int) download.Result {
	trace := download.Trace{Start: time.Now(), ChunkSize: size}
	select {
	case n.localReads <- struct{}{}:
		defer func() { <-n.localReads }()
	case <-ctx.Done():
		return download.Result{Err: context.Cause(ctx)}
	}
	offset, end := request.GetRange(size)
	first := offset / chunk.BlockSize
	var buffer []byte
	if cap(request.Buffer) >= end-offset { // Otherwise the caller keeps the buffer, which must not be oversized.
		buffer = chunkbuffer.Acquire(end - offset)
	}
	data, err := reader.ReadBlocks(request.Key, first, chunk.CountBlocks(end)-first, buffer[:0])
	if err != nil {
		return download.Result{Err: err}
	}
	trace.Finish = time.Since(trace.Start)
	trace.FirstHolder, trace.FirstBlock = trace.Finish, trace.Finish
	return download.Result{Data: data[offset-first*chunk.BlockSize : end-first*chunk.BlockSize], Trace: trace}
}

// hedgeLocalRead returns the result of local or, if that is late or fails, of the other holders.
func (n *Node) hedgeLocalRead(ctx context.Context, request download.Request, local <-chan download.Result) download.Result {
	select {
	case result := <-local:
		if result.Err != nil {
			return <-n.downloader.StartFetch(ctx, request)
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
		return n.raceLocalRead(ctx, request, local)
	}
}

// raceLocalRead returns the first success of local and the other holders.
func (n *Node) raceLocalRead(ctx context.Context, request download.Request, local <-chan download.Result) download.Result {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	remote := n.downloader.StartFetch(ctx, request)
	var result download.Result
	select {
	case result = <-local:
		if result.Err != nil {
			return <-remote
		}
		cancel()
		<-remote // The downloader uses request.Buffer until then.
	case result = <-remote:
	}
	if errors.Is(result.Err, download.ErrNotFound) { // This node's replica contradicts the denial.
		select {
		case result = <-local:
		case <-ctx.Done():
			result.Err = context.Cause(ctx)
		case <-time.After(cmp.Or(request.Timeout, download.DefaultTimeout)):
			result.Err = fmt.Errorf("%w: only this node has chunk %s, and its disk does not respond", download.ErrTimeout, request.Key)
		}
	}
	return result
}
