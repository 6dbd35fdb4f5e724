package lumen

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/diskcache"
	"github.com/lumen-archive/lumen/internal/gateway"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/webfiles"
)

// GatewayOptions configures [Client.NewGateway]. The zero value is ready to use.
type GatewayOptions struct {
	// Domain is the gateway's host name. Each tree is then also served at CID.lumen.Domain, an origin
	// of its own in which scripts run. CID.lumen.localhost is always served.
	Domain string
	// MaxRequests limits the requests in progress; further ones get status 429. Zero admits one for each
	// 128 KiB of [ClientOptions.MemoryLimit].
	MaxRequests int
	// MaxClientRequests limits those of one IPv4 address or IPv6 /64, except loopback. Zero is 32.
	MaxClientRequests int
	// Denylist, if set, is refused with status 451, as takedowns are.
	Denylist *Denylist
	// DiskCache, if set, keeps what the gateway fetches, also across restarts.
	DiskCache *DiskCache
	// SearchIndex, if set, answers searches, and starts to follow the catalog. Without it, they match only names.
	SearchIndex *SearchIndex
	// Title is the archive's name on the gateway's pages. Empty is "Lumen archive".
	Title string
	// Logger receives failures and, at the debug level, every request. Nil discards them.
	Logger *slog.Logger
}

// DiskCache is a directory of fetched blocks, which are verified again at every read.
type DiskCache struct{ cache *diskcache.Cache }

// OpenDiskCache locks directory, which it creates if necessary, and keeps at most limit bytes there. limit is at least
// 16 MiB. logger receives the failures of the disk, and may be nil.
func OpenDiskCache(directory string, limit int64, logger *slog.Logger) (*DiskCache, error) {
	cache, err := diskcache.Open(disk.OS, directory, limit, cmp.Or(logger, slog.New(slog.DiscardHandler)))
	if err != nil {
		return nil, err
	}
	return &DiskCache{cache: cache}, nil
}

// Close unlocks the directory. A gateway that uses the cache goes on without it.
func (c *DiskCache) Close() error { return c.cache.Close() }

func (c *Client) fetchRevocations(ctx context.Context) (*identity.RevocationSet, error) {
	// A node in another process is a storage node, which follows them.
	if local, isLocal := c.backend.(interface{ PullRevocations(context.Context) }); isLocal {
		local.PullRevocations(ctx)
	}
	return c.backend.ReadRevocationSet(ctx)
}

// NewGateway returns the handler of `lumen gateway`, which serves verified files at /lumen/CID/PATH.
// It is valid until the client closes.
func (c *Client) NewGateway(options GatewayOptions) http.Handler {
	config := gateway.Config{
		Resolver: c.resolver, Catalog: c.getCatalog(), Domain: options.Domain, Title: options.Title,
		Network: c.network, ReadRevocations: c.fetchRevocations,
		MaxRequests: options.MaxRequests, MaxClientRequests: options.MaxClientRequests, Logger: options.Logger,
	}
	if bundle, err := webfiles.OpenBundle(); err == nil {
		config.WebClient = bundle.NewHandler(c.network, net.DefaultResolver)
	}
	if options.Denylist != nil {
		c.newModerationClient().ApplyGatewayDenylist(&config, options.Denylist)
	}
	if options.DiskCache != nil {
		config.Resolver = config.Resolver.WithDiskCache(options.DiskCache.cache)
	}
	if options.SearchIndex != nil {
		options.SearchIndex.Follow()
		config.Index = options.SearchIndex.index
	}
	return gateway.New(config)
}
