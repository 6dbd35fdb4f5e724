package repair

import (
	"context"
	"encoding/binary"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/wire"
)

func makeHolderKeys(count int) []identity.PublicKey {
	keys := make([]identity.PublicKey, count)
	for index := range keys {
		binary.BigEndian.PutUint32(keys[index][:], uint32(index+1))
	}
	return keys
}

func (t *presenceTracker) recordOutcome(key identity.PublicKey, isPresent bool) {
	route := newContact(key)
	if isPresent {
		route.Via = new(wire.Contact)
	}
	t.recordProbe(probe{contact: newContact(key)}, probeResult{route: route}, time.Now())
}

func TestHoldersBeyondTheTrackersBoundCountOnlyOnceTheyAnswer(t *testing.T) {
	config, keys := Config{}.WithDefaults(), makeHolderKeys(maxTrackedHolders+5)
	m := &assessor{config: config, presence: newPresenceTracker(config), massLosses: newMassLossDetector(config.GetPolicy(), nil)}
	signers := m.presence.setHolders(keys, nil)
	var tags []provider.HolderTag
	for index, signer := range signers {
		tags = append(tags, provider.GetHolderTag(signer))
		m.presence.recordOutcome(signer, index < 2)
	}
	m.presence.setHolders(keys, nil)
	var current assessment
	m.assessHolders(&current, tags)
	reachable, missingCount := current.reachable, config.GetPolicy().CountMissing(placement.ReplicaCount, current.states)
	if len(reachable) != 2 || missingCount != 3 || len(m.presence.holders) > maxTrackedHolders {
		t.Errorf("%d holders are reachable and %d missing, expected 2 and 3; %d are tracked", len(reachable), missingCount, len(m.presence.holders))
	}
	if _, isKnown := (&Service{presence: m.presence}).GetAbsence(tags[4]); isKnown {
		t.Error("an untracked holder has a known absence, so its records could expire")
	}
}

func TestLastingShortageIsReportedAtDoublingIntervals(t *testing.T) {
	schedule := reportSchedule{maxInterval: 16}
	var reportedScans []int
	for scan := 1; scan <= 70; scan++ {
		schedule.startScan()
		missingCount := 1 + scan/55
		if _, isDue := schedule.observeShortage(chunk.Key{1}, missingCount, func() int { return 2 }); isDue {
			schedule.recordReport(chunk.Key{1})
			reportedScans = append(reportedScans, scan)
		}
	}
	if expected := []int{3, 7, 15, 31, 47, 57, 61, 69}; !slices.Equal(reportedScans, expected) {
		t.Errorf("reported on scans %v, expected %v", reportedScans, expected)
	}
}

func TestQueueIsBoundedAndServesLeastReplicatedFirst(t *testing.T) {
	q, urgentKey := newQueue(), chunk.Key{7}
	for index := range 2 * maxQueuedPerLevel {
		q.pushTask(chunk.Key{byte(index), byte(index >> 8)}, repairTask{size: 10, level: 4, targetCount: 5})
	}
	q.pushTask(urgentKey, repairTask{size: 10, level: 1, targetCount: 3})
	if key, first, _ := q.tryPopTask(); key != urgentKey || first.targetCount != 5 {
		t.Errorf("popped %s with %+v", key, first)
	}
	q.pushTask(urgentKey, repairTask{size: 10, level: 1, targetCount: 3})
	if key, _, _ := q.tryPopTask(); key == urgentKey {
		t.Error("a chunk that is being repaired was popped again")
	}
	if chunkCount, byteCount := q.measureBacklog(); chunkCount != maxQueuedPerLevel || byteCount != 10*(maxQueuedPerLevel+3) {
		t.Errorf("the backlog is %d chunks and %d bytes", chunkCount, byteCount)
	}
}

func TestBudgetFollowsAChangingRateAndSavesNothingWhileIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now().Add(time.Hour)
		b := newBudget(func() int64 {
			if time.Since(startTime) > 5*time.Second {
				return 5000
			}
			return 1000
		})
		time.Sleep(time.Hour)
		for range 3 {
			if err := b.acquireBytes(context.Background(), 10_000); err != nil {
				t.Fatal(err)
			}
		}
		if elapsed := time.Since(startTime); (elapsed - 8*time.Second).Abs() > 2*rateSampleInterval {
			t.Errorf("20,000 bytes took %v, expected 8s", elapsed)
		}
	})
}
