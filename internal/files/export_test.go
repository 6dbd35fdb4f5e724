package files

import (
	"testing"
)

func (m *Memory) GetUsedBytes() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.reservedBytes + m.evictableData.weight + m.evictableManifests.weight
}

func RequireNothingReserved(t *testing.T, m *Memory) {
	t.Helper()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.reservedBytes != 0 || m.transferCount != 0 {
		t.Fatalf("%d bytes are reserved by %d transfers", m.reservedBytes, m.transferCount)
	}
}

func (r *Resolver) GetMemory() *Memory                         { return r.memory }
func (r *Resolver) GetPrefetchStreamID() uint64                { return r.prefetchStreamID }
func (r *Reader) GetMemory() *Memory                           { return r.resolver.memory }
func (r *Reader) GetItem() Item                                { return r.item }
func (m *Memory) ExhaustParityBudget()                         { m.parityBudget.trySpend(maxParityDebt) }
func (s sparseExtent) GetData() (data []byte, isComplete bool) { return s.data, s.isComplete() }

const (
	InitialReadAhead  = initialReadAhead
	MinRangeSize      = minRangeSize
	MinRunLength      = minRunLength
	StreamIdleTimeout = streamIdleTimeout
)
