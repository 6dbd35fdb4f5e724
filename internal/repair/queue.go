package repair

import (
	"context"
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// A task's level is the number of reachable holders, or userLevel.
	userLevel = 0
	// maxQueuedPerLevel bounds memory to a few megabytes. What does not fit is reported again.
	maxQueuedPerLevel = 32 << 10
)

// repairTask is a stored chunk that should have targetCount reachable holders.
type repairTask struct {
	size               int32
	level, targetCount uint8
}

func (t repairTask) getStage() placement.Stage {
	return placement.GetNextStage(int(t.level), int(t.targetCount))
}

// estimateBytes returns the size of the copies that the task is expected to make.
func (t repairTask) estimateBytes() int64 {
	if t.level == userLevel {
		return int64(t.size) // The request does not say how many copies are missing, and one is likeliest.
	}
	return int64(t.size) * max(int64(t.targetCount)-int64(t.level), 1)
}

// queue yields the least-replicated chunks first, and no chunk to two workers at once. Within a level
// the order is random, so that two holders of the same chunks seldom copy the same one at once.
type queue struct {
	isReady chan struct{}

	mu sync.Mutex
	// A key is in at most one level. It may be in active as well.
	levels [placement.MaxReplicaCount + 1]map[chunk.Key]repairTask
	active map[chunk.Key]repairTask
}

func newQueue() *queue {
	return &queue{isReady: make(chan struct{}, 1), active: make(map[chunk.Key]repairTask)}
}

// pushTask merges pushed with a waiting task of the same key.
func (q *queue) pushTask(key chunk.Key, pushed repairTask) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.levels[pushed.level]) >= maxQueuedPerLevel {
		return
	}
	for _, level := range q.levels {
		if waiting, isWaiting := level[key]; isWaiting {
			delete(level, key)
			pushed.level = min(pushed.level, waiting.level)
			pushed.targetCount = max(pushed.targetCount, waiting.targetCount)
		}
	}
	if q.levels[pushed.level] == nil {
		q.levels[pushed.level] = make(map[chunk.Key]repairTask)
	}
	q.levels[pushed.level][key] = pushed
	rpc.Signal(q.isReady)
}

// popTask waits for a task, and returns false if ctx ends first. The caller must call finishTask.
func (q *queue) popTask(ctx context.Context) (chunk.Key, repairTask, bool) {
	for ctx.Err() == nil {
		if key, popped, isFound := q.tryPopTask(); isFound {
			rpc.Signal(q.isReady) // There may be more for another worker.
			return key, popped, true
		}
		select {
		case <-q.isReady:
		case <-ctx.Done():
		}
	}
	return chunk.Key{}, repairTask{}, false
}

func (q *queue) tryPopTask() (chunk.Key, repairTask, bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for index, level := range q.levels {
		for key, popped := range level {
			if _, isActive := q.active[key]; isActive {
				continue
			}
			delete(level, key)
			if len(level) == 0 {
				q.levels[index] = nil // A map never shrinks.
			}
			q.active[key] = popped
			return key, popped, true
		}
	}
	return chunk.Key{}, repairTask{}, false
}

func (q *queue) finishTask(key chunk.Key) {
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.active, key)
	rpc.Signal(q.isReady)
}

// hasUserTask reports whether a user's request for key is waiting or in progress.
func (q *queue) hasUserTask(key chunk.Key) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	_, isWaiting := q.levels[userLevel][key]
	running, isActive := q.active[key]
	return isWaiting || isActive && running.level == userLevel
}

// measureBacklog counts the chunks that are waiting for copies or getting them.
func (q *queue) measureBacklog() (chunkCount int, byteCount int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, running := range q.active {
		chunkCount++
		byteCount += running.estimateBytes()
	}
	for _, level := range q.levels {
		for key, waiting := range level {
			if _, isActive := q.active[key]; !isActive {
				chunkCount++
				byteCount += waiting.estimateBytes()
			}
		}
	}
	return chunkCount, byteCount
}

// taskIntake turns the shortages that this node and its peers report into tasks.
type taskIntake struct {
	queue           *queue
	store           *store.Store
	getReplicaCount func(chunk.Key) int
	// onStaleReceipts gets the position of a reported chunk that this node does not have.
	onStaleReceipts func(positions ...uint64)
}

// enqueueRequest lets no peer ask for optional replicas, whose number only the holders know.
func (i taskIntake) enqueueRequest(message *wire.Repair) {
	for _, key := range message.Keys {
		i.enqueueChunk(key, int(message.ReachableCount), min(int(message.TargetCount), i.getReplicaCount(key)))
	}
}

func (i taskIntake) enqueueChunk(key chunk.Key, reachableCount, targetCount int) {
	size, isStored := i.store.GetSize(key)
	if !isStored {
		i.onStaleReceipts(keyspace.GetPosition(key))
		return
	}
	i.queue.pushTask(key, repairTask{
		size: int32(size), level: uint8(min(reachableCount, placement.MaxReplicaCount)), targetCount: uint8(targetCount),
	})
}
