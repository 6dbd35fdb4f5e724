package node

import (
	"context"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/wire"
)

// fetchStarter is the StartFetch method of a Node or a download.Downloader.
type fetchStarter func(context.Context, download.Request) <-chan download.Result

func (n *Node) createDownloader() {
	n.downloader = download.NewDownloader(download.Config{
		Endpoint: n.endpoint, Finder: n.finder, Random: n.config.newRandom("download"),
		Controls:             n.config.Controls.Download,
		OnChunk:              func(key chunk.Key, data []byte, isHot bool) { n.cacher.cacheChunk(key, data, isHot) },
		ConfirmAbsence:       n.confirmAbsence,
		ListRecordedReplicas: func(key chunk.Key) wire.Contacts { return n.server.ListReplicas(key) },
	})
	n.localReader = newLocalReader(n.downloader.StartFetch)
	n.authorizations = &authorizationFinder{authorizer: n.authorizer, isNetworkOpen: n.config.Network.Open, startFetch: n.downloader.StartFetch}
	if disk.IsAvailable && n.store != nil {
		n.authorizations.findRecorded = n.records.FindAuthorization
		n.localReader.salvage = n.store.Salvage
	}
	n.rememberDownlink()
}

// StartFetch begins a fetch, and returns the channel that receives its one Result.
func (n *Node) StartFetch(ctx context.Context, request download.Request) <-chan download.Result {
	reader, size := n.server.FindChunk(request.Key)
	hasLocalCopy := reader != nil && !n.config.Controls.BypassOwnCache
	if !hasLocalCopy || request.Validate() != nil || request.Contradicts(size) {
		return n.downloader.StartFetch(ctx, request)
	}
	results := make(chan download.Result, 1)
	go func() {
		ctx, cancel := n.bindContext(ctx)
		defer cancel()
		results <- n.localReader.fetchRange(ctx, request, reader, size)
	}()
	return results
}
