package files

// Thousands of fast readers cannot each have large ranges in flight, and a fetch costs as much CPU time as about
// 100 kB of its bytes. So while the memory is short, the streams that wait for their sources take turns: each holds
// nothing until there is memory for one large range, which its reader then drains quickly.

import (
	"container/list"
	"context"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

const (
	maxTurnSize = 1 << 20
	// A turn has what a stream gets in turnInterval, so that is about the time between two turns.
	turnInterval = 2 * time.Second
	// If none is granted for that long, stalled readers or holders have the memory, and nobody waits for it for turnBypassTime.
	turnBypassTime = 10 * time.Second
	// maxTurnWaitCount is the longest wait for a turn, in intervals.
	maxTurnWaitCount = 2
	// Turns leave one in turnHeadroomDivisor bytes of the streams' budget to the other streams.
	turnHeadroomDivisor = 8
)

// turnQueue is guarded by Memory.mutex.
type turnQueue struct {
	waiting              list.List // Of *turn, oldest first.
	grantedAt, stalledAt time.Time
}

type turn struct {
	size    int
	granted *latch
}

// chooseTurnSize returns 0 unless the reader spends most of its time waiting, and either a turn would be larger than readAhead
// or others are waiting for theirs.
func (m *Memory) chooseTurnSize(rate *readRate, demand, readAhead int64) int {
	if isSourceLimited := rate.totalBytes > 0 && rate.busySeconds < rate.elapsedSeconds/2; !isSourceLimited {
		return 0
	}
	fairBytes := m.getFetchRate() * turnInterval.Seconds() / float64(max(m.waitCount.Load(), 1))
	size := chooseRangeSize(2 * int64(max(min(float64(min(demand, maxTurnSize)), fairBytes), minReadAhead)))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if int64(size) <= readAhead && m.turns.waiting.Len() == 0 {
		return 0
	}
	return size
}

// grantTurnsLocked follows each release of memory.
func (m *Memory) grantTurnsLocked() {
	for front := m.turns.waiting.Front(); front != nil; front = m.turns.waiting.Front() {
		next, budget := front.Value.(*turn), m.getStreamBudgetLocked()
		if m.reservedBytes+next.size > budget-budget/turnHeadroomDivisor {
			return
		}
		m.turns.waiting.Remove(front)
		m.turns.grantedAt = time.Now()
		m.reservedBytes += next.size
		next.granted.set()
	}
}

// waitForTurn reports whether it has reserved size bytes.
func (m *Memory) waitForTurn(ctx context.Context, size int) bool {
	m.waitCount.Add(1)
	defer m.waitCount.Add(-1)
	own := &turn{size: size, granted: newLatch()}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	element := m.turns.waiting.PushBack(own)
	m.grantTurnsLocked()
	for range maxTurnWaitCount {
		if own.granted.isSet() || ctx.Err() != nil || time.Since(m.turns.stalledAt) < turnBypassTime {
			break
		}
		m.mutex.Unlock()
		waitCtx, cancel := context.WithTimeout(ctx, turnInterval)
		waitFor(waitCtx, own.granted.done)
		cancel()
		m.mutex.Lock()
		if ctx.Err() == nil && time.Since(m.turns.grantedAt) >= turnInterval {
			m.turns.stalledAt = time.Now()
		}
	}
	m.turns.waiting.Remove(element)
	return own.granted.isSet()
}

// takeTurn gives an empty stream one range of about size bytes or, if there is no memory for that, a small one.
func (s *stream) takeTurn(ctx context.Context, limit int64, size int) error {
	startTime, memory := time.Now(), s.resolver.memory
	defer func() { s.waitTime += time.Since(startTime) }()
	e, err := s.resolver.FindAllowedExtent(ctx, s.item, s.next)
	if err != nil {
		return err
	}
	// A short rest of the chunk or of the request is not worth another turn.
	if e.Length = int(min(int64(e.Length), limit-s.next)); e.Length > size+size/2 {
		e.Length = size - e.Offset%chunk.BlockSize
	}
	if !memory.hasSegment(e) && memory.waitForTurn(ctx, e.Length) {
		defer memory.reserve(-e.Length)
	} else if !memory.hasStreamCapacity(e.Length) {
		e.Length = min(e.Length, minReadAhead-e.Offset%chunk.BlockSize)
	}
	s.addRange(ctx, e, int64(size))
	return nil
}
