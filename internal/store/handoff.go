package store

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/disk"
)

// drainedName is an empty file that exists while the store is drained.
const drainedName = "store.drained"

// ignoreReadOnly lets a handoff from a read-only disk proceed in memory. That is safe: after a
// restart the node merely has replicas that other nodes have too.
func ignoreReadOnly(err error) error {
	if disk.IsReadOnly(err) {
		return nil
	}
	return err
}

// Retire durably records that no more receipts may be signed for the chunk, which is the first
// step of a handoff. The chunk stays readable.
func (s *Store) Retire(key chunk.Key) error { return s.setRetired(key, true) }

// Unretire durably reverses Retire.
func (s *Store) Unretire(key chunk.Key) error { return s.setRetired(key, false) }

func (s *Store) setRetired(key chunk.Key, isRetired bool) error {
	return s.changeReplica(key, func(stored replica) error {
		failureCount := s.syncer.getFailureCount()
		renamed := chunkfile.Entry{Key: key, Size: stored.Size, Retired: isRetired}
		var renameErr error
		if renamed != stored.Entry {
			renameErr = s.files.Rename(stored.Entry, renamed)
		}
		switch {
		case renameErr == nil:
			stored.Entry = renamed
		case errors.Is(renameErr, fs.ErrNotExist):
			_, err := s.verifyLocked(stored)
			return errors.Join(err, renameErr)
		case !disk.IsReadOnly(renameErr):
			return renameErr
		}
		stored.isRetired = isRetired
		s.index.set(stored)
		return ignoreReadOnly(s.syncer.sync(failureCount, s.files.Sync))
	})
}

// Delete durably removes a chunk, if it is stored. A handoff calls it only after Retire, once
// other nodes have signed for the chunk.
func (s *Store) Delete(key chunk.Key) error {
	return s.change(key, func() error {
		failureCount := s.syncer.getFailureCount()
		if stored, isStored := s.index.get(key); isStored {
			if err := s.removeLocked(stored); err != nil {
				return err
			}
		}
		return ignoreReadOnly(s.syncer.sync(failureCount, s.files.Sync))
	})
}

func (s *Store) removeLocked(stored replica) error {
	if err := ignoreReadOnly(s.files.Remove(stored.Entry)); err != nil {
		return err
	}
	s.forgetLocked(stored)
	return nil
}

func (s *Store) forgetLocked(stored replica) {
	if stored.condition == damaged {
		_ = s.files.SetDamageMarker(stored.Entry, false) // Open removes a marker that has no chunk.
	}
	s.files.CloseFile(stored.Entry)
	s.index.remove(stored.Key)
	s.space.adjust(-chunkfile.GetFootprint(int(stored.Size)), 0)
}

// IsDrained returns the latest value of SetDrained, also after a restart. It does no I/O.
func (s *Store) IsDrained() bool { return s.isDrained.Load() }

// SetDrained durably sets whether reservations and receipts fail with ErrDrained. It takes effect
// until Close even if it returns an error.
func (s *Store) SetDrained(isDrained bool) error {
	s.isDrained.Store(isDrained)
	err := s.change(chunk.Key{}, func() error {
		if err := disk.SetMarkerFile(s.config.FS, s.getPath(drainedName), s.IsDrained()); err != nil {
			return err
		}
		return s.config.FS.SyncDirectory(s.config.Directory)
	})
	if ignoreReadOnly(err) != nil {
		return fmt.Errorf("record that the node is drained (%t): %w", isDrained, err)
	}
	return nil
}

// loadDrained follows loadIndex.
func (s *Store) loadDrained() error {
	_, err := s.config.FS.Stat(s.getPath(drainedName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if chunkCount := s.index.count(); err == nil && chunkCount > 0 {
		// The marker has outlasted a rollback or a restore, and the node has signed receipts since.
		s.config.Logger.Warn("the node is no longer drained, because it holds replicas", "chunk_count", chunkCount)
		_ = disk.RemoveIfExists(s.config.FS, s.getPath(drainedName)) // The next Open tries again.
		return nil
	}
	s.isDrained.Store(true)
	return err
}
