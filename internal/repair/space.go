package repair

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/upload"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// regionBits divides the key space into the regions that CheckSpace samples with one lookup each.
	regionBits = 4
	// spaceQueryTimeout is short, because an upload is waiting.
	spaceQueryTimeout = 2 * time.Second
)

// spaceSample is one node's free bytes, and the number of nodes for which it stands.
type spaceSample struct{ freeBytes, nodeCount float64 }

// CheckSpace returns an *upload.RefusedError if the network cannot hold 5 replicas of size more
// bytes. Its estimate is an upper bound: any doubt, a failed lookup included, gives nil.
func (s *Service) CheckSpace(ctx context.Context, size int64) error {
	// An upload of less than a chunk for each node cannot waste much, and is not worth a delay.
	if size <= chunk.MaxSize*int64(max(s.Endpoint.Table.CountLive()/placement.ReplicaCount, 1)) {
		return nil
	}
	samples := make(map[identity.NodeID]spaceSample)
	for region := range 1 << regionBits {
		target := identity.NodeID{byte(region << (8 - regionBits))}
		neighborhood, err := s.Finder.FindClosest(ctx, target, routing.NeighborhoodSize)
		if err != nil {
			return context.Cause(ctx)
		}
		s.sampleSpace(ctx, target, neighborhood, samples)
		if len(samples) < placement.ReplicaCount || canHold(samples, float64(size)) {
			return context.Cause(ctx)
		}
	}
	return &upload.RefusedError{Cause: upload.CauseFull, Reason: fmt.Sprintf(
		"%d bytes do not fit: the %d storage nodes found have room for %d replicas of at most %d bytes",
		size, len(samples), placement.ReplicaCount, computeCapacity(samples, size))}
}

// sampleSpace adds the nodes of a lookup of target to samples.
func (s *Service) sampleSpace(ctx context.Context, target identity.NodeID, neighborhood lookup.Neighborhood, samples map[identity.NodeID]spaceSample) {
	// The lookup covers at least the prefix that is one bit longer than that of its farthest node.
	// Where that is less than the region, the estimate is doubled for the error of sampling.
	nodeCount := 1.0
	if closest := neighborhood.Closest; len(closest) >= routing.NeighborhoodSize {
		if bits := routing.CountCommonBits(target, closest[len(closest)-1].ID); bits >= regionBits {
			nodeCount = float64(uint64(4) << min(bits-regionBits, 32))
		}
	}
	var contacts []wire.Contact
	// The free space can be on a few large nodes, which are seldom among the closest.
	distant := s.Uploader.ListDistant(ctx, chunk.Key(target), neighborhood.Closest)
	for _, contact := range slices.Concat(neighborhood.Closest, neighborhood.Attached, neighborhood.Offered, distant) {
		if _, isSampled := samples[contact.ID]; !isSampled && !containsNode(contacts, contact.ID) {
			contacts = append(contacts, contact)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, spaceQueryTimeout)
	defer cancel()
	holdings := make([]*wire.Holding, len(contacts))
	var group sync.WaitGroup
	for index, contact := range contacts {
		group.Go(func() { holdings[index], _ = s.surveyor.queryHolder(ctx, contact, &wire.Repair{Query: new(chunk.Key)}) }) // nil means unknown.
	}
	group.Wait()
	for index, contact := range contacts {
		sample := spaceSample{nodeCount: nodeCount}
		if holdings[index] != nil {
			sample.freeBytes = float64(getUploadBytes(holdings[index]))
		} else if neighborhood.Full[contact.ID] {
			sample.freeBytes = chunk.MaxSize
		} else {
			sample.freeBytes = math.Inf(1)
		}
		samples[contact.ID] = sample
	}
}

// getUploadBytes returns a node's room for chunks of the full size, each of which leaves a small store room for another.
func getUploadBytes(holding *wire.Holding) uint64 {
	if holding.ReserveBytes > 0 {
		holding.ReserveBytes = max(holding.ReserveBytes, chunk.MaxSize)
	}
	return holding.GetFreeBytes(wire.PriorityOptional)
}

// canHold reports whether 5 replicas of size bytes fit, given that no node takes a chunk twice.
func canHold(samples map[identity.NodeID]spaceSample, size float64) bool {
	total := 0.0
	for _, sample := range samples {
		total += sample.nodeCount * min(sample.freeBytes, size)
	}
	return total >= placement.ReplicaCount*size
}

// computeCapacity returns the largest size below limit for which canHold is true.
func computeCapacity(samples map[identity.NodeID]spaceSample, limit int64) (capacity int64) {
	for limit-capacity > 1 {
		if middle := capacity + (limit-capacity)/2; canHold(samples, float64(middle)) {
			capacity = middle
		} else {
			limit = middle
		}
	}
	return capacity
}
