package survey

import (
	"testing"

	"github.com/lumen-archive/lumen/internal/wire"
)

func TestCapacityNeedsFiveDistinctNodes(t *testing.T) {
	for expected, freeSizes := range map[int64][]uint64{
		0:   {1000, 0, 0, 0, 0, 0},
		30:  {10, 1000, 20, 1000, 30, 1000},
		120: {100, 100, 100, 100, 100, 100},
	} {
		var nodes []sampledNode
		for _, freeBytes := range freeSizes {
			nodes = append(nodes, sampledNode{description: &wire.DescribeNode{FreeBytes: freeBytes}})
		}
		report := Report{SampledFraction: 1}
		report.addNodes(nodes)
		if report.CapacityBytes != expected {
			t.Errorf("free bytes %v give the capacity %d, expected %d", freeSizes, report.CapacityBytes, expected)
		}
	}
}
