package provider

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
)

// openSplitTable returns a table of keyCount keys in over 10 files.
func openSplitTable(t *testing.T, keyCount int) *Table {
	table, err := Open(Config{Directory: t.TempDir(), MaxBytes: 1500 * keyCount})
	if err == nil {
		t.Cleanup(func() { _ = table.Close() })
		_, err = table.Merge(makeGroups(keyCount))
	}
	if err != nil || len(table.GetIndex().shards) <= 10 {
		t.Fatalf("the table has too few files, or error %v", err)
	}
	return table
}

func TestHolderQueriesMatchAScan(t *testing.T) {
	table := openSplitTable(t, 600)
	withdrawn, selected := makeHolder(7), GetHolderTag(makeHolder(50))
	if err := table.Remove(ListKeys(makeGroups(600)), func(record Record) bool { return record.Signer == withdrawn }); err != nil {
		t.Fatal(err)
	}
	index := table.GetIndex()
	if holders := index.ListHolders(); len(holders) != 103 || slices.Contains(holders, withdrawn) {
		t.Errorf("%d holders are listed, expected the 103 that have a receipt", len(holders))
	}
	region := keyspace.Set{{First: 1 << 60, Last: 1 << 62}, {First: 1 << 63, Last: keyspace.All.Last}}
	var expected, actual []chunk.Key
	_ = index.Scan(keyspace.Set{keyspace.All}, func(entry *IndexEntry) bool {
		if slices.Contains(entry.Holders, selected) && region.Contains(keyspace.GetPosition(entry.Key)) {
			expected = append(expected, entry.Key)
		}
		return true
	})
	_ = index.ScanHeldBy(region, func(tag HolderTag) bool { return tag == selected }, func(entry *IndexEntry) bool {
		actual = append(actual, entry.Key)
		return slices.Equal(index.AppendHolderTags(nil, entry.Key), entry.Holders)
	})
	if len(expected) == 0 || !slices.Equal(actual, expected) {
		t.Errorf("the holder has %d keys, expected %d", len(actual), len(expected))
	}
}

func TestWindowsAreSmallAndCoverTheRegion(t *testing.T) {
	index, random := openSplitTable(t, 600).GetIndex(), rand.New(rand.NewPCG(1, 0))
	region := keyspace.Set{{Last: 1 << 62}, {First: 1 << 63, Last: keyspace.All.Last}}
	if window := index.DrawWindow(region, 600, random.IntN); !slices.Equal(window, region) {
		t.Errorf("a region with few keys became %v", window)
	}
	var covered keyspace.Set
	for range 200 {
		window, keyCount := index.DrawWindow(region, 100, random.IntN), 0
		_ = index.Scan(window, func(*IndexEntry) bool {
			keyCount++
			return true
		})
		if keyCount > 200 || !region.Covers(window) {
			t.Fatalf("the window %v has %d keys, expected about 100 of the region", window, keyCount)
		}
		covered = covered.Union(window)
	}
	if !covered.Covers(region) {
		t.Errorf("the windows cover only %v", covered)
	}
}

func TestSlowTableOpensEarlyAndProvesNothingUntilItIsLoaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		written := openSplitTable(t, 600)
		_ = written.Close()
		slowDisk, err := diskem.Open(diskem.Config{SkipHostSync: true, Conditions: diskem.Conditions{SeekTime: time.Second}})
		if err != nil {
			t.Fatal(err)
		}
		startTime := time.Now()
		table, _ := Open(Config{FS: slowDisk, Directory: written.config.Directory})
		defer table.Close()
		table.SetRefusing(false)
		scanErr := table.Scan(keyspace.Set{keyspace.All}, func(*IndexEntry) bool { return true })
		if elapsed := time.Since(startTime); elapsed > loadTimeout || scanErr == nil || !table.GetGaps().Covers(keyspace.Set{keyspace.All}) {
			t.Errorf("after %v, a scan gave error %v and the gaps are %v; expected an error and all keys", elapsed, scanErr, table.GetGaps())
		}
		if err := table.Add(makeGroup(600, 0, 5)); err != nil || !table.IsLoaded() || table.CountRecords() != 601*5 || len(table.GetGaps()) > 0 {
			t.Errorf("a write gave error %v, %d records and the gaps %v; expected all 3005 and none", err, table.CountRecords(), table.GetGaps())
		}
	})
}
