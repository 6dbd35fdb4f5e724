package store

import (
	"context"
	"maps"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
)

// leftoverKind says why a file that has left the index still exists. It counts toward the quota.
type leftoverKind uint8

const (
	undeleted leftoverKind = iota + 1 // Its chunk is handed off, and its deletion has failed.
	setAside                          // SetAside has kept it.
	duplicate                         // The index has another file of its chunk.
)

// setLeftover records the kind of entry's file or, with kind 0, that it is no leftover any more.
func (s *space) setLeftover(entry chunkfile.Entry, kind leftoverKind) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.leftovers[entry] != 0 {
		s.leftoverBytes -= chunkfile.GetFootprint(int(entry.Size))
		delete(s.leftovers, entry)
	}
	if kind != 0 {
		s.leftoverBytes += chunkfile.GetFootprint(int(entry.Size))
		s.leftovers[entry] = kind
	}
}

func (s *space) getLeftover(entry chunkfile.Entry) leftoverKind {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.leftovers[entry]
}

func (s *space) listLeftovers() map[chunkfile.Entry]leftoverKind {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.leftovers)
}

// leaveFileLocked removes stored from the index, and keeps its file charged to the quota.
func (s *Store) leaveFileLocked(stored replica, kind leftoverKind) {
	s.space.setLeftover(stored.Entry, kind)
	s.forgetLocked(stored)
}

// SetAside removes a retired chunk from the store, but keeps its file until RestoreSetAside or the
// next Open of a store that is not drained.
func (s *Store) SetAside(key chunk.Key) error {
	return s.changeReplica(key, func(stored replica) error {
		s.leaveFileLocked(stored, setAside)
		return nil
	})
}

// RestoreSetAside reverses every SetAside. The chunks are retired.
func (s *Store) RestoreSetAside() error {
	return s.resolveLeftovers(setAside, func(entry chunkfile.Entry) bool {
		if _, isStored := s.index.get(entry.Key); isStored {
			return s.files.Remove(entry) == nil
		}
		s.space.adjust(chunkfile.GetFootprint(int(entry.Size)), 0)
		s.index.set(replica{Entry: entry, isRetired: true})
		return true
	})
}

// retryDeletions deletes the files that a handoff could not.
func (s *Store) retryDeletions() error {
	return s.resolveLeftovers(undeleted, func(entry chunkfile.Entry) bool { return s.files.Remove(entry) == nil })
}

// resolveLeftovers calls resolve for each leftover of kind, with its key locked. resolve reports whether
// the file has ceased to be a leftover.
func (s *Store) resolveLeftovers(kind leftoverKind, resolve func(chunkfile.Entry) bool) error {
	for entry, listedKind := range s.space.listLeftovers() {
		if listedKind != kind {
			continue
		}
		err := s.change(entry.Key, func() error {
			// A chunk that has been stored again under the same name has replaced the file.
			if stored, _ := s.index.get(entry.Key); s.space.getLeftover(entry) == kind && (stored.Entry == entry || resolve(entry)) {
				s.space.setLeftover(entry, 0)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// removeDuplicates deletes the second file of a chunk once the first is verified and durable.
func (s *Store) removeDuplicates(ctx context.Context) error {
	pace := newPacer()
	return s.resolveLeftovers(duplicate, func(entry chunkfile.Entry) bool {
		stored, isStored := s.index.get(entry.Key)
		if !isStored || stored.condition == damaged || ctx.Err() != nil {
			return false
		}
		defer pace.yieldDisk(ctx)
		if _, err := s.files.Read(stored.Entry); err != nil {
			return false
		}
		return s.syncLocked(stored) == nil && s.files.Remove(entry) == nil
	})
}

// CountSetAside returns the number of files that SetAside has kept. It does no I/O.
func (s *Store) CountSetAside() (count int) {
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	for _, kind := range s.space.leftovers {
		if kind == setAside {
			count++
		}
	}
	return count
}
