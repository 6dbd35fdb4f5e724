// Package upload stores a chunk on enough nodes and announces their receipts.
package upload

import (
	"errors"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// ErrRefused means that a chunk did not get enough receipts or provider records.
var ErrRefused = errors.New("write refused")

// Result is the proof that a chunk is saved.
type Result struct {
	Key      chunk.Key
	Size     int
	Receipts []identity.Receipt
}
