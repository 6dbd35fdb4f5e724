package density

import (
	"runtime"
	"slices"
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// preloadOverhead is the disk space of a preloaded file over its size: 5 replicas, and a tenth for parity.
	preloadOverhead = 5.5
	// maxAttemptFactor times the missing chunks are offered before the fill gives up on a network that refuses them.
	maxAttemptFactor = 4
)

// volume plans chunks of the largest size, one after another, on disks that fill up.
type volume struct {
	*archive
	// freeSlots is the number of further chunks that each node takes. isFull has those with none.
	freeSlots   map[identity.NodeID]int
	isFull      map[identity.NodeID]bool
	uplinkRates map[identity.NodeID]int64
	// goalCount chunks, with the preloaded files, use Density.FillRatio of the space.
	goalCount int
}

func newVolume(a *archive, t *trace.Trace) *volume {
	v := &volume{archive: a, freeSlots: map[identity.NodeID]int{}, isFull: map[identity.NodeID]bool{}, uplinkRates: map[identity.NodeID]int64{}}
	footprint, goalBytes := chunkfile.GetFootprint(chunk.MaxSize), 0.0
	for _, spec := range listFounders(t) {
		id := trace.DeriveNodeKey(a.seed, spec.ID).Public().ID()
		space := node.ComputeUploadSpace(int64(spec.Quota), spec.ProviderLimit)
		v.freeSlots[id] = int(space.UploadBytes / footprint)
		v.isFull[id] = v.freeSlots[id] == 0
		v.uplinkRates[id] = int64(spec.Link.Uplink / 8)
		goalBytes += t.Header.Density.FillRatio * float64(space.ChunkBytes)
	}
	for _, file := range t.Files {
		if file.Preloaded {
			goalBytes -= preloadOverhead * float64(file.Size)
		}
	}
	v.goalCount = max(int(goalBytes)/int(placement.ReplicaCount*footprint), 0)
	return v
}

// placeChunks returns goalCount chunks, or fewer if the planner finds no room for them.
func (v *volume) placeChunks() (placed []placedChunk) {
	for index := 0; len(placed) < v.goalCount && index < maxAttemptFactor*v.goalCount; {
		for _, key := range v.computeKeys(index, v.goalCount-len(placed)) {
			if holders := v.reserveHolders(key); holders != nil {
				placed = append(placed, placedChunk{key: key, index: index, size: chunk.MaxSize, holders: holders, owners: v.findOwners(key)})
			}
			index++
		}
	}
	return placed
}

func (v *volume) computeKeys(firstIndex, count int) []chunk.Key {
	keys, workerCount := make([]chunk.Key, count), runtime.GOMAXPROCS(0)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			data := make([]byte, chunk.MaxSize)
			for offset := worker; offset < count; offset += workerCount {
				copy(data, MakeChunk(v.seed, firstIndex+offset))
				keys[offset] = chunk.Sum(data)
			}
		})
	}
	workers.Wait()
	return keys
}

// reserveHolders widens its search as a writer does. It returns nil for a chunk that would be refused.
func (v *volume) reserveHolders(key chunk.Key) []wire.Contact {
	reachable := v.findContacts(v.reachable, key, placement.SearchWidth)
	for width := routing.NeighborhoodSize; width <= placement.SearchWidth; width *= 2 {
		searchedCount := min(width, len(reachable))
		attached := v.findContacts(v.behindNAT, key, natChoiceCount*width/routing.NeighborhoodSize)
		choiceCount := min(len(attached), natChoiceCount)
		plan := placement.PlanCopies(placement.Input{
			Key: key, Size: chunk.MaxSize, Goal: placement.Goal{Count: placement.ReplicaCount}, Full: v.isFull,
			Reachable: reachable[:searchedCount], Farther: reachable[searchedCount:],
			Attached: append(placement.RankAttached(key, chunk.MaxSize, attached[:choiceCount], placement.Group{}), attached[choiceCount:]...),
		})
		targets := slices.DeleteFunc(plan.Targets, func(target wire.Contact) bool { return v.isFull[target.ID] })
		if len(targets) < placement.ReplicaCount {
			continue
		}
		holders := slices.Clone(targets[:placement.ReplicaCount])
		for _, holder := range holders {
			v.freeSlots[holder.ID]--
			v.isFull[holder.ID] = v.freeSlots[holder.ID] == 0
		}
		return holders
	}
	return nil
}

// findContacts returns the closest nodes of table, with the uplinks that they would have measured.
func (v *volume) findContacts(table *routing.Table, key chunk.Key, count int) []wire.Contact {
	contacts := table.FindClosest(routing.Query{Target: identity.NodeID(key), Count: count})
	for index := range contacts {
		contacts[index].UplinkRate = uint32(v.uplinkRates[contacts[index].ID])
	}
	return contacts
}
