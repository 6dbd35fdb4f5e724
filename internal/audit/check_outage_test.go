package audit_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/repair"
)

// timeoutBackend fails the fetches that timesOut selects, and calls beforeCheck before each check.
type timeoutBackend struct {
	backend.Backend
	timesOut    func(lumen.ChunkKey) bool
	beforeCheck func()
}

func (b timeoutBackend) StartFetch(ctx context.Context, request download.Request) <-chan download.Result {
	if !b.timesOut(request.Key) {
		return b.Backend.StartFetch(ctx, request)
	}
	results := make(chan download.Result, 1)
	results <- download.Result{Err: lumen.ErrTimeout}
	return results
}

func (b timeoutBackend) CheckChunk(ctx context.Context, key lumen.ChunkKey) (repair.Health, error) {
	b.beforeCheck()
	return b.Backend.CheckChunk(ctx, key)
}

func TestCatalogCheckTakesNoTimeoutOfHealthyContentForALoss(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		for _, expected := range []error{nil, lumen.ErrTimeout} {
			var hasRecovered atomic.Bool
			client := archivetest.NewClient(a.Network, timeoutBackend{
				Backend: a.NewClient().Backend, timesOut: func(lumen.ChunkKey) bool { return !hasRecovered.Load() },
				beforeCheck: func() { hasRecovered.Store(expected == nil) },
			}, 0)
			var check lumen.CatalogCheck
			if err := client.CheckCatalog(t.Context(), &check, lumen.CatalogCheckOptions{}); !errors.Is(err, expected) || check.AtRiskCount > 0 {
				t.Errorf("%d files are at risk with error %v, expected none with %v", check.AtRiskCount, err, expected)
			}
		}
	})
}

func TestCatalogCheckReportsARootThatNoHolderServes(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		a.WithholdChunks(a.CID.Key)
		var check lumen.CatalogCheck
		if err := a.NewClient().CheckCatalog(t.Context(), &check, lumen.CatalogCheckOptions{}); err != nil || check.UnreadableCount != 1 {
			t.Errorf("%d files are unreadable with error %v, expected 1", check.UnreadableCount, err)
		}
	})
}

func TestCheckWaitsForItsTimeoutInAnOutage(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		for outage, expected := range map[time.Duration]error{25 * time.Second: nil, 2 * time.Minute: lumen.ErrTimeout} {
			member := a.AddClient(nodetest.Options{})
			startOutage := sync.OnceFunc(func() {
				member.SetCutOff(true)
				time.AfterFunc(outage, func() { member.SetCutOff(false) })
			})
			client := archivetest.NewClient(a.Network, timeoutBackend{Backend: member.Node, timesOut: func(lumen.ChunkKey) bool { return false }, beforeCheck: startOutage}, 0)
			if result, err := client.Check(t.Context(), a.CID, lumen.CheckOptions{}); !errors.Is(err, expected) || result.ShortCount > 0 {
				t.Errorf("outage of %v: %d short chunks with error %v, expected none with %v", outage, result.ShortCount, err, expected)
			}
		}
	})
}

// searchHookBackend calls beforeSearch before each search for parity lists.
type searchHookBackend struct {
	backend.Backend
	beforeSearch func()
}

func (b searchHookBackend) FindParityLists(ctx context.Context, query parity.Query) ([]parity.Ref, error) {
	b.beforeSearch()
	return b.Backend.FindParityLists(ctx, query)
}

func TestCheckRetriesTheParitySearchUntilItsTimeout(t *testing.T) {
	archivetest.Run(t, 5, archivetest.GroupSizes, func(t *testing.T, a *archivetest.Archive) {
		for outage, expected := range map[time.Duration]error{90 * time.Second: nil, time.Hour: lumen.ErrTimeout} {
			member := a.AddClient(nodetest.Options{})
			startOutage := sync.OnceFunc(func() {
				member.SetCutOff(true)
				time.AfterFunc(outage, func() { member.SetCutOff(false) })
			})
			client := archivetest.NewClient(a.Network, searchHookBackend{Backend: member.Node, beforeSearch: startOutage}, 2*time.Minute)
			if result, err := client.Check(t.Context(), a.CID, lumen.CheckOptions{}); !errors.Is(err, expected) || (err == nil && result.MinMargin != 1) {
				t.Errorf("outage of %v: margin %d with error %v, expected error %v, and margin 1 on success", outage, result.MinMargin, err, expected)
			}
		}
	})
}

func TestCheckTimeoutExcludesTheWaitForTheDownloadCap(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		// At this rate, 16 other surveys delay those of the check by about 140 s, into an outage of 80 s.
		member := a.AddClient(nodetest.Options{Config: node.Config{DownloadRate: 16_000}})
		var checkCount atomic.Int32
		scheduleOutage := func() {
			if checkCount.Add(1) == 1 {
				for range 16 {
					go func() { _, _ = member.CheckChunk(t.Context(), a.CID.Key) }()
				}
				time.AfterFunc(125*time.Second, func() { member.SetCutOff(true) })
				time.AfterFunc(205*time.Second, func() { member.SetCutOff(false) })
			}
			time.Sleep(time.Second)
		}
		client := archivetest.NewClient(a.Network, timeoutBackend{Backend: member.Node, timesOut: func(lumen.ChunkKey) bool { return false }, beforeCheck: scheduleOutage}, 2*time.Minute)
		result, err := client.Check(t.Context(), a.CID, lumen.CheckOptions{})
		if err != nil || result.ShortCount > 0 || int(checkCount.Load()) <= result.ChunkCount {
			t.Errorf("got %+v and error %v after %d attempts, expected a successful retry", result, err, checkCount.Load())
		}
	})
}
