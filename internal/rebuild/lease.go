package rebuild

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	maxLeaseCount = 1024
	leaseTimeout  = 5 * time.Second
	// minLeaseDuration covers the read of a full group at 20 Mbit/s, which short timers of repair do not shorten.
	minLeaseDuration = 2 * time.Minute
)

func getLeaseDuration(config repair.Config) time.Duration {
	return max(config.UrgentDelay, minLeaseDuration)
}

type lease struct {
	holder    identity.NodeID
	grantedAt time.Time
}

// leaseTable saves duplicate work, and nothing else depends on it: two nodes that rebuild a chunk store the
// same bytes. A lease is neither extended nor released, so it also covers the announcement of the replicas.
type leaseTable struct {
	duration time.Duration
	mutex    sync.Mutex // Makes each grant atomic.
	leases   *lru.Cache[chunk.Key, lease]
}

func newLeaseTable(duration time.Duration) *leaseTable {
	leases, _ := lru.New[chunk.Key, lease](maxLeaseCount) // Only a size below 1 is an error.
	return &leaseTable{duration: duration, leases: leases}
}

// grantLease reports whether caller has the lease of key afterwards.
func (t *leaseTable) grantLease(key chunk.Key, caller identity.NodeID, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current, isKnown := t.leases.Peek(key); isKnown && now.Sub(current.grantedAt) < t.duration {
		return current.holder == caller
	}
	t.leases.Add(key, lease{holder: caller, grantedAt: now})
	return true
}

func (s *Service) handleLease(request *rpc.Request, message *wire.RebuildLease) {
	if message.Key == nil {
		request.Reply(wire.NewReject(wire.ReasonInvalid, errors.New("the request has no key")))
		return
	}
	request.Reply(&wire.RebuildLease{IsTaken: !s.leases.grantLease(*message.Key, request.Caller.ID, time.Now())})
}

// acquireLease leaves the decision to the closest node to key that answers. It succeeds if none does.
func (s *Service) acquireLease(ctx context.Context, key chunk.Key) bool {
	self, target := s.Endpoint.Self, identity.NodeID(key)
	neighborhood, _ := s.Finder.FindClosest(ctx, target, routing.NeighborhoodSize) // After a failure there is nobody to ask.
	arbiters := neighborhood.Closest
	if record, _ := self.GetRecord(); record.Address.IsValid() {
		arbiters = append(arbiters, wire.Contact{ID: self.ID})
	}
	slices.SortFunc(arbiters, func(a, b wire.Contact) int { return routing.CompareDistance(target, a.ID, b.ID) })
	for _, arbiter := range arbiters {
		if arbiter.ID == self.ID {
			return s.leases.grantLease(key, self.ID, time.Now())
		}
		var answer wire.RebuildLease
		callCtx, cancel := context.WithTimeout(ctx, leaseTimeout)
		err := s.Endpoint.Call(callCtx, arbiter, &wire.RebuildLease{Key: &key}, &answer)
		cancel()
		if err == nil {
			return !answer.IsTaken
		}
	}
	return true
}
