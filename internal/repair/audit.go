package repair

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// firstAuditDelay leaves the node time to join, and keeps a restart of many nodes from
	// auditing before the owners have caught up.
	firstAuditDelay = 15 * time.Second
	// minAuditGap bounds the audits that corrupt chunks or REPAIR requests can trigger.
	minAuditGap         = 10 * time.Second
	ownerAuditTimeout   = 2 * time.Minute
	maxConcurrentOwners = 4
)

// runAuditor keeps this node's own provider records equal to the contents of its store.
func (s *Service) runAuditor(ctx context.Context) {
	s.unretireChunks(ctx)
	delay, retryDelay, gap := firstAuditDelay/2+rand.N(firstAuditDelay), minAuditGap, minAuditGap
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(min(delay, s.config.AuditInterval)):
			gap = minAuditGap
		case <-s.auditDue:
			gap = min(2*gap, time.Hour)
		}
		hasSpilled, err := s.audit(ctx)
		switch {
		case err != nil:
			s.Logger.Debug("audit of provider records incomplete", "error", err)
			delay, retryDelay = retryDelay, min(2*retryDelay, s.config.AuditInterval)
		case hasSpilled:
			delay, retryDelay = s.config.AuditInterval/6, minAuditGap
		default:
			delay, retryDelay = s.config.AuditInterval, minAuditGap
		}
		rpc.Sleep(ctx, min(gap, delay)/2)
	}
}

// auditPass is the state of one audit.
type auditPass struct {
	*Service
	signer  *recordSigner
	visited map[identity.NodeID]bool

	mu sync.Mutex
	// claims are the regions of the owners found, and recorded those of the owners that now have
	// exactly this node's records.
	claims, recorded []keyspace.Set
	memberCount      int
}

// audit compares the store with the records of each owner of its keys, in one exchange per owner if
// they are equal. A holder's chunks lie near its ID, so a few lookups find all those owners.
func (s *Service) audit(ctx context.Context) (hasSpilled bool, err error) {
	if err := s.Store.Err(); err != nil {
		return false, err
	}
	s.mu.Lock()
	removedKeys := s.removedKeys
	s.removedKeys = nil
	s.mu.Unlock()

	pass := &auditPass{Service: s, signer: &recordSigner{self: s.Endpoint.Self, store: s.Store}, visited: make(map[identity.NodeID]bool)}
	// A lost disk leaves no key to start from, so the node's own ID always is one.
	unvisited, err := pass.visitOwners(ctx, chunk.Key(s.Endpoint.Self.ID), 3*routing.NeighborhoodSize, keyspace.Set{keyspace.All})
	for err == nil {
		index := slices.IndexFunc(removedKeys, func(key chunk.Key) bool { return unvisited.Contains(keyspace.GetPosition(key)) })
		key, isFound := s.findFirstKey(unvisited)
		if index >= 0 {
			key = removedKeys[index]
		} else if !isFound {
			break
		}
		unvisited, err = pass.visitOwners(ctx, key, routing.NeighborhoodSize, unvisited)
	}
	if err == nil {
		err = pass.checkCoverage()
	}
	if err != nil {
		for _, key := range removedKeys {
			s.addRemovedKey(key)
		}
		return false, err
	}
	return pass.announceSpilled(ctx)
}

func (s *Service) findFirstKey(region keyspace.Set) (chunk.Key, bool) {
	for key := range s.iterateKeys(region) {
		return key, true
	}
	return chunk.Key{}, false
}

// visitOwners audits the nodes closest to key, and returns what remains of unvisited.
func (p *auditPass) visitOwners(ctx context.Context, key chunk.Key, width int, unvisited keyspace.Set) (keyspace.Set, error) {
	neighborhood, err := p.Finder.FindClosest(ctx, identity.NodeID(key), width)
	if err != nil {
		return nil, err
	}
	p.memberCount = max(p.memberCount, neighborhood.MemberCount)
	var group errgroup.Group
	group.SetLimit(maxConcurrentOwners)
	for _, contact := range neighborhood.Closest {
		if !p.visited[contact.ID] {
			p.visited[contact.ID] = true
			group.Go(func() error { return p.auditOwner(ctx, contact) })
		}
	}
	if err := group.Wait(); err != nil {
		p.Logger.Debug("cannot audit an owner", "error", err) // checkCoverage decides whether it matters.
	}
	// Another lookup within the prefix of the farthest node found would find the same nodes.
	prefixBits := 0
	if len(neighborhood.Closest) >= width {
		prefixBits = min(routing.CountCommonBits(identity.NodeID(key), neighborhood.Closest[width-1].ID)+2, 64)
	}
	visited := p.findOwned().Union(keyspace.Set{keyspace.NewPrefix(keyspace.GetPosition(key), prefixBits)})
	return unvisited.Subtract(visited), context.Cause(ctx)
}

// findOwned returns the keys for which a write quorum of owners has been audited.
func (p *auditPass) findOwned() keyspace.Set {
	return keyspace.FindCovered(append(p.claims, p.Catchup.GetOwnedRegion()), routing.GetWriteQuorum(p.memberCount))
}

func (p *auditPass) checkCoverage() error {
	owned := p.findOwned()
	key, isFound := p.findFirstKey(keyspace.Set{keyspace.All}.Subtract(owned))
	if !isFound && !owned.Contains(keyspace.GetPosition(p.Endpoint.Self.ID)) {
		key, isFound = chunk.Key(p.Endpoint.Self.ID), true
	}
	if isFound {
		return fmt.Errorf("no write quorum of owners for key %s", key)
	}
	return nil
}

func (p *auditPass) auditOwner(ctx context.Context, owner wire.Contact) error {
	ctx, cancel := context.WithTimeout(ctx, ownerAuditTimeout)
	defer cancel()
	var answer wire.Neighbor
	if err := p.Endpoint.Call(ctx, owner, &wire.Neighbor{}, &answer); err != nil || answer.Status == nil {
		return err
	}
	claim, err := answer.Status.Active, errOwnerFull
	if !answer.Status.Full {
		err = p.updateRecords(ctx, owner, claim, p.signer)
	}
	if err != nil && !errors.Is(err, errOwnerFull) {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.claims = append(p.claims, claim); err == nil {
		p.recorded = append(p.recorded, claim)
	}
	return nil
}

// announceSpilled renews the records of a sample of the chunks whose owners are mostly full. They
// go to whichever farther nodes have room now, so spilled records follow membership too.
func (p *auditPass) announceSpilled(ctx context.Context) (hasSpilled bool, err error) {
	recorded := keyspace.FindCovered(p.recorded, max(routing.GetWriteQuorum(p.memberCount)/2, 1))
	sample := new(keySample)
	for key := range p.iterateKeys(keyspace.Set{keyspace.All}.Subtract(recorded)) {
		sample.add(key)
	}
	for _, key := range sample.keys {
		_, authorization, err := p.Store.Read(key)
		receipt, isSigned := p.signer.signReceipt(key)
		if err != nil || !isSigned {
			continue
		}
		if err := p.Uploader.Announce(ctx, authorization, []identity.Receipt{receipt.Receipt}); err != nil {
			return true, err
		}
		// Owners without the records cannot watch the holders.
		p.queue.push(task{key, urgentReplicaCount}, urgentReplicaCount)
	}
	return len(sample.keys) > 0, nil
}
