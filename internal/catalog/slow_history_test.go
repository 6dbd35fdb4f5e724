package catalog_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/node"
)

// slowHistoryBackend delays each page that is not IsLatestOnly by historySeconds with progress, and counts the written marks.
type slowHistoryBackend struct {
	catalog.Backend
	markCount int
}

const historySeconds = 100

func (b *slowHistoryBackend) FetchCatalogPage(ctx context.Context, request catalog.PageRequest) (catalog.Page, error) {
	if !request.IsLatestOnly {
		if _, err := (slowBackend{progressSeconds: historySeconds, idleTime: time.Millisecond}).FetchCatalogPage(ctx, request); err != nil {
			return catalog.Page{}, err
		}
	}
	return b.Backend.FetchCatalogPage(ctx, request)
}

func (b *slowHistoryBackend) WriteCatalog(ctx context.Context, write catalog.Write) error {
	b.markCount += len(write.Marks)
	return b.Backend.WriteCatalog(ctx, write)
}

// interruptedBackend returns errCrash once it has saved an entry, before the marks of that write.
type interruptedBackend struct{ catalog.Backend }

func (b interruptedBackend) WriteCatalog(ctx context.Context, write catalog.Write) error {
	if write.Chunk == nil {
		return b.Backend.WriteCatalog(ctx, write)
	}
	write.Marks = nil
	return cmp.Or(b.Backend.WriteCatalog(ctx, write), errCrash)
}

// interruptPublication returns the entry that it saves, which is expected to have the given edition.
func (a archive) interruptPublication(name string, edition uint64, index int) catalog.Entry {
	client := a.addClient()
	client.Backend = interruptedBackend{client.Backend}
	if _, err := client.Record(a.t.Context(), a.Publisher, name, makeCID(index), 0); !errors.Is(err, errCrash) {
		a.t.Fatalf("error %v, expected %v", err, errCrash)
	}
	return a.makeEntry(name, edition, index)
}

func TestCostOfAnInterruptedPublicationIsIndependentOfTheEditionCount(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		client := a.addClient()
		var markCounts []int
		for _, editionCount := range []uint64{1, 12} {
			name, backend := fmt.Sprint("letters ", editionCount), &slowHistoryBackend{Backend: client.Backend}
			for index := range int(editionCount) {
				a.publish(client, name, index)
			}
			expected := a.interruptPublication(name, editionCount+1, 100)
			slowClient, startTime := catalog.Client{Backend: backend, Network: client.Network}, time.Now()
			if actual, err := slowClient.Resolve(t.Context(), "test", name); actual != expected || time.Since(startTime) > download.DefaultTimeout {
				t.Errorf("resolved to %+v, %v after %v; expected %+v within the timeout", actual, err, time.Since(startTime), expected)
			}
			published, err := slowClient.Record(t.Context(), a.Publisher, name, makeCID(101), 0)
			if err != nil {
				t.Fatal(err)
			}
			a.requireCurrent(published)
			markCounts = append(markCounts, backend.markCount)
		}
		if markCounts[0] != markCounts[1] {
			t.Errorf("the publications wrote %v marks, expected equal counts", markCounts)
		}
	})
}

func TestProgressOfTheHistoryRestartsTheResolutionTimeout(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		client := a.addClient()
		expected := a.publish(client, "letters", 1)
		a.publish(client, "maps", 1)
		a.writeMarks(client, a.makeEntry("maps", 2, 2))
		a.revoke(a.Publisher.Public())
		expected.IsRevoked = true
		client.Backend = &slowHistoryBackend{Backend: client.Backend}
		if actual, err := client.Resolve(t.Context(), "test", "letters"); actual != expected {
			t.Errorf("resolved to %+v, %v; expected %+v", actual, err, expected)
		}
		startTime, maxDuration := time.Now(), (historySeconds+1)*time.Second+download.DefaultTimeout
		if _, err := client.Resolve(t.Context(), "test", "maps"); !errors.Is(err, download.ErrTimeout) || time.Since(startTime) > maxDuration {
			t.Errorf("undelivered edition: error %v after %v, expected a timeout within %v", err, time.Since(startTime), maxDuration)
		}
	})
}

// A writer of the second release ignores reservations, so it can acknowledge a lesser entry of an interrupted edition.
func TestInterruptedEntryLosesItsEditionToAnAcknowledgedOne(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(_ *testing.T, a archive) {
		indexes := listIndexesByCID()
		a.interruptPublication("letters", 1, indexes[1])
		a.requireCurrent(a.saveWithoutReservation(a.makeEntry("letters", 1, indexes[0])))
	})
}
