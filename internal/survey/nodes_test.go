package survey

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestNodeCountOfALargeNetworkIsUnbiased(t *testing.T) {
	const nodeCount, trialCount = 20_000, 50
	random := rand.New(rand.NewPCG(1, 2))
	sum := 0
	for range trialCount {
		var positions [stratumCount][]uint64
		for range nodeCount {
			position := random.Uint64()
			positions[position/stratumWidth] = append(positions[position/stratumWidth], position)
		}
		var report Report
		var nodes []sampledNode
		for index, stratum := range positions {
			var neighborhood lookup.Neighborhood
			slices.Sort(stratum)
			for _, position := range stratum[:routing.NeighborhoodSize] {
				neighborhood.Closest = append(neighborhood.Closest, wire.Contact{ID: keyspace.Range{First: position}.GetFirstKey()})
			}
			selected, width := selectNodes(uint64(index)*stratumWidth, neighborhood)
			nodes = append(nodes, selected...)
			report.SampledFraction += float64(width) / (1 << 64)
		}
		report.addNodes(nodes)
		sum += report.Nodes[0].DirectCount
	}
	if mean := sum / trialCount; mean < nodeCount*97/100 || mean > nodeCount*103/100 {
		t.Errorf("mean estimate %d, expected %d within 3%%", mean, nodeCount)
	}
}
