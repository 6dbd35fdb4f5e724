package node

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/membership"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/voter"
)

// voterServices decide not-found.
type voterServices struct {
	voters *voter.Service
}

func (n *Node) createVoters() {
	config := voter.Config{
		Endpoint: n.endpoint, Finder: n.finder, Network: n.config.Network, Authorizer: n.authorizer,
		// Boot IDs and nonces must differ between two starts with the same Config.Seed.
		Random: n.config.newRandom(fmt.Sprint("voters", n.config.Now().UnixNano())), Logger: n.config.Logger,
		Statements: n.newStatementRules(), MergeRevocations: n.revocationExchange.mergePeerRevocations,
	}
	if n.store != nil {
		config.Storage = &voter.StorageConfig{
			FS: n.config.FS, Path: n.config.getDataPath(voter.FileName), FoundingPermit: n.takeFoundingPermit(),
			IsFounder: n.config.Founder, IsNewDirectory: n.store.IsNew(), ExpiryTimeout: n.config.VoterExpiry,
			WasRolledBack: n.providers.HasLegacyChanges(n.config.getDataPath(ProvidersFileName)), CheckpointDirectory: n.config.CheckpointDirectory,
			GetRole: n.getVoterRole, HasData: n.hasData, ListPositions: n.listKeyPositions,
		}
		n.addProblemSource(n.listVoterProblems)
	}
	n.voters = voter.New(config)
	n.addWorker(n.voters.Run)
}

func (n *Node) getVoterRole() voter.Role {
	record, _ := n.endpoint.Self.GetRecord()
	switch {
	case n.endpoint.Self.HasDuplicate():
		return voter.RoleDuplicate
	case n.membership.GetReachability() == membership.ReachabilityNAT:
		return voter.RoleIneligible
	case n.isDrained():
		return voter.RoleDraining
	case record.Address.IsValid():
		return voter.RoleEligible
	}
	return voter.RoleUndetermined
}

func (n *Node) hasData() bool {
	isLoading := n.store.GetIndexError() != nil || !n.providers.IsLoaded()
	return isLoading || n.store.GetUsage().ChunkCount > 0 || n.providers.CountRecords() > 0
}

// listKeyPositions returns the positions of the node's chunks and provider records that query selects.
func (n *Node) listKeyPositions(query voter.InventoryQuery) (positions []uint64, err error) {
	if err := n.store.GetIndexError(); err != nil {
		return nil, err
	}
	remaining, limit := keyspace.Range{First: query.Start, Last: math.MaxUint64}, query.Limit
	acceptsAnyRecord := !query.OmitsUnauthorized || n.config.Network.Open
	err = n.providers.Scan(keyspace.Set{remaining}, func(entry *provider.IndexEntry) bool {
		isCredible := acceptsAnyRecord || entry.Publisher != identity.PublicKey{} || len(entry.Holders) >= placement.ReplicaCount
		if len(entry.Holders) > 0 && isCredible {
			positions = append(positions, keyspace.GetPosition(entry.Key))
		}
		return len(positions) < limit
	})
	for _, key := range n.store.ListKeys(remaining.GetFirstKey(), limit) {
		positions = append(positions, keyspace.GetPosition(key))
	}
	slices.Sort(positions)
	return positions[:min(limit, len(positions))], err
}

func (n *Node) listVoterProblems() (problems []Problem) {
	for _, problem := range n.voters.ListProblems() {
		problems = append(problems, Problem{Code: "voters_" + problem.Condition.String(), Message: problem.Message})
	}
	return problems
}

// findMark returns false, without an error, only if key was never saved.
func (n *Node) findMark(ctx context.Context, key chunk.Key) (isMarked bool, err error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	return n.voters.FindMark(ctx, key)
}

// confirmAbsence reports whether key, of which a settled lookup has found no receipt, was never saved.
func (n *Node) confirmAbsence(ctx context.Context, key chunk.Key) bool {
	isMarked, err := n.findMark(ctx, key)
	return err == nil && !isMarked
}

// leaveSeats returns once other voters have this node's marks, and know that it has left.
func (n *Node) leaveSeats(ctx context.Context) error {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	return n.voters.LeaveSeats(ctx)
}

// RepairNetwork restores writes and not-found after an upgrade, or after too many voters are lost.
// The node has to be a client.
func (n *Node) RepairNetwork(ctx context.Context, options voter.RepairOptions) (voter.RepairReport, error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	// The revocations decide which epochs are valid.
	neighborhood, err := n.finder.RetryClosest(ctx, n.endpoint.Self.ID, routing.NeighborhoodSize)
	if err != nil {
		return voter.RepairReport{}, fmt.Errorf("list the nodes: %w", err)
	}
	n.revocationExchange.exchangeRevocations(ctx, neighborhood.Closest)
	return n.voters.Repair(ctx, options)
}
