package store

import (
	"fmt"
	"sync"

	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/disk"
)

// space accounts for the quota, in bytes of disk footprint.
type space struct {
	mutex    sync.Mutex // Guards the fields below.
	limit    int64
	used     int64
	reserved int64
	disk     disk.Space

	leftovers     map[chunkfile.Entry]leftoverKind
	leftoverBytes int64
}

func (s *space) reserve(size int64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if charged := s.used + s.reserved + s.leftoverBytes; charged+size > s.limit {
		return fmt.Errorf("%w: %d bytes needed, %d of %d in use", ErrFull, size, charged, s.limit)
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
