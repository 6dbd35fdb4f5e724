package quota

import (
	"context"
	"fmt"
	"sync"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/survey"
	"github.com/lumen-archive/lumen/internal/upload"
)

// measurementsPerQuota bounds what an upload sends before it sees those that run beside it, to that part of the quota.
const measurementsPerQuota = 8

// Guard is the Saver of one upload by a publisher with a quota. It stops mistakes: nodes do not enforce quotas.
// It must be no ingest.EarlySaver, because it waits for the saves that it has admitted.
type Guard struct {
	Network
	query survey.UsageQuery
	saves sync.WaitGroup

	lock       *semaphore.Weighted // Guards the fields below.
	isMeasured bool
	// unmeasuredBytes have been admitted since the measurement of storedBytes. Some may have been stored before.
	storedBytes, unmeasuredBytes int64
}

// NewGuard requires a publisher with a quota.
func NewGuard(network Network, publisher *identity.Publisher) *Guard {
	query := survey.UsageQuery{Publisher: new(publisher.Public()), Quota: publisher.GetQuota()}
	return &Guard{Network: network, query: query, lock: semaphore.NewWeighted(1)}
}

// checkSize returns an *upload.RefusedError unless size new bytes fit, or g is nil. It must precede the saves.
func (g *Guard) checkSize(ctx context.Context, size int64) error {
	if g == nil {
		return nil
	}
	if !g.isMeasured {
		if err := g.measureUsage(ctx); err != nil {
			return err
		}
	}
	return g.checkFit(size)
}

// SaveChunk implements ingest.Saver.
func (g *Guard) SaveChunk(ctx context.Context, data []byte, publisher *identity.Publisher) (upload.Result, error) {
	// Near the quota, a probe costs less than a measurement for each chunk that an earlier attempt has stored.
	isAdmitted, err := g.admitBytes(ctx, int64(len(data)), false)
	if err == nil && !isAdmitted && !isStored(ctx, g.Network, data) {
		isAdmitted, err = g.admitBytes(ctx, int64(len(data)), true)
	}
	if err != nil {
		return upload.Result{}, err
	}
	if isAdmitted {
		defer g.saves.Done()
	}
	return g.Network.SaveChunk(ctx, data, publisher)
}

// admitBytes adds a save to g.saves if size fits. Otherwise, if the chunk isNew, it refuses by a fresh measurement.
func (g *Guard) admitBytes(ctx context.Context, size int64, isNew bool) (isAdmitted bool, err error) {
	if g.lock.Acquire(ctx, 1) != nil {
		return false, context.Cause(ctx)
	}
	defer g.lock.Release(1)
	isOutdated := g.unmeasuredBytes > 0 && (isNew && g.checkFit(size) != nil || g.unmeasuredBytes+size > g.query.Quota/measurementsPerQuota)
	if !g.isMeasured || isOutdated {
		g.saves.Wait()
		if err := g.measureUsage(ctx); err != nil {
			return false, err
		}
	}
	if err := g.checkFit(size); err != nil && isNew {
		return false, err
	} else if err != nil {
		return false, nil
	}
	g.unmeasuredBytes += size
	g.saves.Add(1)
	return true, nil
}

func (g *Guard) measureUsage(ctx context.Context) error {
	usage, err := g.MeasureUsage(ctx, g.query)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	} else if err != nil {
		return &upload.RefusedError{Reason: "cannot measure the use of the key's quota: " + err.Error()}
	}
	g.isMeasured, g.storedBytes, g.unmeasuredBytes = true, 0, 0
	for _, key := range usage.Keys {
		if key.PublicKey == *g.query.Publisher {
			g.storedBytes = key.StoredBytes
		}
	}
	return nil
}

func (g *Guard) checkFit(size int64) error {
	if size <= g.query.Quota-g.storedBytes-g.unmeasuredBytes {
		return nil
	}
	format := func(byteCount int64) string { return humanize.Bytes(uint64(byteCount)) }
	return &upload.RefusedError{Cause: upload.CauseQuota, Reason: fmt.Sprintf(
		"%s or more of new chunks would exceed the key's quota of %s, of which %s are used; ask the coordinator for a new key",
		format(size), format(g.query.Quota), format(g.storedBytes))}
}
