// Package survey estimates the state of a whole network from a sample whose size does not depend on
// the network's. docs/monitoring.md describes the method.
package survey

import (
	"context"
	"math/rand/v2"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/rpc"
)

// Report describes a network. Counts of nodes and bytes are scaled up from the sample.
type Report struct {
	// SampledFraction is the share of the nodes that was examined. With 1, node counts are exact.
	SampledFraction float64     `json:"sampled_fraction"`
	Nodes           []NodeGroup `json:"nodes"`
	// OutdatedNodeCount is the part of Nodes that other nodes only read from.
	OutdatedNodeCount int `json:"outdated_node_count"`
	// UsedBytes and FreeBytes are disk space for replicas. A node that reports none counts as average.
	UsedBytes int64 `json:"used_bytes"`
	FreeBytes int64 `json:"free_bytes"`
	// CapacityBytes is the most content that FreeBytes can take, with each replica on another node.
	CapacityBytes int64 `json:"capacity_bytes"`
	// SampledEntryCount catalog entries supplied the sampled chunks. With 0 they come from provider records, which omit
	// destroyed chunks: the catalog is empty, or CatalogError says why it could not be listed.
	SampledEntryCount int    `json:"sampled_entry_count"`
	CatalogError      string `json:"catalog_error,omitempty"`
	// ChunksByLiveReplicas counts the sampled chunks by how many holders proved that they have them.
	ChunksByLiveReplicas map[int]int `json:"chunks_by_live_replicas"`
	// UnverifiedChunksByReplicas counts instead those with fewer than 5 such holders, and further ones of an earlier
	// release, whose replicas a sample cannot verify. Its keys are the sum of both, which is an upper bound.
	UnverifiedChunksByReplicas map[int]int `json:"unverified_chunks_by_replicas"`
	// LostChunkCount is the part of ChunksByLiveReplicas[0] of which no replica is left. The holders of the others are offline.
	LostChunkCount int `json:"lost_chunk_count"`
	// LostFiles have such a chunk, and too little parity to replace it.
	LostFiles []LostFile `json:"lost_files"`
	// UncheckedChunkCount is the number of sampled chunks whose check failed or timed out.
	UncheckedChunkCount int `json:"unchecked_chunk_count"`
	// Publishers divides UsedBytes as the chunks of a sample of provider records do, largest first.
	Publishers []Publisher `json:"publishers"`
}

// LostFile is the file at Path below CID. An empty Path is all of CID.
type LostFile struct {
	CID  manifest.CID `json:"cid"`
	Path string       `json:"path"`
}

// NodeGroup counts the running nodes of one release.
type NodeGroup struct {
	// Release is empty for nodes that report none, as those of the first release.
	Release         string `json:"release"`
	ProtocolVersion int    `json:"protocol_version"`
	DirectCount     int    `json:"direct_count"`
	NATCount        int    `json:"nat_count"`
}

// Publisher is the disk space of one publisher's replicas. Name and PublicKey are empty if unknown.
type Publisher struct {
	Name      string `json:"name"`
	PublicKey string `json:"public_key"`
	UsedBytes int64  `json:"used_bytes"`
}

// Survey has the dependencies of one call of Run.
type Survey struct {
	Endpoint           *rpc.Endpoint
	Finder             *lookup.Finder
	CheckChunk         func(context.Context, chunk.Key) (repair.Health, error)
	FetchAuthorization func(ctx context.Context, key chunk.Key, size int) (identity.Authorization, error)
	Random             *rand.Rand
}

// Run takes less than a minute.
func (s *Survey) Run(ctx context.Context) (report Report, err error) {
	var nodes []sampledNode
	if nodes, report.SampledFraction, err = s.sampleNodes(ctx); err != nil {
		return Report{}, err
	}
	s.describeNodes(ctx, nodes)
	report.addNodes(nodes)
	report.addChunks(s.checkChunks(ctx, s.selectKeys(nodes)))
	return report, context.Cause(ctx)
}
