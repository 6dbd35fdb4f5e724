package repair

import (
	"iter"
	"maps"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
)

const testHolderCount = 100

// newTestScanner has the keys at the positions below keyCount. That at position p has the holder p modulo testHolderCount.
func newTestScanner(keyCount uint64, sweepLength int) *scanner {
	return &scanner{
		sweepLength: sweepLength, schedule: reportSchedule{maxInterval: 16},
		iterateKeys: func(first uint64) iter.Seq[chunk.Key] {
			return func(yield func(chunk.Key) bool) {
				for position := first; position < keyCount && yield(makeKeyAt(position)); {
					position++
				}
			}
		},
		iterateHeldBy: func(holders holderSet) iter.Seq[uint64] {
			return func(yield func(uint64) bool) {
				for position := range keyCount {
					if holders[provider.HolderTag(position%testHolderCount)] && !yield(position) {
						return
					}
				}
			}
		},
	}
}

// runScan returns the assessed positions in ascending order, and those whose shortage is due.
func runScan(s *scanner, changes scanChanges, isShort func(position uint64) bool) (assessed, due []uint64) {
	s.scanKeys(changes, func(key chunk.Key) {
		position := keyspace.GetPosition(key)
		assessed = append(assessed, position)
		if !isShort(position) {
			return
		}
		if _, isDue := s.schedule.observeShortage(key, 1, func() int { return 1000 }); isDue {
			due = append(due, position)
		}
	})
	slices.Sort(assessed)
	return assessed, due
}

func TestScanAssessesOnlyChangesShortagesAndItsSweep(t *testing.T) {
	s, shortPositions := newTestScanner(300, 2), []uint64{150}
	isShort := func(position uint64) bool { return slices.Contains(shortPositions, position) }
	expectScan := func(changes scanChanges, expected ...uint64) {
		t.Helper()
		if assessed, _ := runScan(s, changes, isShort); !slices.Equal(assessed, expected) {
			t.Errorf("assessed %v, expected %v", assessed, expected)
		}
	}
	expectScan(scanChanges{}, 0, 1)
	expectScan(scanChanges{holders: holderSet{50: true}, positions: []uint64{77, 150, 1000}}, 2, 3, 50, 77, 150, 250)
	expectScan(scanChanges{}, 4, 5, 150)
	shortPositions = nil
	expectScan(scanChanges{}, 6, 7, 150)
	expectScan(scanChanges{}, 8, 9)
	if assessed, _ := runScan(s, scanChanges{isIncomplete: true}, isShort); len(assessed) != 300 {
		t.Errorf("assessed %d keys after changes were lost, expected all 300", len(assessed))
	}
}

func TestSweepVisitsEveryKeyOnceInEachLap(t *testing.T) {
	s, visitCounts := newTestScanner(70, 30), make(map[uint64]int)
	for range 7 {
		assessed, _ := runScan(s, scanChanges{}, func(uint64) bool { return false })
		for _, position := range assessed {
			visitCounts[position]++
		}
	}
	if counts := slices.Compact(slices.Collect(maps.Values(visitCounts))); len(visitCounts) != 70 || !slices.Equal(counts, []int{3}) {
		t.Errorf("%d keys were visited %v times, expected 70 keys 3 times each", len(visitCounts), counts)
	}
}

func TestShortagesBeyondTheScheduleAreStillReported(t *testing.T) {
	const keyCount = maxTimedShortages + 1000
	s, isDue := newTestScanner(keyCount, keyCount/8), make(map[uint64]bool)
	isShort := func(uint64) bool { return true }
	runScan(s, scanChanges{isIncomplete: true}, isShort)
	for range 8 / backlogSweepFactor {
		_, due := runScan(s, scanChanges{}, isShort)
		for _, position := range due {
			isDue[position] = true
		}
	}
	if len(s.schedule.current) != maxTimedShortages || len(isDue) != 1000 {
		t.Errorf("%d shortages have timers and %d were due without one, expected %d and 1000", len(s.schedule.current), len(isDue), maxTimedShortages)
	}
}

func TestOnlyHoldersThatCountForLessHaveWorsened(t *testing.T) {
	var tracker severityTracker
	tracker.findWorsened(map[provider.HolderTag]int{1: 1, 2: 1, 3: 2, 4: 2})
	if worsened := tracker.findWorsened(map[provider.HolderTag]int{1: 1, 2: 2, 3: 1, 5: 1}); !maps.Equal(worsened, holderSet{2: true, 5: true}) {
		t.Errorf("the holders %v have worsened, expected 2 and 5", worsened)
	}
}
