package wire

import (
	"encoding/binary"

	"github.com/lumen-archive/lumen/internal/chunk"
)

const (
	// MaxHolderHints bounds Data.HolderHints.
	MaxHolderHints = 32
	// MaxPredictedHolders bounds HolderHint.Holders and Peers.Predicted.
	MaxPredictedHolders = 4
)

// HolderHint names the likely holders of a chunk. It is a guess of its sender, and proves nothing.
type HolderHint struct {
	_ struct{} `cbor:",toarray"`
	// KeyPrefix is the result of GetKeyPrefix.
	KeyPrefix uint64
	Holders   Contacts
}

// GetKeyPrefix returns the first 8 bytes of key.
func GetKeyPrefix(key chunk.Key) uint64 { return binary.BigEndian.Uint64(key[:]) }
