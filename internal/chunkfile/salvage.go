package chunkfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// maxDisputedHashCount bounds the search of recoverHashes to 2^maxDisputedHashCount lists.
const maxDisputedHashCount = 8

// Salvaged is what remains of a damaged file. Data has the chunk's size, and is verified only if
// IsDataIntact. Hashes and Authorization are nil if they cannot be recovered.
type Salvaged struct {
	Contents
	IsDataIntact bool
}

// Salvage reads every readable block of a damaged file, and keeps the file open with its recovered
// block hashes, so that ReadBlocks serves the blocks that match them.
func (d *Directory) Salvage(entry Entry) (Salvaged, error) {
	size := int(entry.Size)
	image := make([]byte, getFileSize(size))
	salvaged := Salvaged{Contents: Contents{Data: image[:size:size]}}
	generation := d.handles.invalidate(entry)
	file, err := d.open(entry)
	if errors.Is(err, ErrCorrupt) {
		return salvaged, nil
	}
	if err != nil {
		return Salvaged{}, err
	}
	for offset := 0; offset < len(image); offset += allocationUnit {
		err := readFull(file, image[offset:min(offset+allocationUnit, len(image))], offset)
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return Salvaged{}, errors.Join(fmt.Errorf("salvage chunk %s: %w", entry.Key, err), file.Close())
		}
	}
	trailerOffset := len(image) - trailerSize
	actualKey, hashes := chunk.HashBlocks(salvaged.Data)
	salvaged.IsDataIntact = actualKey == entry.Key
	if !salvaged.IsDataIntact {
		hashes = recoverHashes(entry.Key, image[size:trailerOffset], hashes)
	}
	if len(hashes) != chunk.GetHashesSize(size) {
		salvaged.Authorization = parseAuthorization(image[trailerOffset:])
		_ = file.Close() // The file is read-only, so a failure loses nothing.
		return salvaged, nil
	}
	salvaged.Hashes = hashes
	salvaged.Authorization = recoverAuthorization(entry.Key, hashes, image[trailerOffset:])
	d.handles.add(entry, file, hashes, generation).release()
	return salvaged, nil
}

// recoverHashes returns the block hashes of key, or nil. Where a stored hash differs from the one
// computed from its block, either may be the damaged one, and only the key can decide.
func recoverHashes(key chunk.Key, stored, computed []byte) []byte {
	if chunk.VerifyHashes(key, stored) {
		return bytes.Clone(stored)
	}
	var disputedOffsets []int
	for offset := 0; offset < len(stored); offset += chunk.HashSize {
		if !bytes.Equal(stored[offset:][:chunk.HashSize], computed[offset:][:chunk.HashSize]) {
			disputedOffsets = append(disputedOffsets, offset)
		}
	}
	if len(disputedOffsets) > maxDisputedHashCount {
		return nil
	}
	for mask := range 1 << len(disputedOffsets) {
		candidate := bytes.Clone(stored)
		for bit, offset := range disputedOffsets {
			if mask>>bit&1 == 1 {
				copy(candidate[offset:], computed[offset:][:chunk.HashSize])
			}
		}
		if chunk.VerifyHashes(key, candidate) {
			return candidate
		}
	}
	return nil
}

// recoverAuthorization returns the authorization in trailer, given the verified block hashes. The
// checksum corrects one damaged byte. Beyond that the result may be wrong, which its signature shows.
func recoverAuthorization(key chunk.Key, hashes, trailer []byte) []byte {
	prefixChecksum := computeChecksum(key, hashes)
	expected := binary.BigEndian.Uint32(trailer[checksumOffset:])
	candidate := slices.Clone(trailer[:checksumOffset])
	for index, original := range trailer[:checksumOffset] {
		for difference := range 256 {
			candidate[index] = original ^ byte(difference)
			if crc32.Update(prefixChecksum, crc32.IEEETable, candidate) == expected {
				return parseAuthorization(candidate)
			}
		}
		candidate[index] = original
	}
	return parseAuthorization(candidate)
}
