package catalog

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// stripeCount parts of the key space are listed concurrently, each with one page in memory.
const stripeCount = 16

// maxListedKeys bounds IncompleteError.Keys.
const maxListedKeys = 1000

// ErrIncomplete is wrapped by every IncompleteError.
var ErrIncomplete = fmt.Errorf("%w: the listing may be incomplete", download.ErrTimeout)

// IncompleteError ends a listing that has yielded every entry that the nodes that answered could deliver.
type IncompleteError struct {
	// Count chunks that have the size of an entry were not delivered. Keys has up to 1,000 of them.
	Count int
	Keys  []chunk.Key
	// UnresponsiveVoterCount is 0, unless so many voters of one shard did not answer that they can have
	// accepted entries which Count does not include.
	UnresponsiveVoterCount int
	// OfflineTableCount is 0, unless nearly all of the 20 closest provider tables of some key are offline.
	// Count does not include the entries that only those have.
	OfflineTableCount int
}

func (e *IncompleteError) Error() string {
	if e.UnresponsiveVoterCount > 0 {
		return fmt.Sprintf("%v: %d voters of one shard did not answer, and their part of the network can have other entries; "+
			"if they are permanently gone, a publisher has to run `lumen network repair`", ErrIncomplete, e.UnresponsiveVoterCount)
	}
	if e.OfflineTableCount > 0 {
		return fmt.Sprintf("%v: %d of the %d closest provider tables of a key range are offline, and can have other entries",
			ErrIncomplete, e.OfflineTableCount, routing.NeighborhoodSize)
	}
	return fmt.Sprintf("%v: no holder delivered %d chunks that may be entries", ErrIncomplete, e.Count)
}

// NamesMissingChunks reports whether Count describes what the listing lacks. It does not if it is 0, or if
// most of a neighborhood is unreachable, and with it the records of missing entries.
func (e *IncompleteError) NamesMissingChunks() bool {
	return e.Count > 0 && e.OfflineTableCount == 0 && e.UnresponsiveVoterCount <= routing.NeighborhoodSize/2
}

func (*IncompleteError) Unwrap() error { return ErrIncomplete }

func listStripes(filter wire.CatalogFilter) (stripes []wire.CatalogQuery) {
	addStripe := func(keys keyspace.Range) {
		stripes = append(stripes, wire.CatalogQuery{First: keys.First, Last: keys.Last, CatalogFilter: filter})
	}
	if filter.Publisher == "" || filter.Name == "" || CheckFilter(filter) != nil {
		for _, keys := range keyspace.All.Split(stripeCount) {
			addStripe(keys)
		}
		return stripes
	}
	for _, encoding := range listEncodings(filter.Publisher, filter.Name) {
		filter.Publisher = encoding.Publisher
		filter.Name = encoding.Name
		addStripe(encoding.getKeyRange())
	}
	return stripes
}

// List yields each entry that matches filter once, in no order. An error is the last element.
func (c Client) List(ctx context.Context, filter wire.CatalogFilter) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		pages, getError := c.startStripes(ctx, listStripes(filter))
		var missing IncompleteError
		for page := range pages {
			missing.UnresponsiveVoterCount = max(missing.UnresponsiveVoterCount, page.UnresponsiveVoterCount)
			missing.OfflineTableCount = max(missing.OfflineTableCount, page.OfflineTableCount)
			missing.Count += len(page.Unavailable)
			missing.Keys = append(missing.Keys, page.Unavailable...)[:min(missing.Count, maxListedKeys)]
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return
				}
			}
		}
		if err := getError(); err != nil {
			yield(Entry{}, err)
		} else if missing.Count > 0 || missing.UnresponsiveVoterCount > 0 || missing.OfflineTableCount > 0 {
			yield(Entry{}, &missing)
		}
	}
}

// listing is the state that the stripes of one listing share.
type listing struct {
	window        *pageWindow
	isUnconfirmed atomic.Bool
}

// startStripes closes pages when all stripes have ended, which they do with ctx.
func (c Client) startStripes(ctx context.Context, stripes []wire.CatalogQuery) (_ <-chan Page, getError func() error) {
	pages, shared := make(chan Page), &listing{window: newPageWindow()}
	group, ctx := errgroup.WithContext(ctx)
	for _, stripe := range stripes {
		request := PageRequest{CatalogQuery: stripe}
		group.Go(func() error {
			return c.visitPagesInWindow(ctx, shared, request, func(page Page) error {
				select {
				case pages <- page:
					return nil
				case <-ctx.Done():
					return context.Cause(ctx)
				}
			})
		})
	}
	go func() {
		_ = group.Wait() // getError returns it.
		close(pages)
	}()
	return pages, group.Wait
}

// VisitPages passes the pages of request to visit in order of position, and each entry in only one.
func (c Client) VisitPages(ctx context.Context, request PageRequest, visit func(Page) error) error {
	return c.visitPagesInWindow(ctx, &listing{window: newPageWindow()}, request, visit)
}

func (c Client) visitPagesInWindow(ctx context.Context, shared *listing, request PageRequest, visit func(Page) error) error {
	if err := CheckFilter(request.CatalogFilter); err != nil {
		return err
	}
	visited := make(map[Entry]bool)
	for {
		releaseSlot, err := shared.window.acquireSlot(ctx)
		if err != nil {
			return err
		}
		request.IsUnconfirmed = shared.isUnconfirmed.Load()
		page, err := c.fetchPage(ctx, request)
		releaseSlot(page.IdleTime)
		if err != nil {
			return err
		}
		if page.UnresponsiveVoterCount > 0 {
			shared.isUnconfirmed.Store(true)
		}
		page.Entries = slices.DeleteFunc(page.Entries, func(entry Entry) bool {
			entry.IsRevoked = false
			entry.IsVoid = false
			isRepeated := visited[entry]
			visited[entry] = true
			return isRepeated
		})
		if err := visit(page); err != nil || page.Last == request.Last {
			return err
		}
		maps.DeleteFunc(visited, func(entry Entry, _ bool) bool { return !page.CanRecur(entry) })
		request.First = page.Last + 1
	}
}
