package survey

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/repair"
)

const (
	chunkSampleSize = 200
	checkTimeout    = 35 * time.Second
)

type sampledChunk struct {
	isChecked       bool
	size, liveCount int
	// replicaCount is liveCount plus the unverified replicas.
	replicaCount int
	publisher    Publisher
}

// selectKeys draws from provider tables. A sample of replicas would favor the chunks that have many,
// and miss those that have none.
func (s *Survey) selectKeys(nodes []sampledNode) (keys []chunk.Key) {
	for _, node := range nodes {
		if node.description == nil {
			continue
		}
		for _, key := range node.description.Keys {
			if !slices.Contains(keys, key) {
				keys = append(keys, key)
			}
		}
	}
	s.Random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys[:min(len(keys), chunkSampleSize)]
}

func (s *Survey) checkChunks(ctx context.Context, keys []chunk.Key) []sampledChunk {
	chunks := make([]sampledChunk, len(keys))
	runConcurrently(ctx, checkTimeout, len(keys), func(ctx context.Context, index int) { chunks[index] = s.examineChunk(ctx, keys[index]) })
	return chunks
}

func (s *Survey) examineChunk(ctx context.Context, key chunk.Key) sampledChunk {
	health, err := s.CheckChunk(ctx, key)
	if err != nil || ctx.Err() != nil {
		return sampledChunk{}
	}
	sampled := sampledChunk{
		isChecked: true, size: health.Size, liveCount: health.CountHolders(repair.Verified), replicaCount: health.CountHolders(repair.Verified, repair.Unverified),
	}
	if sampled.replicaCount == 0 {
		return sampled
	}
	// On a failure, the publisher stays unknown.
	if authorization, _ := s.FetchAuthorization(ctx, key, health.Size); authorization.GetPublisher() != (identity.PublicKey{}) {
		sampled.publisher = Publisher{Name: authorization.GetPublisherName(), PublicKey: authorization.GetPublisher().String()}
	}
	return sampled
}

func (r *Report) addChunks(chunks []sampledChunk) {
	r.ChunksByLiveReplicas, r.UnverifiedChunksByReplicas = make(map[int]int), make(map[int]int)
	bytesByPublisher := make(map[Publisher]float64)
	var totalBytes float64
	for _, sampled := range chunks {
		if !sampled.isChecked {
			r.UncheckedChunkCount++
			continue
		}
		if sampled.liveCount < min(sampled.replicaCount, placement.ReplicaCount) {
			r.UnverifiedChunksByReplicas[sampled.replicaCount]++
		} else {
			r.ChunksByLiveReplicas[sampled.liveCount]++
		}
		if byteCount := float64(sampled.size) * float64(sampled.replicaCount); byteCount > 0 {
			bytesByPublisher[sampled.publisher] += byteCount
			totalBytes += byteCount
		}
	}
	r.Publishers = []Publisher{}
	for publisher, byteCount := range bytesByPublisher {
		publisher.UsedBytes = int64(float64(r.UsedBytes) * byteCount / totalBytes)
		r.Publishers = append(r.Publishers, publisher)
	}
	slices.SortFunc(r.Publishers, func(a, b Publisher) int {
		return cmp.Or(cmp.Compare(b.UsedBytes, a.UsedBytes), cmp.Compare(a.PublicKey, b.PublicKey))
	})
}
