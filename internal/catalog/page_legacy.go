package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

var errPageFull = errors.New("the page is full")

func isCatalogUnsupported(err error) bool {
	return errors.Is(err, transport.ErrUnadvertised) || rpc.IsRejected(err, wire.ReasonUnsupported)
}

func sortByDistance(contacts []wire.Contact, target identity.NodeID) {
	slices.SortStableFunc(contacts, func(a, b wire.Contact) int { return routing.CompareDistance(target, a.ID, b.ID) })
}

// askLegacyTables reads the closest tables of the first release, once the neighborhood has proved to have
// too few others. They index no entries, but may be the only ones with their records.
func (p *pageSearch) askLegacyTables(ctx context.Context, target identity.NodeID) {
	if p.lookupCount <= len(lookupWidths) || p.isLookingUp || len(p.queue) > 0 || p.pendingCount > p.legacyCallCount {
		return
	}
	sortByDistance(p.legacyQueue, target)
	for len(p.legacyQueue) > 0 && p.legacyCallCount < p.getLegacyCallLimit() {
		contact, isSpillOnly := p.legacyQueue[0], p.hasEnoughClaims()
		p.legacyQueue = p.legacyQueue[1:]
		p.legacyCallCount++
		p.startCall(ctx, func() func() {
			answer, err := p.readLegacyTable(ctx, contact, isSpillOnly)
			return func() {
				p.legacyCallCount--
				if err != nil {
					p.failureCount++
					if !isSpillOnly {
						p.unreadLegacyIDs = append(p.unreadLegacyIDs, contact.ID)
					}
					return
				}
				// That release claims completeness although its disk has refused records, so a listing goes on.
				if answer.IsComplete && p.isListing() {
					answer.IsComplete = false
					p.legacyClaimCount++
				}
				p.recordAnswer(contact, answer, nil)
			}
		})
	}
}

func (p *pageSearch) hasEnoughClaims() bool {
	return len(p.completeEnds)+p.legacyClaimCount >= tableCount
}

// getLegacyCallLimit is higher once only spilled records remain to be read, which are few.
func (p *pageSearch) getLegacyCallLimit() int {
	if p.hasEnoughClaims() && p.isListing() {
		return 2 * routing.NeighborhoodSize
	}
	return tableCount - len(p.completeEnds) - p.legacyClaimCount
}

// readLegacyTable builds, from the records of a table, the answer that its release cannot give. isSpillOnly
// omits the keys for which the table claims to be complete.
func (p *pageSearch) readLegacyTable(ctx context.Context, contact wire.Contact, isSpillOnly bool) (tableAnswer, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*queryTimeout)
	defer cancel()
	var neighbor wire.Neighbor
	if _, err := p.Endpoint.CallWithBody(ctx, contact, wire.Encode(&wire.Neighbor{}), &neighbor, 0); err != nil {
		return tableAnswer{}, err
	}
	if neighbor.Status == nil {
		return tableAnswer{}, fmt.Errorf("node %s has no provider table", contact.ID)
	}
	var region keyspace.Set
	if !neighbor.Status.Full && !neighbor.Status.Leaving {
		region = neighbor.Status.Active.Union(neighbor.Status.Stale)
	}
	answer := tableAnswer{sender: contact.ID, CatalogPage: newPageHeader(p.CatalogQuery, region)}
	keys := keyspace.Set{{First: p.First, Last: answer.Last}}
	if isSpillOnly {
		answer.CatalogPage = wire.CatalogPage{Last: p.Last}
		if keys = (keyspace.Set{{First: p.First, Last: p.Last}}).Subtract(region); len(keys) == 0 {
			return answer, nil
		}
	}
	var candidates []candidate
	startTime, peer := time.Now(), reconcile.Peer{Caller: p.Endpoint, Contact: contact}
	err := peer.ListGroups(ctx, keys, nil, func(groups []provider.Group) error {
		for index, group := range groups {
			for _, found := range p.findCandidates(group, p.CatalogFilter) {
				// Such a table keeps no authorizations, so the receipts of a saved chunk stand in for one.
				found.isUnauthorized = found.isUnauthorized && len(group.ListHolders()) < placement.ReplicaCount
				candidates = append(candidates, found)
			}
			if len(candidates) >= maxPageLength || index == len(groups)-1 && time.Since(startTime) > loadTimeout {
				answer.Last = keyspace.GetPosition(group.Key)
				return errPageFull
			}
		}
		return nil
	})
	if err != nil && !errors.Is(err, errPageFull) {
		return tableAnswer{}, err
	}
	answer.CatalogPageBody = p.buildPageBody(ctx, candidates, p.CatalogQuery)
	return answer, nil
}
