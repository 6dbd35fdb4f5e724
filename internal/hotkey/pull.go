package hotkey

import (
	"context"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// minStarvedCallerCount readers must complain before a node spends its downlink on a chunk.
	minStarvedCallerCount = 2
	starvationWindow      = 3 * time.Second
	// minPullUplinkRate keeps nodes that could not serve a copy faster than its holders from taking one.
	minPullUplinkRate = 15e6 / 8
	// pullInterval separates two pulls. A large copy needs a node's whole uplink to be worth its
	// cost, and that load takes a few seconds to arrive.
	pullInterval = 4 * time.Second
	maxPullCount = 2
	pullTimeout  = 5 * time.Second
)

// ObserveStarvation counts a reader that gets a chunk too slowly from its holders. If there are
// several, this node pulls the chunk. That helps where the holders cannot offer copies, because they
// run old versions. It returns false if the reader should ask another node.
func (s *Spreader) ObserveStarvation(request *rpc.Request, key chunk.Key) (isAccepted bool) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, isPulling := s.pulls[key]; isPulling {
		return true
	}
	if s.DisablePull || s.Store == nil || s.CacheSize <= chunk.MaxSize || !s.canPullLocked(now) {
		return false
	}
	d := s.ensureDemandLocked(key, now)
	if now.Sub(d.starvedAt) > starvationWindow {
		d.starvedCallers = callerSet{}
	}
	d.starvedCallers.add(request.Caller.ID)
	if d.starvedAt = now; d.starvedCallers.countUnion(callerSet{}) >= minStarvedCallerCount {
		s.startPullLocked(&pull{request: request, key: key}, nil)
	}
	return true
}

// startOfferedPull answers a PUSH_COPY without a body, whose authorization has been verified.
func (s *Spreader) startOfferedPull(request *rpc.Request, push *wire.PushCopy, providers wire.Contacts) *wire.Reject {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, isPulling := s.pulls[push.Key]; isPulling {
		return nil
	}
	if !s.canPullLocked(time.Now()) {
		return wire.NewBusy(time.Second)
	}
	sender := request.Caller
	sender.Cache = true
	s.startPullLocked(&pull{request: request, key: push.Key, isAuthorized: true}, append(slices.Clone(providers), sender))
	return nil
}

func (s *Spreader) canPullLocked(now time.Time) bool {
	load := s.Endpoint.Transport.GetLoad()
	isSlow := isBusy(load) || load.UplinkRate != 0 && load.UplinkRate < minPullUplinkRate
	return !isSlow && len(s.pulls) < maxPullCount && now.Sub(s.pulledAt) >= pullInterval
}

// FindPull reports whether this node is pulling key. partial is nil until there is a block to offer.
func (s *Spreader) FindPull(key chunk.Key) (partial *PartialCopy, isPulling bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	partial, isPulling = s.pulls[key]
	return partial, isPulling
}

// pull is one copy in progress. It is offered and cached only once a publisher's authorization has
// been seen. The downloader calls its methods one at a time.
type pull struct {
	spreader                *Spreader
	request                 *rpc.Request
	key                     chunk.Key
	isAuthorized, isOffered bool
	partial                 *PartialCopy
}

func (s *Spreader) startPullLocked(p *pull, providers wire.Contacts) {
	p.spreader, s.pulls[p.key], s.pulledAt = s, nil, time.Now()
	p.request.Go(func() {
		buffer := chunkbuffer.Acquire(chunk.MaxSize)
		defer chunkbuffer.Release(buffer)
		result := <-s.Downloader.StartFetch(context.Background(), download.Request{
			Key: p.key, Size: download.UnknownSize, Buffer: buffer, Timeout: pullTimeout,
			Providers: providers, Authorize: p.authorize, OnBlock: p.addBlock,
		})
		if result.Err == nil && p.isAuthorized {
			_ = s.Cache.Put(p.key, result.Data) // Without room, readers are told that the chunk is gone.
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.pulls, p.key)
	})
}

func (p *pull) authorize(authorization identity.Authorization) bool {
	if !p.isAuthorized && p.spreader.Authorizer.Verify(p.key, authorization) == nil {
		p.isAuthorized = true
		p.spreader.keepAuthorization(p.key, authorization)
	}
	return p.isAuthorized
}

func (p *pull) addBlock(block download.Block) {
	if p.partial == nil {
		p.partial = newPartialCopy(block)
	}
	// If the first holder gave a false size, readers get the later blocks elsewhere.
	if block.ChunkSize == p.partial.Size {
		p.partial.addBlock(block)
	}
	if s := p.spreader; p.isAuthorized && !p.isOffered {
		load := s.Endpoint.Transport.GetLoad()
		s.mu.Lock()
		s.pulls[p.key], p.isOffered = p.partial, true
		s.reportSpareRateLocked(p.request, p.key, p.partial.Size, load, time.Now())
		s.mu.Unlock()
		s.Announcer.announceInBackground(p.request, p.key)
	}
}
