package server

import (
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

const urgencyLifetime = time.Second

// urgency keeps a congested uplink for the readers that have nowhere else to go. Only the packet
// path uses it.
type urgency struct {
	// requestedAt is the time of the last request for whole blocks that was not deferrable.
	requestedAt time.Time
}

// shouldDefer reports whether get, for size bytes, competes with more urgent reads.
func (u *urgency) shouldDefer(get *wire.Get, size int) bool {
	if !get.Deferrable && size >= chunk.BlockSize {
		u.requestedAt = time.Now()
	}
	return get.Deferrable && time.Since(u.requestedAt) < urgencyLifetime
}
