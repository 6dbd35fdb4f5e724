package provider

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
)

// faultyFS fails the operations for which getError returns an error.
type faultyFS struct {
	disk.FS
	getError func(isWrite bool) error
}

type faultyFile struct {
	disk.File
	fileSystem faultyFS
}

func (f faultyFS) runOperation(isWrite bool, operation func() error) error {
	if err := f.getError(isWrite); err != nil {
		return err
	}
	return operation()
}

func (f faultyFS) OpenFile(path string, flag int, mode fs.FileMode) (disk.File, error) {
	if err := f.getError(flag != os.O_RDONLY); err != nil {
		return nil, err
	}
	file, err := f.FS.OpenFile(path, flag, mode)
	return faultyFile{file, f}, err
}

func (f faultyFS) Rename(oldPath, newPath string) error {
	return f.runOperation(true, func() error { return f.FS.Rename(oldPath, newPath) })
}

func (f faultyFS) Remove(path string) error {
	return f.runOperation(true, func() error { return f.FS.Remove(path) })
}

func (f faultyFS) SyncDirectory(path string) error {
	return f.runOperation(true, func() error { return f.FS.SyncDirectory(path) })
}

func (f faultyFS) ListDirectory(path string, visit func(string) bool) error {
	return f.runOperation(false, func() error { return f.FS.ListDirectory(path, visit) })
}

func (f faultyFile) Sync() error { return f.fileSystem.runOperation(true, f.File.Sync) }

func (f faultyFile) Truncate(size int64) error {
	return f.fileSystem.runOperation(true, func() error { return f.File.Truncate(size) })
}

// WriteAt writes half of data before it fails.
func (f faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.fileSystem.getError(true); err != nil {
		count, _ := f.File.WriteAt(data[:len(data)/2], offset)
		return count, err
	}
	return f.File.WriteAt(data, offset)
}

// failUntil returns a file system whose operations of the selected kinds fail with err for duration.
func failUntil(base disk.FS, duration time.Duration, err error, failsReads, failsWrites bool) disk.FS {
	deadline := time.Now().Add(duration)
	return faultyFS{base, func(isWrite bool) error {
		if time.Now().Before(deadline) && (isWrite && failsWrites || !isWrite && failsReads) {
			return err
		}
		return nil
	}}
}

// createClosedTable returns the configuration of a table that has groups.
func createClosedTable(t testing.TB, groups []Group) Config {
	t.Helper()
	table := openTable(t, Config{})
	mergeAll(t, table, groups)
	requireSuccess(t, table.Close())
	return table.config
}

func TestEveryFlippedBitIsReportedAndCostsOneKey(t *testing.T) {
	groups := []Group{makeGroup(0, 0, 1), makeGroup(1, 0, 2), makeGroup(2, 0, 1)}
	config := createClosedTable(t, groups)
	path := (&Table{config: config}).getPath(chunk.Key{})
	intact, err := os.ReadFile(path)
	requireSuccess(t, err)
	for offset := range intact {
		damaged := slices.Clone(intact)
		damaged[offset] ^= 1 << (offset % 8)
		requireSuccess(t, os.WriteFile(path, damaged, 0o600))
		table := openTable(t, config)
		remaining := slices.DeleteFunc(slices.Clone(groups), func(group Group) bool { return len(table.Find(group.Key).Holders) == 0 })
		if len(remaining) != len(groups)-1 || table.GetStatus().DamageCount != 1 {
			t.Fatalf("offset %d: %d keys remain with %d reports, expected %d and 1", offset, len(remaining), table.GetStatus().DamageCount, len(groups)-1)
		}
		assertContents(t, table, indexGroups(remaining))
		requireSuccess(t, table.Close())
	}
}

func TestDamageWhileOpenIsReportedAndRepaired(t *testing.T) {
	table, groups := openTable(t, Config{}), makeGroups(50)
	mergeAll(t, table, groups)
	_, err := diskem.CorruptFiles(table.config.Directory, 1, 1)
	requireSuccess(t, err)
	mergeAll(t, table, groups)
	if count := table.GetStatus().DamageCount; count != 1 {
		t.Errorf("%d reports of damage, expected 1", count)
	}
	table = reopenTable(t, table)
	assertContents(t, table, indexGroups(groups))
	if count := table.GetStatus().DamageCount; count != 0 {
		t.Errorf("%d reports of damage after the rewrite, expected 0", count)
	}
}

func TestTransientErrorsAtStartLoseNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		groups := makeGroups(50)
		config := createClosedTable(t, groups[1:])
		config.FS = failUntil(config.FS, 2*unreadableTimeout, syscall.EIO, true, true)
		table := openTable(t, config)
		if table.Add(groups[0]) == nil || table.GetStatus().Err == nil {
			t.Fatal("the failing disk accepted a record, or is not reported")
		}
		time.Sleep(2*unreadableTimeout + 2*retryInterval)
		assertHolderCount(t, table, groups[1].Key, 5)
		requireSuccess(t, table.Add(groups[0]))
		requireSuccess(t, table.GetStatus().Err)
		assertContents(t, reopenTable(t, table), indexGroups(groups))
	})
}

