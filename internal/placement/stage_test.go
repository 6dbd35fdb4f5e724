package placement

import (
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestStagesEndAtThreeAndFiveReplicas(t *testing.T) {
	for counts, expected := range map[[2]int]Stage{
		{1, 7}: {3, wire.PriorityUrgent}, {1, 2}: {2, wire.PriorityUrgent},
		{3, 7}: {5, wire.PriorityRoutine}, {3, 4}: {4, wire.PriorityRoutine}, {6, 5}: {5, wire.PriorityRoutine},
		{5, 7}: {7, wire.PriorityOptional},
	} {
		if actual := GetNextStage(counts[0], counts[1]); actual != expected {
			t.Errorf("from %d to %d replicas: %+v, expected %+v", counts[0], counts[1], actual, expected)
		}
	}
}

func TestRepairOfAChunkOnAlwaysOnNodesChoosesAHomeNode(t *testing.T) {
	for _, test := range []struct {
		holderCount int
		goal        Goal
	}{
		{2, Goal{Count: UrgentReplicaCount}},
		{3, Goal{Count: ReplicaCount - 1}},
		{4, Goal{Count: ReplicaCount}},
		{5, Goal{Count: ReplicaCount, RequiresHomeNode: true}},
	} {
		for keyIndex := range 100 {
			input := makeInput(keyIndex, chunk.MaxSize)
			input.Goal = test.goal
			input.Attached = nil
			for index := range input.Reachable {
				if contact := &input.Reachable[index]; contact.AlwaysOn {
					contact.Weight = maxWeight
				}
			}
			for index := range test.holderCount {
				input.Holders = append(input.Holders, Holder{input.Reachable[40+4*index], Verified})
			}
			if plan := PlanCopies(input); plan.CopyCount != 1 || !IsHomeNode(plan.Targets[0]) {
				t.Fatalf("%+v, key %d: %d copies, expected one on a home node", test, keyIndex, plan.CopyCount)
			}
		}
	}
}
