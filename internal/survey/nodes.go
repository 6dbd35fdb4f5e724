package survey

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// One lookup in each stratum of the key space samples about 300 reachable nodes, which gives their
	// count a standard error of 6%.
	stratumBits  = 4
	stratumCount = 1 << stratumBits
	stratumWidth = uint64(1) << (64 - stratumBits)

	lookupTimeout   = 12 * time.Second
	describeTimeout = 10 * time.Second
	maxCallCount    = 128
	// maxReportedBytes keeps a false report from overflowing the sums.
	maxReportedBytes = 1 << 50
	maxReleaseLength = 64
)

type sampledNode struct {
	contact wire.Contact
	// radius is the distance within which there are about 20 reachable nodes.
	radius uint64
	// description is nil if the node gave none.
	description *wire.DescribeNode
	isOutdated  bool
}

// runConcurrently calls work with each index below count.
func runConcurrently(ctx context.Context, timeout time.Duration, count int, work func(ctx context.Context, index int)) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxCallCount)
	for index := range count {
		group.Go(func() error {
			work(ctx, index)
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
}

// sampleNodes returns all nodes in a random part of the key space, and the size of that part.
func (s *Survey) sampleNodes(ctx context.Context) (nodes []sampledNode, fraction float64, err error) {
	var targets [stratumCount]uint64
	for index := range targets {
		targets[index] = uint64(index)*stratumWidth + s.Random.Uint64N(stratumWidth)
	}
	var neighborhoods [stratumCount]lookup.Neighborhood
	var errs [stratumCount]error
	runConcurrently(ctx, lookupTimeout, stratumCount, func(ctx context.Context, index int) {
		neighborhoods[index], errs[index] = s.Finder.FindClosest(ctx, keyspace.Range{First: targets[index]}.GetFirstKey(), routing.NeighborhoodSize)
	})
	for index, neighborhood := range neighborhoods {
		if errs[index] == nil {
			selected, width := selectNodes(targets[index], neighborhood)
			nodes = append(nodes, selected...)
			fraction += math.Ldexp(float64(width), -64)
		}
	}
	if fraction == 0 {
		return nil, 0, fmt.Errorf("sample the nodes: %w", cmp.Or(errs[:]...))
	}
	return nodes, fraction, nil
}

// selectNodes returns the nodes closer to target than width, within which the lookup has found all.
func selectNodes(target uint64, neighborhood lookup.Neighborhood) (nodes []sampledNode, width uint64) {
	radius := uint64(math.MaxUint64)
	if len(neighborhood.Closest) >= routing.NeighborhoodSize {
		radius = keyspace.GetPosition(neighborhood.Closest[routing.NeighborhoodSize-1].ID) ^ target
	}
	// Leaving out the 20th node would bias the pooled estimate by 5%.
	width = min(radius, stratumWidth-1) + 1
	for _, contact := range slices.Concat(neighborhood.Closest, neighborhood.Attached) {
		isListed := slices.ContainsFunc(nodes, func(node sampledNode) bool { return node.contact.ID == contact.ID })
		if keyspace.GetPosition(contact.ID)^target < width && !isListed {
			nodes = append(nodes, sampledNode{contact: contact, radius: radius})
		}
	}
	return nodes, width
}

func (s *Survey) describeNodes(ctx context.Context, nodes []sampledNode) {
	requests := make([]wire.DescribeNode, len(nodes))
	for index, node := range nodes {
		// Old nodes and those behind NAT supply no keys, and neighbors' keys overlap.
		keyCount := min(4*ChunkSampleSize/len(nodes)+1, wire.MaxDescribedKeys)
		position := keyspace.GetPosition(node.contact.ID) ^ s.Random.Uint64N(max(node.radius, 1))
		requests[index] = wire.DescribeNode{KeyCount: uint8(keyCount), Position: position}
	}
	runConcurrently(ctx, describeTimeout, len(nodes), func(ctx context.Context, index int) {
		description := new(wire.DescribeNode)
		err := s.Endpoint.Call(ctx, nodes[index].contact, &requests[index], description)
		nodes[index].isOutdated = errors.Is(err, rpc.ErrOutdated)
		if err == nil {
			description.Keys = description.Keys[:min(len(description.Keys), int(requests[index].KeyCount))]
			nodes[index].description = description
		}
		// The contact of a bootstrap peer has no version, unless an answer lists it under the same address.
		if known, isKnown := s.Endpoint.Table.Find(nodes[index].contact.ID); isKnown {
			nodes[index].contact.Version = cmp.Or(nodes[index].contact.Version, known.Version)
		}
	})
}

func (r *Report) addNodes(nodes []sampledNode) {
	groups := make(map[NodeGroup]*NodeGroup)
	var usedBytes, freeBytes, describedCount float64
	var freeSizes []int64
	for _, node := range nodes {
		kind := NodeGroup{ProtocolVersion: int(node.contact.Version)}
		if description := node.description; description != nil {
			kind.Release = fmt.Sprintf("%.*s", maxReleaseLength, description.Release)
			usedBytes += float64(min(description.UsedBytes, maxReportedBytes))
			freeBytes += float64(min(description.FreeBytes, maxReportedBytes))
			freeSizes = append(freeSizes, int64(min(description.FreeBytes, maxReportedBytes)))
			describedCount++
		}
		if node.isOutdated {
			r.OutdatedNodeCount++
		}
		if groups[kind] == nil {
			groups[kind] = new(kind)
		}
		if node.contact.Via == nil {
			groups[kind].DirectCount++
		} else {
			groups[kind].NATCount++
		}
	}
	r.OutdatedNodeCount = int(math.Round(float64(r.OutdatedNodeCount) / r.SampledFraction))
	r.Nodes = []NodeGroup{}
	for group := range maps.Values(groups) {
		group.DirectCount = int(math.Round(float64(group.DirectCount) / r.SampledFraction))
		group.NATCount = int(math.Round(float64(group.NATCount) / r.SampledFraction))
		r.Nodes = append(r.Nodes, *group)
	}
	slices.SortFunc(r.Nodes, func(a, b NodeGroup) int {
		return cmp.Or(cmp.Compare(b.Release, a.Release), cmp.Compare(b.ProtocolVersion, a.ProtocolVersion))
	})
	scale := float64(len(nodes)) / max(describedCount, 1) / r.SampledFraction
	r.UsedBytes = int64(usedBytes * scale)
	r.FreeBytes = int64(freeBytes * scale)
	r.CapacityBytes = computeCapacity(r.FreeBytes, freeSizes)
}

// computeCapacity returns the content that fits in totalBytes. No node takes a chunk twice, so the
// nodes other than the k with the largest freeSizes need room for 5 - k replicas.
func computeCapacity(totalBytes int64, freeSizes []int64) int64 {
	slices.SortFunc(freeSizes, func(a, b int64) int { return cmp.Compare(b, a) })
	capacity := totalBytes / placement.ReplicaCount
	for index, freeBytes := range freeSizes[:min(len(freeSizes), placement.ReplicaCount-1)] {
		totalBytes -= freeBytes
		capacity = min(capacity, totalBytes/int64(placement.ReplicaCount-1-index))
	}
	return capacity
}
