package files

import (
	"container/list"
	"math/bits"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/manifest"
)

const (
	// DefaultMemoryLimit lets one download use its whole window.
	DefaultMemoryLimit = 192 << 20
	// MinMemoryLimit holds two chunks in flight and the manifests above them.
	MinMemoryLimit = 16 << 20

	// minRangeSize is what a stream requests at a time when the memory is exhausted.
	minRangeSize = 4 * chunk.BlockSize
	// maxReconstructions bounds the memory that decoding parity takes beyond the limit.
	maxReconstructions = 2
)

// Memory is the one budget of a client's transfers, read-ahead and cache. It is safe for concurrent
// use.
//
// Transfers reserve up to two thirds of the limit, in equal shares, and the cache has whatever is
// not reserved. Nothing waits for memory that another transfer holds, because that transfer's
// caller can be stalled: each may exceed the limit by one request.
type Memory struct {
	limit               int
	reconstructionSlots *semaphore.Weighted
	paritySearches      *lru.Cache[chunk.Key, *paritySearch]
	parityBudget        parityBudget
	// segmentCount is the number of segments that were ever created.
	segmentCount atomic.Uint64

	mutex         sync.Mutex
	reservedBytes int // Buffers of transfers, and pinned segments.
	transferCount int
	segments      map[manifest.CID][]*segment
	// Manifests have a list of their own, so that bulk data does not evict them.
	evictableData, evictableManifests evictionList
}

// evictionList holds the segments that nobody has pinned.
type evictionList struct {
	order  list.List // Of *segment, most recently used first.
	weight int
}

// NewMemory returns a budget of limit bytes, which is at least MinMemoryLimit.
func NewMemory(limit int) *Memory {
	searches, _ := lru.New[chunk.Key, *paritySearch](maxParitySearches) // The size is positive.
	return &Memory{
		limit:               limit,
		reconstructionSlots: semaphore.NewWeighted(maxReconstructions),
		paritySearches:      searches,
		segments:            make(map[manifest.CID][]*segment),
	}
}

// GetMemoryLimit returns the limit of the resolver's budget.
func (r *Resolver) GetMemoryLimit() int { return r.memory.limit }

// EnsureMemory returns memory or, if that is nil, a new budget of DefaultMemoryLimit.
func EnsureMemory(memory *Memory) *Memory {
	if memory == nil {
		return NewMemory(DefaultMemoryLimit)
	}
	return memory
}

func (m *Memory) getReservableBytes() int { return m.limit / 3 * 2 }

func (m *Memory) getShareLocked() int { return m.getReservableBytes() / max(m.transferCount, 1) }

func (m *Memory) hasCapacityLocked(ownBytes, size int) bool {
	return m.reservedBytes+size <= m.getReservableBytes() && ownBytes+size <= m.getShareLocked()
}

// hasCapacity reports whether a transfer that holds ownBytes may take size more.
func (m *Memory) hasCapacity(ownBytes, size int) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.hasCapacityLocked(ownBytes, size)
}

// getRangeSize returns a power of two of which at least four fit in a transfer's share.
func (m *Memory) getRangeSize() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	size := min(max(m.getShareLocked()/4, minRangeSize), chunk.MaxSize)
	return 1 << (bits.Len(uint(size)) - 1)
}

func (m *Memory) addTransfers(count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.transferCount += count
}

// reserve accounts for size bytes outside the cache. A negative size returns them.
func (m *Memory) reserve(size int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.reservedBytes += size
	m.evictLocked()
}
