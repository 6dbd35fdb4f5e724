package density

import (
	"runtime"
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/placement/placementtest"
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
	network *placementtest.Network
	// goalCount chunks, with the preloaded files, use Density.FillRatio of the space.
	goalCount int
}

func newVolume(a *archive, t *trace.Trace) *volume {
	var nodes []*placementtest.Node
	footprint, goalBytes := chunkfile.GetFootprint(chunk.MaxSize), 0.0
	for _, spec := range listFounders(t) {
		space := node.ComputeUploadSpace(int64(spec.Quota), spec.ProviderLimit)
		nodes = append(nodes, &placementtest.Node{
			Record: a.records[trace.DeriveNodeKey(a.seed, spec.ID).Public().ID()], IsBehindNAT: spec.NAT.Type != "",
			SlotCount: int(min(space.UploadBytes, space.ChunkBytes-footprint) / footprint), // A store keeps room for one urgent repair.
		})
		goalBytes += t.Header.Density.FillRatio * float64(space.ChunkBytes)
	}
	v := &volume{archive: a, network: placementtest.NewNetwork(nodes)}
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
	var uploaded []*placementtest.Chunk
	for index := 0; len(placed) < v.goalCount && index < maxAttemptFactor*v.goalCount; {
		for _, key := range v.computeKeys(index, v.goalCount-len(placed)) {
			if c := v.network.Upload(key); c != nil {
				v.network.EvictReplicas(c)
				uploaded = append(uploaded, c)
				placed = append(placed, placedChunk{key: key, index: index, size: chunk.MaxSize, owners: v.findOwners(key)})
			}
			index++
		}
	}
	for rank, c := range uploaded {
		for _, holder := range c.Holders {
			placed[rank].holders = append(placed[rank].holders, wire.NewContact(holder.Record))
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
