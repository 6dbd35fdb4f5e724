package audit_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
)

// countingBackend counts the checks of each chunk.
type countingBackend struct {
	backend.Backend
	mutex       sync.Mutex
	checkCounts map[chunk.Key]int
	// isStopped makes it a local node that is restarting.
	isStopped bool
}

func (b *countingBackend) CheckChunk(ctx context.Context, key chunk.Key) (repair.Health, error) {
	b.mutex.Lock()
	b.checkCounts[key]++
	isStopped := b.isStopped
	b.mutex.Unlock()
	if isStopped {
		return repair.Health{}, lumen.ErrNoNode
	}
	return b.Backend.CheckChunk(ctx, key)
}

func TestWatchReadsEachChunkOnceAPassAndOutlastsAnOutage(t *testing.T) {
	archivetest.RunWithoutRebuild(t, 8, map[string]int{"shared": 2 << 20}, func(t *testing.T, a *archivetest.Archive) {
		const editionCount = 4
		for index := range editionCount - 1 {
			a.Contents["changed"] = fmt.Append(nil, index)
			a.PublishContents()
		}
		sharedKey, member := chunk.Sum(a.Contents["shared"]), a.AddClient(nodetest.Options{})
		counter := &countingBackend{Backend: member.Node, checkCounts: make(map[chunk.Key]int)}
		errDone := errors.New("done")
		var check lumen.CatalogCheck
		var lostCounts []int
		retryCount := 0
		err := archivetest.NewClient(a.Network, counter, 0).WatchCatalog(t.Context(), &check, lumen.CatalogWatchOptions{
			OnRetry: func(error) {
				retryCount++
				member.SetCutOff(false)
				counter.isStopped = false
			},
			OnPass: func(listingErr error) error {
				lostCounts = append(lostCounts, check.LostCount)
				if check.EntryCount != editionCount || check.UncheckedEntryCount > 0 {
					t.Errorf("pass %d is %+v, expected %d checked entries", len(lostCounts), check.CatalogTotals, editionCount)
				}
				switch len(lostCounts) {
				case 1:
					member.SetCutOff(true)
				case 2:
					if count := counter.checkCounts[sharedKey]; count != 2 {
						t.Errorf("two passes checked the shared chunk %d times, expected 2", count)
					}
					destroyChunks(a, sharedKey) // The next pass starts a minute later.
				case 3:
					counter.isStopped = true
				case 4:
					return errDone
				}
				return listingErr
			},
		})
		if expected := []int{0, 0, editionCount, editionCount}; !errors.Is(err, errDone) || !slices.Equal(lostCounts, expected) || retryCount < 2 {
			t.Errorf("the watch ended with %v after %d retries and found %v lost files, expected at least 2 retries and %v", err, retryCount, lostCounts, expected)
		}
	})
}

func TestPartsCoverEachEntryOnce(t *testing.T) {
	archivetest.Run(t, 8, map[string]int{"a": 100}, func(t *testing.T, a *archivetest.Archive) {
		const entryCount, partCount = 16, 3
		client := a.NewClient()
		for index := range entryCount - 1 {
			must(client.Put(t.Context(), strings.NewReader(fmt.Sprint(index)), lumen.PutOptions{Publisher: a.Publisher}))
		}
		checkedCount := 0
		for number := 1; number <= partCount; number++ {
			check := checkCatalog(a, lumen.CatalogCheckOptions{Part: lumen.CatalogPart{Number: number, Count: partCount}})
			if checkedCount += check.EntryCount; !check.IsComplete || check.EntryCount == entryCount {
				t.Errorf("part %d is %+v, expected a complete check of some entries", number, check)
			}
		}
		if checkedCount != entryCount {
			t.Errorf("the parts have %d entries, expected %d", checkedCount, entryCount)
		}
	})
}

func TestWatchReportsAndReplacesParityAfterAModeratorsRevocation(t *testing.T) {
	archivetest.Run(t, 12, archivetest.GroupSizes, func(t *testing.T, a *archivetest.Archive) {
		revoked := a.Moderator
		a.TakeDown("a")
		a.Moderator = must(lumen.IssueModerator(a.Network, a.Root, "second"))
		a.TakeDown("b")
		revoking := *a.Network
		must(0, revoking.Revoke(a.Root, revoked.Public()))
		must(0, a.NewClient().PublishRevocations(t.Context(), &revoking))
		time.Sleep(time.Minute)
		for _, step := range []struct {
			options                               lumen.CatalogCheckOptions
			expectedWeakenedCount, expectedMargin int
		}{
			{lumen.CatalogCheckOptions{}, 1, 0},
			{lumen.CatalogCheckOptions{Repair: true, Publisher: a.Publisher}, 0, 1},
		} {
			var check lumen.CatalogCheck
			err := a.NewClient().WatchCatalog(t.Context(), &check, lumen.CatalogWatchOptions{
				CatalogCheckOptions: step.options, OnPass: func(error) error { return context.Canceled },
			})
			if !check.IsComplete || check.WeakenedParityCount != step.expectedWeakenedCount {
				t.Errorf("the pass is %+v, %v; expected %d entries with weakened parity", check, err, step.expectedWeakenedCount)
			}
			a.RequireMargin(lumen.CheckOptions{Path: "a"}, step.expectedMargin)
		}
	})
}
