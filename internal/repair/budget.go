package repair

import (
	"cmp"
	"context"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/rpc"
)

const (
	// rateSampleInterval is short against the time of one copy, so that the budget follows the mean
	// of a spare rate that repair's own bursts change.
	rateSampleInterval = 100 * time.Millisecond
	meanRateSamples    = 64
)

// budget is a token bucket with no burst, whose rate may change while a caller waits.
type budget struct {
	// getRate returns bytes per second, at least 1.
	getRate func() int64
	// turn admits the callers in order of arrival.
	turn      *semaphore.Weighted
	debtBytes atomic.Int64
	// meanRate is a moving average of the rate while callers wait, or 0 before the first has.
	meanRate atomic.Int64
	// paidAt belongs to the holder of turn.
	paidAt time.Time
}

func newBudget(getRate func() int64) *budget {
	return &budget{getRate: getRate, turn: semaphore.NewWeighted(1), paidAt: time.Now()}
}

// acquireBytes waits until earlier charges are paid for, and then charges byteCount.
func (b *budget) acquireBytes(ctx context.Context, byteCount int64) error {
	if b.turn.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	defer b.turn.Release(1)
	for {
		rate, debt := float64(b.getRate()), b.debtBytes.Load()
		paid := int64(min(time.Since(b.paidAt).Seconds()*rate, float64(debt)))
		if paid > 0 || debt <= 0 {
			b.paidAt = time.Now()
			debt = b.debtBytes.Add(-paid)
		}
		if debt <= 0 {
			b.debtBytes.Add(byteCount)
			return nil
		}
		mean := cmp.Or(b.meanRate.Load(), int64(rate))
		b.meanRate.Store(mean + (int64(rate)-mean)/meanRateSamples)
		if !rpc.Sleep(ctx, min(time.Duration(float64(debt)/rate*float64(time.Second))+time.Millisecond, rateSampleInterval)) {
			return context.Cause(ctx)
		}
	}
}

// adjustBytes corrects an earlier charge by byteCount, which may be negative.
func (b *budget) adjustBytes(byteCount int64) { b.debtBytes.Add(byteCount) }

// estimateDuration returns the time in which byteCount bytes would be paid for.
func (b *budget) estimateDuration(byteCount int64) time.Duration {
	rate := cmp.Or(b.meanRate.Load(), b.getRate())
	return time.Duration(min(byteCount/rate, math.MaxInt32)) * time.Second
}

// computeRepairRate returns the bytes per second that repair may send now. SendRate includes repair itself, so
// an always-on node settles at three quarters of the uplink that its other traffic leaves.
func computeRepairRate(configuredRate int64, endpoint *rpc.Endpoint) int64 {
	if configuredRate > 0 {
		return configuredRate
	}
	if record, _ := endpoint.Self.GetRecord(); !record.AlwaysOn {
		return DefaultRate
	}
	load := endpoint.Transport.GetLoad()
	return max(3*(load.UplinkRate-load.SendRate), DefaultRate)
}
