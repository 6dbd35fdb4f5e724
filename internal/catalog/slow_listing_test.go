package catalog_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// countUnstripedEntries lists the key space as one stripe, so that few entries make a large page.
func countUnstripedEntries(ctx context.Context, client catalog.Client) (entryCount int, err error) {
	request := catalog.PageRequest{CatalogQuery: wire.CatalogQuery{Last: keyspace.All.Last}}
	err = client.VisitPages(ctx, request, func(page catalog.Page) error {
		entryCount += len(page.Entries)
		return nil
	})
	return entryCount, err
}

// countProgressReports fetches one page of the whole key space.
func (a archive) countProgressReports() int32 {
	var reportCount atomic.Int32
	ctx := rpc.WithProgressHandler(a.t.Context(), func() { reportCount.Add(1) })
	must(a.addClient().Backend.FetchCatalogPage(ctx, catalog.PageRequest{CatalogQuery: wire.CatalogQuery{Last: keyspace.All.Last}}))
	return reportCount.Load()
}

func TestArrivingAnswersReportProgress(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		a.publishMany(16)
		if a.countProgressReports() == 0 {
			t.Error("FetchCatalogPage reported no progress")
		}
	})
}

// The 6 tables of an empty catalog cause at most one report each.
func TestVoterAnswersReportProgress(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		if reportCount := a.countProgressReports(); reportCount < catalog.ShardCount {
			t.Errorf("%d progress reports, expected at least one for each of %d shards", reportCount, catalog.ShardCount)
		}
	})
}

func TestConcurrentListingsStayWithinTheDownloadCap(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		const rate, listingCount = 16_000, 32
		entries := a.publishMany(40)
		time.Sleep(time.Minute)
		reader := a.AddClient(nodetest.Options{Config: node.Config{DownloadRate: rate}})
		startTime, entryCounts := time.Now(), make(chan int)
		for range listingCount {
			go func() {
				entryCount, err := countUnstripedEntries(t.Context(), catalog.Client{Backend: reader})
				if err != nil {
					t.Error(err)
				}
				entryCounts <- entryCount
			}()
		}
		for range listingCount {
			entryCount := <-entryCounts
			excessBytes := float64(reader.GetStatus().Transport.ReceivedBytes) - 1.1*rate*time.Since(startTime).Seconds()
			if entryCount != len(entries) || excessBytes > catalog.FullPageBytes {
				t.Errorf("%d entries with %.0f bytes above the cap, expected %d with at most one page", entryCount, excessBytes, len(entries))
			}
		}
	})
}

// slowBackend reports progress once per second for progressSeconds, and returns err after a further idleTime.
type slowBackend struct {
	catalog.Backend
	progressSeconds int
	idleTime        time.Duration
	err             error
}

func (b slowBackend) FetchCatalogPage(ctx context.Context, request catalog.PageRequest) (catalog.Page, error) {
	for range b.progressSeconds {
		rpc.ReportProgress(ctx)
		rpc.Sleep(ctx, time.Second)
	}
	if !rpc.Sleep(ctx, b.idleTime) {
		return catalog.Page{}, context.Cause(ctx)
	}
	return catalog.Page{Last: request.Last}, b.err
}

func TestProgressRestartsThePageTimeoutButNotTheRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, test := range []struct {
			backend          slowBackend
			expectedErr      error
			expectedDuration time.Duration
		}{
			{slowBackend{progressSeconds: 100}, nil, 100 * time.Second},
			{slowBackend{progressSeconds: 11, idleTime: time.Hour}, download.ErrTimeout, 40 * time.Second},
			{slowBackend{progressSeconds: 1, err: download.ErrTimeout}, download.ErrTimeout, 30 * time.Second},
			{slowBackend{err: download.ErrTimeout}, download.ErrTimeout, 30 * time.Second},
		} {
			startTime := time.Now()
			_, err := countUnstripedEntries(t.Context(), catalog.Client{Backend: test.backend})
			if duration := time.Since(startTime); !errors.Is(err, test.expectedErr) || duration.Truncate(5*time.Second) != test.expectedDuration {
				t.Errorf("%+v: error %v after %v, expected %v after %v", test.backend, err, duration, test.expectedErr, test.expectedDuration)
			}
		}
	})
}

// With fewer than 17 nodes, each page waits for every table that does not answer.
func TestPagesWaitConcurrentlyForAStoppedTable(t *testing.T) {
	runArchive(t, 12, node.Config{}, func(t *testing.T, a archive) {
		const maxDuration = 30 * time.Second // The default of --preview-timeout. In sequence, the pages take 75 s.
		entries := a.publishMany(4)
		time.Sleep(time.Minute)
		a.Nodes[1].SetCutOff(true)
		startTime := time.Now()
		a.requireListing(wire.CatalogFilter{}, entries...)
		if duration := time.Since(startTime); duration > maxDuration {
			t.Errorf("the listing took %v, expected at most %v", duration, maxDuration)
		}
	})
}
