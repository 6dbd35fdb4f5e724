package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// listTimeout covers a handshake and one loss.
const listTimeout = 3 * time.Second

var errNoReplica = errors.New("no node has confirmed a replica")

// ConfirmReplica returns nil as soon as candidate or a recorded holder says that it has a replica of
// key, intact or not.
func (s *Service) ConfirmReplica(ctx context.Context, key chunk.Key, candidate wire.Contact) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var isConfirmed atomic.Bool
	var queries sync.WaitGroup
	startQuery := func(holder surveyedHolder) {
		queries.Go(func() {
			if s.surveyor.examineHolder(ctx, key, holder, proofDepth).claimsReplica {
				isConfirmed.Store(true)
				cancel()
			}
		})
	}
	startQuery(surveyedHolder{contact: candidate})
	neighborhood, _ := s.locator.findHolders(ctx, key) // After a failure, candidate remains.
	recorded := &survey{key: key}
	recorded.addRecorded(neighborhood.Replicas)
	for _, holder := range recorded.holders {
		startQuery(holder)
	}
	queries.Wait()
	if !isConfirmed.Load() {
		return errNoReplica
	}
	return nil
}

// holderLocator reads the holders of a chunk from the provider tables of other nodes.
type holderLocator struct {
	endpoint *rpc.Endpoint
	finder   *lookup.Finder
}

// findHolders is Finder.FindHolders that also reads the tables of another address family. Replicas may have duplicates.
func (l holderLocator) findHolders(ctx context.Context, key chunk.Key) (lookup.Neighborhood, error) {
	found, err := l.finder.FindHolders(ctx, key)
	// Tables of another address family are listed as attached, and only a GET is relayed.
	if own, _ := l.endpoint.Self.GetRecord(); err == nil && len(found.Replicas) < placement.ReplicaCount && own.Families.IsSingle() {
		replicas, unreadCount := l.collectReplicas(ctx, found.Attached[:min(len(found.Attached), routing.NeighborhoodSize)], key)
		found.Replicas = append(found.Replicas, replicas...)
		// For an IPv4 host, nearly all attached nodes are behind NAT and have no table. They must not stop a repair.
		if own.Families == identity.FamilyIPv6 && len(found.Replicas) < placement.ReplicaCount && unreadCount >= placement.ReplicaCount {
			err = fmt.Errorf("%d nodes that can have its records did not answer through their relays", unreadCount)
		}
	}
	return found, err
}

func (l holderLocator) collectReplicas(ctx context.Context, keepers []wire.Contact, key chunk.Key) (replicas []wire.Contact, unreadCount int) {
	lists := make([][]wire.Contact, len(keepers))
	var failureCount atomic.Int32
	var group sync.WaitGroup
	for index, keeper := range keepers {
		group.Go(func() {
			var isRead bool
			if lists[index], isRead = l.listReplicas(ctx, keeper, key); !isRead {
				failureCount.Add(1)
			}
		})
	}
	group.Wait()
	return slices.Concat(lists...), int(failureCount.Load())
}

// listReplicas sends a GET for no blocks, which a node answers with the other holders that it
// has on record.
func (l holderLocator) listReplicas(ctx context.Context, keeper wire.Contact, key chunk.Key) (replicas []wire.Contact, isRead bool) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	response, err := l.endpoint.Exchange(ctx, keeper, wire.Encode(&wire.Get{Key: key, Providers: true}), 0)
	var peers wire.Peers
	var data wire.Data
	if rpc.Decode(response, err, &peers) != nil && rpc.Decode(response, err, &data) != nil {
		return nil, false
	}
	return slices.DeleteFunc(slices.Concat(peers.Contacts, data.Providers), func(contact wire.Contact) bool { return !contact.Replica }), true
}
