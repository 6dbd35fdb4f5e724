package repair

import (
	"context"
	"encoding/binary"
	"maps"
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
	t.recordProbe(probe{contact: newContact(key)}, route)
}

func getUnknownMembership(identity.NodeID) placement.State { return placement.Unknown }

func TestHoldersBeyondTheTrackersBoundCountOnlyOnceTheyAnswer(t *testing.T) {
	config, keys := Config{}.WithDefaults(), makeHolderKeys(maxTrackedHolders+5)
	m := &monitor{Service: &Service{config: config, presence: newPresenceTracker(config)}}
	signers := m.presence.setHolders(keys, nil)
	var tags []provider.HolderTag
	for index, signer := range signers {
		tags = append(tags, provider.GetHolderTag(signer))
		m.presence.recordOutcome(signer, index < 2)
	}
	m.presence.setHolders(keys, nil)
	if reachable, missingCount := m.assessHolders(tags); len(reachable) != 2 || missingCount != 3 || len(m.presence.holders) > maxTrackedHolders {
		t.Errorf("%d holders are reachable and %d missing, expected 2 and 3; %d are tracked", len(reachable), missingCount, len(m.presence.holders))
	}
	if _, isKnown := m.GetAbsence(tags[4]); isKnown {
		t.Error("an untracked holder has a known absence, so its records could expire")
	}
}

func TestAbsentHoldersAreProbedHourlyAndDisplaceNoPresentOne(t *testing.T) {
	tracker, keys := newPresenceTracker(Config{}.WithDefaults()), makeHolderKeys(100)
	tracker.setHolders(keys, nil)
	tracker.advanceClock(20 * day)
	for index, key := range keys {
		tracker.recordOutcome(key, index == 99)
	}
	for _, expectedCount := range []int{1, 11} {
		tracker.advanceClock(31 * time.Minute)
		probes := tracker.listDueProbes(10, getUnknownMembership)
		if len(probes) != expectedCount || !slices.ContainsFunc(probes, func(due probe) bool { return due.contact.Key == keys[99] }) {
			t.Errorf("%d probes are due, expected %d with that of the present holder", len(probes), expectedCount)
		}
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

func TestCompactionForgetsDeletedChunksAndDepartedCoholders(t *testing.T) {
	index, nodes := &coholderIndex{coholderContents: newCoholderContents()}, makeHolderKeys(6)
	index.setCoholders(chunk.Key{1}, nodes[:4])
	index.setCoholders(chunk.Key{2}, nodes[2:])
	index.compactIndex(slices.Values([]chunk.Key{{2}}), func(node identity.PublicKey) bool { return node == nodes[2] })
	encoded, _ := index.encodeIndex()
	contents, err := decodeCoholders(encoded)
	restored := &coholderIndex{coholderContents: contents}
	coholders, _ := restored.appendCoholders(nil, chunk.Key{2})
	if err != nil || len(contents.sets) != 1 || !slices.Equal(coholders, nodes[3:]) || !slices.Equal(restored.listAll(), nodes[3:]) {
		t.Errorf("the restored index is %+v, with error %v", contents, err)
	}
}

func FuzzDecodeCoholders(f *testing.F) {
	seed := &coholderIndex{coholderContents: newCoholderContents()}
	seed.setCoholders(chunk.Key{1}, makeHolderKeys(3))
	encoded, _ := seed.encodeIndex()
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		contents, err := decodeCoholders(encoded)
		if err != nil {
			return
		}
		for _, set := range contents.sets {
			contents.appendNodes(nil, set)
		}
		encoded, _ = (&coholderIndex{coholderContents: contents}).encodeIndex()
		if again, err := decodeCoholders(encoded); err != nil || !maps.Equal(again.sets, contents.sets) || !slices.Equal(again.nodes, contents.nodes) {
			t.Errorf("the index changed in a round trip, with error %v", err)
		}
	})
}
