package moderation

import (
	"context"
	"iter"
	"time"

	"github.com/lumen-archive/lumen/internal/audit"
	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Backend is the part of a node that a [Client] uses.
type Backend interface {
	files.Fetcher
	files.ParityFinder
	files.BlocklistSource
	ingest.Saver
	FetchAuthorization(context.Context, manifest.Link) (identity.Authorization, error)
	PublishTakedowns(ctx context.Context, subject takedown.Hash, statements []takedown.Signed) (takedown.Active, error)
	RefreshTakedowns(context.Context) error
}

// Client plans and publishes takedowns, and opens denylists. It has no state of its own.
type Client struct {
	Backend  Backend
	Network  *identity.Network
	Resolver *files.Resolver
	Memory   *files.Memory
	Catalog  catalog.Client
	Checker  *audit.Checker
	// ListCatalog is Catalog.List in sorted runs.
	ListCatalog func(context.Context, wire.CatalogFilter) iter.Seq2[catalog.Entry, error]
	// Timeout is that of Resolver.
	Timeout time.Duration
}

// newUnblockedResolver returns a resolver for manifests, which ignores takedowns.
func (c *Client) newUnblockedResolver() *files.Resolver {
	return c.Memory.NewResolver(struct {
		files.Fetcher
		files.ParityFinder
	}{c.Backend, c.Backend}, c.Timeout)
}
