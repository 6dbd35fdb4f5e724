package voter

import (
	"testing"
	"time"
)

func TestPageWindowFollowsTheDurationOfPages(t *testing.T) {
	var window pageWindow
	var now time.Duration
	requirePageCount := func(statementCount uint32, duration time.Duration, expected int) {
		t.Helper()
		cost, pageCount := estimatePageCost(statementCount), 0
		for ; pageCount < ShardCount && window.hasCapacity(); pageCount++ {
			window.acquire(cost, now)
		}
		if pageCount != expected {
			t.Fatalf("at %v, the window admitted %d pages of %d statements, expected %d", now, pageCount, statementCount, expected)
		}
		now += duration
		for range pageCount {
			window.release(cost, now, duration, true)
		}
	}
	const fast, slow, largeCount = targetPageDuration / 10, 2 * targetPageDuration, 1 << 30
	requirePageCount(10, slow, ShardCount)
	requirePageCount(largeCount, slow, 3)
	requirePageCount(largeCount, fast, 3)
	requirePageCount(largeCount, slow, 15)
	requirePageCount(largeCount, fast, 3)
	now += slow // The window is idle.
	requirePageCount(largeCount, fast, 3)
}
