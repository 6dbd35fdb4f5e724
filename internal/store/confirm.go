package store

import (
	"errors"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// ConfirmAuthorized is Commit for a chunk that is already stored: it needs neither the data nor free space.
// It fails with ErrNotFound or ErrCorrupt if the data is needed.
// It replaces a revoked or invalid authorization with a better one, if authorization is not nil.
func (s *Store) ConfirmAuthorized(key chunk.Key, authorization identity.Authorization) error {
	return s.change(key, func() error { return s.confirmLocked(key, authorization) })
}

// Attest returns the size and epoch for a receipt that the node signs of its own accord. It is
// ConfirmAuthorized the first time, and afterwards reads only the end of the file.
func (s *Store) Attest(key chunk.Key) (size int, epoch uint64, err error) {
	err = s.changeReplica(key, func(stored replica) error {
		size = int(stored.Size)
		epoch = s.Epoch()
		if stored.condition == durable && !stored.isRetired {
			if _, err := s.files.ReadAuthorization(stored.Entry); err == nil {
				return s.getSigningError()
			}
		}
		return s.confirmLocked(key, nil)
	})
	return size, epoch, err
}

func (s *Store) confirmLocked(key chunk.Key, offered identity.Authorization) error {
	if err := s.getSigningError(); err != nil {
		return err
	}
	stored, isStored := s.index.get(key)
	switch {
	case !isStored:
		return ErrNotFound
	case stored.isRetired:
		return ErrRetired
	}
	contents, err := s.verifyLocked(stored)
	if err != nil {
		return err
	}
	// An equally valid authorization never replaces the stored one, so a stolen publisher key cannot
	// take over the archive's chunks.
	isUpgrade := len(offered) > 0 && s.rankAuthorization(key, offered) > s.rankAuthorization(key, contents.Authorization)
	if isUpgrade {
		contents.Authorization = offered
	}
	needsRewrite := stored.condition == damaged || stored.condition == unverified && s.hasSyncFailedAtOpen
	if isUpgrade || needsRewrite {
		err := s.rewriteLocked(stored, contents)
		// An intact replica is worth a receipt even if its authorization cannot be replaced.
		if err == nil || needsRewrite || s.IsDamaged(key) {
			return err
		}
	}
	return s.syncLocked(stored)
}

// syncLocked syncs a verified file, which an operator may have restored without doing so.
func (s *Store) syncLocked(stored replica) error {
	err := s.files.SyncFile(stored.Entry)
	if err == nil {
		err = s.syncPart(stored.Part, s.syncer.getFailureCount())
	}
	switch {
	case err == nil:
		stored.condition = durable
		s.index.set(stored)
	case disk.IsReadOnly(err) && stored.condition == durable:
		return nil
	case !disk.IsReadOnly(err) && !disk.IsTransient(err):
		s.markDamagedLocked(stored, err)
	}
	return err
}

// authorizationRank orders the authorizations of one chunk.
type authorizationRank int

const (
	invalidAuthorization authorizationRank = iota
	revokedAuthorization
	currentAuthorization
)

func (s *Store) rankAuthorization(key chunk.Key, authorization identity.Authorization) authorizationRank {
	switch err := s.config.VerifyAuthorization(key, authorization); {
	case err == nil:
		return currentAuthorization
	case errors.Is(err, identity.ErrRevoked):
		return revokedAuthorization
	}
	return invalidAuthorization
}

func (s *Store) getSigningError() error {
	if s.IsDrained() {
		return ErrDrained
	}
	if s.config.IsSuspended() {
		return ErrSuspended
	}
	return nil
}
