package gateway

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/search"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// checkTimeout is how long a page waits for the manifests that show whether its results have been taken down.
	checkTimeout = 2 * time.Second

	// The other limits are for a gateway without an index, which has the voters search the names.
	maxCatalogRows = 200
	// The front page also has the box for CIDs, so without a search it waits only briefly.
	frontPageTimeout, searchTimeout = 3 * time.Second, 30 * time.Second
	// maxSearchCount bounds the searches in progress, each of which makes voters read the whole catalog.
	// maxListingCount includes those that wait.
	maxSearchCount, maxListingCount = 4, 1024
)

// Catalog is implemented by catalog.Client.
type Catalog interface {
	Resolve(ctx context.Context, publisher, name string) (catalog.Entry, error)
	List(context.Context, wire.CatalogFilter) iter.Seq2[catalog.Entry, error]
	ListEditions(ctx context.Context, publisher, name string) ([]catalog.Entry, error)
}

func (g *gateway) setCatalog(source Catalog) {
	g.catalog = source
	g.names = newSharedCalls[chunk.Key, catalog.Entry](maxResolutionCount)
	g.editions = newSharedCalls[chunk.Key, []catalog.Entry](maxResolutionCount)
	g.listings = newSharedCalls[wire.CatalogFilter, search.Page](maxListingCount)
	g.searchSlots = semaphore.NewWeighted(maxSearchCount)
}

func (g *gateway) getFilter() search.Filter {
	return search.Filter{Resolver: g.resolver, IsDenied: g.isDenied, Timeout: checkTimeout}
}

func (g *gateway) searchCatalog(ctx context.Context, query search.Query) (search.Page, error) {
	if g.index != nil {
		return g.index.Search(ctx, query, g.getFilter())
	}
	filter := wire.CatalogFilter{Search: query.Text}
	if err := catalog.CheckFilter(filter); err != nil {
		return search.Page{}, fmt.Errorf("%w: %w", search.ErrInvalidQuery, err)
	}
	if g.catalog == nil {
		return search.Page{Results: []search.Result{}}, nil
	}
	return g.listings.getResult(ctx, filter, func(ctx context.Context) (search.Page, error) { return g.searchVoters(ctx, filter), nil })
}

func (g *gateway) searchVoters(ctx context.Context, filter wire.CatalogFilter) search.Page {
	entries, err := g.listEntries(ctx, filter)
	page := search.Page{Results: []search.Result{}, Gaps: search.Gaps{IsCatalogBehind: err != nil, IsTruncated: len(entries) > maxCatalogRows}}
	entries = entries[:min(len(entries), maxCatalogRows)]
	slices.SortFunc(entries, catalog.Compare)
	for index, verdict := range g.getFilter().CheckEntries(ctx, entries) {
		switch verdict {
		case search.VerdictAllowed:
			page.Results = append(page.Results, search.NewResult(entries[index]))
		case search.VerdictUnknown:
			page.Gaps.UncheckedCount++
		}
	}
	return page
}

// listEntries returns up to one more than maxCatalogRows entries that are not void.
func (g *gateway) listEntries(ctx context.Context, filter wire.CatalogFilter) (entries []catalog.Entry, _ error) {
	timeout := searchTimeout
	if filter.Search == "" {
		timeout = frontPageTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if filter.Search != "" {
		if err := g.searchSlots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer g.searchSlots.Release(1)
	}
	for entry, err := range g.catalog.List(ctx, filter) {
		if err != nil || len(entries) > maxCatalogRows {
			return entries, err
		}
		if !entry.IsVoid {
			entries = append(entries, entry)
		}
	}
	return entries, nil
}
