package store

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Reservation is quota allocated for one chunk, until Commit or Release.
type Reservation struct {
	store      *Store
	size       int
	isConsumed atomic.Bool
}

// Reserve is ReserveWithPriority for an upload.
func (s *Store) Reserve(size int) (*Reservation, error) {
	return s.ReserveWithPriority(size, wire.PriorityOptional)
}

// ReserveWithPriority allocates quota for a chunk of at most size bytes, or fails with ErrFull or the result of
// GetWriteError. It does no I/O.
func (s *Store) ReserveWithPriority(size int, priority wire.Priority) (*Reservation, error) {
	if size < 0 || size > chunk.MaxSize {
		return nil, fmt.Errorf("chunk size %d is outside [0, %d]", size, chunk.MaxSize)
	}
	// The quota is taken first, so that a drain that has set its state sees every admitted upload.
	quotaErr := s.space.reserve(chunkfile.GetFootprint(size), priority)
	reservation := &Reservation{store: s, size: size}
	reservation.isConsumed.Store(quotaErr != nil)
	for _, err := range []error{s.GetWriteError(), quotaErr} {
		if err != nil {
			reservation.Release()
			return nil, err
		}
	}
	return reservation, nil
}

// Release frees the space. It does nothing after Commit or Release, so it can be deferred.
func (r *Reservation) Release() {
	if !r.isConsumed.Swap(true) {
		r.store.space.adjust(0, -chunkfile.GetFootprint(r.size))
	}
}

// Commit stores data, and consumes the reservation whatever the outcome. A nil result means that
// the chunk is verified and that its file and directory entry are synced, so a receipt may be
// signed. That also holds for a chunk that was already stored. The caller checks authorization.
func (r *Reservation) Commit(key chunk.Key, data []byte, authorization identity.Authorization) error {
	if r.isConsumed.Swap(true) {
		return errors.New("reservation is already committed or released")
	}
	s := r.store
	var addedBytes int64
	// Invariant: an upload counts in Usage.ReservedBytes until it counts in Usage.ChunkCount.
	defer func() { s.space.adjust(addedBytes, -chunkfile.GetFootprint(r.size)) }()
	if len(data) > r.size {
		return fmt.Errorf("%w: %d bytes exceed the reserved %d", ErrMismatch, len(data), r.size)
	}
	hashes, err := chunkfile.Verify(key, data)
	if err != nil {
		return err
	}
	return s.change(key, func() error {
		err := s.confirmLocked(key, authorization)
		if !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrCorrupt) {
			return err
		}
		entry := chunkfile.Entry{Key: key, Size: int32(len(data))}
		stored, isReplacement := s.index.get(key)
		if isReplacement && stored.Size != entry.Size { // The file name is wrong.
			if err := s.files.Remove(stored.Entry); err != nil {
				return err
			}
			s.forgetLocked(stored)
			isReplacement = false
		}
		if !isReplacement {
			if entry.Part, err = s.preparePart(); err != nil {
				return s.recordWriteFailure(err)
			}
			stored = replica{Entry: entry}
		}
		contents := chunkfile.Contents{Data: data, Hashes: hashes, Authorization: authorization}
		err = s.writeLocked(stored, func() error { return s.files.Write(stored.Entry, contents) })
		if _, isStored := s.index.get(key); isStored && !isReplacement {
			addedBytes = chunkfile.GetFootprint(len(data))
		}
		return err
	})
}

// writeLocked runs write, which leaves a verified and synced file, and makes its name durable.
func (s *Store) writeLocked(stored replica, write func() error) error {
	failureCount := s.syncer.getFailureCount()
	if err := write(); err != nil {
		return s.recordWriteFailure(err)
	}
	if err := s.syncPart(stored.Part, failureCount); err != nil {
		// Without a sync, a replaced file is as durable as before, and a new one is discarded.
		if _, isStored := s.index.get(stored.Key); isFailedOpen(err) && (isStored || s.files.Remove(stored.Entry) == nil) {
			return s.recordWriteFailure(err)
		}
		// The file exists, but the kernel may have discarded its directory entry's dirty page, in
		// which case a second sync succeeds without writing. Only a rewrite makes it durable.
		s.markDamagedLocked(stored, err)
		return s.recordWriteFailure(err)
	}
	if stored.condition == damaged {
		_ = s.setDamageMarker(stored, false) // A stale marker costs one rewrite after a restart.
		s.config.Logger.Info("rewrote a damaged replica", "key", stored.Key)
	}
	stored.condition = durable
	s.index.set(stored)
	return nil
}

// change runs apply with key locked, and only if the store's directory is still in place and its index is complete.
func (s *Store) change(key chunk.Key, apply func() error) (err error) {
	if err := cmp.Or(s.hangFault.get(), s.GetIndexError()); err != nil {
		return err
	}
	if err := s.keyLocks.lock(key); err != nil {
		return err
	}
	defer func() {
		s.keyLocks.unlock(key)
		if errors.Is(err, errFileGone) {
			s.reportGone(key)
		}
	}()
	defer s.watchdog.beginOperation().end()
	if err := s.checkDirectory(); err != nil {
		return err
	}
	return apply()
}

// changeReplica is change for a chunk that must be stored.
func (s *Store) changeReplica(key chunk.Key, apply func(replica) error) error {
	return s.change(key, func() error {
		stored, isStored := s.index.get(key)
		if !isStored {
			return ErrNotFound
		}
		return apply(stored)
	})
}
