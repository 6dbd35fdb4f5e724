package node

import (
	"github.com/lumen-archive/lumen/internal/cache"
	"github.com/lumen-archive/lumen/internal/hotkey"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/server"
)

// servingServices answer reads, and spread hot chunks.
type servingServices struct {
	cache *cache.Cache
	// cacheGate bounds the chunks that wait to be cached.
	cacheGate *rpc.Gate
	announcer *hotkey.Announcer
}

// openCache follows openStorage.
func (n *Node) openCache() (err error) {
	config := cache.Config{FS: n.config.FS, MaxBytes: n.config.CacheSize, IdleTimeout: cacheIdleTimeout}
	if n.store != nil {
		config.Directory, config.Store = n.getPath(cacheDirectoryName), n.store
	}
	if n.cache, err = cache.New(config); err == nil {
		n.closers = append(n.closers, n.cache.Close)
	}
	return err
}

// configureServing fills in the parts of serverConfig that answer reads.
func (n *Node) configureServing(serverConfig *server.Config) {
	config := &n.config
	n.announcer = &hotkey.Announcer{Endpoint: n.endpoint, Finder: n.finder, Downloader: n.downloader}
	n.cacheGate = rpc.NewGate(maxPendingCacheBytes, maxPendingCacheBytes)
	serverConfig.ReadConfig = server.ReadConfig{Cache: n.cache, CacheRecords: new(hotkey.Records), DisableSpreading: config.Controls.DisableSpreading}
	if n.isSpreading() {
		serverConfig.Spreader = hotkey.NewSpreader(hotkey.Config{
			Endpoint: n.endpoint, Authorizer: n.authorizer, Announcer: n.announcer, Records: serverConfig.CacheRecords,
			Cache: n.cache, CacheSize: config.CacheSize, Store: n.store, Downloader: n.downloader,
			DisablePush: config.Controls.DisablePush, DisablePull: config.Controls.DisablePull,
		})
	}
}
