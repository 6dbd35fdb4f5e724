// Package search keeps a full-text index of the catalog's works and of the paths of their files. The index is a cache that
// anyone can rebuild. Takedowns and denylists apply to each result, not to the index. docs/search.md describes its behavior.
package search

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// DefaultMaxPublisherSize has room for about 25 million paths.
const DefaultMaxPublisherSize = 4 << 30

const (
	// pollInterval is the longest time between two reads of the catalog, and minPollInterval the shortest.
	pollInterval, minPollInterval = 10 * time.Second, time.Second
	// maxCatalogAge is how long a read of the catalog counts as current.
	maxCatalogAge = time.Minute
	// memoryDivisor gives the index one in so many bytes of the readers' memory, in addition.
	memoryDivisor = 12
	// entryBatchSize is the number of entries in one transaction.
	entryBatchSize = 512
)

// Catalog is implemented by catalog.Client.
type Catalog interface {
	ListSince(context.Context, wire.CatalogFilter, *catalog.Progress) iter.Seq2[catalog.Entry, error]
}

// Config holds the parameters of Open.
type Config struct {
	// Directory has one file for each network.
	Directory       string
	Network         identity.NetworkID
	Catalog         Catalog
	Resolver        *files.Resolver
	ReadRevocations func(context.Context) (*identity.RevocationSet, error)
	// MaxPublisherSize bounds the bytes of one publisher's paths and terms, before compression. Zero selects DefaultMaxPublisherSize.
	MaxPublisherSize int64
	// OnProgress, if set, is called concurrently with the number of files that have been added.
	OnProgress func(fileCount int)
	Logger     *slog.Logger
}

// Index is safe for concurrent use.
type Index struct {
	config   Config
	database *database
	// pollRequested wakes the reader of the catalog, and worksChanged the scheduler.
	pollRequested, worksChanged chan struct{}
	// updateSlot is held by Update.
	updateSlot chan struct{}
	lastPoll   atomic.Pointer[poll]
	// hasContact is set once voters have answered. Until then, the takedowns and revocations are unknown.
	hasContact atomic.Bool

	isFollowing   atomic.Bool
	followCtx     context.Context
	stopFollowing context.CancelFunc
	followers     sync.WaitGroup
}

// poll is the outcome of a read of the catalog.
type poll struct {
	startTime  time.Time
	generation int64
	err        error
	// replaced is closed when the next read has ended.
	replaced chan struct{}
}

// Open creates the index if it is absent, damaged or of another format.
func Open(config Config) (_ *Index, err error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.MaxPublisherSize = cmp.Or(config.MaxPublisherSize, DefaultMaxPublisherSize)
	// The manifests of a whole archive would evict what readers have cached. A small budget has no room for a second one.
	if limit := config.Resolver.GetMemoryLimit() / memoryDivisor; limit >= files.MinMemoryLimit {
		config.Resolver = config.Resolver.WithOwnMemory(limit)
	}
	x := &Index{config: config, pollRequested: make(chan struct{}, 1), worksChanged: make(chan struct{}, 1), updateSlot: make(chan struct{}, 1)}
	if x.database, err = openDatabase(config.Directory, config.Network, config.Logger, x.pollRequested); err != nil {
		return nil, fmt.Errorf("open the search index in %s: %w", config.Directory, err)
	}
	x.lastPoll.Store(&poll{replaced: make(chan struct{})})
	x.followCtx, x.stopFollowing = context.WithCancel(context.Background())
	return x, nil
}

// Close stops following the catalog.
func (x *Index) Close() error {
	x.stopFollowing()
	x.followers.Wait()
	return x.database.close()
}

// Follow keeps the index current in the background, until Close. Further calls do nothing.
func (x *Index) Follow() {
	if x.isFollowing.Swap(true) {
		return
	}
	ctx := x.followCtx
	x.followers.Go(func() { x.followCatalog(ctx) })
	x.followers.Go(func() {
		for ctx.Err() == nil {
			delay := minPollInterval
			if err := newScheduler(x).run(ctx, false); ctx.Err() == nil && !errors.Is(err, errDamaged) {
				x.config.Logger.Error("cannot update the search index", "error", err)
				delay = maxCatalogAge / 2
			}
			rpc.Sleep(ctx, delay)
		}
	})
}

