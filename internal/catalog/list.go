package catalog

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/wire"
)

// stripeCount parts of the key space are listed concurrently, each with one page in memory.
const stripeCount = 16

// ErrIncomplete ends a listing that has yielded every entry but those whose holders did not answer.
var ErrIncomplete = fmt.Errorf("%w: the listing may be incomplete", download.ErrTimeout)

// List yields each entry that matches filter once, in no order. An error is the last element.
func (c Client) List(ctx context.Context, filter wire.CatalogFilter) iter.Seq2[Entry, error] {
	stripes := keyspace.All.Split(stripeCount)
	if filter.Publisher != "" && filter.Name != "" {
		stripes = []keyspace.Range{Entry{Publisher: filter.Publisher, Name: filter.Name}.getKeyRange()}
	}
	return func(yield func(Entry, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		pages, getError := c.startStripes(ctx, stripes, filter)
		unavailableCount := 0
		for page := range pages {
			unavailableCount += page.UnavailableCount
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return
				}
			}
		}
		if err := getError(); err != nil {
			yield(Entry{}, err)
		} else if unavailableCount > 0 {
			yield(Entry{}, fmt.Errorf("%w: no holder delivered %d chunks that may be entries", ErrIncomplete, unavailableCount))
		}
	}
}

// startStripes closes pages when all stripes have ended, which they do with ctx.
func (c Client) startStripes(ctx context.Context, stripes []keyspace.Range, filter wire.CatalogFilter) (_ <-chan Page, getError func() error) {
	pages := make(chan Page)
	group, ctx := errgroup.WithContext(ctx)
	for _, stripe := range stripes {
		request := PageRequest{CatalogQuery: wire.CatalogQuery{First: stripe.First, Last: stripe.Last, CatalogFilter: filter}}
		group.Go(func() error {
			return c.VisitPages(ctx, request, func(page Page) error {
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
	if err := CheckFilter(request.CatalogFilter); err != nil {
		return err
	}
	visited := make(map[Entry]bool)
	for {
		page, err := retryUntilTimeout(ctx, c.Timeout, func(ctx context.Context) (Page, error) { return c.Backend.FetchCatalogPage(ctx, request) })
		if err != nil {
			return err
		}
		page.Entries = slices.DeleteFunc(page.Entries, func(entry Entry) bool {
			entry.IsRevoked = false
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
