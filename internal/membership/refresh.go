package membership

import (
	"context"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// The delay between refresh steps is minRefreshDelay while they find new peers, and grows to
	// maxRefreshDelay while they do not.
	minRefreshDelay = 50 * time.Millisecond
	maxRefreshDelay = 20 * time.Second
	refreshTimeout  = time.Second
)

// fillTable adds peers one random target at a time. A whole lookup would fill a bucket with 20
// adjacent nodes, and a hop through it would then gain one bit instead of five.
func (s *Service) fillTable(ctx context.Context) {
	for delay := minRefreshDelay; s.Endpoint.Throttle.Wait(ctx, delay); {
		if s.Endpoint.Table.IsSynced() {
			return
		}
		if !s.IsJoined() {
			delay = 10 * minRefreshDelay
		} else if s.refreshOnce(ctx) {
			delay = minRefreshDelay
		} else {
			delay = min(delay*3/2, maxRefreshDelay)
		}
	}
}

// refreshOnce reports whether it added a peer.
func (s *Service) refreshOnce(ctx context.Context) (isAdded bool) {
	table, self := s.Endpoint.Table, s.Endpoint.Self.ID
	neighbors := table.FindClosest(routing.Query{Target: self, Count: routing.NeighborhoodSize / 2})
	if len(neighbors) == 0 {
		return false
	}
	target := s.makeRandomID(s.Random.IntN(routing.CountCommonBits(self, neighbors[len(neighbors)-1].ID) + 1))
	closest := table.FindClosest(routing.Query{Target: target, Count: 1})
	if len(closest) == 0 {
		return false
	}
	var peers wire.Peers
	if s.callWithRefreshTimeout(ctx, closest[0], &wire.FindNode{Target: target}, &peers) != nil {
		return false
	}
	for _, contact := range peers.Contacts {
		if contact.Address.IsValid() && table.IsUseful(contact) && !s.Finder.IsRecentlyUnresponsive(contact, time.Now()) {
			return s.callWithRefreshTimeout(ctx, contact, &wire.Ping{}, &wire.Pong{}) == nil
		}
	}
	return false
}

// callWithRefreshTimeout waits only refreshTimeout. The call runs on, so that the table learns of a timeout.
func (s *Service) callWithRefreshTimeout(ctx context.Context, target wire.Contact, request, reply wire.Message) error {
	done := make(chan error, 1)
	s.workers.Go(func() { done <- s.Endpoint.Call(ctx, target, request, reply) })
	select {
	case err := <-done:
		return err
	case <-time.After(refreshTimeout):
		return context.DeadlineExceeded
	}
}

// makeRandomID returns an ID that shares exactly commonBits leading bits with that of this node.
func (s *Service) makeRandomID(commonBits int) (id identity.NodeID) {
	self := s.Endpoint.Self.ID
	for index := range id {
		id[index] = byte(s.Random.Uint32())
	}
	index, bit := commonBits/8, byte(0x80)>>(commonBits%8)
	copy(id[:index], self[:index])
	id[index] = (self[index]^bit)&^(bit-1) | id[index]&(bit-1)
	return id
}
