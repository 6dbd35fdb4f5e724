package node

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/lumen-archive/lumen/internal/cache"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/hotkey"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/server"
)

const (
	// maxNodeCacheBytes bounds a storage node's cache, which is in memory. That holds more hot chunks
	// than its uplink can serve at once.
	maxNodeCacheBytes = 64 << 20
	// cacheIdleTimeout outlasts the records of a copy, so that demand that returns finds it again.
	cacheIdleTimeout = 3 * time.Minute
)

// servingServices answer reads, and spread hot chunks.
type servingServices struct {
	cache     *cache.Cache
	announcer *hotkey.Announcer
	cacher    *chunkCacher
}

// openCache follows openStorage.
func (n *Node) openCache() (err error) {
	maxBytes := n.config.CacheSize
	if disk.IsAvailable && n.store != nil {
		maxBytes = min(maxBytes, maxNodeCacheBytes)
		if err := removeDiskCache(&n.config); err != nil && !errors.Is(err, fs.ErrNotExist) {
			n.config.Logger.Warn("cannot delete the disk cache of an earlier release", "error", err)
		}
	}
	if n.cache, err = cache.New(maxBytes, cacheIdleTimeout); err == nil {
		n.closers = append(n.closers, n.cache.Close)
	}
	return err
}

// removeDiskCache deletes the chunks that an earlier release cached, which the quota does not count.
func removeDiskCache(config *Config) error {
	directory := chunkfile.NewDirectory(config.FS, config.getDataPath(cacheDirectoryName))
	var files []chunkfile.File
	err := directory.List(chunkfile.RootPart, func(file chunkfile.File) bool {
		files = append(files, file)
		return true
	})
	for _, file := range files {
		err = errors.Join(err, directory.RemoveFile(file))
	}
	return err
}

// configureServing fills in the parts of serverConfig that answer reads.
func (n *Node) configureServing(serverConfig *server.Config) {
	config := &n.config
	n.announcer = hotkey.NewAnnouncer(n.endpoint, n.finder, n.downloader, config.newRandom("announcer"))
	n.cacher = &chunkCacher{
		cache: n.cache, self: n.endpoint.Self, isSpreading: config.isSpreading(), announce: n.announcer.Announce,
		findChunk: func(key chunk.Key) (server.ChunkReader, int) { return n.server.FindChunk(key) },
		startTask: func(run func(context.Context)) { n.workers.Go(func() { run(n.ctx) }) },
		gate:      rpc.NewGate(maxPendingCacheBytes, maxPendingCacheBytes),
	}
	serverConfig.ReadConfig = server.ReadConfig{
		Takedowns: n.takedowns, PredictHolders: n.finder.PredictHolders,
		Cache: n.cache, CacheRecords: hotkey.NewRecords(config.newRandom("cache records")), DisableSpreading: config.Controls.DisableSpreading,
	}
	if disk.IsAvailable && n.store != nil {
		n.startProfiler()
	}
	if disk.IsAvailable && config.isSpreading() && n.store != nil {
		serverConfig.Spreader = hotkey.NewSpreader(hotkey.Config{
			Endpoint: n.endpoint, Authorizer: n.authorizer, Announcer: n.announcer, Records: serverConfig.CacheRecords,
			Cache: n.cache, Store: n.store, Downloader: n.downloader,
		})
	}
}
