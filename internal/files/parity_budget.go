package files

import (
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/parity"
)

const (
	// Reconstructing late chunks takes at most one in parityShareDivisor of the bytes that a client
	// fetches, beyond maxParityDebt, with which a new client can afford any one chunk.
	parityShareDivisor = 5
	maxParityDebt      = parity.MaxMemberCount * chunk.MaxSize
)

// parityBudget is a token bucket that fetched bytes refill. The zero value is full.
type parityBudget struct {
	mutex     sync.Mutex
	debtBytes int
}

func (b *parityBudget) recordFetch(size int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.debtBytes = max(b.debtBytes-size/parityShareDivisor, 0)
}

// trySpend takes size bytes if the budget has them.
func (b *parityBudget) trySpend(size int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.debtBytes+size > maxParityDebt {
		return false
	}
	b.debtBytes += size
	return true
}
