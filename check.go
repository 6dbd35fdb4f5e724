package lumen

import (
	"cmp"
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/repair"
)

// A check costs a lookup and a block from every holder, and mostly waits for the silent ones. A
// repair also copies the chunk.
const maxConcurrentChecks, maxConcurrentRepairs = 64, 16

// CheckOptions configures [Client.Check].
type CheckOptions struct {
	// Repair asks holders to copy each chunk that is short or concentrated. It needs no publisher key.
	Repair bool
	// OnChunk, if set, receives each chunk's final state. Calls do not overlap.
	OnChunk func(ChunkHealth)
}

// ChunkHealth is the state of one chunk's replicas.
type ChunkHealth struct {
	Key ChunkKey
	// LiveReplicas is the number of holders that proved that they have the chunk.
	LiveReplicas int
	Holders      []Holder
	// IsConcentrated means that the chunk has enough live replicas, but on fewer than 3 hosts or
	// subnets, although the network has more.
	IsConcentrated bool
	// IsRepaired means that the chunk was short or concentrated before this check, and no longer is.
	IsRepaired bool
	// Err says why the chunk could not be repaired.
	Err error
}

// IsShort reports whether fewer than [ReplicaCount] holders proved that they have the chunk.
func (h ChunkHealth) IsShort() bool { return h.LiveReplicas < ReplicaCount }

// Holder is a node that has signed for a chunk.
type Holder struct {
	// NodeID is in hexadecimal.
	NodeID string `json:"node_id"`
	// Status is "verified", "busy", "unreachable", "damaged" or "missing".
	Status string `json:"status"`
}

// CheckResult summarizes a check.
type CheckResult struct {
	ChunkCount int `json:"chunk_count"`
	// ShortCount is the number of chunks with fewer than ReplicaCount live replicas, and
	// UnavailableCount the number of those that have none.
	ShortCount       int `json:"short_count"`
	UnavailableCount int `json:"unavailable_count"`
	RepairedCount    int `json:"repaired_count"`
	// ConcentratedCount is the number of chunks for which [ChunkHealth.IsConcentrated] is true.
	ConcentratedCount int `json:"concentrated_count"`
	// MinLiveReplicas is the lowest count of any chunk.
	MinLiveReplicas int `json:"min_live_replicas"`
}

// Check has every holder of every chunk of cid, manifests included, return a random block, which
// must match the chunk's key. Chunks that are short are counted in the result, and are no error.
// A manifest that cannot be fetched is one, because the chunks below it are unknown, and so is
// a chunk that cannot be checked, as when the local node stops.
func (c *Client) Check(ctx context.Context, cid CID, options CheckOptions) (CheckResult, error) {
	// Stat distinguishes content that does not exist from content without replicas.
	if _, err := c.resolver.Stat(ctx, cid, ""); err != nil {
		return CheckResult{}, err
	}
	var mutex sync.Mutex
	var result CheckResult
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(maxConcurrentChecks)
	if options.Repair {
		checks.SetLimit(maxConcurrentRepairs)
	}
	err := c.resolver.WalkChunks(ctx, cid, func(link manifest.Link) error {
		checks.Go(func() error {
			health, err := c.checkChunk(ctx, link.CID.Key, options.Repair)
			if err != nil {
				return cmp.Or(context.Cause(ctx), err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			result.add(health)
			if options.OnChunk != nil {
				options.OnChunk(health)
			}
			return nil
		})
		return context.Cause(ctx)
	})
	return result, cmp.Or(checks.Wait(), err)
}

// checkChunk fails if the chunk's health is unknown.
func (c *Client) checkChunk(ctx context.Context, key ChunkKey, repairs bool) (ChunkHealth, error) {
	check := c.backend.CheckChunk
	if repairs {
		check = c.backend.RepairChunk
	}
	state, firstErr := check(ctx, key)
	if firstErr != nil {
		// This gives the state after a failed repair, and keeps one failed lookup from ending a long check.
		var err error
		if state, err = c.backend.CheckChunk(ctx, key); err != nil {
			return ChunkHealth{}, err
		}
	}
	health := ChunkHealth{
		Key: key, LiveReplicas: state.CountHolders(repair.Verified),
		IsConcentrated: state.IsConcentrated, IsRepaired: state.WasShort && state.IsHealthy(),
	}
	if repairs && !state.IsHealthy() {
		health.Err = firstErr
	}
	for _, holder := range state.Holders {
		health.Holders = append(health.Holders, Holder{NodeID: holder.ID.String(), Status: string(holder.Status)})
	}
	return health, nil
}

func (r *CheckResult) add(health ChunkHealth) {
	r.ChunkCount++
	if r.ChunkCount == 1 || health.LiveReplicas < r.MinLiveReplicas {
		r.MinLiveReplicas = health.LiveReplicas
	}
	if health.IsShort() {
		r.ShortCount++
	}
	if health.LiveReplicas == 0 {
		r.UnavailableCount++
	}
	if health.IsConcentrated {
		r.ConcentratedCount++
	}
	if health.IsRepaired {
		r.RepairedCount++
	}
}
