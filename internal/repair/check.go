package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	listTimeout  = 3 * time.Second
	proofTimeout = 15 * time.Second
	// unreachableLifetime is how long a silent holder counts as Unreachable without a new request.
	unreachableLifetime = time.Minute
	// maxBusyWait is how long a busy holder is asked again for its proof.
	maxBusyWait = 3 * time.Second
)

// HolderStatus is the outcome of asking a holder to prove that it has a chunk.
type HolderStatus string

const (
	// Verified means that the holder served a randomly chosen block, which matched the key.
	Verified HolderStatus = "verified"
	// Busy means that the holder is alive, but rejected the request for load.
	Busy HolderStatus = "busy"
	// Unreachable means that the holder did not answer, or that its data directory is missing.
	Unreachable HolderStatus = "unreachable"
	// Missing means that the holder denied having the chunk, or served wrong bytes.
	Missing HolderStatus = "missing"
)

// Holder is a node that has signed a receipt for a chunk and not withdrawn it.
type Holder struct {
	ID     identity.NodeID
	Status HolderStatus
	route  wire.Contact
}

// Health is the state of a chunk's replicas.
type Health struct {
	Key chunk.Key
	// Size is the chunk's size according to a verified holder, or 0 if there is none.
	Size int
	// Holders is empty if no provider record was found.
	Holders []Holder
	// WasShort means that RepairChunk had to add replicas.
	WasShort bool
}

// CountHolders returns the number of holders that have one of the given statuses.
func (h Health) CountHolders(statuses ...HolderStatus) int {
	count := 0
	for _, holder := range h.Holders {
		if slices.Contains(statuses, holder.Status) {
			count++
		}
	}
	return count
}

// IsHealthy reports whether at least 5 holders have proved that they have the chunk.
func (h Health) IsHealthy() bool { return h.CountHolders(Verified) >= placement.ReplicaCount }

// CheckChunk finds the holders of key and has each prove that it has the chunk.
func (s *Service) CheckChunk(ctx context.Context, key chunk.Key) (Health, error) {
	receipts, err := s.findReceipts(ctx, key)
	if err != nil {
		return Health{Key: key}, fmt.Errorf("find the holders of %s: %w", key, err)
	}
	health := Health{Key: key, Holders: make([]Holder, len(receipts))}
	var group sync.WaitGroup
	for index, receipt := range receipts {
		group.Go(func() { health.Holders[index] = s.checkHolder(ctx, receipt) })
	}
	group.Wait()
	if index := slices.IndexFunc(health.Holders, func(holder Holder) bool { return holder.Status == Verified }); index >= 0 {
		health.Size = int(receipts[index].Size)
	}
	return health, context.Cause(ctx)
}

// findReceipts merges the records of the closest nodes. It searches farther while fewer than half
// of a write quorum have any, because they may have been spilled.
func (s *Service) findReceipts(ctx context.Context, key chunk.Key) ([]identity.Receipt, error) {
	latest := make(map[identity.PublicKey]provider.Record)
	asked, recordedCount, answerCount := make(map[identity.NodeID]bool), 0, 0
	for width := routing.NeighborhoodSize; width <= lookup.MaxWidth; width *= 2 {
		neighborhood, err := s.Finder.FindClosest(ctx, identity.NodeID(key), width)
		if err != nil {
			return nil, err
		}
		var mu sync.Mutex
		var group sync.WaitGroup
		for _, contact := range neighborhood.Closest {
			if asked[contact.ID] {
				continue
			}
			asked[contact.ID] = true
			group.Go(func() {
				records, err := s.listRecords(ctx, contact, key)
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					answerCount++
				}
				if s.mergeRecords(latest, records) {
					recordedCount++
				}
			})
		}
		group.Wait()
		if 2*recordedCount >= routing.GetWriteQuorum(neighborhood.MemberCount) || len(neighborhood.Closest) < width {
			break
		}
	}
	if answerCount == 0 {
		return nil, errors.Join(lookup.ErrNoPeers, context.Cause(ctx))
	}
	if s.Store != nil {
		if size, isStored := s.Store.GetSize(key); isStored {
			self := s.Endpoint.Self.KeyPair.Public()
			latest[self] = provider.Record{Receipt: identity.Receipt{Key: key, Size: uint32(size), Signer: self}}
		}
	}
	var receipts []identity.Receipt
	for _, record := range latest {
		if !record.IsWithdrawal {
			receipts = append(receipts, record.Receipt)
		}
	}
	slices.SortFunc(receipts, func(a, b identity.Receipt) int {
		return routing.CompareDistance(identity.NodeID(key), a.Signer.ID(), b.Signer.ID())
	})
	return receipts, nil
}

