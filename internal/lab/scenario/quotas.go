package scenario

import (
	"math"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// assignQuotas gives the storage nodes the quantiles of Nodes.Quotas, since independent draws of so wide a
// distribution would make the capacity depend on the seed. Rented nodes get evenly spaced ones, and so
// about their share of the capacity.
func (e *expander) assignQuotas() {
	distribution, nodes := e.Nodes.Quotas, e.trace.Nodes
	if distribution == (Sizes{}) {
		return
	}
	var rented, home []int
	for _, node := range nodes {
		if node.Rented {
			rented = append(rented, node.ID)
		} else {
			home = append(home, node.ID)
		}
	}
	random, rentedCount := e.newRandom("quotas", 0), len(rented)
	shuffle(random, rented)
	shuffle(random, home)
	countRentedBefore := func(rank int) int { return (rank*rentedCount + len(nodes)/2) / len(nodes) }
	for rank := range nodes {
		class := &home
		if countRentedBefore(rank+1) > countRentedBefore(rank) {
			class = &rented
		}
		nodes[(*class)[0]].Quota = distribution.getQuantile((float64(rank) + 0.5) / float64(len(nodes)))
		*class = (*class)[1:]
	}
}

// getQuantile clamps to Min and Max.
func (s Sizes) getQuantile(ratio float64) trace.Bytes {
	deviation := math.Sqrt2 * math.Erfinv(2*ratio-1)
	return min(max(trace.Bytes(float64(s.Median)*math.Exp(s.Sigma*deviation)), s.Min), s.Max)
}
