package lumen

import (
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
	// Repair asks holders to copy each chunk that is short. It needs no publisher key.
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
	// IsRepaired means that the chunk was short before this check, and no longer is.
	IsRepaired bool
	// Err says why the chunk could not be checked or repaired.
	Err error
}

// IsShort reports whether fewer than [ReplicaCount] holders proved that they have the chunk.
func (h ChunkHealth) IsShort() bool { return h.LiveReplicas < ReplicaCount }

// Holder is a node that has signed for a chunk.
type Holder struct {
	// NodeID is in hexadecimal.
	NodeID string `json:"node_id"`
	// Status is "verified", "busy", "unreachable" or "missing".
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
	// MinLiveReplicas is the lowest count of any chunk.
	MinLiveReplicas int `json:"min_live_replicas"`
}

// Check has every holder of every chunk of cid, manifests included, return a random block, which
// must match the chunk's key. Chunks that are short are counted in the result, and are no error.
// A manifest that cannot be fetched is one, because the chunks below it are unknown.
func (c *Client) Check(ctx context.Context, cid CID, options CheckOptions) (CheckResult, error) {
	// Stat distinguishes content that does not exist from content without replicas.
	if _, err := c.resolver.Stat(ctx, cid, ""); err != nil {
		return CheckResult{}, err
	}
	var mutex sync.Mutex
	var result CheckResult
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentChecks)
	if options.Repair {
		checks.SetLimit(maxConcurrentRepairs)
	}
	err := c.resolver.WalkChunks(ctx, cid, func(link manifest.Link) error {
		checks.Go(func() error {
			health := c.checkChunk(ctx, link.CID.Key, options.Repair)
			if ctx.Err() != nil {
				return context.Cause(ctx)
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
	if checkErr := checks.Wait(); err == nil {
		err = checkErr
	}
	return result, err
}

func (c *Client) checkChunk(ctx context.Context, key ChunkKey, repairs bool) ChunkHealth {
	check := c.backend.CheckChunk
	if repairs {
		check = c.backend.RepairChunk
	}
	state, err := check(ctx, key)
	if err != nil && repairs {
		state, _ = c.backend.CheckChunk(ctx, key) // err already says what is wrong.
	}
	health := ChunkHealth{Key: key, LiveReplicas: state.CountHolders(repair.Verified), IsRepaired: state.WasShort && state.IsHealthy(), Err: err}
	for _, holder := range state.Holders {
		health.Holders = append(health.Holders, Holder{NodeID: holder.ID.String(), Status: string(holder.Status)})
	}
	return health
}

func (r *CheckResult) add(health ChunkHealth) {
	if r.ChunkCount++; r.ChunkCount == 1 || health.LiveReplicas < r.MinLiveReplicas {
		r.MinLiveReplicas = health.LiveReplicas
	}
	if health.IsShort() {
		r.ShortCount++
	}
	if health.LiveReplicas == 0 {
		r.UnavailableCount++
	}
	if health.IsRepaired {
		r.RepairedCount++
	}
}
