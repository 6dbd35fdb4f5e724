package store

import (
	"errors"
	"fmt"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/identity"
)

// ReadBlocks returns count verified blocks from index first; the chunk's last block may be short.
// The result uses buffer's memory if its capacity suffices.
func (s *Store) ReadBlocks(key chunk.Key, first, count int, buffer []byte) ([]byte, error) {
	entry, err := s.findEntry(key)
	if err != nil {
		return nil, err
	}
	data, err := s.files.ReadBlocks(entry, first, count, buffer)
	if !errors.Is(err, ErrCorrupt) {
		return data, err
	}
	contents, err := s.recheck(key)
	if err != nil {
		return nil, err
	}
	return chunkfile.CopyBlocks(contents.Data, first, count, buffer)
}

// ReadHashes returns the verified block hashes, which the caller must not modify. They are nil
// for a chunk of one block.
func (s *Store) ReadHashes(key chunk.Key) ([]byte, error) {
	entry, err := s.findEntry(key)
	if err != nil {
		return nil, err
	}
	hashes, err := s.files.ReadHashes(entry)
	if !errors.Is(err, ErrCorrupt) {
		return hashes, err
	}
	contents, err := s.recheck(key)
	return contents.Hashes, err
}

// Read returns a whole chunk and its authorization. It verifies all of the file, so it also
// serves as the scrub of one chunk.
func (s *Store) Read(key chunk.Key) ([]byte, identity.Authorization, error) {
	entry, err := s.findEntry(key)
	if err != nil {
		return nil, nil, err
	}
	contents, err := s.files.Read(entry)
	if errors.Is(err, ErrCorrupt) {
		contents, err = s.recheck(key)
	}
	return contents.Data, contents.Authorization, err
}

// ReadAuthorization returns the authorization that a chunk was stored with.
func (s *Store) ReadAuthorization(key chunk.Key) (identity.Authorization, error) {
	entry, err := s.findEntry(key)
	if err != nil {
		return nil, err
	}
	return s.files.ReadAuthorization(entry)
}

func (s *Store) findEntry(key chunk.Key) (chunkfile.Entry, error) {
	if err := s.Err(); err != nil {
		return chunkfile.Entry{}, err
	}
	entry, ok := s.index.get(key)
	if !ok {
		return entry, ErrNotFound
	}
	return entry, nil
}

// recheck reads a chunk again after a failed read, and drops it if it fails again. The first
// failure proves nothing: reads take no lock, so it may have raced with a rename, and a missing
// disk must not empty the index.
func (s *Store) recheck(key chunk.Key) (contents chunkfile.Contents, err error) {
	err = s.changeEntry(key, func(entry chunkfile.Entry) error {
		s.files.CloseFiles() // A cached handle may refer to a file that was replaced.
		var readErr error
		if contents, readErr = s.files.Read(entry); !errors.Is(readErr, ErrCorrupt) {
			return readErr
		}
		if err := s.checkDirectory(); err != nil {
			return err
		}
		if err := s.removeLocked(entry); err != nil {
			s.index.remove(entry) // The file keeps its share of the quota.
			s.config.Logger.Warn("cannot delete a corrupt chunk", "key", key, "error", err)
		}
		return fmt.Errorf("chunk %s: %w", key, readErr)
	})
	if errors.Is(err, ErrCorrupt) {
		s.corruptCount.Add(1)
		s.config.Logger.Error("dropped a corrupt chunk", "error", err)
		if s.config.OnCorrupt != nil {
			s.config.OnCorrupt(key)
		}
	}
	return contents, err
}
