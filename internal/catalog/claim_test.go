package catalog_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node"
)

// delayedBackend calls beforeWrite once the writer has chosen an edition.
type delayedBackend struct {
	catalog.Backend
	beforeWrite func()
}

func (b delayedBackend) WriteCatalog(ctx context.Context, write catalog.Write) error {
	b.beforeWrite()
	return b.Backend.WriteCatalog(ctx, write)
}

func TestWriterSkipsAnEditionThatAnotherHasClaimed(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		delayed := a.addClient()
		delayed.Backend = delayedBackend{delayed.Backend, sync.OnceFunc(func() { a.publish(a.addClient(), "letters", 1) })}
		entry := a.publish(delayed, "letters", 2)
		if entry.Edition != 2 {
			t.Fatalf("published edition %d, expected 2", entry.Edition)
		}
		a.requireCurrent(entry)
		a.requireStaleTimeouts(entry)
	})
}

func TestConcurrentWritersGetDistinctEditions(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		client, entries := a.addClient(), make([]catalog.Entry, 6)
		var writers sync.WaitGroup
		for index := range entries {
			writers.Go(func() { entries[index] = a.publish(client, "letters", index) })
		}
		writers.Wait()
		slices.SortFunc(entries, catalog.Compare)
		for index, entry := range entries[1:] {
			if entry.Edition == entries[index].Edition {
				t.Errorf("edition %d was acknowledged twice", entry.Edition)
			}
		}
		a.requireCurrent(entries[len(entries)-1])
	})
}

// partialBackend omits missingEntry from unconfirmed pages, as if the closest tables lacked its records.
type partialBackend struct {
	catalog.Backend
	missingEntry catalog.Entry
	// isPartitioned also omits it from the other pages, whose confirmation then fails.
	isPartitioned bool
}

func (b partialBackend) FetchCatalogPage(ctx context.Context, request catalog.PageRequest) (catalog.Page, error) {
	if !request.IsResolution && !b.isPartitioned {
		return b.Backend.FetchCatalogPage(ctx, request)
	}
	request.IsLatestOnly = false
	page, err := b.Backend.FetchCatalogPage(ctx, request)
	page.Entries = slices.DeleteFunc(page.Entries, func(entry catalog.Entry) bool { return entry == b.missingEntry })
	page.Chunks = slices.DeleteFunc(page.Chunks, func(stored catalog.EntryChunk) bool { return stored.Entry == b.missingEntry })
	if !request.IsResolution {
		page.UnresponsiveVoterCount = 5
	}
	return page, err
}

// saveEqualEditions returns the lesser of two entries of the second release, and a client that misses the greater.
func (a archive) saveEqualEditions(name string, isPartitioned bool) (catalog.Entry, catalog.Client) {
	client, indexes := a.addClient(), listIndexesByCID()
	client.Backend = partialBackend{client.Backend, a.saveWithoutReservation(a.makeEntry(name, 1, indexes[1])), isPartitioned}
	return a.saveWithoutReservation(a.makeEntry(name, 1, indexes[0])), client
}

func TestPublicationAfterEqualEditionsIsTheLatest(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		for _, isPartitioned := range []bool{false, true} {
			lesser, client := a.saveEqualEditions(fmt.Sprint("letters ", isPartitioned), isPartitioned)
			a.requireCurrent(must(client.Record(t.Context(), a.Publisher, lesser.Name, lesser.CID, lesser.Size)))
		}
	})
}

func TestEqualEditionsOfTheSecondReleaseNeverResolveToTheLesser(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		lesser, client := a.saveEqualEditions("letters", false)
		var violation error
		if actual, _ := client.Resolve(t.Context(), "test", "letters"); actual == lesser {
			violation = fmt.Errorf("resolved to the lesser CID %s", actual.CID)
		}
		knownbug.ExpectFailure(t, "F165", violation)
	})
}
