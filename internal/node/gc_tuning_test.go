package node

import "testing"

func TestGCPercentFollowsTheAllocationRate(t *testing.T) {
	for name, test := range map[string]struct {
		heap                 heapUsage
		maxPercent, expected int
	}{
		"idle":                        {heapUsage{1000, 20 << 20, 5 << 20}, 100, 11},
		"idle with a very large heap": {heapUsage{0, 1 << 30, 5 << 20}, 100, 1},
		"busy":                        {heapUsage{4 << 20, 20 << 20, 5 << 20}, 100, 100},
		"busy with many buffers":      {heapUsage{1 << 30, 128 << 20, 5 << 20}, 100, 100},
		"busy with large indexes":     {heapUsage{1 << 30, 320 << 20, 5 << 20}, 100, 11},
		"busy with many sessions":     {heapUsage{1 << 30, 320 << 20, 200 << 20}, 100, 100},
		"before the first collection": {heapUsage{}, 100, 100},
		"GOGC=off":                    {heapUsage{1000, 20 << 20, 5 << 20}, -1, -1},
	} {
		if percent := computeGCPercent(test.heap, test.maxPercent); percent != test.expected {
			t.Errorf("%s: percent is %d, expected %d", name, percent, test.expected)
		}
	}
}
