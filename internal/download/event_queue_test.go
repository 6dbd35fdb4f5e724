package download

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
)

func TestPostedEventsDoNotWaitForTheLockAndRunAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue eventQueue
		var order []int
		queue.Lock()
		for index := range 3 {
			queue.post(func() { order = append(order, index) })
		}
		order = append(order, -1)
		queue.Unlock()
		synctest.Wait()
		if expected := []int{-1, 0, 1, 2}; !slices.Equal(order, expected) {
			t.Errorf("the order is %v, expected %v", order, expected)
		}
	})
}

func TestEveryPostedEventRunsOnceAndInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const goroutineCount, eventCount = 8, 2 * maxPendingEvents
		var queue eventQueue
		var runCounts [goroutineCount]int
		var posters sync.WaitGroup
		for poster := range goroutineCount {
			posters.Go(func() {
				for index := range eventCount {
					queue.post(func() {
						if runCounts[poster] != index {
							t.Errorf("event %d ran after %d others of its goroutine", index, runCounts[poster])
						}
						runCounts[poster]++
					})
					if index%100 == poster {
						queue.Lock()
						if runCounts[poster] != index+1 {
							t.Errorf("Lock returned after %d of %d events", runCounts[poster], index+1)
						}
						queue.Unlock()
					}
				}
			})
		}
		posters.Wait()
		synctest.Wait()
		if slices.Min(runCounts[:]) != eventCount {
			t.Errorf("the counts are %v, expected %d each", runCounts, eventCount)
		}
	})
}
