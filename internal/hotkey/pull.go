package hotkey

import (
	"context"
	"math/bits"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
)

const (
	// minStarvedCallerCount readers must complain before a node spends its downlink on a chunk.
	minStarvedCallerCount = 2
	starvationWindow      = 3 * time.Second
	// minPullUplinkRate keeps nodes that could not serve a copy faster than its holders from taking one.
	minPullUplinkRate = 15e6 / 8
	maxPullCount      = 2
	pullTimeout       = 5 * time.Second
)

// ObserveStarvation counts a reader that gets a chunk too slowly from its holders. If there are
// several, this node fetches the chunk and offers it. That helps where pushing cannot: when the
// holders run old versions, or their uplinks are too slow.
func (s *Spreader) ObserveStarvation(request *rpc.Request, key chunk.Key) {
	load := s.Endpoint.Transport.GetLoad()
	isSlow := isBusy(load) || load.UplinkRate != 0 && load.UplinkRate < minPullUplinkRate
	if s.DisablePull || s.Store == nil || s.CacheSize <= chunk.MaxSize || isSlow {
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
	if bits.OnesCount64(d.starvedCallers) < minStarvedCallerCount || s.pulling[key] || len(s.pulling) >= maxPullCount || !s.claimLargeCopyLocked(now) {
		return
	}
	s.pulling[key] = true
	request.Go(func() {
		s.pull(key)
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.pulling, key)
	})
}

// pull caches the chunk only if a holder shows that a publisher authorized it.
func (s *Spreader) pull(key chunk.Key) {
	buffer := chunkbuffer.Acquire(chunk.MaxSize)
	defer chunkbuffer.Release(buffer)
	var authorization identity.Authorization
	isAuthorized := false
	result := <-s.Downloader.StartFetch(context.Background(), download.Request{
		Key: key, Size: download.UnknownSize, Buffer: buffer, Timeout: pullTimeout,
		Authorize: func(offered identity.Authorization) bool {
			authorization, isAuthorized = offered, s.Authorizer.Verify(key, offered) == nil
			return isAuthorized
		},
	})
	if result.Err == nil && isAuthorized && s.addCopy(key, result.Data, authorization) == nil {
		_ = s.Announcer.Announce(context.Background(), key) // The starved readers ask here again in any case.
	}
}
