package store

import (
	"cmp"
	"fmt"
	"sync/atomic"

	"github.com/lumen-archive/lumen/internal/disk"
)

// fault is one cause for which the store cannot do a part of its job, or nil.
type fault struct{ err atomic.Pointer[error] }

func (f *fault) get() error {
	if err := f.err.Load(); err != nil {
		return *err
	}
	return nil
}

// setFault sets or, with a nil err, clears a fault, and logs each transition.
func (s *Store) setFault(f *fault, err error) {
	if err == nil {
		if previous := f.err.Swap(nil); previous != nil {
			s.config.Logger.Info("a storage fault has ended", "fault", *previous)
		}
	} else if f.err.Swap(&err) == nil {
		s.config.Logger.Error("storage fault", "directory", s.config.Directory, "error", err)
	}
}

// Err returns an error that wraps ErrUnavailable while the store cannot tell which chunks it has, and otherwise nil.
// Meanwhile no replica may count as present or as missing. It does no I/O.
func (s *Store) Err() error { return cmp.Or(s.GetDiskError(), s.GetIndexError()) }

// GetDiskError is the case of Err in which the disk is missing, unreadable or hung. The index is kept. It does no I/O.
func (s *Store) GetDiskError() error {
	return cmp.Or(s.hangFault.get(), s.directoryFault.get(), s.readFault.get())
}

// GetWriteError returns why the store accepts no chunk whatever its quota, or nil. It does no I/O.
func (s *Store) GetWriteError() error {
	err := cmp.Or(s.Err(), s.getSigningError(), s.writeFault.get())
	if err == nil && s.IsPaused() {
		return errPaused
	}
	return err
}

var errPaused = fmt.Errorf("%w: uploads are paused", ErrFull)

// SetPaused sets whether reservations fail with ErrFull. Stored chunks are still confirmed.
func (s *Store) SetPaused(isPaused bool) { s.isPaused.Store(isPaused) }

// IsPaused returns the latest value of SetPaused.
func (s *Store) IsPaused() bool { return s.isPaused.Load() }

// GetDiskWriteError returns why the disk takes no writes, or nil. It does no I/O.
func (s *Store) GetDiskWriteError() error { return s.writeFault.get() }

// recordWriteFailure makes reservations fail until the monitor can write again, so that uploads are
// rejected before their bodies are sent.
func (s *Store) recordWriteFailure(err error) error {
	switch {
	case disk.IsFull(err):
		err = fmt.Errorf("%w: %w", ErrDiskFull, err)
	case disk.IsTransient(err):
		err = fmt.Errorf("the process lacks file descriptors or memory; raise its limits: %w", err)
	default:
		err = fmt.Errorf("the data directory is not writable; check its disk, mount options and owner: %w", err)
	}
	s.setFault(&s.writeFault, err)
	return err
}
