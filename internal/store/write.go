package store

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// Reservation is quota allocated for one chunk, until Commit or Release.
type Reservation struct {
	store      *Store
	size       int
	isConsumed atomic.Bool
}

// Reserve allocates quota for a chunk of at most size bytes, or fails with ErrFull. It does no I/O.
func (s *Store) Reserve(size int) (*Reservation, error) {
	if size < 0 || size > chunk.MaxSize {
		return nil, fmt.Errorf("chunk size %d is outside [0, %d]", size, chunk.MaxSize)
	}
	if err := s.Err(); err != nil {
		return nil, err
	}
	if err := s.space.reserve(chunkfile.GetFootprint(size)); err != nil {
		return nil, err
	}
	return &Reservation{store: s, size: size}, nil
}

// Release frees the space. It does nothing after Commit or Release, so it can be deferred.
func (r *Reservation) Release() {
	if !r.isConsumed.Swap(true) {
		r.store.space.adjust(0, -chunkfile.GetFootprint(r.size))
	}
}

// ProbeDisk returns ErrFull if the disk has no space for the reserved size. It costs a write.
func (r *Reservation) ProbeDisk() error {
	s := r.store
	return s.change(chunk.Key{}, func() error {
		return s.writeDisplacingCache(func() error { return s.files.ProbeSpace(r.size) })
	})
}

// Commit stores data, and consumes the reservation whatever the outcome. A nil result means that
// the chunk is verified and that its file and directory entry are synced, so a receipt may be
// signed. That also holds for a chunk that was already stored. The caller checks authorization.
func (r *Reservation) Commit(key chunk.Key, data []byte, authorization identity.Authorization) error {
	if r.isConsumed.Swap(true) {
		return errors.New("reservation is already committed or released")
	}
	s, reserved := r.store, chunkfile.GetFootprint(r.size)
	defer func() { s.space.adjust(0, -reserved) }()
	if len(data) > r.size {
		return fmt.Errorf("%w: %d bytes exceed the reserved %d", ErrMismatch, len(data), r.size)
	}
	hashes, err := chunkfile.Verify(key, data)
	if err != nil {
		return err
	}
	return s.change(key, func() error {
		previous, isReplacement := s.index.get(key)
		if previous.Retired {
			return ErrRetired
		}
		// A damaged copy is replaced in place, so its provider records stay true.
		if isReplacement && s.confirmLocked(previous) == nil {
			return nil
		}
		entry := chunkfile.Entry{Key: key, Size: int32(len(data))}
		if isReplacement && previous != entry {
			if err := s.removeLocked(previous); err != nil {
				return err
			}
			isReplacement = false
		}
		contents := chunkfile.Contents{Data: data, Hashes: hashes, Authorization: authorization}
		if err := s.writeDisplacingCache(func() error { return s.files.Write(entry, contents, true) }); err != nil {
			return err
		}
		if !isReplacement {
			s.space.adjust(chunkfile.GetFootprint(len(data)), -reserved)
			reserved = 0
		}
		// The file exists even if the sync fails, and every later confirmation syncs again.
		defer s.index.set(entry)
		return s.files.Sync()
	})
}

// writeDisplacingCache runs write within the quota, and again with an empty cache if the disk is full.
func (s *Store) writeDisplacingCache(write func() error) error {
	s.space.evictExcess()
	err := write()
	if disk.IsFull(err) && s.space.evictAll() {
		err = write()
	}
	return err
}

// Confirm is Commit for a chunk that is already stored: it needs neither the data nor free space.
// It fails with ErrNotFound or ErrCorrupt if the chunk has to be committed instead.
func (s *Store) Confirm(key chunk.Key) error {
	err := s.changeEntry(key, func(entry chunkfile.Entry) error {
		if entry.Retired {
			return ErrRetired
		}
		return s.confirmLocked(entry)
	})
	if errors.Is(err, ErrCorrupt) {
		_, _ = s.recheck(key) // The result is already known; this drops and reports the chunk.
	}
	return err
}

func (s *Store) confirmLocked(entry chunkfile.Entry) error {
	contents, err := s.files.Read(entry)
	if err != nil {
		return err
	}
	if s.config.IsAuthorized != nil && !s.config.IsAuthorized(entry.Key, contents.Authorization) {
		return fmt.Errorf("%w with a valid authorization", ErrNotFound)
	}
	return s.files.Sync()
}

// Retire durably records that no more receipts may be signed for the chunk, which is the first
// step of a handoff. The chunk stays readable.
func (s *Store) Retire(key chunk.Key) error { return s.setRetired(key, true) }

// Unretire durably reverses Retire.
func (s *Store) Unretire(key chunk.Key) error { return s.setRetired(key, false) }

func (s *Store) setRetired(key chunk.Key, isRetired bool) error {
	return s.changeEntry(key, func(entry chunkfile.Entry) error {
		if renamed := (chunkfile.Entry{Key: key, Size: entry.Size, Retired: isRetired}); renamed != entry {
			if err := s.files.Rename(entry, renamed); err != nil {
				return err
			}
			s.index.set(renamed)
		}
		return s.files.Sync()
	})
}

// Delete durably removes a chunk, if it is stored. A handoff calls it only after Retire, once
// other nodes have signed for the chunk.
func (s *Store) Delete(key chunk.Key) error {
	return s.change(key, func() error {
		if entry, ok := s.index.get(key); ok {
			if err := s.removeLocked(entry); err != nil {
				return err
			}
		}
		return s.files.Sync()
	})
}

func (s *Store) removeLocked(entry chunkfile.Entry) error {
	if err := s.files.Remove(entry); err != nil {
		return err
	}
	s.index.remove(entry)
	s.space.adjust(-chunkfile.GetFootprint(int(entry.Size)), 0)
	return nil
}

// change runs apply with key locked, and only if the store's directory is still in place.
func (s *Store) change(key chunk.Key, apply func() error) error {
	if err := s.keyLocks.lock(key); err != nil {
		return err
	}
	defer s.keyLocks.unlock(key)
	if err := s.checkDirectory(); err != nil {
		return err
	}
	err := apply()
	if disk.IsFull(err) {
		s.space.markDiskFull()
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

// changeEntry is change for a chunk that must be stored.
func (s *Store) changeEntry(key chunk.Key, apply func(chunkfile.Entry) error) error {
	return s.change(key, func() error {
		entry, ok := s.index.get(key)
		if !ok {
			return ErrNotFound
		}
		return apply(entry)
	})
}
