package store

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const monitorInterval = 10 * time.Second

// checkDirectory verifies that the store's path still leads to this store.
func (s *Store) checkDirectory() error {
	id, err := s.readMarker(innerMarkerName)
	// A damaged marker shows that the directory is there. The next Open restores it.
	if (err == nil && id == s.id) || errors.Is(err, errDamagedMarker) {
		if s.directoryErr.Swap(nil) != nil {
			s.config.Logger.Info("the store is available again", "directory", s.config.Directory)
		}
		return nil
	}
	if err == nil {
		err = fmt.Errorf("%s has id %d, expected %d", s.getPath(innerMarkerName), id, s.id)
	}
	failure := fmt.Errorf("%w: %w", ErrUnavailable, err)
	if s.directoryErr.Swap(&failure) == nil {
		s.config.Logger.Error("refusing requests until the store is back", "error", failure)
		s.files.CloseFiles()
	}
	return failure
}

func (s *Store) monitorDirectory(ctx context.Context) {
	ticker := time.NewTicker(monitorInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			_ = s.checkDirectory() // It logs, and sets the result of Err.
		}
	}
}

// Err returns an error that wraps ErrUnavailable while the store's directory is missing, and
// otherwise nil. Meanwhile the index is kept, and reads and changes fail with that error.
func (s *Store) Err() error {
	if err := s.directoryErr.Load(); err != nil {
		return *err
	}
	return nil
}
