package node

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
)

const (
	// maxPageDebt bounds the download cap debt that concurrent catalog pages add, unless a single page exceeds it.
	maxPageDebt = download.DefaultTimeout / 2
	// pageReservationTimeout keeps a page that waits for failed nodes from blocking the others.
	// By then, the answers of responsive tables are part of the debt.
	pageReservationTimeout = 5 * time.Second
)

// pageLimiter paces the reads of catalog pages by the download cap.
type pageLimiter struct {
	downloadCap *transport.DownloadCap
	// reservations has the capacity maxPageDebt, in nanoseconds.
	reservations *semaphore.Weighted
}

func newPageLimiter(downloadCap *transport.DownloadCap) pageLimiter {
	return pageLimiter{downloadCap: downloadCap, reservations: semaphore.NewWeighted(int64(maxPageDebt))}
}

// admitPage waits until the download cap allows another page. Answers arrive as a burst of unknown size,
// so it reserves the cost of a full page until release. The wait counts as progress for the caller's timeout.
func (l pageLimiter) admitPage(ctx context.Context) (release func(), err error) {
	cost := int64(min(l.downloadCap.GetCost(catalog.FullPageBytes), maxPageDebt))
	if cost == 0 {
		return func() {}, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for rpc.Sleep(ctx, rpc.ProgressInterval) {
			rpc.ReportProgress(ctx)
		}
	}()
	if l.reservations.Acquire(ctx, cost) != nil {
		return nil, context.Cause(ctx)
	}
	releaseOnce := sync.OnceFunc(func() { l.reservations.Release(cost) })
	l.downloadCap.Wait(ctx, 0)
	if ctx.Err() != nil {
		releaseOnce()
		return nil, context.Cause(ctx)
	}
	expiry := time.AfterFunc(pageReservationTimeout, releaseOnce)
	return func() {
		expiry.Stop()
		releaseOnce()
	}, nil
}
