package node

import "testing"

func TestGCPercentFollowsTheAllocationRate(t *testing.T) {
	for name, test := range map[string]struct {
		intervalBytes, liveBytes uint64
		maxPercent, expected     int
	}{
		"idle":                        {1000, 20 << 20, 100, 11},
		"idle with a very large heap": {0, 1 << 30, 100, 1},
		"busy":                        {4 << 20, 20 << 20, 100, 100},
		"before the first collection": {0, 0, 100, 100},
		"GOGC=off":                    {1000, 20 << 20, -1, -1},
	} {
		if percent := computeGCPercent(test.intervalBytes, test.liveBytes, test.maxPercent); percent != test.expected {
			t.Errorf("%s: percent is %d, expected %d", name, percent, test.expected)
		}
	}
}
