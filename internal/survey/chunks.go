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
	// ChunkSampleSize is the number of chunks of a sample.
	ChunkSampleSize = 200
	checkTimeout    = 35 * time.Second
)

// SampledChunk is the state of one chunk of a sample. The zero value is one whose check did not finish.
type SampledChunk struct {
	IsChecked, IsLost bool
	// ReplicaCount is LiveCount plus the unverified replicas.
	LiveCount, ReplicaCount int
}

// NewSampledChunk summarizes a finished check.
func NewSampledChunk(health repair.Health) SampledChunk {
	return SampledChunk{
		IsChecked: true, IsLost: health.IsLost,
		LiveCount: health.CountHolders(repair.Verified), ReplicaCount: health.CountHolders(repair.Verified, repair.Unverified),
	}
}

// CatalogSample has chunks of EntryCount catalog entries. Unlike provider records, those outlive their replicas.
type CatalogSample struct {
	EntryCount int
	Chunks     []SampledChunk
	LostFiles  []LostFile
}

// recordedChunk is a chunk of the sample of provider records.
type recordedChunk struct {
	SampledChunk
	size      int
	publisher Publisher
}

// selectKeys draws from provider tables, which also have parity and the content that is in no catalog entry.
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
	return keys[:min(len(keys), ChunkSampleSize)]
}

func (s *Survey) checkChunks(ctx context.Context, keys []chunk.Key) []recordedChunk {
	chunks := make([]recordedChunk, len(keys))
	runConcurrently(ctx, checkTimeout, len(keys), func(ctx context.Context, index int) { chunks[index] = s.examineChunk(ctx, keys[index]) })
	return chunks
}

func (s *Survey) examineChunk(ctx context.Context, key chunk.Key) recordedChunk {
	health, err := s.CheckChunk(ctx, key)
	if err != nil || ctx.Err() != nil {
		return recordedChunk{}
	}
	sampled := recordedChunk{SampledChunk: NewSampledChunk(health), size: health.Size}
	if sampled.ReplicaCount == 0 {
		return sampled
	}
	// On a failure, the publisher stays unknown.
	if authorization, _ := s.FetchAuthorization(ctx, key, health.Size); authorization.GetPublisher() != (identity.PublicKey{}) {
		sampled.publisher = Publisher{Name: authorization.GetPublisherName(), PublicKey: authorization.GetPublisher().String()}
	}
	return sampled
}

// SetCatalogSample replaces the counts of replicas with those of sample, unless that has no chunk.
func (r *Report) SetCatalogSample(sample CatalogSample, listingErr error) {
	if listingErr != nil {
		r.CatalogError = listingErr.Error()
	}
	if len(sample.Chunks) == 0 {
		return
	}
	r.SampledEntryCount = sample.EntryCount
	r.resetReplicaCounts()
	r.LostFiles = append(r.LostFiles, sample.LostFiles...)
	for _, sampled := range sample.Chunks {
		r.countReplicas(sampled)
	}
}

func (r *Report) resetReplicaCounts() {
	r.ChunksByLiveReplicas = make(map[int]int)
	r.UnverifiedChunksByReplicas = make(map[int]int)
	r.UncheckedChunkCount = 0
	r.LostChunkCount = 0
	r.LostFiles = []LostFile{}
}

func (r *Report) countReplicas(sampled SampledChunk) {
	switch {
	case !sampled.IsChecked:
		r.UncheckedChunkCount++
	case sampled.LiveCount < min(sampled.ReplicaCount, placement.ReplicaCount):
		r.UnverifiedChunksByReplicas[sampled.ReplicaCount]++
	default:
		r.ChunksByLiveReplicas[sampled.LiveCount]++
	}
	if sampled.IsLost {
		r.LostChunkCount++
	}
}

func (r *Report) addChunks(chunks []recordedChunk) {
	r.resetReplicaCounts()
	bytesByPublisher := make(map[Publisher]float64)
	var totalBytes float64
	for _, sampled := range chunks {
		r.countReplicas(sampled.SampledChunk)
		if byteCount := float64(sampled.size) * float64(sampled.ReplicaCount); byteCount > 0 {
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
