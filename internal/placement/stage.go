package placement

import "github.com/lumen-archive/lumen/internal/wire"

// Stage is a part of a repair whose copies have the same priority, both in the queue and on their targets' disks.
type Stage struct {
	// ReplicaCount is the number of reachable replicas at which the stage ends.
	ReplicaCount int
	Priority     wire.Priority
}

// GetNextStage returns the first stage of bringing a chunk from reachableCount replicas to targetCount.
func GetNextStage(reachableCount, targetCount int) Stage {
	switch {
	case reachableCount < UrgentReplicaCount:
		return Stage{min(targetCount, UrgentReplicaCount), wire.PriorityUrgent}
	case reachableCount < ReplicaCount || targetCount <= ReplicaCount:
		return Stage{min(targetCount, ReplicaCount), wire.PriorityRoutine}
	}
	return Stage{targetCount, wire.PriorityOptional}
}
