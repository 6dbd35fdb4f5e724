package server

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

func TestSlowUploadsCompeteOnlyWithEachOther(t *testing.T) {
	const poolSize = maxPoolBytes / chunk.MaxSize
	slots, now := newUploadSlots(), time.Now()
	var abortedCallers []int
	var releases []func()
	// admitUploads tries one upload for each of the callers [first, first+count).
	admitUploads := func(first, count, receivedBytes, expectedCount int) {
		t.Helper()
		previousCount := len(releases)
		for caller := first; caller < first+count; caller++ {
			if release := slots.admit(&uploadSlot{
				caller: identity.NodeID{byte(caller)}, bodySize: chunk.MaxSize, startedAt: now,
				getReceivedBytes: func() int { return receivedBytes + caller },
				abort:            func() { abortedCallers = append(abortedCallers, caller) },
			}); release != nil {
				releases = append(releases, release)
			}
		}
		if admittedCount := len(releases) - previousCount; admittedCount != expectedCount {
			t.Fatalf("%d uploads from caller %d on were admitted, expected %d", admittedCount, first, expectedCount)
		}
		now = now.Add(minRateSampleDuration)
	}
	admitUploads(0, poolSize+1, 1000, poolSize)
	admitUploads(20, poolSize+1, 1000, poolSize) // The first group moves to the slow pool.
	admitUploads(0, poolSize, 1000, 0)           // Its callers get no regular slot.
	admitUploads(40, poolSize, chunk.MaxSize/2, poolSize)
	admitUploads(60, 1, 0, 0) // Fast uploads are never preempted.
	if len(abortedCallers) != poolSize || abortedCallers[0] != 20 || abortedCallers[poolSize-1] != 20+poolSize-1 {
		t.Errorf("aborted callers %v, expected the second group, least advanced first", abortedCallers)
	}
	for _, release := range releases {
		release()
	}
	if slots.regularBytes != 0 || slots.slowBytes != 0 || len(slots.uploads) != 0 {
		t.Errorf("%d and %d bytes of %d uploads remain", slots.regularBytes, slots.slowBytes, len(slots.uploads))
	}
}
