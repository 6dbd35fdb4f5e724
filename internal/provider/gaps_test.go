package provider

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/keyspace"
)

func assertGap(t *testing.T, table *Table, keyIndex int, expected bool) {
	t.Helper()
	if actual := table.GetGaps().Contains(keyspace.GetPosition(makeKey(keyIndex))); actual != expected {
		t.Fatalf("key %d is in a gap: %v, expected %v", keyIndex, actual, expected)
	}
}

func TestMadeUpRecordsCauseNoGap(t *testing.T) {
	table := openTable(t, Config{Limit: 20})
	mergeAll(t, table, []Group{makeGroup(0, 0, 5), makeGroup(1, 0, 3)})
	for index, group := range []Group{makeGroup(0, 10, 32), makeGroup(1, 10, 32)} {
		assertFull(t, table.Add(group))
		assertGap(t, table, index, false)
		assertFull(t, table.Add(removeAuthorization(group)))
		assertGap(t, table, index, false)
	}
	// These receipts cannot be distinguished from those of the first release, so only their own key is in a gap.
	assertFull(t, table.Add(removeAuthorization(makeGroup(2, 10, 11))))
	for index := range 100 {
		assertGap(t, table, index, index == 2)
	}
}

func TestGapEndsOnlyAfterACopyWithoutARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := openTable(t, Config{Limit: 5})
		assertGapAfterCopy := func(copyRecords func() bool, expected bool) {
			t.Helper()
			table.FillGaps(keyspace.Set{keyspace.All}, copyRecords)
			assertGap(t, table, 0, false)
			assertGap(t, table, 1, expected)
		}
		mergeAll(t, table, makeGroups(1))
		assertGapAfterCopy(func() bool { return table.Add(makeGroup(1, 0, 5)) != nil }, true)
		assertGapAfterCopy(func() bool { return true }, true) // The record may not have spilled yet.
		time.Sleep(spillTimeout)
		assertGapAfterCopy(func() bool { return false }, true)
		assertGapAfterCopy(func() bool { return true }, false)
		table.SetGapMarker(false)
		assertGap(t, reopenTable(t, table), 1, false)
	})
}

func TestUnwritableTableOpensWithGaps(t *testing.T) {
	config := createClosedTable(t, makeGroups(1))
	config.FS = failUntil(config.FS, time.Hour, syscall.EROFS, false, true)
	assertGap(t, openTable(t, config), 1, true)
}

func TestGapsAreBounded(t *testing.T) {
	table, keys := openTable(t, Config{}), keyspace.NewPositionSet(ListKeys(makeGroups(2*maxGapCount)))
	table.AddGaps(keys)
	if gaps := table.GetGaps(); len(gaps) > maxGapCount || !gaps.Covers(keys) {
		t.Fatalf("got %d ranges, expected at most %d that cover every key", len(gaps), maxGapCount)
	}
}

func TestRefusedRecordsOfTheFirstReleaseCauseAGap(t *testing.T) {
	table := openTable(t, Config{Limit: 19})
	mergeAll(t, table, []Group{removeAuthorization(makeGroup(0, 0, 5))})
	assertFull(t, table.Add(removeAuthorization(makeGroup(1, 0, 5))))
	assertFull(t, table.Add(removeAuthorization(makeGroup(2, 10, protectedPerKey+1)))) // Repairs add holders.
	assertGap(t, table, 0, false)
	assertGap(t, table, 1, true)
	assertGap(t, table, 2, true)
}
