package rebuild

import (
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/repair"
)

func TestSuspectIsRetriedAtTheEndOfItsGracePeriodAndThenRarely(t *testing.T) {
	config := repair.Config{}.WithDefaults()
	queue, startTime := newSuspectQueue(config), time.Now()
	var attemptTimes []time.Duration
	for elapsed := time.Duration(0); elapsed < 7*24*time.Hour; elapsed += 10 * time.Second {
		now := startTime.Add(elapsed)
		queue.addSuspect(target{}, repair.Offline, now) // A repeated report restarts no timer.
		if due, isFound := queue.findDueSuspect(now); isFound {
			attemptTimes = append(attemptTimes, elapsed)
			queue.postponeSuspect(due, now)
		}
	}
	lastDelay := attemptTimes[len(attemptTimes)-1] - attemptTimes[len(attemptTimes)-2]
	if !slices.Contains(attemptTimes, config.UrgentDelay) || len(attemptTimes) > 60 || lastDelay != 6*time.Hour {
		t.Errorf("attempts at %v, expected one at %v, at most 60 in a week, and the last after 6h", attemptTimes, config.UrgentDelay)
	}
}

func TestShortTimersOfRepairDoNotShortenALease(t *testing.T) {
	queue, now := newSuspectQueue(repair.Config{AbsenceTimeout: 10 * time.Second}.WithDefaults()), time.Now()
	queue.deferSuspect(suspect{}, now)
	for elapsed, expected := range map[time.Duration]bool{time.Minute: false, minLeaseDuration: true} {
		if _, isDue := queue.findDueSuspect(now.Add(elapsed)); isDue != expected {
			t.Errorf("%v after another node's lease, isDue is %t, expected %t", elapsed, isDue, expected)
		}
	}
}

func TestSuspectQueueIsBounded(t *testing.T) {
	queue := newSuspectQueue(repair.Config{}.WithDefaults())
	for index := range 2 * maxSuspectCount {
		queue.addSuspect(target{Ref: parity.Ref{Key: chunk.Key{byte(index), byte(index >> 8)}}}, repair.Unheld, time.Now())
	}
	if count := queue.countSuspects(); count != maxSuspectCount {
		t.Errorf("%d suspects, expected %d", count, maxSuspectCount)
	}
}
