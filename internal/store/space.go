package store

import (
	"fmt"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// The reserves are in thousandths of a store's capacity. journal/unequal-disks.md has the reasons.
const (
	// Uploads leave repairReserve to repair, or extendedReserve after ExtendReserve. Routine repairs and drains leave
	// two thirds of that to urgent ones.
	repairReserve, extendedReserve = 30, 200
	// Uploads from minLargeSize bytes on also leave smallChunkReserve, so that small chunks stay where readers predict them.
	smallChunkReserve = 5
	minLargeSize      = 256 << 10
)

// ComputeUploadLimit returns the part of quota that uploads of large chunks may use on a disk that has room for all of it.
func ComputeUploadLimit(quota int64) int64 {
	return quota - quota/1000*(repairReserve+smallChunkReserve)
}

// space accounts for the quota, in bytes of disk footprint.
type space struct {
	mutex    sync.Mutex // Guards the fields below.
	limit    int64
	used     int64
	reserved int64
	disk     disk.Space
	// diskCapacity is what replicas could occupy when disk was measured. Later writes and deletions do not change it.
	diskCapacity int64
	// extendedUntil is when extendedReserve ends.
	extendedUntil time.Time

	leftovers     map[chunkfile.Entry]leftoverKind
	leftoverBytes int64
}

func (s *space) getChargedBytesLocked() int64 { return s.used + s.reserved + s.leftoverBytes }

// getLimitsLocked returns the space of all replicas, and the part of it that a chunk of size bytes and priority must leave free.
func (s *space) getLimitsLocked(size int64, priority wire.Priority) (capacity, reserveBytes int64) {
	if priority == wire.PriorityUrgent {
		return s.limit, 0 // The file system refuses what it cannot hold.
	}
	capacity = s.limit
	if s.disk.Total > 0 {
		capacity = max(min(capacity, s.diskCapacity), 0)
	}
	reserveBytes = capacity / 1000 * repairReserve
	if time.Now().Before(s.extendedUntil) {
		reserveBytes = capacity / 1000 * extendedReserve
	}
	switch {
	case priority == wire.PriorityRoutine:
		return capacity, reserveBytes * 2 / 3
	case size >= minLargeSize:
		return capacity, reserveBytes + capacity/1000*smallChunkReserve
	}
	return capacity, reserveBytes
}

func (s *space) hasRoomLocked(size int64, priority wire.Priority) bool {
	capacity, reserveBytes := s.getLimitsLocked(size, priority)
	charged := s.getChargedBytesLocked()
	if priority != wire.PriorityUrgent {
		// A fraction of a small quota would not hold an urgent repair of this size. The reserve never exceeds
		// what is stored, or a store with room for a single chunk would stay empty.
		reserveBytes = min(max(reserveBytes, size), charged)
	}
	return charged+size+reserveBytes <= capacity
}

func (s *space) reserve(size int64, priority wire.Priority) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasRoomLocked(size, priority) {
		return fmt.Errorf("%w: %d bytes needed at priority %d, %d of %d in use", ErrFull, size, priority, s.getChargedBytesLocked(), s.limit)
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

func (s *space) setDiskSpace(diskSpace disk.Space) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.disk = diskSpace
	// checkWritable refuses every chunk once the largest does not fit, so that remainder is no reserve.
	s.diskCapacity = s.used + s.leftoverBytes + diskSpace.Available - chunkfile.GetFootprint(chunk.MaxSize)
}

// Usage describes a store's disk space in bytes, with file system overhead.
type Usage struct {
	ChunkCount int
	// UsedBytes is occupied by replicas, and ReservedBytes by uploads in progress.
	UsedBytes     int64
	ReservedBytes int64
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
		Quota: s.space.limit, CorruptCount: s.corruptCount.Load(), DamagedCount: s.index.countDamaged(),
	}
}

// GetFreeBytes returns the space that new replicas of priority can use now. It does no I/O.
func (s *Store) GetFreeBytes(priority wire.Priority) int64 {
	if s.GetWriteError() != nil {
		return 0
	}
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	capacity, reserveBytes := s.space.getLimitsLocked(0, priority)
	return max(capacity-reserveBytes-s.space.getChargedBytesLocked(), 0)
}

// GetUploadLimit returns the value of Usage.UsedBytes from which only repairs and small chunks are accepted. It does no I/O.
func (s *Store) GetUploadLimit() int64 {
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	capacity, reserveBytes := s.space.getLimitsLocked(chunk.MaxSize, wire.PriorityOptional)
	return capacity - reserveBytes
}

// ExtendReserve keeps a fifth of the store from uploads for duration.
func (s *Store) ExtendReserve(duration time.Duration) {
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	s.space.extendedUntil = time.Now().Add(duration)
}

// DescribeSpace returns the room for uploads, as a peer record states it. It does no I/O.
func (s *Store) DescribeSpace() identity.Space {
	capacity, usage := s.GetUploadLimit(), s.GetUsage()
	// A store of a few large chunks would otherwise count as full while it is nearly empty.
	largeSize := int(min(chunk.MaxSize, max(capacity/32, 0)))
	switch {
	case s.acceptsUpload(largeSize):
		return identity.NewSpace(capacity, capacity-usage.UsedBytes)
	case s.acceptsUpload(min(largeSize, chunk.BlockSize)):
		return identity.NewSpace(capacity, 0).WithSmallRoom()
	}
	return identity.NewSpace(capacity, 0)
}

// AcceptsUploads reports whether Reserve would succeed for a chunk of the largest size. It does no I/O.
func (s *Store) AcceptsUploads() bool { return s.acceptsUpload(chunk.MaxSize) }

func (s *Store) acceptsUpload(size int) bool {
	if s.GetWriteError() != nil {
		return false
	}
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	return s.space.hasRoomLocked(chunkfile.GetFootprint(size), wire.PriorityOptional)
}

// GetDiskSpace returns the size of the chunks' file system, as the monitor last saw it.
func (s *Store) GetDiskSpace() disk.Space {
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	return s.space.disk
}

// SetQuota changes the quota. It never deletes a replica.
func (s *Store) SetQuota(quota int64) {
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	s.space.limit = quota
}
