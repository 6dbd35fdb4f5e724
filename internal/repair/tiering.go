package repair

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/upload"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	tieringInterval = 30 * time.Second
	// A pass ends after maxEvictionMisses samples in a row that have not made room.
	maxEvictionMisses = 16
	// maxSampledKeys bounds the small chunks that one sample passes over.
	maxSampledKeys = 1024
)

// tiering makes the space of fast nodes follow demand. A fast node keeps room for new chunks by passing its least
// recently used replicas to slow nodes, and a slow node passes its popular ones to fast nodes. One goroutine owns it.
type tiering struct {
	*replicaMover
	demand *placement.DemandTracker
	// cursor precedes the next sample.
	cursor store.Location
}

// RunTiering moves replicas between fast and slow nodes until ctx ends.
func (s *Service) RunTiering(ctx context.Context, demand *placement.DemandTracker) {
	(&tiering{replicaMover: s.mover, demand: demand}).runPasses(ctx)
}

func (t *tiering) runPasses(ctx context.Context) {
	for t.random.sleepWithJitter(ctx, tieringInterval) {
		popular, self := t.demand.TakePopular(), getOwnContact(t.endpoint.Self)
		hasWork := len(popular) > 0 || t.getFreeRatio() < placement.EvictionStartRatio
		if !hasWork || !t.mayMoveReplicas() || self.Via != nil {
			continue
		}
		if !placement.IsFastNode(self, t.endpoint.Table.FindClosest(routing.Query{Target: self.ID, Count: placement.SearchWidth})) {
			t.promoteReplicas(ctx, popular)
		} else if t.getFreeRatio() < placement.EvictionStartRatio {
			t.evictReplicas(ctx)
		}
	}
}

func (t *tiering) getFreeRatio() float64 {
	return 1 - float64(t.store.GetUsage().UsedBytes)/float64(max(t.store.GetUploadLimit(), 1))
}

func (t *tiering) promoteReplicas(ctx context.Context, popular map[chunk.Key]struct{}) {
	for key := range popular {
		if job, input, isMovable := t.describeMove(key, placement.HighDemand); isMovable && t.mayMoveReplicas() && placement.ShouldPromote(input) {
			_ = t.moveReplica(ctx, job) // Further reads cause another attempt.
		}
	}
}

func (t *tiering) evictReplicas(ctx context.Context) {
	shouldEvict := func() bool { return t.getFreeRatio() < placement.EvictionEndRatio && t.mayMoveReplicas() }
	for missCount := 0; missCount < maxEvictionMisses && shouldEvict() && ctx.Err() == nil; {
		job, isFound := t.chooseEviction()
		switch {
		case !isFound:
			missCount++
		case t.moveReplica(ctx, job) == nil:
			missCount = 0
		default:
			missCount += maxEvictionMisses / maxMoveFailures
		}
	}
}

// chooseEviction returns the least recently used replica of a sample that can move. The more recent half of it stays.
func (t *tiering) chooseEviction() (job upload.Job, isFound bool) {
	sample := t.appendSample(nil)
	if len(sample) < placement.EvictionSampleSize && t.cursor == (store.Location{}) {
		sample = t.appendSample(sample)
	}
	slices.SortFunc(sample, func(a, b chunk.Key) int { return cmp.Compare(t.demand.GetLastUse(a), t.demand.GetLastUse(b)) })
	for _, key := range sample[:(len(sample)+1)/2] {
		if job, input, isMovable := t.describeMove(key, placement.LowDemand); isMovable {
			if _, shouldEvict := placement.PlanEviction(input, t.getFreeRatio()); shouldEvict {
				return job, true
			}
		}
	}
	return job, false
}

// appendSample completes sample with the next large chunks on the disk. At its end, it resets the cursor.
func (t *tiering) appendSample(sample []chunk.Key) []chunk.Key {
	visitedCount := 0
	for location := range t.store.IterateLocations(t.cursor) {
		if size, _ := t.store.GetSize(location.Key); size >= placement.MinLargeChunkSize {
			sample = append(sample, location.Key)
		}
		visitedCount++
		if len(sample) == placement.EvictionSampleSize || visitedCount == maxSampledKeys {
			t.cursor = location
			return sample
		}
	}
	t.cursor = store.Location{}
	return sample
}

// describeMove returns the handoff of a replica, and the planner's input for it. While a co-holder is
// absent the replica is not movable, because its handoff would replace that one too.
func (t *tiering) describeMove(key chunk.Key, demand placement.Demand) (job upload.Job, input placement.Input, isMovable bool) {
	size, isStored := t.store.GetSize(key)
	coholders, isKnown := t.assessor.listPresentCoholders(key)
	if !isStored || !isKnown || len(coholders) < placement.ReplicaCount-1 {
		return job, input, false
	}
	job = t.assessor.newMoveJob(key, size, coholders, demand)
	input = t.finder.Map.BuildInput(key, size)
	input.Goal = job.Goal
	input.Holders = t.assessor.listHoldersWithoutSelf(coholders)
	return job, input, true
}

// listHoldersWithoutSelf returns the holders of a chunk after this node's handoff.
func (r *assessor) listHoldersWithoutSelf(coholders []wire.Contact) []placement.Holder {
	holders := []placement.Holder{{Contact: getOwnContact(r.endpoint.Self), State: placement.Absent}}
	for _, coholder := range coholders {
		// The route of a probe may lack the node's rate and weight.
		if known, isKnown := r.endpoint.Table.Find(coholder.ID); isKnown && coholder.Via == nil {
			coholder = known.Contact
		}
		holders = append(holders, placement.Holder{Contact: coholder, State: placement.Verified})
	}
	return holders
}
