package files

import (
	"container/list"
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

	// streamOverhead is about half of what a stream's connection, goroutines and fetches take. It counts toward the limit, so that
	// thousands of streams leave the garbage collector room.
	streamOverhead = 32 << 10
	// maxReconstructions bounds the memory that decoding parity takes beyond the limit.
	maxReconstructions = 2
)

// Memory is the one budget of a client's transfers, read-ahead and cache. It is safe for concurrent
// use.
//
// Downloads and uploads reserve up to two thirds of the limit, in equal shares, and streams up to three quarters,
// by their rates. The cache has whatever is not reserved. Nothing waits for memory that another transfer holds,
// except streams that take turns while those advance. That transfer's caller can be stalled, so each may exceed the
// limit by one request.
type Memory struct {
	limit               int
	reconstructionSlots *semaphore.Weighted
	paritySearches      *lru.Cache[chunk.Key, *paritySearch]
	parityBudget        parityBudget
	// segmentCount is the number of segments that were ever created.
	segmentCount atomic.Uint64
	// latency is the result of getLatency.
	latency atomic.Int64
	// waitCount is the number of segments for which readers wait, less those whose chunks are missing.
	waitCount atomic.Int32
	// savingBytes are pinned until the disk cache has written them.
	savingBytes atomic.Int64

	mutex         sync.Mutex
	cacheLimit    int
	reservedBytes int // Buffers of transfers, and pinned segments.
	// windowCount and streamCount are the numbers of those that hold memory.
	windowCount, streamCount int
	// recentBytes were read by streams and traversals, and fetchedBytes entered the cache.
	recentBytes, fetchedBytes, startDebt decayingSum
	segments                             map[manifest.CID][]*segment
	turns                                turnQueue
	// Manifests and popular data have lists of their own, so that data that is read once does not evict them.
	evictableData, evictablePopular, evictableManifests evictionList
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
		cacheLimit:          limit,
		reconstructionSlots: semaphore.NewWeighted(maxReconstructions),
		paritySearches:      searches,
		segments:            make(map[manifest.CID][]*segment),
	}
}

// LimitCache bounds the bytes that are kept although no transfer needs them.
func (m *Memory) LimitCache(limit int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.cacheLimit = min(max(limit, MinMemoryLimit), m.limit)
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

// getShareLocked returns that of a Window. All streams together count as one.
func (m *Memory) getShareLocked() int {
	return m.getReservableBytes() / max(m.windowCount+min(m.streamCount, 1), 1)
}

func (m *Memory) hasCapacityLocked(ownBytes, size int) bool {
	return m.reservedBytes+size <= m.getReservableBytes() && ownBytes+size <= m.getShareLocked()
}

// hasCapacity reports whether a transfer that holds ownBytes may take size more.
func (m *Memory) hasCapacity(ownBytes, size int) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.hasCapacityLocked(ownBytes, size)
}

func (m *Memory) addWindows(count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.windowCount += count
}

func (m *Memory) addStreams(count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.streamCount += count
}

// getContentLimitLocked returns the part of the limit that is left for content.
func (m *Memory) getContentLimitLocked() int {
	return max(m.limit-m.streamCount*streamOverhead, m.limit/2)
}

// reserve accounts for size bytes outside the cache. A negative size returns them.
func (m *Memory) reserve(size int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.reservedBytes += size
	m.grantTurnsLocked()
	m.evictLocked()
}
