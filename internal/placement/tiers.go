package placement

import "github.com/lumen-archive/lumen/internal/wire"

const (
	// A fast node starts to evict replicas at a free ratio of EvictionStartRatio, and stops at EvictionEndRatio.
	EvictionStartRatio, EvictionEndRatio = 0.2, 0.25
	// A chunk's last primary replica stays until the free ratio is below lastEvictionRatio.
	lastEvictionRatio = 0.15
	// EvictionSampleSize replicas are compared for each eviction, and the least recently used one leaves.
	EvictionSampleSize = 6
	// MaxSurplusCount replicas beyond a large chunk's count stay on nodes that are more than half full. Without a limit, home
	// nodes that return after their replacement would raise the storage of a filled network from 6.8 to 7.7 times its content.
	MaxSurplusCount = 1
	// maxHeadroomRatio bounds a fast node's free ratio over that of its target, so that both become full together.
	maxHeadroomRatio = 3
)

// IsFastNode reports whether self keeps room for the chunks in demand, given the SearchWidth nodes closest to it.
func IsFastNode(self wire.Contact, closest []wire.Contact) bool {
	weights := newWeighting(MinLargeChunkSize, closest)
	return self.Via == nil && weights.isPrimary(&self) && weights.hasFastTier(closest)
}

// planMove chooses the successor of the holder that input has as Absent. The candidate is nil if there is none, or if
// the other holders reach the goal.
func planMove(input *Input, demand Demand) (s *selection, successor *candidate, isSurplus bool) {
	input.Goal.Demand = demand
	holders := input.listCounted()
	s = newSelection(input, holders)
	isSurplus = len(holders) >= input.Goal.Count
	if isSurplus || len(s.remaining) == 0 {
		return s, nil, isSurplus
	}
	s.chooseTargets(1)
	if c := &s.candidates[0]; !c.isFull && c.overlap < hostOverlap {
		return s, c, false
	}
	return s, nil, false
}

// PlanEviction reports whether a fast node with the given free ratio should pass on its replica, and to which node
// unless the replica is surplus. input.Holders has the chunk's other holders, and that node as Absent.
func PlanEviction(input Input, freeRatio float64) (target *wire.Contact, shouldEvict bool) {
	s, c, isSurplus := planMove(&input, LowDemand)
	mayLeave := s.holders.primary > 0 || freeRatio < lastEvictionRatio
	if c == nil {
		return nil, isSurplus && mayLeave
	}
	return c.contact, mayLeave && s.meanFreeRatio > 0 && !s.isReserved(c) && maxHeadroomRatio*c.freeRatio > freeRatio
}

// ShouldPromote reports whether a slow node should pass its replica of a popular chunk to a fast one. input is
// that of PlanEviction.
func ShouldPromote(input Input) bool {
	s, c, _ := planMove(&input, HighDemand)
	return c != nil && c.isPrimary && s.hasFastTier && s.holders.primary <= PrimaryCount
}
