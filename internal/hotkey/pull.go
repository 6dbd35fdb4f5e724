package hotkey

import (
	"context"
	"time"

	"github.com/lumen-archive/lumen/internal/cache"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// MaxSmallSize is the largest chunk that costs about as much to return as to redirect.
const MaxSmallSize = download.MaxPathCachedSize

const (
	// maxIncomingOffers bounds the offers that wait for a signature check.
	maxIncomingOffers = 32
	// maxPullCount bounds the pulls in progress, and those that start in a second.
	maxPullCount = 4
	// pullTimeout also separates the starts of two pulls of one key.
	pullTimeout = 10 * time.Second
	// reservationTTL is about the time that readers need to find a new copy.
	reservationTTL = 3 * time.Second
	// A copy is worth its cost only on a node that can send it within maxServingTime.
	maxServingTime = 4 * time.Second
	// Two readers must ask for a copy within copyRequestWindow: one alone would gain nothing from it.
	copyRequestWindow = 3 * time.Second
)

type reservation struct {
	rate  float64
	until time.Time
}

// pullState is the part of a keyState that concerns this node's own copy.
type pullState struct {
	// A listed copy is for the readers that other nodes send here. Its last pull began at pulledAt.
	isListed, isPulling bool
	pulledAt            time.Time
	// misses are the readers that this node has had to refer to others.
	misses demand
	// unlistedPullAt is the start of the last pull for this node's own callers.
	unlistedPullAt time.Time
	// copyRequester is the last reader that asked for a copy, at copyRequestedAt.
	copyRequester   identity.NodeID
	copyRequestedAt time.Time
}

func isWorthCopying(size int, rate float64) bool {
	return rate*maxServingTime.Seconds() >= float64(max(size, chunk.BlockSize))
}

// ObserveMiss counts a request for a chunk that this node lacks. It starts a copy of a small chunk
// that is asked for repeatedly, and of any chunk for which several readers request one, because
// its holders run versions that make no offers. It returns a rejection if PEERS would mislead
// the caller: this node is about to have the chunk, or declines the caller's request for a copy.
func (s *Spreader) ObserveMiss(request *rpc.Request, get *wire.Get) *wire.Reject {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	state := s.ensureStateLocked(get.Key)
	switch {
	case state.isPulling:
	case get.CopyRequested:
		if s.findRoomLocked(chunk.MaxSize, now) == 0 {
			return &wire.Reject{Reason: wire.ReasonFull}
		}
		isSecondCaller := now.Sub(state.copyRequestedAt) < copyRequestWindow && state.copyRequester != request.Caller.ID
		state.copyRequester = request.Caller.ID
		state.copyRequestedAt = now
		if isSecondCaller && !s.startPullLocked(state, &pull{request: request, key: get.Key, maxSize: chunk.MaxSize, isListed: true}) {
			return &wire.Reject{Reason: wire.ReasonFull}
		}
	case get.RemainingBytes <= MaxSmallSize && s.isArrivalLocked(request.Caller.ID, get, MaxSmallSize, now):
		state.misses.addArrival(now, get, chunk.BlockSize)
		if state.misses.countAffordableCopies(now) > 0 {
			s.startPullLocked(state, &pull{request: request, key: get.Key, maxSize: MaxSmallSize})
		}
	}
	if state.isPulling {
		return &wire.Reject{RetryAfterMs: uint32(2 * planInterval.Milliseconds()), Hot: true}
	}
	return nil
}

func (s *Spreader) handlePushCopy(request *rpc.Request, offer *wire.PushCopy) {
	size := int(min(offer.Size, chunk.MaxSize+1))
	if size > chunk.MaxSize || !s.Cache.Fits(size) {
		request.Reply(&wire.Reject{Reason: wire.ReasonFull})
		return
	}
	release := s.gate.Acquire(request.Caller.ID, 1)
	if release == nil {
		request.Reply(wire.NewBusy(busyTTL))
		return
	}
	request.Go(func() {
		defer release()
		request.Reply(s.acceptOffer(request, offer, size))
	})
}

// acceptOffer also accepts a chunk that this node has already copied, to state its current rate.
func (s *Spreader) acceptOffer(request *rpc.Request, offer *wire.PushCopy, size int) wire.Message {
	if err := s.Authorizer.Verify(offer.Key, offer.Authorization); err != nil {
		return wire.NewReject(wire.ReasonUnauthorized, err)
	}
	if _, isStored := s.Store.GetSize(offer.Key); isStored {
		return wire.NewBusy(busyTTL) // Readers already ask this replica.
	}
	providers := rpc.ImportContacts(offer.Providers[:min(len(offer.Providers), offeredProviderCount)], request.Session)
	sender := request.Caller
	sender.Cache = true
	started := &pull{
		request: request, key: offer.Key, maxSize: size, isListed: true,
		authorization: offer.Authorization, providers: append(wire.Contacts{sender}, providers...),
	}

	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	state := s.ensureStateLocked(offer.Key)
	if !state.isPulling && s.Cache.Get(offer.Key) == nil && !s.startPullLocked(state, started) {
		return wire.NewBusy(busyTTL)
	}
	state.isListed = true
	for _, provider := range providers {
		if provider.Address.IsValid() && provider.ID != s.Endpoint.Self.ID {
			s.Records.Add(offer.Key, provider)
		}
	}
	statedRate := s.computeStatedRateLocked(offer.Key, size, s.Endpoint.Transport.GetLoad(), now)
	return &wire.CopyAccept{Rate: max(wire.EncodeRate(statedRate), 1)}
}

// findRoomLocked returns the rate that this node could give to a new copy of size bytes, or 0 if it
// has too little. A large copy needs half of what a source can give: the copies of a file would
// otherwise pile up on the same nodes.
func (s *Spreader) findRoomLocked(size int, now time.Time) (rate float64) {
	load := s.Endpoint.Transport.GetLoad()
	rate = min(s.computeSpareRateLocked(load, now), maxSourceRate)
	switch {
	case s.pullCount >= maxPullCount || !s.Cache.Fits(size) || !isWorthCopying(size, rate):
		return 0
	case size > MaxSmallSize && rate < min(getUplinkRate(load), maxSourceRate)/2:
		return 0
	}
	return rate
}

// pull is one copy in progress. It is served only once a publisher's authorization has been seen. The
// downloader calls its methods one at a time.
type pull struct {
	spreader *Spreader
	request  *rpc.Request
	key      chunk.Key
	// The pull is canceled if the chunk turns out larger than maxSize.
	maxSize       int
	cancel        context.CancelFunc
	providers     wire.Contacts
	authorization identity.Authorization
	isListed      bool
	rate          float64
	chunk         *cache.Chunk
	isCached      bool
}

func (s *Spreader) startPullLocked(state *keyState, p *pull) (isStarted bool) {
	now := time.Now()
	p.spreader = s
	pulledAt := &state.unlistedPullAt
	if p.isListed {
		pulledAt = &state.pulledAt
	}
	if now.Sub(*pulledAt) < pullTimeout {
		return false
	}
	p.rate = s.findRoomLocked(p.maxSize, now)
	if p.rate == 0 || !s.pullLimiter.AllowN(now, 1) {
		return false
	}
	if p.maxSize > MaxSmallSize {
		s.reservations[p.key] = reservation{rate: p.rate, until: now.Add(reservationTTL)}
	}
	s.pullCount++
	*pulledAt = now
	if p.isListed {
		state.isPulling = true
		state.isListed = true
	}
	p.request.Go(func() {
		p.run()
		s.mu.Lock()
		defer s.mu.Unlock()
		s.pullCount--
		state.isPulling = state.isPulling && !p.isListed
	})
	return true
}

func (p *pull) run() {
	s := p.spreader
	var ctx context.Context
	ctx, p.cancel = context.WithCancel(context.Background())
	defer p.cancel()
	<-s.Downloader.StartFetch(ctx, download.Request{
		Key: p.key, Size: download.UnknownSize, Timeout: pullTimeout,
		// The reader's first window is a share of its demand. That of a copy is the demand of the readers that it is for.
		FollowingBytes: readersPerCopy * int64(p.maxSize),
		Providers:      p.providers, Authorize: p.authorize, OnBlock: p.addBlock,
	})
	p.publish()
	if p.isCached && p.chunk.CountMissingBlocks() > 0 {
		s.Cache.Remove(p.key)
	}
}

func (p *pull) authorize(authorization identity.Authorization) bool {
	if p.authorization == nil && p.spreader.Authorizer.Verify(p.key, authorization) == nil {
		p.authorization = append(identity.Authorization{}, authorization...)
	}
	return p.authorization != nil
}

func (p *pull) addBlock(block download.Block) {
	if block.ChunkSize > p.maxSize {
		p.cancel()
		return
	}
	if p.chunk == nil {
		p.chunk = cache.NewChunk(block.ChunkSize, block.Hashes)
	}
	// If the first source gave a false size, the copy stays incomplete.
	if block.ChunkSize == p.chunk.Size {
		p.chunk.AddBlock(block.Index, block.Data)
	}
	p.publish()
}

// publish lets readers have the blocks that have arrived and will arrive.
func (p *pull) publish() {
	s := p.spreader
	if p.isCached || p.chunk == nil || p.authorization == nil {
		return
	}
	p.chunk.Authorization = p.authorization
	p.isCached = s.Cache.Add(p.key, p.chunk) == nil
	if p.isCached && p.isListed && s.Announcer.claimAnnouncement(p.key) {
		s.Announcer.announceInBackground(p.request, p.key, p.rate)
	}
}
