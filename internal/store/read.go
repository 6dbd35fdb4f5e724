package store

import (
	"errors"
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/identity"
)

// ReadBlocks returns count verified blocks from index first; the chunk's last block may be short.
// With ErrCorrupt, it returns the verified blocks before the damaged one. The result uses buffer's
// memory if its capacity suffices.
func (s *Store) ReadBlocks(key chunk.Key, first, count int, buffer []byte) ([]byte, error) {
	return readPart(s, key,
		func(entry chunkfile.Entry) ([]byte, error) { return s.files.ReadBlocks(entry, first, count, buffer) },
		func(contents chunkfile.Contents) ([]byte, error) {
			return chunkfile.CopyBlocks(contents.Data, first, count, buffer)
		})
}

// ReadHashes returns the verified block hashes, which the caller must not modify. They are nil
// for a chunk of one block.
func (s *Store) ReadHashes(key chunk.Key) ([]byte, error) {
	return readPart(s, key, s.files.ReadHashes, func(contents chunkfile.Contents) ([]byte, error) { return contents.Hashes, nil })
}

// Read returns a whole chunk and its authorization, which is nil if damage has destroyed it. It
// verifies all of the file.
func (s *Store) Read(key chunk.Key) ([]byte, identity.Authorization, error) {
	contents, err := readPart(s, key, s.files.Read, func(contents chunkfile.Contents) (chunkfile.Contents, error) { return contents, nil })
	return contents.Data, contents.Authorization, err
}

// scrubBuffers spares the collector the 8 MB/s that the scrub of a large node reads.
var scrubBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Scrub is Read for a caller that needs only the verification.
func (s *Store) Scrub(key chunk.Key) error {
	buffer := scrubBuffers.Get().(*[]byte)
	defer scrubBuffers.Put(buffer)
	_, err := readPart(s, key, func(entry chunkfile.Entry) (chunkfile.Contents, error) { return s.files.ReadInto(entry, buffer) },
		func(contents chunkfile.Contents) (chunkfile.Contents, error) { return contents, nil })
	return err
}

// ReadAuthorization returns the authorization that a chunk was stored with.
func (s *Store) ReadAuthorization(key chunk.Key) (identity.Authorization, error) {
	return readPart(s, key, s.files.ReadAuthorization,
		func(contents chunkfile.Contents) (identity.Authorization, error) { return contents.Authorization, nil })
}

// readPart returns the result of read. If that finds damage, it inspects the whole file, and returns
// the result of extract if the chunk's data is intact.
func readPart[T any](s *Store, key chunk.Key, read func(chunkfile.Entry) (T, error), extract func(chunkfile.Contents) (T, error)) (T, error) {
	var none T
	if err := s.hangFault.get(); err != nil {
		return none, err
	}
	defer s.watchdog.beginOperation().end()
	stored, isStored := s.index.get(key)
	if !isStored {
		if err := s.Err(); err != nil {
			return none, err
		}
		return none, ErrNotFound
	}
	part, err := read(stored.Entry)
	isKnownDamage := stored.condition == damaged && errors.Is(err, chunkfile.ErrCorruptBlock)
	if !errors.Is(err, ErrCorrupt) || isKnownDamage {
		return part, err
	}
	salvaged, err := s.Salvage(key)
	switch {
	case err != nil:
		return none, err
	case salvaged.IsDataIntact:
		return extract(salvaged.Contents)
	}
	return read(stored.Entry) // Salvage may have recovered the block hashes.
}