func (x *Index) followCatalog(ctx context.Context) {
	for hasFailed := false; ctx.Err() == nil; {
		startTime := time.Now()
		err := x.pollCatalog(ctx)
		if err != nil && !hasFailed && ctx.Err() == nil {
			x.config.Logger.Warn("the search index cannot follow the catalog", "error", err)
		}
		hasFailed = err != nil
		rpc.Sleep(ctx, minPollInterval-time.Since(startTime))
		if errors.Is(err, catalog.ErrIncomplete) {
			rpc.Sleep(ctx, pollInterval) // The next listing can repeat all entries.
			continue
		}
		select {
		case <-ctx.Done():
		case <-x.pollRequested:
		case <-time.After(pollInterval):
		}
	}
}

// update makes one attempt at everything that the index lacks. Its status then says what has failed.
func (x *Index) update(ctx context.Context) error {
	select {
	case x.updateSlot <- struct{}{}:
		defer func() { <-x.updateSlot }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if err := x.pollCatalog(ctx); err != nil && !errors.Is(err, catalog.ErrIncomplete) {
		return err
	}
	return newScheduler(x).run(ctx, true)
}

func (x *Index) pollCatalog(ctx context.Context) error {
	s := x.database.startSession()
	next := &poll{startTime: time.Now(), generation: s.generation, replaced: make(chan struct{})}
	next.err = x.readEntries(ctx, s)
	if next.err == nil || errors.Is(next.err, catalog.ErrIncomplete) {
		next.err = cmp.Or(x.readRevocations(ctx, s), next.err)
	}
	close(x.lastPoll.Swap(next).replaced)
	return next.err
}

// readEntries adds the entries after the stored cursor.
func (x *Index) readEntries(ctx context.Context, s session) error {
	var cursor string
	err := s.read(ctx, func(tx transaction) (err error) {
		cursor, err = tx.getSetting("cursor")
		return err
	})
	if err != nil {
		return err
	}
	var batch []catalog.Entry
	flushBatch := func() error {
		defer rpc.Signal(x.worksChanged)
		defer func() { batch = batch[:0] }()
		return s.write(ctx, func(tx transaction) error { return tx.addEntries(batch, time.Now()) })
	}
	progress := catalog.Progress{Cursor: catalog.Cursor(cursor)}
	var listErr error
	for entry, err := range x.config.Catalog.ListSince(ctx, wire.CatalogFilter{}, &progress) {
		if listErr = err; err != nil {
			break
		}
		batch = append(batch, entry)
		if len(batch) == entryBatchSize {
			if err := flushBatch(); err != nil {
				return err
			}
		}
	}
	if listErr == nil || progress.FinishedShardCount > 0 {
		x.hasContact.Store(true)
	}
	if len(batch) > 0 {
		if err := flushBatch(); err != nil {
			return err
		}
	}
	if string(progress.Cursor) == cursor && !errors.Is(listErr, catalog.ErrInvalidCursor) {
		return listErr
	}
	err = s.write(ctx, func(tx transaction) error {
		if errors.Is(listErr, catalog.ErrInvalidCursor) {
			return fmt.Errorf("%w: %w", errDamaged, listErr)
		}
		return tx.setSetting("cursor", string(progress.Cursor))
	})
	return cmp.Or(err, listErr)
}

func (x *Index) readRevocations(ctx context.Context, s session) error {
	revocations, err := x.config.ReadRevocations(ctx)
	if err != nil {
		return err
	}
	var digest string
	err = s.read(ctx, func(tx transaction) (err error) {
		digest, err = tx.getSetting("revocation_digest")
		return err
	})
	if err != nil || digest == formatDigest(revocations) {
		return err
	}
	defer rpc.Signal(x.worksChanged)
	return s.write(ctx, func(tx transaction) error { return tx.applyRevocations(revocations, time.Now()) })
}

// requestPoll makes a following index read the catalog soon. It waits up to timeout for that, unless the last read is recent.
func (x *Index) requestPoll(ctx context.Context, timeout time.Duration) {
	last := x.lastPoll.Load()
	if time.Since(last.startTime) < minPollInterval {
		return
	}
	rpc.Signal(x.pollRequested)
	if timeout > 0 {
		select {
		case <-last.replaced:
		case <-ctx.Done():
		case <-time.After(timeout):
		}
	}
}
