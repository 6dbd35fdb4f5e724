package rebuild

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/repair"
)

const (
	// maxSuspectCount bounds the queue to about 4 MB. A later pass finds an evicted suspect again.
	maxSuspectCount = 1024
	// maxDeferralCount keeps a node that takes leases and rebuilds nothing from blocking a chunk.
	maxDeferralCount = 3
)

// suspect is a chunk that has had no live replica in any probe since foundAt.
type suspect struct {
	target
	foundAt, dueAt time.Time
	// deferralCount is the number of attempts that another node's lease has ended.
	deferralCount int
}

// suspectQueue decides when a chunk without a live replica is probed again, and when it is rebuilt. It does
// no I/O, and is safe for concurrent use.
type suspectQueue struct {
	config   repair.Config
	mutex    sync.Mutex
	suspects *simplelru.LRU[chunk.Key, suspect]
}

func newSuspectQueue(config repair.Config) *suspectQueue {
	suspects, _ := simplelru.NewLRU[chunk.Key, suspect](maxSuspectCount, nil) // Only a size below 1 is an error.
	return &suspectQueue{config: config, suspects: suspects}
}

// getGracePeriod returns how long a chunk must have had no live replica before it is rebuilt. An outage gets
// the time that repair gives it. Without a known holder, one that has lost its records needs time to republish them.
func (q *suspectQueue) getGracePeriod(liveness repair.Liveness) time.Duration {
	if liveness == repair.Offline {
		return q.config.UrgentDelay
	}
	return q.config.GetScanInterval() / 4
}

// addSuspect does nothing if the queue has the chunk.
func (q *suspectQueue) addSuspect(lost target, liveness repair.Liveness, now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.suspects.Contains(lost.Key) {
		// An offline holder may return with an empty disk, which ends the grace period early.
		q.suspects.Add(lost.Key, suspect{target: lost, foundAt: now, dueAt: now.Add(min(q.getGracePeriod(liveness), q.config.GetScanInterval()))})
	}
}

// findDueSuspect returns the suspect that has been due for the longest time. It stays in the queue.
func (q *suspectQueue) findDueSuspect(now time.Time) (due suspect, isFound bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, candidate := range q.suspects.Values() {
		if !candidate.dueAt.After(now) && (!isFound || candidate.dueAt.Before(due.dueAt)) {
			due, isFound = candidate, true
		}
	}
	return due, isFound
}

// postponeSuspect schedules the next attempt after a quarter of the suspect's age, so that a group that is
// beyond repair, or a long partition, costs little.
func (q *suspectQueue) postponeSuspect(postponed suspect, now time.Time) {
	delay := min(max(now.Sub(postponed.foundAt)/4, q.config.GetScanInterval()), q.config.AbsenceTimeout/4)
	postponed.dueAt = now.Add(delay)
	if graceEnd := postponed.foundAt.Add(q.config.UrgentDelay); graceEnd.After(now) && graceEnd.Before(postponed.dueAt) {
		postponed.dueAt = graceEnd
	}
	q.updateSuspect(postponed)
}

// deferSuspect schedules the next attempt for the end of another node's lease.
func (q *suspectQueue) deferSuspect(deferred suspect, now time.Time) {
	deferred.deferralCount++
	deferred.dueAt = now.Add(getLeaseDuration(q.config))
	q.updateSuspect(deferred)
}

func (q *suspectQueue) updateSuspect(updated suspect) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.suspects.Add(updated.Key, updated)
}

func (q *suspectQueue) removeSuspect(key chunk.Key) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.suspects.Remove(key)
}

func (q *suspectQueue) hasSuspect(key chunk.Key) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.suspects.Contains(key)
}

func (q *suspectQueue) countSuspects() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.suspects.Len()
}
