package catalog_test

import (
	"context"
	"errors"
	"testing"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/node"
)

// pageHookBackend calls afterPage between the fetch of each page and its return.
type pageHookBackend struct {
	catalog.Backend
	afterPage func()
}

func (b pageHookBackend) FetchCatalogPage(ctx context.Context, request catalog.PageRequest) (catalog.Page, error) {
	defer b.afterPage()
	return b.Backend.FetchCatalogPage(ctx, request)
}

func TestNameResolvesWhileEditionsAreAdded(t *testing.T) {
	runArchive(t, 10, node.Config{}, func(t *testing.T, a archive) {
		writer := a.addClient()
		var latest catalog.Entry
		addEditions := func() {
			for range 2 {
				latest = a.publish(writer, "letters", int(latest.Edition))
			}
		}
		resolveDuringWrites := func(reader catalog.Client) (catalog.Entry, error) {
			reader.Backend = pageHookBackend{reader.Backend, addEditions}
			return reader.Resolve(t.Context(), "test", "letters")
		}
		addEditions()
		acknowledged := latest.Edition
		if entry, err := resolveDuringWrites(a.addClient()); err != nil || entry.Edition < acknowledged {
			t.Errorf("got edition %d and error %v, expected at least edition %d", entry.Edition, err, acknowledged)
		}
		if entry, err := resolveDuringWrites(a.addStaleClient(latest.Edition - 1)); !errors.Is(err, download.ErrTimeout) {
			t.Errorf("got edition %d and error %v from stale tables, expected a timeout", entry.Edition, err)
		}
	})
}
