package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/disk"
)

const (
	monitorInterval = 10 * time.Second
	// missingDirectoryInterval is shorter, because a disk that returns has no lock on it.
	missingDirectoryInterval = time.Second
	// readProbeInterval is how often a chunk file is read. The marker alone proves little, because
	// the kernel caches it.
	readProbeInterval = time.Minute
	// readProbeCount consecutive chunk files with I/O errors mean that the disk is unreadable.
	readProbeCount = 4
)

func (s *Store) runMonitor(ctx context.Context) {
	var cursor chunk.Key
	probedAt := time.Now()
	interval := monitorInterval
	if s.GetIndexError() != nil {
		interval = 0 // Open has computed the disk's capacity from only some of the chunks.
	}
	for s.WaitForIndex(ctx) && sleep(ctx, interval) {
		s.files.CloseFiles() // An open file keeps its space after it is deleted.
		interval = monitorInterval
		if err := s.change(chunk.Key{}, s.probeWrites); errors.Is(err, fs.ErrNotExist) {
			interval = missingDirectoryInterval
		} else if !disk.IsReadOnly(err) {
			_ = s.retryDeletions() // The next probe reports the fault.
			s.saveCount()
		}
		isProbeDue := time.Since(probedAt) >= readProbeInterval || s.readFault.get() != nil
		if isProbeDue && s.directoryFault.get() == nil {
			cursor = s.probeReads(cursor)
			probedAt = time.Now()
		}
	}
}

// checkDirectory verifies that the store's path still leads to this store, and to the file that it
// has locked.
func (s *Store) checkDirectory() error {
	id, err := s.readMarker(innerMarkerName)
	switch {
	// A damaged marker shows that the directory is there. The next Open restores it.
	case id == s.id, errors.Is(err, errDamagedMarker), s.hasUnreadableMarker && isUnreadable(err):
		err = s.checkLock()
	case err == nil:
		err = fmt.Errorf("%s has id %d, expected %d", s.getPath(innerMarkerName), id, s.id)
	}
	if disk.IsTransient(err) {
		return s.recordWriteFailure(err)
	}
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrUnavailable, err)
		s.files.CloseFiles()
	}
	s.setFault(&s.directoryFault, err)
	return err
}

// checkLock detects a disk that was disconnected and mounted again: the lock and every open file of
// the node still refer to the old mount.
func (s *Store) checkLock() error {
	info, err := s.config.FS.Stat(s.getPath(lockName))
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(info, s.lockInfo) {
		s.requireReopen()
		return errors.New("the disk was mounted again or its files were replaced, so the node has to restart")
	}
	return err
}

// ReopenRequired is closed once the data directory is usable again, but not through the files that
// the node has open: its disk was mounted again, or has become writable since Open.
func (s *Store) ReopenRequired() <-chan struct{} { return s.reopenRequired }

// probeWrites sets or clears the write fault. It writes only to prove that a fault has ended.
func (s *Store) probeWrites() error {
	err := s.checkWritable()
	if err == nil && s.writeFault.get() != nil {
		err = s.probeSpace()
	}
	if err != nil {
		return s.recordWriteFailure(err)
	}
	if s.wasReadOnlyAtOpen {
		s.requireReopen()
	}
	s.setFault(&s.writeFault, nil)
	return nil
}

func (s *Store) probeSpace() error {
	part := s.getOpenPart()
	if part != chunkfile.RootPart {
		var err error
		if part, err = s.prepareOpenPartAgain(); err != nil {
			return err
		}
	}
	return s.files.ProbeSpace(part, chunk.MaxSize)
}

func (s *Store) checkWritable() error {
	// A marker that only root may write says nothing about the directory.
	if file, err := s.config.FS.OpenFile(s.getPath(innerMarkerName), os.O_WRONLY, 0); err == nil {
		_ = file.Close() // Nothing was written.
	} else if !errors.Is(err, fs.ErrPermission) && (!s.hasUnreadableMarker || disk.IsReadOnly(err)) {
		return err
	}
	// Without a figure, a full disk is noticed at the first failed write.
	space, _ := s.config.FS.GetSpace(s.getPath(chunksName))
	s.space.setDiskSpace(space)
	if space.Total > 0 && space.Available < chunkfile.GetFootprint(chunk.MaxSize) {
		return fmt.Errorf("%d bytes are free: %w", space.Available, syscall.ENOSPC)
	}
	return nil
}

// probeReads reads the end of the chunk files after cursor until one succeeds, and returns the next
// cursor.
func (s *Store) probeReads(cursor chunk.Key) chunk.Key {
	keys := s.ListKeys(cursor, readProbeCount)
	keys = append(keys, s.ListKeys(chunk.Key{}, min(readProbeCount, s.index.count())-len(keys))...)
	var failure error
	for index, key := range keys {
		cursor = key
		err := s.probeRead(key)
		if _, isSystemError := errors.AsType[syscall.Errno](err); !isSystemError || !s.IsDamaged(key) {
			break
		}
		if index == readProbeCount-1 {
			failure = fmt.Errorf("%w: %d consecutive chunk files are unreadable: %s", ErrUnavailable, readProbeCount, err.Error())
		}
	}
	s.setFault(&s.readFault, failure)
	return cursor
}

func (s *Store) probeRead(key chunk.Key) error {
	defer s.watchdog.beginOperation().end()
	stored, isStored := s.index.get(key)
	if !isStored {
		return nil
	}
	_, err := s.files.ReadAuthorization(stored.Entry)
	if errors.Is(err, ErrCorrupt) && stored.condition != damaged {
		_, _ = s.Salvage(key) // It records the damage.
	}
	return err
}
