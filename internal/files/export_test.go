package files

import (
	"testing"
)

func (m *Memory) GetUsedBytes() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.reservedBytes + m.getEvictableBytesLocked()
}

func RequireNothingReserved(t *testing.T, m *Memory) {
	t.Helper()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.reservedBytes != 0 || m.windowCount != 0 || m.streamCount != 0 || m.waitCount.Load() != 0 {
		t.Fatalf("%d bytes are reserved by %d windows and %d streams, with %d waits", m.reservedBytes, m.windowCount, m.streamCount, m.waitCount.Load())
	}
}

func (r *Resolver) GetMemory() *Memory                         { return r.memory }
func (r *Resolver) GetPrefetchStreamID() uint64                { return r.prefetchStreamID }
func (r *Reader) GetMemory() *Memory                           { return r.resolver.memory }
func (r *Reader) GetItem() Item                                { return r.item }
func (m *Memory) ExhaustParityBudget()                         { m.parityBudget.trySpend(maxParityDebt) }
func (s sparseExtent) GetData() (data []byte, isComplete bool) { return s.data, s.isComplete() }

const (
	InitialReadAhead  = maxStartDebt
	MinRangeSize      = minReadAhead
	MinRunLength      = minRunLength
	StreamIdleTimeout = streamIdleTimeout
)
