package store

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/disk"
)

const (
	moveInterval = time.Minute
	// moveBatchLength files share two syncs, and are locked until the second.
	moveBatchLength = 32
	// A closed part is emptied once it has less than one in sparseDivisor of its chunks, which bounds the number of parts.
	sparseDivisor = 8
)

// mover renames chunk files into the open part: all those in the root of a store that has outgrown it, as that of
// an earlier release, and those of sparse parts. A rename is atomic, so every chunk has a name after any crash.
type mover struct{ store *Store }

func (m mover) runRounds(ctx context.Context) {
	for sleep(ctx, moveInterval) {
		if err := errors.Join(m.emptyParts(ctx), m.store.removeDuplicates(ctx)); err != nil && ctx.Err() == nil {
			m.store.config.Logger.Debug("cannot move chunk files", "error", err)
		}
	}
}

func (m mover) shouldEmpty(part chunkfile.Part) bool {
	s := m.store
	count, isClosed := s.index.countInPart(part), part < s.getOpenPart()
	if part == chunkfile.RootPart {
		return isClosed || count > s.config.PartSize
	}
	return isClosed && count*sparseDivisor < s.config.PartSize
}

func (m mover) emptyParts(ctx context.Context) (err error) {
	for _, part := range m.store.index.listParts() {
		if m.shouldEmpty(part) {
			err = errors.Join(err, m.emptyPart(ctx, part))
		}
	}
	return err
}

func (m mover) emptyPart(ctx context.Context, source chunkfile.Part) error {
	pace := newPacer()
	var keys []chunk.Key
	for stored := range m.store.index.iterate(chunk.Key{}, &source) {
		// The seeks then precede the locks. The move reports an error.
		_ = m.store.files.Stat(stored.Entry)
		keys = append(keys, stored.Key)
		if len(keys) < moveBatchLength {
			continue
		}
		if err := m.moveChunks(source, keys); err != nil || !pace.yieldDisk(ctx) {
			return err
		}
		keys = keys[:0]
	}
	return m.moveChunks(source, keys)
}

// moveChunks moves those of keys that are in source.
func (m mover) moveChunks(source chunkfile.Part, keys []chunk.Key) error {
	s := m.store
	if len(keys) == 0 {
		return nil
	}
	// This includes a directory that still has the format of an earlier release.
	if err := errors.Join(s.Err(), s.GetDiskWriteError()); err != nil {
		return err
	}
	var missingKeys []chunk.Key
	err := s.change(keys[0], func() (err error) {
		// Nothing else holds one key's lock while it waits for another.
		for _, key := range keys[1:] {
			if err := s.keyLocks.lock(key); err != nil {
				return err
			}
			defer s.keyLocks.unlock(key)
		}
		missingKeys, err = m.moveChunksLocked(source, keys)
		return err
	})
	for _, key := range missingKeys {
		_ = s.probeRead(key) // It reports the loss.
	}
	return err
}

// moveChunksLocked skips a file that cannot be renamed, so that one bad inode does not hold up the others.
func (m mover) moveChunksLocked(source chunkfile.Part, keys []chunk.Key) (missingKeys []chunk.Key, err error) {
	s := m.store
	destination, err := s.preparePart()
	if err != nil || destination == source {
		return nil, err
	}
	var moved []replica
	_ = s.parts.moveGate.Acquire(context.Background(), moveGateWeight) // Only the context can fail it.
	failureCount := s.syncer.getFailureCount()
	for _, key := range keys {
		stored, isStored := s.index.get(key)
		if !isStored || stored.Part != source {
			continue
		}
		switch err := m.renameReplica(stored, destination); {
		case err == nil:
			moved = append(moved, stored)
		case errors.Is(err, fs.ErrNotExist):
			missingKeys = append(missingKeys, key)
		}
	}
	err = s.syncer.sync(failureCount, func() error { return s.files.Sync(destination) })
	if err != nil {
		m.undoMoves(moved, err)
	}
	s.parts.moveGate.Release(moveGateWeight)
	if err != nil {
		return missingKeys, s.recordWriteFailure(err)
	}
	for _, previous := range moved {
		_ = s.setMarkers(previous, false) // Open removes a marker that has no chunk.
	}
	return missingKeys, s.syncPart(source, failureCount)
}

// renameReplica first copies the markers, so that they are beside the file wherever a crash leaves it.
func (m mover) renameReplica(stored replica, destination chunkfile.Part) error {
	s, renamed := m.store, stored
	renamed.Part = destination
	if err := s.setMarkers(renamed, true); err != nil {
		return err
	}
	if err := s.files.Rename(stored.Entry, renamed.Entry); err != nil {
		return err
	}
	s.index.set(renamed)
	return nil
}

// undoMoves follows a failed sync of the new names. A file that cannot get its old name back needs a rewrite to be durable.
func (m mover) undoMoves(moved []replica, cause error) {
	s := m.store
	for _, previous := range moved {
		renamed, _ := s.index.get(previous.Key)
		if err := s.files.Rename(renamed.Entry, previous.Entry); err == nil {
			s.index.set(previous)
		} else if !disk.IsTransient(cause) {
			s.markDamagedLocked(renamed, cause)
		}
	}
}

// setMarkers creates or deletes the marker files that stored needs.
func (s *Store) setMarkers(stored replica, exist bool) (err error) {
	if stored.condition == damaged {
		err = s.setDamageMarker(stored, exist)
	}
	if stored.replicaCount > 0 {
		err = errors.Join(err, s.setReplicaCountMarker(stored, exist))
	}
	return err
}
