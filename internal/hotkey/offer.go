package hotkey

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// candidateWidth is the number of nodes closest to a key that may get copies of it.
	candidateWidth = 1024
	planInterval   = 100 * time.Millisecond
	offerTimeout   = 1500 * time.Millisecond
	// An offer is repeated after offerTTL, for the rate that the copy can give by then.
	offerTTL = 4 * time.Second
	// A node that declines gets no offer for busyTTL, or for fullTTL if its cache is too small.
	busyTTL, fullTTL = 4 * time.Second, 10 * time.Minute
	// offeredProviderCount is how many other copies an offer names.
	offeredProviderCount = 6
)

// declineID tells the offers of small chunks apart, since a node with no room for a large one may take them.
type declineID struct {
	target  identity.NodeID
	isSmall bool
}

// offerState is the part of a keyState that concerns copies on other nodes.
type offerState struct {
	plannedAt time.Time
	offeredAt map[identity.NodeID]time.Time
}

// offerCopiesLocked applies planCopies. A node that already has a copy answers with its rate, so the
// plans of all sources of a chunk converge on the same copies, without a coordinator.
func (s *Spreader) offerCopiesLocked(request *rpc.Request, offer wire.PushCopy, state *keyState, load transport.Load) {
	now := time.Now()
	if now.Sub(state.plannedAt) < planInterval {
		return
	}
	state.plannedAt = now
	if state.offeredAt == nil {
		state.offeredAt = make(map[identity.NodeID]time.Time)
	}
	maps.DeleteFunc(state.offeredAt, func(_ identity.NodeID, at time.Time) bool { return now.Sub(at) > offerTTL })

	demandRate := state.getRate(now, int(offer.Size), load.FlowCount)
	ownRate := s.computeOwnRateLocked(offer.Key, state, load, now)
	maxCount := min(state.countAffordableCopies(now), maxNodeRecords)
	candidates := s.Records.listNodes(offer.Key)
	copyCount, isCovered := planCopies(demandRate, ownRate, listRates(candidates, offer), maxCount)
	if !isCovered && copyCount < maxCount {
		candidates = s.appendCandidatesLocked(candidates, offer, now)
		copyCount, isCovered = planCopies(demandRate, ownRate, listRates(candidates, offer), maxCount)
	}
	s.Records.setShortage(offer.Key, !isCovered)
	for _, candidate := range candidates[:copyCount] {
		_, isOffered := state.offeredAt[candidate.contact.ID]
		if !isOffered && s.declines.allowsOffers(now, s.openOfferCount+1) {
			state.offeredAt[candidate.contact.ID] = now
			s.openOfferCount++
			request.Go(func() { s.endOffer(candidate.contact, offer, s.sendOffer(candidate.contact, offer)) })
		}
	}
}

func listRates(records []record, offer wire.PushCopy) []float64 {
	maxRate := float64(maxSourceRate)
	if offer.Size <= MaxSmallSize {
		maxRate = maxSmallSourceRate
	}
	rates := make([]float64, len(records))
	for index, listed := range records {
		rates[index] = min(listed.getRate(), maxRate)
	}
	return rates
}

// appendCandidatesLocked appends the nodes that could take a new copy, in an order that every node
// computes alike.
func (s *Spreader) appendCandidatesLocked(copies []record, offer wire.PushCopy, now time.Time) []record {
	hasCopy := make(map[identity.NodeID]bool, len(copies))
	for _, listed := range copies {
		hasCopy[listed.contact.ID] = true
	}
	closest := s.Endpoint.Table.FindClosest(routing.Query{Target: identity.NodeID(offer.Key), Count: candidateWidth})
	closest = slices.DeleteFunc(closest, func(contact wire.Contact) bool {
		declinedUntil, _ := s.declinedUntil.Peek(declineID{contact.ID, offer.Size <= MaxSmallSize})
		return hasCopy[contact.ID] || now.Before(declinedUntil)
	})
	sortTargets := lookup.ScatterCopyTargets
	if offer.Size <= MaxSmallSize {
		sortTargets = lookup.SortCopyTargets // Lookups pass the closest nodes.
	}
	for _, contact := range sortTargets(identity.NodeID(offer.Key), closest) {
		if candidate := (record{contact: contact}); isWorthCopying(int(offer.Size), candidate.getRate()) {
			copies = append(copies, candidate)
		}
	}
	return copies
}

func (s *Spreader) sendOffer(target wire.Contact, offer wire.PushCopy) error {
	offer.Authorization = s.findAuthorization(offer.Key)
	if s.Authorizer.Verify(offer.Key, offer.Authorization) != nil {
		return nil // This node cached the chunk as a reader.
	}
	offer.Providers = s.Records.Sample(offer.Key, offeredProviderCount)
	ctx, cancel := context.WithTimeout(context.Background(), offerTimeout+2*s.Endpoint.Table.EstimateRoundTrip(target.ID))
	defer cancel()
	var accept wire.CopyAccept
	err := s.Endpoint.Call(ctx, target, &offer, &accept)
	if err == nil {
		s.Records.AddWithSpareRate(offer.Key, target, accept.Rate)
	}
	return err
}

func (s *Spreader) endOffer(target wire.Contact, offer wire.PushCopy, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.openOfferCount--
	s.declines.recordAnswer(time.Now(), err == nil)
	if err == nil {
		return
	}
	s.Records.remove(offer.Key, target.ID)
	ttl := busyTTL
	if rpc.IsRejected(err, wire.ReasonFull) {
		ttl = fullTTL
	}
	s.declinedUntil.Add(declineID{target.ID, offer.Size <= MaxSmallSize}, time.Now().Add(ttl))
}

func (s *Spreader) findAuthorization(key chunk.Key) identity.Authorization {
	if cached := s.Cache.Get(key); cached != nil && cached.Authorization != nil {
		return cached.Authorization
	}
	authorization, _ := s.Store.ReadAuthorization(key) // The read of a range reports the error.
	return authorization
}
