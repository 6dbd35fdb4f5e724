package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// measureMassLosses returns, in ascending order, the share of chunks that each of many random losses
// of 40% of 30 nodes destroys.
func measureMassLosses(alwaysOnCount, replicaCount int) (shares []float64) {
	const nodeCount, lostCount, chunkCount, trialCount = 30, 12, 1000, 4000
	nodes, bits := make([]wire.Contact, nodeCount), make(map[identity.NodeID]int)
	for index := range nodes {
		nodes[index] = wire.Contact{ID: identity.PublicKey{byte(index)}.ID(), Address: makeAddress(10, byte(index), 0, 1), Weight: 1, AlwaysOn: index < alwaysOnCount}
		bits[nodes[index].ID] = 1 << index
	}
	holderSets := make([]int, chunkCount)
	for index := range holderSets {
		key := makeKey(index)
		slices.SortFunc(nodes, func(a, b wire.Contact) int { return routing.CompareDistance(identity.NodeID(key), a.ID, b.ID) })
		// The writer places the first 5 replicas, and a holder the others.
		input := Input{Key: key, Reachable: nodes[:routing.NeighborhoodSize], Goal: Goal{Count: replicaCount}}
		holders := Rank(key, input.Reachable)[:ReplicaCount]
		input.Holders = makeHolders(Verified, holders...)
		plan := PlanCopies(input)
		for _, holder := range append(holders, plan.Targets[:plan.CopyCount]...) {
			holderSets[index] |= bits[holder.ID]
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range trialCount {
		lostSet, destroyedCount := 0, 0
		for _, index := range random.Perm(nodeCount)[:lostCount] {
			lostSet |= 1 << index
		}
		for _, holders := range holderSets {
			if holders&^lostSet == 0 {
				destroyedCount++
			}
		}
		shares = append(shares, float64(destroyedCount)/chunkCount)
	}
	slices.Sort(shares)
	return shares
}

func TestMassLossDestroysNoMoreThanWithIndependentReplicas(t *testing.T) {
	// These are the 99th percentiles that docs/parity.md states, to its precision.
	for replicaCount, maxPercentile := range map[int]float64{ReplicaCount: 0.045, MaxReplicaCount: 0.0045} {
		t.Run(fmt.Sprintf("replicas=%d", replicaCount), func(t *testing.T) {
			// Any replicaCount of 30 nodes are among 12 random ones with this probability, whatever the placement.
			expectedMean := 1.0
			for index := range replicaCount {
				expectedMean *= float64(12-index) / float64(30-index)
			}
			var percentiles []float64
			for _, alwaysOnCount := range []int{0, 7} {
				shares, mean := measureMassLosses(alwaysOnCount, replicaCount), 0.0
				for _, share := range shares {
					mean += share / float64(len(shares))
				}
				percentile := shares[len(shares)*99/100]
				percentiles = append(percentiles, percentile)
				t.Logf("%d always-on nodes: mean %.5f, median %.4f, p99 %.4f", alwaysOnCount, mean, shares[len(shares)/2], percentile)
				if math.Abs(mean/expectedMean-1) > 0.1 {
					t.Errorf("with %d always-on nodes the mean loss is %.5f, expected %.5f", alwaysOnCount, mean, expectedMean)
				}
				if percentile > maxPercentile {
					t.Errorf("with %d always-on nodes the p99 is %.4f, expected at most %.4f", alwaysOnCount, percentile, maxPercentile)
				}
			}
			var violation error
			if percentiles[1] > 1.5*percentiles[0] {
				violation = fmt.Errorf("1 loss in 100 destroys %.3f of the chunks, and %.3f without always-on nodes", percentiles[1], percentiles[0])
			}
			if replicaCount == ReplicaCount {
				knownbug.ExpectFailure(t, "K1", violation)
			} else if violation != nil {
				t.Error(violation)
			}
		})
	}
}

// With 5 replicas, 7 always-on nodes nearly triple the 99th percentile.
func TestExtraReplicasOutweighTheCorrelationOfFewAlwaysOnNodes(t *testing.T) {
	independent, actual := measureMassLosses(0, ReplicaCount), measureMassLosses(7, CountReplicas(0))
	index := len(actual) * 99 / 100
	t.Logf("1 loss in 100 destroys %.3f of the chunks without parity, and %.3f with 5 independent replicas", actual[index], independent[index])
	if actual[index] > independent[index] {
		t.Error("expected no more than with independent replicas")
	}
}
