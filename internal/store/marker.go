package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"path/filepath"
	"syscall"

	"github.com/pelletier/go-toml/v2"

	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/disk"
)

const (
	// format is the version of the whole data directory. Raise it, and change the store ID, whenever the last
	// release would misread or damage a file.
	format = 3

	lockName   = "store.lock"
	chunksName = "chunks"
	// The marker is written twice: the inner copy is on the same disk as the chunks, and the outer copy
	// proves that there was an inner one.
	outerMarkerName = "store.toml"
	innerMarkerName = chunksName + "/" + outerMarkerName
)

func (s *Store) lockDirectory() (err error) {
	if err = disk.MkdirAll(s.config.FS, s.config.Directory); err == nil {
		s.lock, err = s.config.FS.Lock(s.getPath(lockName))
	}
	if err == nil {
		if s.lockInfo, err = s.config.FS.Stat(s.getPath(lockName)); err != nil {
			return errors.Join(err, s.lock.Close())
		}
	}
	if errors.Is(err, fs.ErrNotExist) { // The directory is a dangling symbolic link.
		return s.newUnavailableError(err)
	}
	return err
}

func (s *Store) newUnavailableError(cause error) error {
	return fmt.Errorf("%w (%w). Mount or restore the disk; or, if the chunks are lost, delete %s and %s to start with none",
		ErrUnavailable, cause, s.getPath(outerMarkerName), s.getPath(chunksName))
}

type marker struct{ Format, ID int64 }

func decodeMarker(fileSystem disk.FS, path string) (stored marker, _ error) {
	text, err := disk.ReadFile(fileSystem, path)
	if err != nil {
		return marker{}, err
	}
	if err := toml.Unmarshal(text, &stored); err != nil || stored.Format < firstFormat || (stored.Format <= format && stored.ID < 1) {
		return marker{}, fmt.Errorf("%s: %w", path, errDamagedMarker)
	}
	return stored, nil
}

// readMarker returns the store ID in the marker file called name, also with the error of a later format.
func (s *Store) readMarker(name string) (uint64, error) {
	path := s.getPath(name)
	stored, err := decodeMarker(s.config.FS, path)
	switch {
	case stored.isEarlierFormat():
		stored.ID = stored.getUpgradedID()
	case stored.Format > format:
		err = fmt.Errorf("%s: format %d is not supported: a later release of Lumen has opened this directory, and this one reads formats up to %d. Run that release",
			path, stored.Format, format)
	}
	return uint64(stored.ID), err
}

var errDamagedMarker = errors.New("marker is damaged")

// isUnreadable reports whether err may be that of one damaged inode or sector.
func isUnreadable(err error) bool {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	return isSystemError && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) && !disk.IsTransient(err)
}

func (s *Store) encodeMarker() []byte {
	return fmt.Appendf(nil, "# Identifies a Lumen chunk store. Do not edit.\nformat = %d\nid = %d\n", format, s.id)
}

func (s *Store) writeMarker(name string) error {
	return disk.WriteFileAtomic(s.config.FS, s.getPath(name), s.encodeMarker())
}

// loadMarkers sets s.id, and creates the store if it has no marker.
func (s *Store) loadMarkers() error {
	s.scheduleFormatUpgrade()
	outerID, outerErr := s.readMarker(outerMarkerName)
	innerID, innerErr := s.readMarker(innerMarkerName)
	// A later format changes the ID, so a copy that differs only in its format is damaged.
	switch {
	case innerErr == nil && outerErr != nil && (outerID == innerID || isUnreadable(outerErr)):
		s.id = innerID
		_ = s.restoreMarker(outerMarkerName, outerErr) // Only Open reads it.
		return nil
	case outerErr == nil && innerErr != nil && (outerID == innerID || isUnreadable(innerErr)):
		s.id = outerID
		s.hasUnreadableMarker = s.restoreMarker(innerMarkerName, innerErr) != nil && isUnreadable(innerErr)
		return nil
	}
	for _, err := range []error{outerErr, innerErr} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errDamagedMarker) {
			return err
		}
	}
	switch {
	case innerErr == nil:
		// A different outer marker is from a crash during creation, or from moving chunks here.
		if s.id = innerID; outerID != innerID {
			return ignoreUnwritableDisk(s.writeOuterMarker())
		}
		return nil
	case errors.Is(innerErr, errDamagedMarker) && outerErr == nil:
		s.id = outerID
		return ignoreUnwritableDisk(s.writeMarker(innerMarkerName))
	case errors.Is(innerErr, errDamagedMarker):
		// The damaged file shows that the chunks' directory is there, and chunks verify themselves.
		s.id = generateStoreID()
		if err := s.writeMarker(innerMarkerName); err != nil {
			return ignoreUnwritableDisk(err)
		}
		return ignoreUnwritableDisk(s.writeOuterMarker())
	case !errors.Is(outerErr, fs.ErrNotExist):
		return s.newUnavailableError(innerErr)
	}
	s.isNew, s.id = true, generateStoreID()
	if err := disk.MkdirAll(s.config.FS, s.getPath(chunksName)); err != nil {
		return err
	}
	if err := s.writeMarker(innerMarkerName); err != nil {
		return err
	}
	return s.writeOuterMarker()
}

// restoreMarker replaces the marker called name, which has failed with cause, and logs a failure.
func (s *Store) restoreMarker(name string, cause error) error {
	err := s.writeMarker(name)
	if err != nil {
		s.config.Logger.Warn("cannot restore a damaged marker; its copy is used", "damage", cause, "error", err)
	}
	return err
}

func generateStoreID() uint64 {
	return 1 + rand.Uint64N(math.MaxInt64) // TOML integers are signed.
}

// ignoreUnwritableDisk leaves the repair of a damaged marker to a later Open.
func ignoreUnwritableDisk(err error) error {
	if disk.IsFull(err) || disk.IsReadOnly(err) {
		return nil
	}
	return err
}

// writeOuterMarker completes the creation of a store. It first syncs the entries that lead to the
// chunks, since whoever made those directories may not have.
func (s *Store) writeOuterMarker() error {
	// A service account may be unable to open the parent of its own directory.
	err := s.config.FS.SyncDirectory(filepath.Join(s.config.Directory, ".."))
	if err != nil && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	if err := errors.Join(s.files.Sync(chunkfile.RootPart), s.config.FS.SyncDirectory(s.config.Directory)); err != nil {
		return err
	}
	return s.writeMarker(outerMarkerName)
}
