package gateway

import (
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/search"
	"github.com/lumen-archive/lumen/internal/wire"
)

// slowCatalog takes 2 s for each call. Its entries have the number of the call for their edition.
type slowCatalog struct {
	Catalog
	callCount atomic.Uint64
}

func (c *slowCatalog) Resolve(_ context.Context, _, name string) (catalog.Entry, error) {
	entry := catalog.Entry{Name: name, Edition: c.callCount.Add(1)}
	time.Sleep(2 * time.Second)
	return entry, nil
}

func (c *slowCatalog) List(ctx context.Context, _ wire.CatalogFilter) iter.Seq2[catalog.Entry, error] {
	return func(yield func(catalog.Entry, error) bool) { yield(c.Resolve(ctx, "", "letters")) }
}

func newSlowGateway() *gateway {
	g := &gateway{resolver: files.NewResolver(new(filestest.Store), 0)}
	g.setCatalog(new(slowCatalog))
	return g
}

func TestOnlySpellingsOfOneNameShareTheNextResolution(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newSlowGateway()
		var requests sync.WaitGroup
		for _, request := range []struct {
			name            string
			expectedEdition uint64
		}{{"kir", 1}, {"kır", 2}, {"KIR", 3}, {"KİR", 3}} {
			requests.Go(func() {
				if entry, err := g.resolveName(t.Context(), "a", request.name); err != nil || entry.Edition != request.expectedEdition {
					t.Errorf("%q got resolution %d, %v; expected %d", request.name, entry.Edition, err, request.expectedEdition)
				}
			})
			time.Sleep(time.Millisecond)
		}
		requests.Wait()
	})
}

// F525.
func TestEveryFrontPageHasEntriesUnderLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newSlowGateway()
		var requests sync.WaitGroup
		for range 100 {
			requests.Go(func() {
				if page, err := g.searchCatalog(t.Context(), search.Query{}); err != nil || len(page.Results) != 1 || page.Gaps != (search.Gaps{}) {
					t.Errorf("the front page has %+v, %v; expected one entry", page, err)
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		requests.Wait()
	})
}
