package files

import (
	"context"
	"errors"
	"time"

	"github.com/lumen-archive/lumen/internal/rpc"
)

const (
	// The downlink takes a further transfer while fewer streams wait for data than it could give minTransferRate,
	// in bytes a second. freeWaitCount more let an idle downlink show its rate.
	minTransferRate = 16e3
	freeWaitCount   = 128
	fetchDecayTime  = time.Second
	// admissionTimeout lets the measured rate catch up with a burst of transfers.
	admissionTimeout      = 2 * time.Second
	admissionPollInterval = 50 * time.Millisecond
)

// ErrDownlinkFull refuses a transfer that would slow those in progress below 128 kbit/s.
var ErrDownlinkFull = errors.New("too many downloads for the bandwidth")

// getFetchRate returns the bytes a second that holders deliver to the cache.
func (m *Memory) getFetchRate() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.fetchedBytes.add(time.Now(), 0, fetchDecayTime) / fetchDecayTime.Seconds()
}

func (m *Memory) hasDownlinkCapacity() bool {
	waitCount := m.waitCount.Load()
	return waitCount < freeWaitCount || float64(waitCount) < freeWaitCount+m.getFetchRate()/minTransferRate
}

// WaitForDownlink admits a long transfer of item from offset on, or returns ErrDownlinkFull. One whose first bytes
// are cached or being fetched is taken to need no bandwidth.
func (r *Resolver) WaitForDownlink(ctx context.Context, item Item, offset int64) error {
	e, err := r.findExtent(ctx, item, offset)
	if _, isOnDisk := r.cutAtDiskFile(e); err != nil || isOnDisk {
		return err
	}
	m := r.memory
	for deadline := time.Now().Add(admissionTimeout); !m.hasDownlinkCapacity() && !m.hasSegment(e); {
		if !time.Now().Before(deadline) {
			return ErrDownlinkFull
		}
		if !rpc.Sleep(ctx, admissionPollInterval) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// countWait includes s in waitCount until stop is called, unless another stream does.
func (m *Memory) countWait(s *segment) (stop func()) {
	if s.isCounted.Swap(true) {
		return func() {}
	}
	m.waitCount.Add(1)
	return func() {
		m.waitCount.Add(-1)
		s.isCounted.Store(false)
	}
}
