// Package node assembles the services into a running storage node or client. The public API and
// the testbed are both built on it.
package node

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/lumen-archive/lumen/internal/cache"
	"github.com/lumen-archive/lumen/internal/catchup"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/hotkey"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/membership"
	"github.com/lumen-archive/lumen/internal/nat"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/server"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/upload"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Node is safe for concurrent use.
type Node struct {
	config     Config
	authorizer *identity.Authorizer
	cache      *cache.Cache
	endpoint   *rpc.Endpoint
	finder     *lookup.Finder
	downloader *download.Downloader
	uploader   *upload.Uploader
	server     *server.Server
	membership *membership.Service
	repair     *repair.Service
	announcer  *hotkey.Announcer
	// cacheGate bounds the chunks that wait to be cached.
	cacheGate *rpc.Gate

	// These are nil in a client.
	store     *store.Store
	providers *provider.Table
	catchup   *catchup.Service

	// revocationsMu is a semaphore that orders writes of the revocation list.
	revocationsMu  chan struct{}
	revocationGate *rpc.Gate

	// ctx ends when Close begins. Close then waits for workers, and runs closers in reverse.
	ctx       context.Context
	cancel    context.CancelCauseFunc
	workers   sync.WaitGroup
	closers   []func() error
	closeOnce func() error
}

// Start returns at once, and joins the network in the background. Fetches work immediately.
func Start(config Config) (*Node, error) {
	n := &Node{config: config, revocationsMu: make(chan struct{}, 1), revocationGate: rpc.NewGate(8, 1)}
	n.ctx, n.cancel = context.WithCancelCause(context.Background())
	n.closeOnce = sync.OnceValue(n.close)
	if err := n.openEndpoint(); err != nil {
		_ = config.Conn.Close()
		return nil, errors.Join(err, n.Close())
	}
	n.startServices()
	return n, nil
}

func (n *Node) openEndpoint() error {
	config := &n.config
	if err := config.applyDefaults(); err != nil {
		return err
	}
	n.authorizer = identity.NewAuthorizer(config.Network)
	key, err := n.openStorage()
	if err != nil {
		return err
	}
	record := identity.Record{Capabilities: uint64(wire.GetTypes(config.Version))}
	if config.Controls.Transport.IgnoreCapabilities {
		// Peers choose message types by the record too, so it must tell them nothing.
		record.Capabilities = uint64(wire.GetTypes(wire.LatestVersion))
	}
	if n.store != nil {
		record.Weight, record.AlwaysOn, record.Epoch = placement.GetWeight(config.Quota), config.AlwaysOn, n.store.Epoch()
	}
	self := rpc.NewSelf(config.Network.ID, key, record, config.Now())
	n.endpoint, err = rpc.NewEndpoint(self, routing.NewTable(self.ID, config.getBucketWidth()), config.Version, transport.Config{
		Conn: config.Conn, UploadRate: config.UploadRate, DownloadRate: config.DownloadRate, IsDedicated: config.AlwaysOn,
		Observer: config.Observer, Controls: config.Controls.Transport, Logger: config.Logger,
	})
	if err == nil {
		n.closers = append(n.closers, n.endpoint.Close)
	}
	return err
}

func (n *Node) startServices() {
	config := &n.config
	n.finder = lookup.NewFinder(n.endpoint)
	if config.Controls.PlaceOnClosest {
		n.finder.Rank = placement.RankByDistance
	}
	n.uploader = upload.NewUploader(n.endpoint, n.finder, upload.Controls{
		DisableSpillover: config.Controls.DisableSpillover, DisableForwarding: config.Controls.DisableForwarding,
	})
	n.downloader = download.NewDownloader(download.Config{
		Endpoint: n.endpoint, Finder: n.finder, RateLimit: config.DownloadRate, Controls: config.Controls.Download,
		OnChunk: n.cacheChunk,
	})
	n.announcer, n.cacheGate = &hotkey.Announcer{Endpoint: n.endpoint, Finder: n.finder, Downloader: n.downloader}, rpc.NewGate(maxPendingCacheBytes, maxPendingCacheBytes)
	n.membership = membership.New(membership.Config{
		Endpoint: n.endpoint, Finder: n.finder, Network: config.Network,
		Listen: config.Conn.LocalAddress(), Advertise: config.Advertise, PortMapping: config.PortMapping,
		FS: config.FS, Directory: config.DataDirectory,
		IsIdle: n.downloader.IsIdle, OnPong: n.compareRevocations, Logger: config.Logger,
	})
	n.createMaintenance()
	serverConfig := server.Config{
		Endpoint: n.endpoint, Authorizer: n.authorizer, Cache: n.cache, CacheRecords: new(hotkey.Records),
		DisableSpreading: config.Controls.DisableSpreading, Logger: config.Logger,
	}
	if n.store != nil {
		serverConfig.Storage = &server.Storage{Store: n.store, Providers: n.providers, Ownership: n.catchup, Relay: nat.NewRelay(n.endpoint)}
		rpc.Handle(n.endpoint, n.handleRevocations)
	}
	if n.isSpreading() {
		serverConfig.Spreader = hotkey.NewSpreader(hotkey.Config{
			Endpoint: n.endpoint, Authorizer: n.authorizer, Announcer: n.announcer, Records: serverConfig.CacheRecords,
			Cache: n.cache, CacheSize: config.CacheSize, Store: n.store, Downloader: n.downloader,
			DisablePush: config.Controls.DisablePush, DisablePull: config.Controls.DisablePull,
		})
	}
	n.server = server.New(serverConfig)
	if n.store != nil {
		n.uploader.ServeForwarding(n.server)
	}
	n.endpoint.Serve()

	n.workers.Go(func() { n.membership.Run(n.ctx) })
	if n.store != nil {
		n.workers.Go(func() { n.catchup.Run(n.ctx) })
		n.workers.Go(func() { n.repair.Run(n.ctx) })
	}
}

// Close stops the node. Operations in progress fail with transport.ErrClosed.
func (n *Node) Close() error { return n.closeOnce() }

func (n *Node) close() (err error) {
	n.cancel(transport.ErrClosed)
	if n.downloader != nil {
		n.downloader.Close()
	}
	n.workers.Wait()
	for _, closer := range slices.Backward(n.closers) {
		err = errors.Join(err, closer())
	}
	return err
}

// bindContext returns a context that also ends when the node closes.
func (n *Node) bindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(n.ctx, func() { cancel(transport.ErrClosed) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}
