package store

import (
	"fmt"
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Uploads leave a tenth of a store's capacity to repair. Routine repairs and drains leave two thirds of that to
// urgent ones. journal/repair-by-risk.md has the reasons.
const uploadReserveDivisor, routineReserveDivisor = 10, 15

// ComputeUploadLimit returns the part of quota that uploads may use on a disk that has room for all of it.
func ComputeUploadLimit(quota int64) int64 { return quota - quota/uploadReserveDivisor }

// space accounts for the quota, in bytes of disk footprint.
type space struct {
	mutex    sync.Mutex // Guards the fields below.
	limit    int64
	used     int64
	reserved int64
	disk     disk.Space
	// diskCapacity is what replicas could occupy when disk was measured. Later writes and deletions do not change it.
	diskCapacity int64

	leftovers     map[chunkfile.Entry]leftoverKind
	leftoverBytes int64
}

func (s *space) getChargedBytesLocked() int64 { return s.used + s.reserved + s.leftoverBytes }

// getLimitsLocked returns the space of all replicas, and the part of it that a chunk of priority must leave free.
func (s *space) getLimitsLocked(priority wire.Priority) (capacity, reserveBytes int64) {
	if priority == wire.PriorityUrgent {
		return s.limit, 0 // The file system refuses what it cannot hold.
	}
	capacity = s.limit
	if s.disk.Total > 0 {
		capacity = max(min(capacity, s.diskCapacity), 0)
	}
	if priority == wire.PriorityRoutine {
		return capacity, capacity / routineReserveDivisor
	}
	return capacity, capacity / uploadReserveDivisor
}

func (s *space) hasRoomLocked(size int64, priority wire.Priority) bool {
	capacity, reserveBytes := s.getLimitsLocked(priority)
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
	capacity, reserveBytes := s.space.getLimitsLocked(priority)
	return max(capacity-reserveBytes-s.space.getChargedBytesLocked(), 0)
}

// GetUploadLimit returns the value of Usage.UsedBytes from which only repairs are accepted. It does no I/O.
func (s *Store) GetUploadLimit() int64 {
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	capacity, _ := s.space.getLimitsLocked(wire.PriorityOptional)
	return ComputeUploadLimit(capacity)
}

// AcceptsUploads reports whether Reserve would succeed for a chunk of the largest size. It does no I/O.
func (s *Store) AcceptsUploads() bool {
	if s.GetWriteError() != nil {
		return false
	}
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	return s.space.hasRoomLocked(chunkfile.GetFootprint(chunk.MaxSize), wire.PriorityOptional)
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
