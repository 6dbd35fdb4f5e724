package provider

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/keyspace"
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
