package store

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// errFileGone means that a chunk has left the index because its file no longer exists.
var errFileGone = fmt.Errorf("%w: its file was deleted", ErrNotFound)

// IsDamaged reports whether the chunk's file is known to need RewriteReplica. It does no I/O.
func (s *Store) IsDamaged(key chunk.Key) bool {
	stored, _ := s.index.get(key)
	return stored.condition == damaged
}

// ListDamagedKeys returns the keys for which IsDamaged is true. It does no I/O.
func (s *Store) ListDamagedKeys() []chunk.Key { return s.index.listDamaged() }

// DamageFound receives a value after a chunk has become damaged.
func (s *Store) DamageFound() <-chan struct{} { return s.damageFound }

// Salvage returns all that can be read of a chunk, and records any damage. An earlier failed read
// proves none: reads take no lock, so it may have raced with a rename or an unmount.
func (s *Store) Salvage(key chunk.Key) (salvaged chunkfile.Salvaged, err error) {
	err = s.changeReplica(key, func(stored replica) error {
		s.files.CloseFile(stored.Entry) // A cached handle may refer to a file that was replaced.
		contents, err := s.verifyLocked(stored)
		if !errors.Is(err, ErrCorrupt) {
			salvaged = chunkfile.Salvaged{Contents: contents, IsDataIntact: err == nil}
			return err
		}
		salvaged, err = s.files.Salvage(stored.Entry)
		if s.rankAuthorization(key, salvaged.Authorization) == invalidAuthorization {
			salvaged.Authorization = nil
		}
		return err
	})
	return salvaged, err
}

// verifyLocked reads a whole file. A damaged one is kept, because it may have the last copy of some
// blocks.
func (s *Store) verifyLocked(stored replica) (chunkfile.Contents, error) {
	contents, readErr := s.files.Read(stored.Entry)
	if !errors.Is(readErr, ErrCorrupt) {
		return contents, readErr
	}
	// A missing disk must not empty the index.
	if err := s.checkDirectory(); err != nil {
		return contents, err
	}
	if errors.Is(readErr, fs.ErrNotExist) {
		s.forgetLocked(stored)
		return contents, errFileGone
	}
	s.markDamagedLocked(stored, readErr)
	return contents, fmt.Errorf("chunk %s: %w", stored.Key, readErr)
}

func (s *Store) markDamagedLocked(stored replica, cause error) {
	if stored.condition == damaged {
		return
	}
	stored.condition = damaged
	s.index.set(stored)
	s.corruptCount.Add(1)
	s.config.Logger.Error("a replica is damaged; it is kept, and will be rewritten from the other replicas", "key", stored.Key, "error", cause)
	if err := s.setDamageMarker(stored, true); err != nil {
		s.config.Logger.Debug("cannot persist a damage marker; the next scrub finds the damage again", "key", stored.Key, "error", err)
	}
	select {
	case s.damageFound <- struct{}{}:
	default:
	}
}

func (s *Store) setDamageMarker(stored replica, exists bool) error {
	return s.files.SetMarker(chunkfile.File{Entry: stored.Entry, Kind: chunkfile.DamageMarker}, exists)
}

func (s *Store) reportGone(key chunk.Key) {
	s.corruptCount.Add(1)
	s.config.Logger.Error("the file of a replica was deleted", "key", key)
	if s.config.OnCorrupt != nil {
		s.config.OnCorrupt(key)
	}
}

// RewriteReplica durably rewrites the file of a stored chunk. It needs no free space.
func (s *Store) RewriteReplica(key chunk.Key, data []byte, authorization identity.Authorization) error {
	hashes, err := chunkfile.Verify(key, data)
	if err != nil {
		return err
	}
	return s.changeReplica(key, func(stored replica) error {
		if len(data) != int(stored.Size) {
			return fmt.Errorf("%w: %d bytes, expected %d", ErrMismatch, len(data), stored.Size)
		}
		if stored.condition != damaged {
			return nil // A writer has replaced the file meanwhile.
		}
		return s.rewriteLocked(stored, chunkfile.Contents{Data: data, Hashes: hashes, Authorization: authorization})
	})
}

// rewriteLocked replaces the file of a stored chunk. Without space for a second file it writes in
// place, which a crash cannot make worse for the chunk: its intact blocks get the same bytes again.
func (s *Store) rewriteLocked(stored replica, contents chunkfile.Contents) error {
	return s.writeLocked(stored, func() error {
		footprint := chunkfile.GetFootprint(int(stored.Size))
		if s.space.reserve(footprint, wire.PriorityUrgent) == nil {
			defer s.space.adjust(0, -footprint)
			if err := s.files.Write(stored.Entry, contents); !disk.IsFull(err) {
				return err
			}
		}
		err := s.files.Overwrite(stored.Entry, contents)
		if err != nil && !disk.IsFull(err) && !disk.IsReadOnly(err) {
			s.markDamagedLocked(stored, err)
		}
		return err
	})
}
