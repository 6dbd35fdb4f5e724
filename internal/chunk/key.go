// Package chunk defines chunk keys and the verification of a chunk's blocks.
package chunk

import (
	"encoding/hex"

	"lukechampine.com/blake3"
)

const (
	// MaxSize is the largest chunk, in bytes.
	MaxSize = 4 << 20
	// BlockSize is the unit of range requests and of verification, in bytes.
	BlockSize = 16 << 10
	// HashSize is the size of one entry in a chunk's list of block hashes, in bytes.
	HashSize = 32
)

// Key is the BLAKE3-256 hash of a chunk.
type Key [32]byte

// Sum returns the key of data.
func Sum(data []byte) Key { return blake3.Sum256(data) }

func (k Key) String() string { return hex.EncodeToString(k[:]) }

// CountBlocks returns the number of blocks in a chunk of size bytes. An empty chunk has one
// empty block.
func CountBlocks(size int) int { return max(1, (size+BlockSize-1)/BlockSize) }
