package gateway

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	maxCatalogRows = 200
	// The front page also has the form for CIDs, so without a search it waits only briefly.
	frontPageTimeout, searchTimeout = 3 * time.Second, 30 * time.Second
	// maxSearchCount bounds the searches in progress, each of which makes voters read the whole catalog.
	// maxListingCount includes those that wait.
	maxSearchCount, maxListingCount = 4, 1024
)

// Catalog is implemented by catalog.Client.
type Catalog interface {
	Resolve(ctx context.Context, publisher, name string) (catalog.Entry, error)
	List(context.Context, wire.CatalogFilter) iter.Seq2[catalog.Entry, error]
}

type homePage struct {
	Form    form
	Catalog *catalogSection
}

type catalogSection struct {
	Search string
	Rows   []catalogRow
	// IsTruncated means that more entries match, and IsIncomplete that more may.
	IsTruncated, IsIncomplete bool
}

type catalogRow struct {
	catalog.Entry
	// NameURL is empty for an entry without a name.
	NameURL, SizeText string
}

func (g *gateway) setCatalog(source Catalog) {
	g.catalog = source
	g.names = newSharedCalls[chunk.Key, catalog.Entry](maxResolutionCount)
	g.listings = newSharedCalls[wire.CatalogFilter, *catalogSection](maxListingCount)
	g.searchSlots = semaphore.NewWeighted(maxSearchCount)
}

func (g *gateway) serveCatalog(w *response, r *http.Request) error {
	page := homePage{Form: g.buildForm(r)}
	if g.catalog != nil {
		filter := wire.CatalogFilter{Search: strings.TrimSpace(r.URL.Query().Get("q"))}
		if err := catalog.CheckFilter(filter); err != nil {
			return err
		}
		page.Catalog = g.listCatalog(r.Context(), filter)
		w.Header().Set("Cache-Control", "no-cache")
	}
	return g.sendPage(w, r, "home", page)
}

// listCatalog returns a section that concurrent requests share.
func (g *gateway) listCatalog(ctx context.Context, filter wire.CatalogFilter) *catalogSection {
	section, err := g.listings.getResult(ctx, filter, func(ctx context.Context) (*catalogSection, error) { return g.buildCatalogSection(ctx, filter), nil })
	if err != nil {
		return &catalogSection{Search: filter.Search, IsIncomplete: true}
	}
	return section
}

func (g *gateway) buildCatalogSection(ctx context.Context, filter wire.CatalogFilter) *catalogSection {
	section, timeout := &catalogSection{Search: filter.Search}, searchTimeout
	if filter.Search == "" {
		timeout = frontPageTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if filter.Search != "" {
		if g.searchSlots.Acquire(ctx, 1) != nil {
			section.IsIncomplete = true
			return section
		}
		defer g.searchSlots.Release(1)
	}
	for entry, err := range g.catalog.List(ctx, filter) {
		if entry.IsVoid {
			continue
		}
		section.IsIncomplete = err != nil
		section.IsTruncated = err == nil && len(section.Rows) == maxCatalogRows
		if section.IsIncomplete || section.IsTruncated {
			break
		}
		row := catalogRow{Entry: entry, SizeText: humanize.IBytes(uint64(entry.Size))}
		if entry.Name != "" {
			row.NameURL = string(pathView) + "/" + url.PathEscape(entry.Publisher) + "/" + url.PathEscape(entry.Name)
		}
		section.Rows = append(section.Rows, row)
	}
	slices.SortFunc(section.Rows, func(a, b catalogRow) int { return catalog.Compare(a.Entry, b.Entry) })
	return section
}
