package voter

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestMarkSetMatchesASortedSliceAcrossItsSplit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var set markSet
	var expected wire.MarkSuffixes
	for _, count := range []int{1, maxUnsplitMarkCount - 2, 1, 1, 1, 100, 3 * maxUnsplitMarkCount, 1} {
		offered := generateSuffixes(random, count, 0, math.MaxUint32)
		set.add(wire.MarkBucket{Suffixes: offered}, maxSavedMarkCount)
		expected = slices.Compact(slices.Sorted(slices.Values(slices.Concat(expected, offered))))
		repeated, _ := set.add(wire.MarkBucket{Suffixes: offered}, maxSavedMarkCount)
		if !slices.Equal(set.buckets[0].unpack(), expected) || set.digest != sumHashes(0, expected) || set.count != len(expected) || len(repeated.Suffixes) > 0 {
			t.Fatalf("the set differs from its %d marks", len(expected))
		}
		if suffix := offered[len(offered)-1]; !set.contains(position(suffix)<<20) || set.contains(position(suffix^1)<<20) {
			t.Fatalf("among %d marks, contains is wrong for suffix %d or its neighbor", len(expected), suffix)
		}
	}
}

func TestBucketHoldsItsShareOfTwoBillionKeys(t *testing.T) {
	const markCount = 2_000_000_000 / ShardCount / bucketCount
	c := startFiveVoters(t)
	suffixes := generateSuffixes(c.random, markCount, 0, math.MaxUint32)
	for index, h := range c.hosts[:2] {
		// The first voter lacks the first mark, and the second the last one.
		if _, ok := h.getShard().marks.add(wire.MarkBucket{Index: 9, Suffixes: suffixes[1-index : len(suffixes)-index]}, maxSavedMarkCount); !ok {
			t.Fatalf("a bucket refuses %d marks", len(suffixes))
		}
	}
	c.runCompaction(c.hosts[0])
	for index, h := range c.hosts[2:] {
		if restored, _ := restoreMember(h.disk); !slices.Equal(restored.shards[0].marks.buckets[9].unpack(), suffixes) {
			t.Errorf("the journal of voter %d lacks some of %d marks", index+2, len(suffixes))
		}
	}
	if c.maxPageMarkCount > 3*pageMarkCount {
		t.Errorf("a message had %d marks, expected at most %d", c.maxPageMarkCount, 3*pageMarkCount)
	}
}

func TestJournalOfAnEarlierReleaseOpens(t *testing.T) {
	suffixes := generateSuffixes(rand.New(rand.NewPCG(1, 1)), maxCopiedMarkCount, 0, math.MaxUint32)
	contents := appendRecord([]byte("lumen voters 1\n"), journalRecord{Marks: &wire.MarkBucket{Index: 3, Suffixes: suffixes}})
	for _, format := range []string{"earlier", "present"} {
		restored, ignoredSize := restoreMember(contents)
		if ignoredSize > 0 || !slices.Equal(restored.shards[0].marks.buckets[3].unpack(), suffixes) {
			t.Fatalf("the %s format lost marks, and %d bytes were ignored", format, ignoredSize)
		}
		contents = restored.encodeSnapshot()
	}
}

func measureHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkMarksOfOneShard reports the costs of a voter in networks of three sizes.
func BenchmarkMarksOfOneShard(b *testing.B) {
	for _, keyCount := range []int{60e6, 1e9, 2e9} {
		b.Run(fmt.Sprintf("%d_million_keys", keyCount/1e6), func(b *testing.B) {
			heapBefore := measureHeap()
			voter, _ := restoreMember(nil)
			marks, random := &voter.shards[0].marks, voter.random
			for index := range bucketCount {
				marks.add(wire.MarkBucket{Index: uint8(index), Suffixes: generateSuffixes(random, keyCount/ShardCount/bucketCount, 0, math.MaxUint32)}, maxSavedMarkCount)
			}
			path, snapshot := filepath.Join(b.TempDir(), FileName), voter.createSnapshot()
			heapSize := measureHeap() - heapBefore
			if err := snapshot.apply(disk.OS, path, func() {}); err != nil {
				b.Fatal(err)
			}
			b.Run("add", func(b *testing.B) {
				for b.Loop() {
					marks.add(position(random.Uint64()).getMark(), maxSavedMarkCount)
				}
			})
			b.Run("contains", func(b *testing.B) {
				for b.Loop() {
					marks.contains(position(random.Uint64()))
				}
			})
			b.Run("start", func(b *testing.B) {
				for b.Loop() {
					file, err := os.Open(path)
					if err != nil {
						b.Fatal(err)
					}
					restored, _ := restoreMember(nil)
					restored.replayJournal(io.NewSectionReader(file, 0, int64(snapshot.getEndOffset())))
					file.Close()
				}
				b.ReportMetric(heapSize/1e6, "heap-MB")
				b.ReportMetric(float64(snapshot.getEndOffset())/1e6, "journal-MB")
			})
		})
	}
}
