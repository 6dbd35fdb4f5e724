package hotkey

import (
	"math/bits"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/rpc"
)

const (
	// minStarvedCallerCount readers must complain before a node spends its downlink on a chunk.
	minStarvedCallerCount = 2
	starvationWindow      = 3 * time.Second
	// minPullUplinkRate keeps nodes that could not serve a copy faster than its holders from taking one.
	minPullUplinkRate = 15e6 / 8
	maxPullCount      = 2
)

// ObserveStarvation counts a reader that gets a chunk too slowly from its holders. If there are
// several, this node fetches the chunk and offers it. That helps where pushing cannot: when the
// holders run old versions, or their uplinks are too slow. The caller has checked that this node
// has records of the chunk, and so that a publisher authorized it.
func (s *Spreader) ObserveStarvation(request *rpc.Request, key chunk.Key, size int) {
	load := s.Endpoint.Transport.GetLoad()
	if s.DisablePull || int64(size) >= s.CacheSize || load.ReadDelay > congestedDelay || load.UplinkRate != 0 && load.UplinkRate < minPullUplinkRate {
		return
	}
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.ensureDemandLocked(key, now)
	if now.Sub(d.starvedAt) > starvationWindow {
		d.starvedCallers = 0
	}
	d.starvedAt, d.starvedCallers = now, d.starvedCallers|getCallerBit(request.Caller.ID)
	if bits.OnesCount64(d.starvedCallers) < minStarvedCallerCount || s.pulling[key] || len(s.pulling) >= maxPullCount {
		return
	}
	s.pulling[key] = true
	request.Go(func() {
		s.Pull(key, size)
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.pulling, key)
	})
}
