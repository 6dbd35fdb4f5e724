package node

import (
	"context"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
)

func (n *Node) createDownloader() {
	n.downloader = download.NewDownloader(download.Config{
		Endpoint: n.endpoint, Finder: n.finder, Random: n.config.newRandom("download"),
		RateLimit: n.config.DownloadRate, Controls: n.config.Controls.Download,
		OnChunk: n.cacheChunk, ConfirmAbsence: n.confirmAbsence,
	})
}

// StartFetch begins a fetch, and returns the channel that receives its one Result.
func (n *Node) StartFetch(ctx context.Context, request download.Request) <-chan download.Result {
	reader, size := n.server.FindChunk(request.Key)
	if reader == nil || n.config.Controls.BypassOwnCache || request.Validate() != nil || request.Contradicts(size) {
		return n.downloader.StartFetch(ctx, request)
	}
	result, trace := make(chan download.Result, 1), download.Trace{Start: time.Now()}
	go func() {
		offset, end := request.GetRange(size)
		first := offset / chunk.BlockSize
		data, err := reader.ReadBlocks(request.Key, first, chunk.CountBlocks(end)-first, request.Buffer[:0])
		if err != nil {
			result <- <-n.downloader.StartFetch(ctx, request)
			return
		}
		trace.Finish = time.Since(trace.Start)
		trace.FirstHolder, trace.FirstBlock = trace.Finish, trace.Finish
		result <- download.Result{Data: data[offset-first*chunk.BlockSize : end-first*chunk.BlockSize], Trace: trace}
	}()
	return result
}
