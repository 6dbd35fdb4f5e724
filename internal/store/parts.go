package store

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/chunkfile"
)

// defaultPartSize balances the two costs of a start on a hard disk: listing the open part takes up to 900 seeks, and
// the saved listings of 5 million chunks about 450.
const defaultPartSize = 32 << 10

// partState says which directory takes new chunks: the open part. The others only lose chunks, so their saved listings
// stay valid. A store starts with the root alone.
type partState struct {
	openPart atomic.Uint32
	// creationLock guards isCreated, and changes of openPart.
	creationLock chan struct{}
	// isCreated means that the open part has been synced into its parent.
	isCreated bool
	// moveGate is held in full from the renames of a move until their destination is synced, and with weight 1 by any other
	// sync. A sync of the source alone would make the removal of a name durable, and not its replacement.
	moveGate *semaphore.Weighted
}

const moveGateWeight = math.MaxInt32

func (s *Store) getOpenPart() chunkfile.Part { return chunkfile.Part(s.parts.openPart.Load()) }

// preparePart returns the part for a new file, which exists durably.
func (s *Store) preparePart() (chunkfile.Part, error) {
	s.parts.creationLock <- struct{}{}
	defer func() { <-s.parts.creationLock }()
	part := s.getOpenPart()
	if s.index.countInPart(part) >= s.config.PartSize && part < math.MaxUint16 {
		part++
		s.parts.isCreated = false
	}
	if part == chunkfile.RootPart || s.parts.isCreated {
		return part, nil
	}
	failureCount := s.syncer.getFailureCount()
	if err := s.files.CreatePart(part); err != nil {
		return 0, err
	}
	if err := s.syncPart(chunkfile.RootPart, failureCount); err != nil {
		return 0, err
	}
	s.parts.openPart.Store(uint32(part))
	s.parts.isCreated = true
	return part, nil
}

// prepareOpenPartAgain is preparePart after a failed write, whose cause can be that the part was deleted.
func (s *Store) prepareOpenPartAgain() (chunkfile.Part, error) {
	s.parts.creationLock <- struct{}{}
	s.parts.isCreated = false
	<-s.parts.creationLock
	return s.preparePart()
}

// syncPart makes the names in part durable. failureCount is that of s.syncer before they were changed.
func (s *Store) syncPart(part chunkfile.Part, failureCount int64) error {
	_ = s.parts.moveGate.Acquire(context.Background(), 1) // Only the context can fail it.
	defer s.parts.moveGate.Release(1)
	return s.syncer.sync(failureCount, func() error {
		err := s.files.Sync(part)
		if errors.Is(err, fs.ErrNotExist) && s.isRemovablePart(part) {
			return nil
		}
		return err
	})
}

// isRemovablePart reports whether the inventory may delete the directory of part.
func (s *Store) isRemovablePart(part chunkfile.Part) bool {
	return part != chunkfile.RootPart && part < s.getOpenPart() && s.index.countInPart(part) == 0
}
