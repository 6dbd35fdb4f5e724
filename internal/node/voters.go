package node

import (
	"context"
	"fmt"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/membership"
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
		inventory := keyInventory{store: n.store, providers: n.providers, isNetworkOpen: n.config.Network.Open}
		config.Storage = &voter.StorageConfig{
			FS: n.config.FS, Path: n.config.getDataPath(voter.FileName), FoundingPermit: n.takeFoundingPermit(),
			IsFounder: n.config.Founder, IsNewDirectory: n.store.IsNew(), ExpiryTimeout: n.config.VoterExpiry,
			WasRolledBack: n.providers.HasLegacyChanges(n.config.getDataPath(ProvidersFileName)), CheckpointDirectory: n.config.CheckpointDirectory,
			GetRole: n.getVoterRole, HasData: inventory.hasData, ListPositions: inventory.listKeyPositions,
		}
		n.addProblemSource(func() []Problem { return listVoterProblems(n.voters) })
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
	case n.repair.IsLeaving():
		return voter.RoleDraining
	case record.Address.IsValid():
		return voter.RoleEligible
	}
	return voter.RoleUndetermined
}

func listVoterProblems(voters *voter.Service) (problems []Problem) {
	for _, problem := range voters.ListProblems() {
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