func TestRandomErrorsLoseNoAcknowledgedRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, healthy := rand.New(rand.NewPCG(1, 0)), openDisk(t, diskem.Config{})
		table := openTable(t, Config{MaxBytes: 512 << 10, FS: faultyFS{healthy, func(bool) error {
			if random.IntN(12) == 0 {
				return syscall.EIO
			}
			return nil
		}}})
		groups := makeGroups(300)
		for _, group := range groups {
			for table.Add(group) != nil {
				time.Sleep(retryInterval)
			}
		}
		requireSuccess(t, table.Close())
		table.config.FS = healthy
		assertContents(t, reopenTable(t, table), indexGroups(groups))
	})
}

func TestUnreadableFileIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, groups := openTable(t, Config{}), makeGroups(10)
		mergeAll(t, table, groups[1:])
		requireSuccess(t, os.RemoveAll(table.config.Directory))
		if table.Add(groups[0]) == nil {
			t.Fatal("a record was appended to a missing file")
		}
		assertHolderCount(t, table, groups[1].Key, 5)
		time.Sleep(unreadableTimeout + 2*retryInterval)
		mergeAll(t, table, groups)
		if status := table.GetStatus(); status.DamageCount != 1 || status.Err != nil {
			t.Errorf("status = %+v, expected one report of damage and no error", status)
		}
		assertContents(t, reopenTable(t, table), indexGroups(groups))
	})
}

func TestTableServesFromAReadOnlyOrFullDisk(t *testing.T) {
	for _, cause := range []error{syscall.EROFS, syscall.ENOSPC, fs.ErrPermission} {
		synctest.Test(t, func(t *testing.T) {
			groups := makeGroups(50)
			config := createClosedTable(t, groups[1:])
			config.FS = failUntil(config.FS, time.Hour, cause, false, true)
			table := openTable(t, config)
			assertFull(t, table.Add(groups[0]))
			assertContents(t, table, indexGroups(groups[1:]))
			if !table.GetStatus().IsFull {
				t.Errorf("%v: the table does not report that it is full", cause)
			}
			time.Sleep(time.Hour)
			requireSuccess(t, table.Add(groups[0]))
		})
	}
}

func TestFindDoesNotWaitForAStalledDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stalled, groups := openDisk(t, diskem.Config{}), makeGroups(2)
		table := openTable(t, Config{FS: stalled})
		requireSuccess(t, table.Add(groups[0]))
		stalled.Stall(time.Minute)
		go func() { _ = table.Add(groups[1]) }()
		synctest.Wait()
		startTime := time.Now()
		assertHolderCount(t, table, groups[0].Key, 5)
		assertHolderCount(t, table, groups[1].Key, 0)
		if table.GetStatus().IsFull || time.Since(startTime) > 0 {
			t.Errorf("reads took %v, expected no time", time.Since(startTime))
		}
	})
}

func TestPowerLossAtAnyOperationKeepsAcknowledgedRecords(t *testing.T) {
	groups := makeGroups(60) // They take several splits, each of a file of at most 18 kB.
	for limit, isComplete := int32(1), false; !isComplete; limit += 3 {
		var operationCount atomic.Int32
		journalDirectory := filepath.Join(t.TempDir(), "journal")
		table := openTable(t, Config{MaxBytes: 128 << 10, FS: faultyFS{openDisk(t, diskem.Config{JournalDirectory: journalDirectory}), func(isWrite bool) error {
			if isWrite && operationCount.Add(1) > limit {
				return syscall.EIO
			}
			return nil
		}}})
		savedCount := 0
		for savedCount < len(groups) && table.Add(groups[savedCount]) == nil {
			savedCount++
		}
		isComplete = savedCount == len(groups)
		requireSuccess(t, table.Close())
		requireSuccess(t, diskem.DiscardUnsynced(journalDirectory))
		stored := readAll(t, openTable(t, Config{Directory: table.config.Directory}))
		for index, group := range groups[:savedCount] {
			if !reflect.DeepEqual(stored[group.Key], group) {
				t.Fatalf("a power loss at write operation %d lost group %d of %d", limit, index, savedCount)
			}
		}
	}
}

// BenchmarkOpenOnHardDisk opens a table of 660,000 records at 10 ms an operation and 120 MB/s.
func BenchmarkOpenOnHardDisk(b *testing.B) {
	groups := makeGroups(132_000)
	slices.SortFunc(groups, func(x, y Group) int { return compareKeys(x.Key, y.Key) })
	config := createClosedTable(b, groups)
	config.FS = openDisk(b, diskem.Config{Conditions: diskem.Conditions{Latency: 10 * time.Millisecond, Rate: 120e6}})
	measureHeap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	for b.Loop() {
		before := measureHeap()
		table := openTable(b, config)
		b.ReportMetric((measureHeap()-before)/1e6, "heap-MB")
		b.ReportMetric(float64(sumFileSizes(b, table))/1e6, "disk-MB")
	}
}
