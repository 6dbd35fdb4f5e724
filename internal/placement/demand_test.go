package placement

import (
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
)

func TestDemandTrackerOrdersUsesWithinItsBound(t *testing.T) {
	var demand DemandTracker
	for index := range 3 * maxTrackedCount {
		demand.RecordUse(makeKey(index), chunk.MaxSize, 0)
		if index%1000 == 0 {
			demand.RecordUse(makeKey(0), chunk.MaxSize, 1)
		}
	}
	oldest, read, written := demand.GetLastUse(makeKey(1)), demand.GetLastUse(makeKey(0)), demand.GetLastUse(makeKey(2*maxTrackedCount+100))
	if count := len(demand.current) + len(demand.previous); oldest != 0 || written == 0 || read <= written || count > 2*maxTrackedCount {
		t.Errorf("last uses %d, %d and %d among %d entries, expected ascending ones from 0", oldest, written, read, count)
	}
}

func TestChunkIsPopularAfterMoreThanOneRead(t *testing.T) {
	var demand DemandTracker
	for _, expectedCount := range []int{0, 1, 0} {
		demand.RecordUse(makeKey(0), chunk.MaxSize, chunk.MaxSize)
		demand.RecordUse(makeKey(1), MinLargeChunkSize-1, chunk.MaxSize)
		if popular := demand.TakePopular(); len(popular) != expectedCount {
			t.Errorf("%d chunks are popular, expected %d", len(popular), expectedCount)
		}
	}
}
