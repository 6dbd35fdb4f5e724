package store

import (
	"fmt"
	"math"
	"sync"

	"github.com/lumen-archive/lumen/internal/disk"
)

// space accounts for the quota, in bytes of disk footprint. Replicas are admitted as if there
// were no cache; the cache is then evicted before they are written.
type space struct {
	mutex     sync.Mutex // Guards the fields below.
	limit     int64
	used      int64
	reserved  int64
	evictable int64
	disk      disk.Space
	evict     func(targetSize int64)
}

func (s *space) reserve(size int64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.used+s.reserved+size > s.limit {
		return fmt.Errorf("%w: %d bytes needed, %d of %d in use", ErrFull, size, s.used+s.reserved, s.limit)
	}
	s.reserved += size
	return nil
}

func (s *space) adjust(used, reserved int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.used += used
	s.reserved += reserved
}

// evictExcess shrinks the cache until everything fits the quota.
func (s *space) evictExcess() {
	s.mutex.Lock()
	excess, evict := min(s.used+s.reserved+s.evictable-s.limit, s.evictable), s.evict
	targetSize := s.evictable - excess
	s.mutex.Unlock()
	if excess > 0 {
		evict(targetSize)
	}
}

// evictAll empties the cache, and reports whether it held anything.
func (s *space) evictAll() bool {
	s.mutex.Lock()
	size, evict := s.evictable, s.evict
	s.mutex.Unlock()
	if size > 0 {
		evict(0)
	}
	return size > 0
}

// setDiskSpace returns the bytes that replicas can take from the file system and the cache.
func (s *space) setDiskSpace(diskSpace disk.Space) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.disk = diskSpace
	if diskSpace.Total == 0 {
		return math.MaxInt64
	}
	return diskSpace.Available + s.evictable
}

// Usage describes a store's disk space in bytes, with file system overhead.
type Usage struct {
	ChunkCount int
	// UsedBytes is occupied by replicas, and ReservedBytes by uploads in progress.
	UsedBytes     int64
	ReservedBytes int64
	CacheBytes    int64
	Quota         int64
	// CorruptCount is the number of chunks found damaged or deleted since Open, and DamagedCount the
	// number that are damaged now.
	CorruptCount int64
	DamagedCount int
}

// GetUsage returns the current usage. It does no I/O.
func (s *Store) GetUsage() Usage {
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	return Usage{
		ChunkCount: s.index.count(), UsedBytes: s.space.used, ReservedBytes: s.space.reserved,
		CacheBytes: s.space.evictable, Quota: s.space.limit, CorruptCount: s.corruptCount.Load(), DamagedCount: s.index.countDamaged(),
	}
}

// GetDiskSpace returns the size of the chunks' file system, as the monitor last saw it.
func (s *Store) GetDiskSpace() disk.Space {
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	return s.space.disk
}

// SetQuota changes the quota. It evicts cached chunks that no longer fit, but never a replica.
func (s *Store) SetQuota(quota int64) {
	s.space.mutex.Lock()
	s.space.limit = quota
	s.space.mutex.Unlock()
	s.space.evictExcess()
}

// AttachCache registers the one cache that shares the quota. shrink must return only when the
// cache has released all but targetSize bytes.
func (s *Store) AttachCache(shrink func(targetSize int64)) {
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	s.space.evict = shrink
}

// AcquireCacheSpace grants the attached cache size bytes, if replicas do not need them.
func (s *Store) AcquireCacheSpace(size int64) bool {
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	isOverQuota := s.space.used+s.space.reserved+s.space.evictable+size > s.space.limit
	// Without the store's disk, the cache would be written to the disk under its mount point.
	if isOverQuota || s.writeFault.get() != nil || s.Err() != nil {
		return false
	}
	s.space.evictable += size
	return true
}

// ReleaseCacheSpace returns size bytes that AcquireCacheSpace granted.
func (s *Store) ReleaseCacheSpace(size int64) {
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	s.space.evictable -= size
}
