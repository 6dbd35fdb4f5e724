package placement

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

var measuresShares = flag.Bool("measure", false, "print the spread of shares on 20,000 nodes")

// nodeClass describes count nodes of every 70 directly reachable ones. An uplinkMbit of 0 is unknown.
type nodeClass struct {
	count      int
	quota      int64
	uplinkMbit float64
	isAlwaysOn bool
}

var (
	archiveClasses = []nodeClass{{20, 500e9, 100, true}, {12, 100e9, 40, false}, {13, 100e9, 20, false}, {12, 100e9, 10, false}, {13, 100e9, 5, false}}
	diverseClasses = []nodeClass{
		{10, 500e9, 1000, false}, {10, 500e9, 100, false}, {10, 100e9, 300, false}, {10, 100e9, 50, false},
		{10, 100e9, 20, false}, {10, 100e9, 5, false}, {10, 100e9, 1, false},
	}
)

// shareSpread describes where the large chunks of a network go. Its slices of numbers are in ascending order.
type shareSpread struct {
	// replicaCounts has those of each class's nodes.
	replicaCounts [][]float64
	// uplinkSums has the Mbit/s of each chunk's directly reachable holders.
	uplinkSums []float64
	// nearHitRatio is the share of chunks that one of the first 3 nodes of Rank holds.
	nearHitRatio float64
}

func (s shareSpread) getMeanCount(classIndex int) (mean float64) {
	for _, count := range s.replicaCounts[classIndex] {
		mean += count / float64(len(s.replicaCounts[classIndex]))
	}
	return mean
}

// computeShares places keyCount chunks on the directly reachable 70% of nodeCount nodes.
func computeShares(classes []nodeClass, nodeCount, keyCount int) (spread shareSpread) {
	source, table := rand.NewChaCha8([32]byte{1}), routing.NewTable(identity.NodeID{}, routing.WideBucketWidth)
	counts := make(map[identity.NodeID]*float64)
	for _, class := range classes {
		classCounts := make([]float64, class.count*nodeCount/100)
		spread.replicaCounts = append(spread.replicaCounts, classCounts)
		for index := range classCounts {
			record := identity.Record{
				Weight: GetWeight(class.quota), UplinkRate: uint32(class.uplinkMbit * 1e6 / 8), AlwaysOn: class.isAlwaysOn,
				Sequence: 1, Address: makeAddress(byte(11+len(counts)>>8), byte(len(counts)), 0, 1),
			}
			_, _ = source.Read(record.Key[:])
			counts[record.Key.ID()] = &classCounts[index]
			table.ReportAlive(record, nil, 0)
		}
	}
	for index := range keyCount {
		key := makeKey(index)
		closest := table.FindClosest(routing.Query{Target: identity.NodeID(key), Count: SearchWidth})
		near, farther := closest[:routing.NeighborhoodSize], closest[routing.NeighborhoodSize:]
		holders := PlanCopies(Input{Key: key, Size: chunk.MaxSize, Goal: Goal{Count: ReplicaCount}, Reachable: near, Farther: farther}).Targets[:ReplicaCount-1]
		uplinkSum := 0.0
		for _, holder := range holders {
			*counts[holder.ID]++
			uplinkSum += float64(holder.UplinkRate) * 8 / 1e6
		}
		spread.uplinkSums = append(spread.uplinkSums, uplinkSum)
		if slices.ContainsFunc(Rank(key, near)[:3], func(asked wire.Contact) bool { return slices.Contains(holders, asked) }) {
			spread.nearHitRatio += 1 / float64(keyCount)
		}
	}
	for _, classCounts := range spread.replicaCounts {
		slices.Sort(classCounts)
	}
	slices.Sort(spread.uplinkSums)
	return spread
}

// A node has 300 replicas on average, so sampling alone adds about 0.15.
func TestNoAlwaysOnNodeGetsMuchMoreThanItsShare(t *testing.T) {
	spread := computeShares(archiveClasses, 1000, 20_000)
	if highest := slices.Max(spread.replicaCounts[0]) / spread.getMeanCount(0); highest > 1.7 {
		t.Errorf("a node has %.2f times the mean share, expected at most 1.7", highest)
	}
}

func TestEveryLargeChunkHasFastHolders(t *testing.T) {
	for name, test := range map[string]struct {
		classes         []nodeClass
		expectedMinMbit float64
	}{
		"mixed links":          {diverseClasses, 300},
		"slow links":           {[]nodeClass{{15, 100e9, 2, false}, {55, 100e9, 0.128, false}}, 6},
		"fast links":           {[]nodeClass{{15, 100e9, 10_000, false}, {55, 100e9, 500, false}}, 30_000},
		"large slow disks":     {[]nodeClass{{35, 100e9, 200, false}, {35, 250e9, 2, false}}, 600},
		"slow always-on nodes": {[]nodeClass{{20, 100e9, 300, false}, {50, 100e9, 1, true}}, 900},
	} {
		if lowest := computeShares(test.classes, 500, 2000).uplinkSums[0]; lowest < test.expectedMinMbit {
			t.Errorf("%s: a chunk's holders have %.1f Mbit/s together, expected at least %.1f", name, lowest, test.expectedMinMbit)
		}
	}
}

func TestQuotaDecidesWhileUplinksAreUnknown(t *testing.T) {
	const keyCount = 2000
	spread := computeShares([]nodeClass{{20, 500e9, 0, false}, {50, 100e9, 0, false}}, 500, keyCount)
	if count := spread.getMeanCount(0) * float64(len(spread.replicaCounts[0])) / keyCount; math.Abs(count-PrimaryCount) > 0.2 {
		t.Errorf("large disks have %.2f replicas of a chunk, expected %d", count, PrimaryCount)
	}
}

func TestQuotaBoundsWhatAnUplinkAttracts(t *testing.T) {
	spread := computeShares([]nodeClass{{1, 100e9, 30_000, false}, {69, 100e9, 20, false}}, 500, 4000)
	if ratio := spread.getMeanCount(0) / spread.getMeanCount(1); ratio < 2 || ratio > 1.2*maxFillRatio {
		t.Errorf("the fastest nodes fill %.1f times as fast as the others, expected about %d", ratio, maxFillRatio)
	}
}

func TestMeasureShares(t *testing.T) {
	if !*measuresShares {
		t.Skip("takes minutes; run with -measure")
	}
	for _, classes := range [][]nodeClass{archiveClasses, diverseClasses} {
		spread := computeShares(classes, 20_000, 1_000_000)
		sums := spread.uplinkSums
		t.Logf("holders' Mbit/s: min %.0f, p1 %.0f, p50 %.0f; a holder among the first 3 of the 20 closest: %.3f", sums[0], sums[len(sums)/100], sums[len(sums)/2], spread.nearHitRatio)
		for index, counts := range spread.replicaCounts {
			mean, count := spread.getMeanCount(index), len(counts)
			t.Logf("%+v: mean %.0f replicas; over the mean: p1 %.2f, p50 %.2f, p99 %.2f, max %.2f",
				classes[index], mean, counts[count/100]/mean, counts[count/2]/mean, counts[count*99/100]/mean, counts[count-1]/mean)
		}
	}
}
