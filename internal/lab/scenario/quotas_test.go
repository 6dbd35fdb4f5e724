package scenario

import (
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

func TestFilledNodesHaveLognormalQuotas(t *testing.T) {
	for seed := range uint64(3) {
		var quotas []float64
		var total, rentedTotal float64
		for _, node := range expand(t, "peak-filled", seed, "timing.measure=1s", "timing.cool_down=0s").Nodes {
			if node.Role != trace.RoleStorage {
				continue
			}
			quotas = append(quotas, float64(node.Quota))
			total += float64(node.Quota)
			if node.Rented {
				rentedTotal += float64(node.Quota)
			}
		}
		slices.Sort(quotas)
		median := quotas[len(quotas)/2]
		expectNear(t, "the largest quota over the median", slices.Max(quotas)/median, 100, 1)
		expectNear(t, "the quota at one sigma over the median", quotas[len(quotas)*841/1000]/median, 4.05, 0.05)
		expectNear(t, "the rented share of the capacity", rentedTotal/total, 0.2, 0.01)
	}
}
