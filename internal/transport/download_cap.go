package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// maxSmallResponseDebt bounds the debt from lookups and other small responses, which wait for nothing
// and could otherwise stop every download.
const maxSmallResponseDebt = 30 * time.Second

// DownloadCap is the one limiter of everything that an endpoint asks for. The transport charges it with
// every response and every granted request body. Whoever causes many such bytes waits for the debt,
// which is the time until the cap has covered all charges so far. Each waits only for the debt
// that it finds, so none starves.
type DownloadCap struct {
	rate atomic.Int64

	mutex sync.Mutex
	// paidAt ends the debt, and nextTurnAt the time that Wait has reserved.
	paidAt, nextTurnAt time.Time
}

// GetRate returns the cap in IP bytes per second, or 0 for none.
func (c *DownloadCap) GetRate() int64 { return c.rate.Load() }

// SetRate replaces the cap, and forgives the debt of another one.
func (c *DownloadCap) SetRate(rate int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.rate.Swap(rate) != rate {
		c.paidAt, c.nextTurnAt = time.Time{}, time.Time{}
	}
}

// GetCost returns how long byteCount bytes of payload occupy the cap.
func (c *DownloadCap) GetCost(byteCount int) time.Duration {
	if rate := c.GetRate(); rate > 0 {
		return getDuration(byteCount, PayloadRatio*float64(rate))
	}
	return 0
}

// GetDebt returns 0 without a cap.
func (c *DownloadCap) GetDebt() time.Duration { return c.charge(0, never) }

// charge adds byteCount unless the debt exceeds maxDebt, and returns the debt.
func (c *DownloadCap) charge(byteCount int, maxDebt time.Duration) time.Duration {
	if c.GetRate() == 0 {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	debt := max(c.paidAt.Sub(now), 0)
	if debt <= maxDebt {
		debt += c.GetCost(byteCount)
		c.paidAt = now.Add(debt)
	}
	return debt
}

func (c *DownloadCap) chargeResponse(f *fragment) {
	if f.isHeader {
		c.charge(len(f.data), maxSmallResponseDebt)
	} else {
		c.charge(len(f.data), never)
	}
}

// Wait returns once the present debt is paid, or ctx has ended. A caller that is about to request
// expectedBytes also takes its turn among such callers. It must not run within the timeout of a call.
func (c *DownloadCap) Wait(ctx context.Context, expectedBytes int) {
	delay := c.GetDebt()
	if cost := c.GetCost(expectedBytes); cost > 0 {
		c.mutex.Lock()
		delay = max(delay, time.Until(c.nextTurnAt))
		c.nextTurnAt = time.Now().Add(delay + cost)
		c.mutex.Unlock()
	}
	if delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

// WaitAtMost is Wait for a caller that has its bytes, and runs within a timeout that maxDelay cannot use up.
func (c *DownloadCap) WaitAtMost(ctx context.Context, maxDelay time.Duration) {
	if c.GetRate() > 0 {
		ctx, cancel := context.WithTimeout(ctx, maxDelay)
		defer cancel()
		c.Wait(ctx, 0)
	}
}
