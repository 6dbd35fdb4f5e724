package backend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/control"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/wire"
)

// The methods of the control socket for the catalog and for takedowns.
const (
	methodCatalogHead    = "catalog2_head"
	methodCatalogPage    = "catalog2_page"
	methodCatalogReserve = "catalog2_reserve"
	methodCatalogWrite   = "catalog2_write"
	// methodHasCatalog does nothing. A node that lacks it has a catalog of format 1.
	methodHasCatalog    = "catalog2"
	methodFindMark      = "find_mark"
	methodWriteMark     = "write_mark"
	methodAuthorization = "authorization"
	methodBlocked       = "blocked"
	methodTakedowns     = "takedowns"
)

const (
	// remoteBlocklistTTL is how long a client uses the blocked ranges of a node in another process.
	remoteBlocklistTTL = time.Second
	// maxRemoteBlocklistAge applies instead while that node is stopped, so that downloads outlast its restart.
	// A takedown has a minute to take effect.
	maxRemoteBlocklistAge = 30 * time.Second
)

type catalogWriteArguments struct {
	catalog.Write
	// ReadsLastEdition makes the argument of Write.OnLastEdition the result.
	ReadsLastEdition bool
}

type takedownArguments struct {
	Subject    takedown.Hash
	Statements []takedown.Signed
	// IsRefresh selects RefreshTakedowns.
	IsRefresh bool
}

// blocklistUpdate has Blocked only if Digest differs from the caller's.
type blocklistUpdate struct {
	Digest  uint64
	Blocked []takedown.Ranges
	// IsIncomplete means that most of the node's peers have other statements. The node may already have used
	// most of a takedown's minute, so maxRemoteBlocklistAge does not apply.
	IsIncomplete bool
	// requiresKeys stands for takedown.ErrKeysRequired, which the node sends as an error so that a5fea08 fails too.
	requiresKeys bool
}

func addCatalogHandlers(local *node.Node, handlers map[string]control.Handler) map[string]control.Handler {
	maps.Copy(handlers, map[string]control.Handler{
		methodHasCatalog: control.NewHandler(func(context.Context, any, []byte) (any, error) { return nil, nil }),
		methodCatalogHead: control.NewHandler(func(ctx context.Context, request catalog.HeadRequest, _ []byte) (catalog.Head, error) {
			return local.ReadCatalogHead(ctx, request)
		}),
		methodCatalogPage: control.NewHandler(func(ctx context.Context, request catalog.PageRequest, _ []byte) (catalog.Page, error) {
			return local.ReadCatalogPage(ctx, request)
		}),
		methodCatalogReserve: control.NewHandler(func(ctx context.Context, reservation, _ []byte) (catalog.Grant, error) {
			return local.ReserveEdition(ctx, reservation)
		}),
		methodCatalogWrite: control.NewHandler(func(ctx context.Context, arguments catalogWriteArguments, _ []byte) (lastEdition uint64, _ error) {
			if arguments.ReadsLastEdition {
				arguments.OnLastEdition = func(edition uint64) { lastEdition = edition }
			}
			err := local.WriteCatalogEntry(ctx, arguments.Write)
			return lastEdition, err
		}),
		methodFindMark: control.NewHandler(func(ctx context.Context, key chunk.Key, _ []byte) (bool, error) {
			return local.FindMark(ctx, key)
		}),
		methodWriteMark: control.NewHandler(func(ctx context.Context, mark wire.SavedKey, _ []byte) (any, error) {
			return nil, local.WriteMark(ctx, mark)
		}),
		methodAuthorization: control.NewHandler(func(ctx context.Context, root manifest.Link, _ []byte) (identity.Authorization, error) {
			return local.FetchAuthorization(ctx, root)
		}),
		methodTakedowns: control.NewHandler(func(ctx context.Context, arguments takedownArguments, _ []byte) (takedown.Active, error) {
			if arguments.IsRefresh {
				return takedown.Active{}, local.RefreshTakedowns(ctx)
			}
			return local.PublishTakedowns(ctx, arguments.Subject, arguments.Statements)
		}),
		methodBlocked: control.NewHandler(func(ctx context.Context, digest uint64, _ []byte) (blocklistUpdate, error) {
			return getBlocklistUpdate(ctx, local, digest)
		}),
		methodBlockedChunks: control.NewHandler(func(ctx context.Context, keys []chunk.Key, _ []byte) ([]takedown.Ranges, error) {
			return local.GetBlocked(ctx, keys...)
		}),
	})
	return handlers
}

func getBlocklistUpdate(ctx context.Context, local *node.Node, digest uint64) (update blocklistUpdate, err error) {
	if _, err := local.GetBlocked(ctx); err != nil { // The node's own set may be outdated.
		return update, err
	}
	update.IsIncomplete = local.LacksTakedowns()
	update.Digest = local.GetTakedownDigest()
	if update.Digest != digest {
		update.Blocked, err = local.GetBlocked(ctx)
	}
	return update, err
}

func (b Remote) FetchAuthorization(ctx context.Context, root manifest.Link) (identity.Authorization, error) {
	return Call[identity.Authorization](ctx, b.Client, methodAuthorization, root, nil)
}

