// Package chunkfile keeps chunks as files, in one directory or in numbered parts of it, and verifies what it reads. The
// store adds an index and a policy. docs/formats.md specifies the format.
package chunkfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

var (
	// ErrNotFound means that this node does not have the chunk.
	ErrNotFound = errors.New("chunk is not stored here")
	// ErrCorrupt means that a chunk's file is missing, unreadable or fails verification.
	ErrCorrupt = errors.New("stored chunk is corrupt")
	// ErrCorruptBlock is the case of ErrCorrupt in which the file's other blocks may be readable.
	ErrCorruptBlock = fmt.Errorf("%w: damaged block", ErrCorrupt)
	// ErrRange means that the requested blocks are not a non-empty range within the chunk.
	ErrRange = errors.New("invalid block range")
	// ErrMismatch means that the data offered for a key is not the chunk with that key.
	ErrMismatch = errors.New("data does not match the chunk key")
)

const (
	// A file is the chunk, its block hashes and a trailer: the authorization's length (2 bytes), the
	// authorization padded with zeros, and a checksum. The trailer has a fixed size so that
	// the file name determines the file size, and start-up needs no stat call.
	trailerSize    = checksumOffset + 4
	checksumOffset = 2 + identity.MaxAuthorizationSize

	// allocationUnit is the block size of ext4, XFS, APFS and NTFS.
	allocationUnit = 4096
	// directoryEntrySize covers a file name in a half-full directory block, and in a saved listing.
	directoryEntrySize = 256
)

func getFileSize(chunkSize int) int { return chunkSize + chunk.GetHashesSize(chunkSize) + trailerSize }

// GetFootprint returns the disk space that a chunk of size bytes occupies.
func GetFootprint(size int) int64 {
	return int64((getFileSize(size)+allocationUnit-1)/allocationUnit*allocationUnit + directoryEntrySize)
}

// Verify checks that data is the chunk named key, and returns its block hashes.
func Verify(key chunk.Key, data []byte) ([]byte, error) {
	if len(data) > chunk.MaxSize {
		return nil, fmt.Errorf("%w: %d bytes exceed %d", ErrMismatch, len(data), chunk.MaxSize)
	}
	actualKey, hashes := chunk.HashBlocks(data)
	if actualKey != key {
		return nil, fmt.Errorf("%w: hash is %s, expected %s", ErrMismatch, actualKey, key)
	}
	return hashes, nil
}

// locateBlocks returns the bytes [start, end) that count blocks from index first occupy in a chunk
// of size bytes.
func locateBlocks(size, first, count int) (start, end int, err error) {
	blockCount := chunk.CountBlocks(size)
	if first < 0 || count < 1 || count > blockCount-first {
		return 0, 0, fmt.Errorf("%w: %d blocks from index %d of %d", ErrRange, count, first, blockCount)
	}
	return first * chunk.BlockSize, min((first+count)*chunk.BlockSize, size), nil
}

// CopyBlocks copies count blocks from index first of the chunk data into buffer, which it grows
// if necessary.
func CopyBlocks(data []byte, first, count int, buffer []byte) ([]byte, error) {
	start, end, err := locateBlocks(len(data), first, count)
	if err != nil {
		return nil, err
	}
	return append(buffer[:0], data[start:end]...), nil
}

// encodeMetadata returns what follows the chunk in its file.
func encodeMetadata(key chunk.Key, contents Contents) ([]byte, error) {
	if len(contents.Authorization) > identity.MaxAuthorizationSize {
		return nil, fmt.Errorf("authorization of %d bytes exceeds %d", len(contents.Authorization), identity.MaxAuthorizationSize)
	}
	trailer := make([]byte, checksumOffset)
	binary.BigEndian.PutUint16(trailer, uint16(len(contents.Authorization)))
	copy(trailer[2:], contents.Authorization)
	metadata := slices.Concat(contents.Hashes, trailer)
	return binary.BigEndian.AppendUint32(metadata, computeChecksum(key, metadata)), nil
}

// decodeMetadata reverses encodeMetadata. The result has no Data, and aliases metadata, which is at
// least trailerSize bytes long.
func decodeMetadata(key chunk.Key, metadata []byte) (contents Contents, err error) {
	hashesSize := len(metadata) - trailerSize
	trailer := metadata[hashesSize:]
	authorizationSize := int(binary.BigEndian.Uint16(trailer))
	if authorizationSize > identity.MaxAuthorizationSize ||
		binary.BigEndian.Uint32(trailer[checksumOffset:]) != computeChecksum(key, metadata[:hashesSize+checksumOffset]) {
		return Contents{}, fmt.Errorf("%w: block hashes or authorization have the wrong checksum", ErrCorrupt)
	}
	if hashesSize > 0 {
		contents.Hashes = slices.Clip(metadata[:hashesSize])
	}
	contents.Authorization = parseAuthorization(trailer)
	return contents, nil
}

// parseAuthorization returns a slice of trailer, or nil if its length field is 0 or out of range.
func parseAuthorization(trailer []byte) []byte {
	size := int(binary.BigEndian.Uint16(trailer))
	if size == 0 || size > identity.MaxAuthorizationSize {
		return nil
	}
	return slices.Clip(trailer[2 : 2+size])
}

// computeChecksum binds metadata, which Verify accepted before it was written, to its key. That
// detects damage and misplaced files at a fraction of the cost of chunk.VerifyHashes
// (journal/store-format.md).
func computeChecksum(key chunk.Key, metadata []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(key[:]), crc32.IEEETable, metadata)
}
