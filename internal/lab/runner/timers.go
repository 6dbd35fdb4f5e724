package runner

import (
	"container/heap"
	"time"
)

type timer struct {
	due time.Time
	// sequence keeps timers of equal due time in the order in which they were added.
	sequence int
	action   func()
}

// timerQueue is a heap of timers.
type timerQueue struct {
	timers     []timer
	addedCount int
}

func (q *timerQueue) Len() int      { return len(q.timers) }
func (q *timerQueue) Swap(i, j int) { q.timers[i], q.timers[j] = q.timers[j], q.timers[i] }

func (q *timerQueue) Less(i, j int) bool {
	a, b := q.timers[i], q.timers[j]
	return a.due.Before(b.due) || a.due.Equal(b.due) && a.sequence < b.sequence
}

func (q *timerQueue) Push(value any) {
	added, _ := value.(timer)
	q.timers = append(q.timers, added)
}

func (q *timerQueue) Pop() any {
	last := q.timers[len(q.timers)-1]
	q.timers = q.timers[:len(q.timers)-1]
	return last
}

func (q *timerQueue) add(due time.Time, action func()) {
	q.addedCount++
	heap.Push(q, timer{due: due, sequence: q.addedCount, action: action})
}

// repeat runs action after each interval.
func (q *timerQueue) repeat(interval time.Duration, action func()) {
	q.add(time.Now().Add(interval), func() {
		q.repeat(interval, action)
		action()
	})
}

func (q *timerQueue) getDelay() time.Duration {
	if len(q.timers) == 0 {
		return time.Hour
	}
	return time.Until(q.timers[0].due)
}

func (q *timerQueue) runDue() {
	for q.getDelay() <= 0 {
		due, _ := heap.Pop(q).(timer)
		due.action()
	}
}
