package catalog_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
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

// abortingBackend ends a publication after its claim, and before its entry is sent.
type abortingBackend struct{ catalog.Backend }

func (b abortingBackend) WriteCatalog(ctx context.Context, write catalog.Write) error {
	if write.Chunk == nil {
		return b.Backend.WriteCatalog(ctx, write)
	}
	return cmp.Or(write.WaitUntilReady(), context.Canceled)
}

func TestCutoffPassesOverSkippedEditions(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		client, key := a.addClient(), a.Publisher.Public()
		aborting, paused := client, client
		expected := a.publish(client, "letters", 1)
		aborting.Backend = abortingBackend{client.Backend}
		for range 2 {
			if _, err := aborting.Record(t.Context(), a.Publisher, "letters", makeCID(2), 1); !errors.Is(err, context.Canceled) {
				t.Fatalf("Record returned %v, expected context.Canceled", err)
			}
		}
		a.publish(client, "letters", 3)
		// Edition 2 of maps is acknowledged after the writer of edition 3 has skipped it.
		a.publish(client, "maps", 1)
		paused.Backend = &pausingBackend{client.Backend, 1, func() { a.publish(client, "maps", 3) }}
		a.publish(paused, "maps", 2)

		a.revoke(key, catalog.NewCutoff(key, "letters", 1), catalog.NewCutoff(key, "maps", 2))
		expected.IsRevoked = true
		a.requireCurrent(expected)
		client = a.addClient()
		client.Backend = partialBackend{Backend: client.Backend, missingEntry: must(client.Resolve(t.Context(), "test", "maps"))}
		if actual, err := client.Resolve(t.Context(), "test", "maps"); !errors.Is(err, download.ErrTimeout) {
			t.Errorf("resolved to %+v, %v without edition 2; expected a timeout", actual, err)
		}
	})
}

// pausingBackend calls onPause before the write that follows remainingWriteCount others.
type pausingBackend struct {
	catalog.Backend
	remainingWriteCount int
	onPause             func()
}

func (b *pausingBackend) WriteCatalog(ctx context.Context, write catalog.Write) error {
	if write.WaitUntilReady != nil {
		if err := write.WaitUntilReady(); err != nil {
			return err
		}
	}
	if b.remainingWriteCount--; b.remainingWriteCount == -1 {
		b.onPause()
	}
	return b.Backend.WriteCatalog(ctx, write)
}

func TestConcurrentSpellingsStartOneHistory(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		client := a.addClient()
		for writeCount := range 8 {
			for index, spellings := range [][2]string{{"χάρτες", "ΧΆΡΤΕΣ"}, {"ΧΆΡΤΕΣ", "χάρτες"}} {
				prefix, paused := fmt.Sprint(writeCount, index), client
				var entries [2]catalog.Entry
				publishOther := sync.OnceFunc(func() { entries[1] = a.publish(client, prefix+spellings[1], 1) })
				paused.Backend = &pausingBackend{client.Backend, writeCount, publishOther}
				entries[0] = a.publish(paused, prefix+spellings[0], 0)
				publishOther()
				storedName := catalog.FoldName("test", entries[0].Name)
				if entries[0].Edition == entries[1].Edition || storedName != catalog.FoldName("test", entries[1].Name) {
					t.Fatalf("published %+v, expected distinct editions at one address", entries)
				}
				for _, spelling := range spellings {
					if catalog.FoldName("test", prefix+spelling) != storedName {
						a.requireCurrent(a.saveWithoutReservation(a.makeEntry(prefix+spelling, 1, 2)))
					}
				}
			}
		}
	})
}

// conflictingBackend reports one more mark while its first claim is checked, as if another writer had failed too.
type conflictingBackend struct {
	catalog.Backend
	firstWrite  sync.Once
	hasConflict atomic.Bool
}

func (b *conflictingBackend) WriteCatalog(ctx context.Context, write catalog.Write) error {
	b.firstWrite.Do(func() { b.hasConflict.Store(true) })
	return b.Backend.WriteCatalog(ctx, write)
}

func (b *conflictingBackend) FindCatalogMarks(ctx context.Context, pair catalog.MarkPair) (bool, error) {
	if b.hasConflict.Swap(false) {
		return true, nil
	}
	return b.Backend.FindCatalogMarks(ctx, pair)
}

func TestClaimConflictLeavesNoGapForTheSecondRelease(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		client, key := a.addClient(), a.Publisher.Public()
		valid := a.publish(client, "letters", 1)
		client.Backend = &conflictingBackend{Backend: client.Backend}
		void := a.publish(client, "letters", 2)
		a.revoke(key, catalog.NewCutoff(key, "letters", 1))
		valid.IsRevoked = true
		a.requireCurrent(valid)
		var violation error
		if void.Edition != valid.Edition+1 {
			violation = fmt.Errorf("void edition %d follows a gap, at which the second release times out", void.Edition)
		}
		knownbug.ExpectFailure(t, "F187", violation)
	})
}

func TestConcurrentPublicationsFinishOnTheSlowestUplink(t *testing.T) {
	runArchive(t, 20, node.Config{}, func(_ *testing.T, a archive) {
		time.Sleep(time.Minute)
		client := a.addClient()
		// A third of 128 kbit/s is the share of one of 3 concurrent publications.
		client.Backend = a.AddClient(nodetest.Options{Config: node.Config{UploadRate: 128_000 / 8 / 3}})
		a.requireCurrent(a.publish(client, "letters", 1))
	})
}

func TestManyConcurrentPublicationsFinishOnTheSlowestUplink(t *testing.T) {
	runArchive(t, 20, node.Config{}, func(t *testing.T, a archive) {
		time.Sleep(time.Minute)
		client := a.addClient()
		client.Backend = a.AddClient(nodetest.Options{Config: node.Config{UploadRate: 128_000 / 8 / 8}})
		_, err := client.Record(t.Context(), a.Publisher, "letters", makeCID(1), 1)
		knownbug.ExpectFailure(t, "F190", err)
	})
}
