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

// reserveWait adds one to waitCount if the downlink has capacity for it. The check and the addition are one
// step, or every request of a burst could pass the check before the first is counted.
func (m *Memory) reserveWait() bool {
	for {
		waitCount := m.waitCount.Load()
		if waitCount >= freeWaitCount && float64(waitCount) >= freeWaitCount+m.getFetchRate()/minTransferRate {
			return false
		}
		if m.waitCount.CompareAndSwap(waitCount, waitCount+1) {
			return true
		}
	}
}

// waitForDownlink returns ErrDownlinkFull unless a transfer from e on is admitted. One whose first bytes are cached
// or being fetched is taken to need no bandwidth, and gets no reservation.
func (m *Memory) waitForDownlink(ctx context.Context, e Extent) (isReserved bool, _ error) {
	for deadline := time.Now().Add(admissionTimeout); !m.hasSegment(e); {
		if m.reserveWait() {
			return true, nil
		}
		if !time.Now().Before(deadline) {
			return false, ErrDownlinkFull
		}
		if !rpc.Sleep(ctx, admissionPollInterval) {
			return false, context.Cause(ctx)
		}
	}
	return false, nil
}

// StartLongTransfer is StartTransfer once the downlink has capacity. It returns ErrDownlinkFull if it has none in time.
func (r *Reader) StartLongTransfer(offset, length int64, isTentative bool) error {
	e, err := r.resolver.findExtent(r.ctx, r.item, offset)
	if err != nil {
		return err
	}
	isReserved := false
	if _, isOnDisk := r.resolver.cutAtDiskFile(e); !isOnDisk {
		if isReserved, err = r.resolver.memory.waitForDownlink(r.ctx, e); err != nil {
			return err
		}
	}
	return r.startTransfer(offset, length, isTentative, isReserved)
}

// passReservation moves the stream's reservation to its first segment, which stays counted while it is in flight,
// whenever the reader begins to wait for it.
func (s *stream) passReservation(first *segment) {
	if !s.hasReservation {
		return
	}
	if !first.finished.isSet() {
		stop := s.resolver.memory.countWait(first)
		go func() {
			defer stop()
			select {
			case <-first.finished.done:
			case <-first.supply.missing.done:
			}
		}()
	}
	s.releaseReservation()
}

func (s *stream) releaseReservation() {
	if s.hasReservation {
		s.hasReservation = false
		s.resolver.memory.waitCount.Add(-1)
	}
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
