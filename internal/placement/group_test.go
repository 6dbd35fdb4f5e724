package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// placeGroup returns the holders of chunkCount chunks that have the same candidates.
func placeGroup(firstKeyIndex, chunkCount int, isSpread bool) (holders [][]wire.Contact) {
	var group Group
	input := makeInput(0, chunk.MaxSize)
	for index := range chunkCount {
		input.Key = makeKey(firstKeyIndex + index)
		input.Group = group
		input.Attached = RankAttached(input.Key, input.Size, input.Attached, group)
		holders = append(holders, PlanCopies(input).Targets[:ReplicaCount])
		if isSpread {
			group = group.WithChunk(holders[index])
		}
	}
	return holders
}

func TestGroupAvoidsSharedDomainsAndKeepsPrimaryHolders(t *testing.T) {
	const groupCount, chunkCount = 50, 5
	repeatCounts := make(map[bool]int)
	for groupIndex := range groupCount {
		placements := map[bool][][]wire.Contact{}
		for _, isSpread := range []bool{false, true} {
			placements[isSpread] = placeGroup(groupIndex*chunkCount, chunkCount, isSpread)
			isUsed := make(map[identity.NodeID]bool)
			for index, holders := range placements[isSpread] {
				if !slices.Equal(holders[:PrimaryCount], placements[false][index][:PrimaryCount]) {
					t.Fatalf("group %d changes the primary holders of chunk %d", groupIndex, index)
				}
				isUsed[holders[3].ID] = true
				isUsed[holders[4].ID] = true
			}
			repeatCounts[isSpread] += 2*chunkCount - len(isUsed)
		}
	}
	if repeatCounts[true] > repeatCounts[false]/20 {
		t.Errorf("%d replicas share a domain within their group, and %d without spreading", repeatCounts[true], repeatCounts[false])
	}
}

func TestMeasureGroupLoss(t *testing.T) {
	if !*measuresShares {
		t.Skip("run with -measure")
	}
	const groupCount, trialCount, chunkCount, parityCount = 100, 5000, 13, 1
	for _, failedRatio := range []float64{0.2, 0.4} {
		for _, isSpread := range []bool{false, true} {
			random, lostGroupCount := rand.New(rand.NewPCG(1, 2)), 0
			for groupIndex := range groupCount {
				group := placeGroup(groupIndex*chunkCount, chunkCount, isSpread)
				for range trialCount {
					if countLostChunks(group, random, failedRatio) > parityCount {
						lostGroupCount++
					}
				}
			}
			t.Logf("%.0f%% fail, spread %t: %.4f%% of groups are lost", 100*failedRatio, isSpread, 100*float64(lostGroupCount)/(groupCount*trialCount))
		}
	}
}

func countLostChunks(group [][]wire.Contact, random *rand.Rand, failedRatio float64) (count int) {
	isLive := make(map[identity.NodeID]bool)
	for _, holders := range group {
		if !slices.ContainsFunc(holders, func(holder wire.Contact) bool {
			if _, isDrawn := isLive[holder.ID]; !isDrawn {
				isLive[holder.ID] = random.Float64() >= failedRatio
			}
			return isLive[holder.ID]
		}) {
			count++
		}
	}
	return count
}
