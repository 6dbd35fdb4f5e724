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

// Retire records, durably if the file can be renamed, that no more receipts may be signed for the
// chunk, which is the first step of a handoff. The chunk stays readable.
func (s *Store) Retire(key chunk.Key) error { return s.setRetired(key, true) }

// Unretire reverses Retire.
func (s *Store) Unretire(key chunk.Key) error { return s.setRetired(key, false) }

func (s *Store) setRetired(key chunk.Key, isRetired bool) error {
	return s.changeReplica(key, func(stored replica) error {
		failureCount := s.syncer.getFailureCount()
		renamed := stored.Entry
		renamed.Retired = isRetired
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
		case disk.IsTransient(renameErr):
			return renameErr
		}
		// After a failed rename the state lasts until Close, which also ends the handoff.
		stored.isRetired = isRetired
		s.index.set(stored)
		return ignoreReadOnly(s.syncPart(stored.Part, failureCount))
	})
}

// Delete removes a chunk, if it is stored. A file that cannot be deleted is retried until Close. A
// handoff calls it only after Retire, once other nodes have signed for the chunk.
func (s *Store) Delete(key chunk.Key) error {
	s.count.deletionCount.Add(1)
	defer s.count.deletionCount.Add(-1)
	return s.change(key, func() error {
		_ = s.writeCount() // A failure can only make the next Open report this replica as missing.
		failureCount := s.syncer.getFailureCount()
		stored, isStored := s.index.get(key)
		if isStored {
			s.removeLocked(stored)
		}
		return ignoreReadOnly(s.syncPart(stored.Part, failureCount))
	})
}

func (s *Store) removeLocked(stored replica) {
	err := s.files.Remove(stored.Entry)
	if err == nil {
		s.forgetLocked(stored)
		return
	}
	if !disk.IsReadOnly(err) {
		s.config.Logger.Warn("cannot delete the file of a former replica, and will retry", "key", stored.Key, "error", err)
	}
	s.leaveFileLocked(stored, undeleted)
}

func (s *Store) forgetLocked(stored replica) {
	_ = s.setMarkers(stored, false) // Open removes a marker that has no chunk.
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

func (s *Store) loadDrained() error {
	_, err := s.config.FS.Stat(s.getPath(drainedName))
	s.isDrained.Store(err == nil)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// setAsideIfDrained needs the complete index.
func (s *Store) setAsideIfDrained() {
	if !s.IsDrained() {
		return
	}
	retiredKeys := s.index.listRetired()
	if len(retiredKeys) < s.index.count() {
		// The marker has outlasted a rollback or a restore, and the node has signed receipts since.
		s.config.Logger.Warn("the node is no longer drained, because it holds replicas", "chunk_count", s.index.count())
		_ = disk.RemoveIfExists(s.config.FS, s.getPath(drainedName)) // The next Open tries again.
		s.isDrained.Store(false)
		return
	}
	for _, key := range retiredKeys {
		stored, _ := s.index.get(key)
		s.leaveFileLocked(stored, setAside)
	}
}
