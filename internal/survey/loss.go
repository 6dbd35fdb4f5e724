package survey

import (
	"context"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// minKeeperCount tables that should have a chunk's records have to answer before their lack of any is evidence.
	minKeeperCount = 3
	keeperTimeout  = 5 * time.Second
)

// LossCheck distinguishes a chunk whose replicas are gone from one whose holders are offline.
type LossCheck struct {
	Endpoint *rpc.Endpoint
	Finder   *lookup.Finder
	// FindMark fails unless the voters can say whether a key was saved.
	FindMark func(context.Context, chunk.Key) (isMarked bool, err error)
}

// ConfirmLoss returns the values of health.IsLost and health.IsUnsaved. Any doubt makes them false.
func (c LossCheck) ConfirmLoss(ctx context.Context, health repair.Health) (isLost, isUnsaved bool) {
	if health.CountHolders(repair.Verified, repair.Unverified, repair.Busy) > 0 || health.HasDenylistedReplica {
		return false, false
	}
	neighborhood, err := c.Finder.FindClosest(ctx, identity.NodeID(health.Key), routing.NeighborhoodSize)
	if err != nil {
		return false, false
	}
	answers := make([]wire.DescribeNode, len(neighborhood.Closest))
	runConcurrently(ctx, keeperTimeout, len(answers), func(ctx context.Context, index int) {
		_ = c.Endpoint.Call(ctx, neighborhood.Closest[index], &wire.DescribeNode{Chunk: &health.Key}, &answers[index]) // Silence is no evidence.
	})
	if !isLossEvident(health, answers) {
		return false, false
	}
	if len(health.Holders) > 0 {
		return true, false
	}
	// Only the voters distinguish a chunk whose records are withdrawn from a mistyped key.
	ctx, cancel := context.WithTimeout(ctx, keeperTimeout)
	defer cancel()
	isMarked, err := c.FindMark(ctx, health.Key)
	return err == nil, err == nil && !isMarked
}

// isLossEvident reports whether enough keepers have answered, and each unreachable holder has departed according to one.
func isLossEvident(health repair.Health, answers []wire.DescribeNode) bool {
	keeperCount, departed := 0, make(map[identity.NodeID]bool)
	for _, answer := range answers {
		if answer.IsKeeper {
			keeperCount++
		}
		for _, holder := range answer.DepartedHolders {
			departed[holder.ID()] = true
		}
	}
	mayReturn := func(holder repair.Holder) bool { return holder.Status == repair.Unreachable && !departed[holder.ID] }
	return keeperCount >= minKeeperCount && !slices.ContainsFunc(health.Holders, mayReturn)
}