// mergeRecords keeps the latest authentic record of each holder, and reports whether there were any.
func (s *Service) mergeRecords(latest map[identity.PublicKey]provider.Record, records []provider.Record) bool {
	for _, record := range records {
		known, isKnown := latest[record.Signer]
		isNews := isKnown && record.Supersedes(known) || !isKnown && len(latest) < 2*provider.MaxRecordsPerKey
		if isNews && record.Verify(s.Endpoint.Self.Network) == nil {
			latest[record.Signer] = record
		}
	}
	return len(records) > 0
}

func (s *Service) listRecords(ctx context.Context, contact wire.Contact, key chunk.Key) (records []provider.Record, err error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	comparison := reconcile.Comparison{Caller: s.Endpoint, Peer: contact}
	err = comparison.List(ctx, keyspace.Set{keyspace.NewPrefix(keyspace.GetPosition(key), 64)}, false, func(groups []provider.Group) error {
		if index := slices.IndexFunc(groups, func(group provider.Group) bool { return group.Key == key }); index >= 0 {
			records = groups[index].Records
		}
		return nil
	})
	return records, err
}

func (s *Service) checkHolder(ctx context.Context, receipt identity.Receipt) Holder {
	holder := Holder{ID: receipt.Signer.ID(), Status: Unreachable}
	index := rand.N(chunk.CountBlocks(int(receipt.Size)))
	if holder.ID == s.Endpoint.Self.ID && s.Store != nil {
		holder.Status = Verified
		if _, err := s.Store.ReadBlocks(receipt.Key, index, 1, nil); err != nil {
			holder.Status = Missing
		}
		return holder
	}
	if s.isRecentlyUnreachable(holder.ID) {
		return holder
	}
	proofCtx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	holder.route, _ = s.tryRoutes(proofCtx, holder.ID, wire.Contact{}, true, func(route wire.Contact) bool {
		status := s.requestProof(proofCtx, route, receipt, index)
		if status == Unreachable || status == Busy && !s.isHolderAlive(proofCtx, route) {
			return false
		}
		holder.Status = status
		// Any relayed answer but a proof may be the relay's own, so other relays are asked too.
		return status == Verified || route.Via == nil
	})
	if holder.Status == Unreachable && ctx.Err() == nil {
		s.recordUnreachable(holder.ID)
	}
	return holder
}

// isRecentlyUnreachable saves each of a silent holder's chunks from waiting for it again.
func (s *Service) isRecentlyUnreachable(id identity.NodeID) bool {
	known, _ := s.Endpoint.Table.Find(id)
	s.mu.Lock()
	defer s.mu.Unlock()
	failedAt := s.unreachableAt[id]
	return time.Since(failedAt) < unreachableLifetime && !known.HeardAt.After(failedAt)
}

func (s *Service) recordUnreachable(id identity.NodeID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.unreachableAt, func(_ identity.NodeID, failedAt time.Time) bool { return time.Since(failedAt) > unreachableLifetime })
	s.unreachableAt[id] = time.Now()
}

func (s *Service) requestProof(ctx context.Context, route wire.Contact, receipt identity.Receipt, index int) HolderStatus {
	request := &wire.Get{Key: receipt.Key, FirstBlock: uint16(index), BlockCount: 1, Hashes: true}
	blockBytes, hashBytes := request.GetBodyLayout(int(receipt.Size))
	for startTime := time.Now(); ; {
		response, err := s.Endpoint.CallWithBody(ctx, route, wire.Encode(request), &wire.Data{}, blockBytes+hashBytes)
		if delay, isBusy := rpc.GetRetryAfter(err); isBusy {
			if time.Since(startTime)+delay > maxBusyWait || !rpc.Sleep(ctx, delay) {
				return Busy
			}
			continue
		}
		if err != nil && response.Type != wire.TypePeers {
			return Unreachable
		}
		if err != nil || len(response.Body) != blockBytes+hashBytes {
			return Missing
		}
		var hashes []byte
		if hashBytes > 0 {
			hashes = response.Body[blockBytes:]
		}
		if (hashes == nil || chunk.VerifyHashes(receipt.Key, hashes)) && chunk.VerifyBlock(receipt.Key, hashes, index, response.Body[:blockBytes]) {
			return Verified
		}
		return Missing
	}
}