// CheckCatalog fails for a node of an earlier release.
func (b Remote) CheckCatalog(ctx context.Context) error { return b.checkMethod(ctx, methodHasCatalog) }

// callCatalog tells a node of an earlier release from a failed call.
func callCatalog[Result any](ctx context.Context, b Remote, method string, arguments any) (Result, error) {
	result, err := Call[Result](ctx, b.Client, method, arguments, nil)
	if err != nil {
		err = cmp.Or(b.CheckCatalog(ctx), err)
	}
	return result, err
}

func (b Remote) FindMark(ctx context.Context, key chunk.Key) (bool, error) {
	return callCatalog[bool](ctx, b, methodFindMark, key)
}

func (b Remote) WriteMark(ctx context.Context, mark wire.SavedKey) error {
	_, err := callCatalog[any](ctx, b, methodWriteMark, mark)
	return err
}

func (b Remote) ReadCatalogHead(ctx context.Context, request catalog.HeadRequest) (catalog.Head, error) {
	return callCatalog[catalog.Head](ctx, b, methodCatalogHead, request)
}

func (b Remote) ReadCatalogPage(ctx context.Context, request catalog.PageRequest) (catalog.Page, error) {
	return callCatalog[catalog.Page](ctx, b, methodCatalogPage, request)
}

func (b Remote) ReserveEdition(ctx context.Context, reservation []byte) (catalog.Grant, error) {
	return callCatalog[catalog.Grant](ctx, b, methodCatalogReserve, reservation)
}

func (b Remote) WriteCatalogEntry(ctx context.Context, write catalog.Write) error {
	if write.WaitUntilReady != nil {
		if err := write.WaitUntilReady(); err != nil {
			return err
		}
	}
	lastEdition, err := callCatalog[uint64](ctx, b, methodCatalogWrite, catalogWriteArguments{Write: write, ReadsLastEdition: write.OnLastEdition != nil})
	if lastEdition > 0 && write.OnLastEdition != nil {
		write.OnLastEdition(lastEdition)
	}
	return err
}

func (b Remote) PublishTakedowns(ctx context.Context, subject takedown.Hash, statements []takedown.Signed) (takedown.Active, error) {
	return callConfirmed[takedown.Active](ctx, b, methodTakedowns, takedownArguments{Subject: subject, Statements: statements})
}

func (b Remote) RefreshTakedowns(ctx context.Context) error {
	if _, err := Call[takedown.Active](ctx, b.Client, methodTakedowns, takedownArguments{IsRefresh: true}, nil); err != nil {
		return err
	}
	_, err := b.fetchBlocked(ctx, 0)
	return err
}

// remoteBlocklist is a copy of the blocked ranges of a node in another process.
type remoteBlocklist struct {
	mutex      sync.Mutex
	current    blocklistUpdate
	expiryTime time.Time
	// setsByKey has the answers of methodBlockedChunks since current was received.
	setsByKey map[chunk.Key][]takedown.Ranges
}

// GetBlocked fails rather than use a copy that may lack takedowns for longer than maxRemoteBlocklistAge.
func (b Remote) GetBlocked(ctx context.Context, keys ...chunk.Key) (_ []takedown.Ranges, err error) {
	current, refreshTime := b.blocklist.getCurrent()
	if time.Since(refreshTime) >= remoteBlocklistTTL {
		current, err = b.fetchBlocked(ctx, maxRemoteBlocklistAge)
	}
	if current.requiresKeys {
		return b.fetchBlockedChunks(ctx, keys)
	}
	return current.Blocked, err
}

// fetchBlocked updates the copy. While the node is stopped, it returns a copy that is younger than maxAge.
func (b Remote) fetchBlocked(ctx context.Context, maxAge time.Duration) (blocklistUpdate, error) {
	list := b.blocklist
	current, refreshTime := list.getCurrent()
	expiryTime := time.Now().Add(remoteBlocklistTTL)
	update, err := Call[blocklistUpdate](ctx, b.Client, methodBlocked, current.Digest, nil)
	switch {
	case ctx.Err() != nil:
		return blocklistUpdate{}, context.Cause(ctx)
	case errors.Is(err, control.ErrNoNode) && !current.IsIncomplete && time.Since(refreshTime) < maxAge:
		return current, nil
	case errors.Is(err, takedown.ErrKeysRequired):
		update = blocklistUpdate{requiresKeys: true}
	case errors.Is(err, takedown.ErrArriving): // Only one sentinel crosses the socket.
		return blocklistUpdate{}, fmt.Errorf("%w: %w", download.ErrTimeout, takedown.ErrArriving)
	case errors.Is(err, control.ErrNoNode), errors.Is(err, download.ErrTimeout):
		return blocklistUpdate{}, err
	case err != nil:
		return blocklistUpdate{}, fmt.Errorf("%w that reports takedowns: %s", control.ErrNoNode, err.Error())
	case update.Digest == current.Digest:
		update.Blocked = current.Blocked
	}
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if expiryTime.After(list.expiryTime) { // Concurrent refreshes can end in any order.
		list.current, list.expiryTime = update, expiryTime
		list.setsByKey = nil
	}
	return update, nil
}

func (l *remoteBlocklist) getCurrent() (current blocklistUpdate, refreshTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.current, l.expiryTime.Add(-remoteBlocklistTTL)
}
