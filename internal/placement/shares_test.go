package placement

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

var measuresShares = flag.Bool("measure", false, "print the spread of shares on 20,000 nodes")

// shareSpread describes where the large chunks of a network go.
type shareSpread struct {
	// ratios has each always-on node's replicas over their mean, in ascending order.
	ratios []float64
	// nearHitRatio is the share of chunks that one of the first 3 nodes of Rank holds.
	nearHitRatio float64
}

// computeShares places keyCount chunks on the directly reachable 70% of nodeCount nodes, with a
// choice of choiceCount always-on nodes among the searchWidth closest.
func computeShares(nodeCount, keyCount, choiceCount, searchWidth int) (spread shareSpread) {
	source, table := rand.NewChaCha8([32]byte{1}), routing.NewTable(identity.NodeID{}, routing.WideBucketWidth)
	counts := make(map[identity.NodeID]float64)
	for index := range nodeCount * 7 / 10 {
		record := identity.Record{Weight: ComputeWeight(100e9, 5e6/8<<(index%4)), Sequence: 1, Address: makeAddress(byte(11+index>>8), byte(index), 0, 1)}
		_, _ = source.Read(record.Key[:])
		if index < nodeCount/5 {
			record.Weight = ComputeWeight(500e9, 100e6/8)
			record.AlwaysOn = true
			counts[record.Key.ID()] = 0
		}
		table.ReportAlive(record, nil, 0)
	}
	total := 0.0
	for index := range keyCount {
		input := Input{Key: makeKey(index), Size: chunk.MaxSize, Goal: Goal{Count: ReplicaCount}}
		closest := table.FindClosest(routing.Query{Target: identity.NodeID(input.Key), Count: searchWidth})
		near, alwaysOn := closest[:routing.NeighborhoodSize], SelectAlwaysOn(closest)
		nearCount := len(SelectAlwaysOn(near))
		input.Reachable = slices.Concat(near, alwaysOn[nearCount:max(min(choiceCount, len(alwaysOn)), nearCount)])
		holders := PlanCopies(input).Targets[:ReplicaCount-1]
		for _, holder := range SelectAlwaysOn(holders) {
			counts[holder.ID]++
			total++
		}
		if slices.ContainsFunc(Rank(input.Key, near)[:3], func(asked wire.Contact) bool { return slices.Contains(holders, asked) }) {
			spread.nearHitRatio += 1 / float64(keyCount)
		}
	}
	for _, count := range counts {
		spread.ratios = append(spread.ratios, count*float64(len(counts))/total)
	}
	slices.Sort(spread.ratios)
	return spread
}

// A node has 300 replicas on average, so sampling alone adds about 0.15.
func TestNoAlwaysOnNodeGetsMuchMoreThanItsShare(t *testing.T) {
	if highest := slices.Max(computeShares(1000, 20_000, AlwaysOnChoiceCount, SearchWidth).ratios); highest > 1.7 {
		t.Errorf("a node has %.2f times the mean share, expected at most 1.7", highest)
	}
}

func TestMeasureShares(t *testing.T) {
	if !*measuresShares {
		t.Skip("takes minutes; run with -measure")
	}
	for _, width := range []struct{ choiceCount, searchWidth int }{{8, 40}, {16, 80}, {AlwaysOnChoiceCount, SearchWidth}} {
		spread := computeShares(20_000, 1_000_000, width.choiceCount, width.searchWidth)
		ratios, count := spread.ratios, len(spread.ratios)
		t.Logf("%d candidates: share min %.2f, p1 %.2f, p50 %.2f, p99 %.2f, max %.2f; a holder among the first 3 of the 20 closest: %.3f",
			width.choiceCount, ratios[0], ratios[count/100], ratios[count/2], ratios[count*99/100], ratios[count-1], spread.nearHitRatio)
	}
}
