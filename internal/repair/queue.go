package repair

import (
	"context"
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/rpc"
)

// maxQueuedPerLevel bounds each priority. Owners repeat what does not fit.
const maxQueuedPerLevel = 1024

// task is a chunk that should have targetCount reachable holders.
type task struct {
	key         chunk.Key
	targetCount int
}

// queue yields the least-replicated chunks first. Within a level the order is random, so that two
// holders that were told about the same chunks seldom copy the same one at once.
type queue struct {
	isReady chan struct{}

	mu sync.Mutex
	// levels[n] has the target counts of chunks with n reachable holders.
	levels [placement.ReplicaCount]map[chunk.Key]int
}

func newQueue() *queue { return &queue{isReady: make(chan struct{}, 1)} }

func (q *queue) push(pushed task, reachableCount int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	level := &q.levels[min(reachableCount, len(q.levels)-1)]
	if *level == nil {
		*level = make(map[chunk.Key]int)
	}
	if len(*level) < maxQueuedPerLevel {
		(*level)[pushed.key] = max((*level)[pushed.key], pushed.targetCount)
		rpc.Signal(q.isReady)
	}
}

// pop waits for a task, and returns false if ctx ends first.
func (q *queue) pop(ctx context.Context) (task, bool) {
	for ctx.Err() == nil {
		if popped, isFound := q.tryPop(); isFound {
			return popped, true
		}
		select {
		case <-q.isReady:
		case <-ctx.Done():
		}
	}
	return task{}, false
}

func (q *queue) tryPop() (task, bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, level := range q.levels {
		for key := range level {
			popped := task{key: key}
			for _, other := range q.levels {
				popped.targetCount = max(popped.targetCount, other[key])
				delete(other, key)
			}
			return popped, true
		}
	}
	return task{}, false
}

// Len returns the number of tasks.
func (q *queue) Len() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	count := 0
	for _, level := range q.levels {
		count += len(level)
	}
	return count
}
