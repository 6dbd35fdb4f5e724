package diskem

import (
	"bytes"
	"errors"
	"maps"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/lumen-archive/lumen/internal/disk"
)

type tester interface {
	Helper()
	Fatal(...any)
}

func assertNoError(t tester, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openDisk(t tester, config Config) *Disk {
	t.Helper()
	config.SkipHostSync = true
	d, err := Open(config)
	assertNoError(t, err)
	return d
}

func readDirectory(t tester, directory string) map[string]string {
	t.Helper()
	contents := map[string]string{}
	assertNoError(t, disk.OS.ListDirectory(directory, func(name string) bool {
		data, err := os.ReadFile(filepath.Join(directory, name))
		assertNoError(t, err)
		contents[name] = string(data)
		return true
	}))
	return contents
}

type modelFile struct{ current, durable []byte }

func (f *modelFile) resize(size int) {
	f.current = append(f.current, make([]byte, size)...)[:size]
}

// TestPowerLossMatchesModel replaces the Disk without closing anything, as SIGKILL does.
func TestPowerLossMatchesModel(outer *testing.T) {
	rapid.Check(outer, func(t *rapid.T) {
		directory, config := outer.TempDir(), Config{JournalDirectory: outer.TempDir()}
		d := openDisk(t, config)
		entries, durableEntries := map[string]*modelFile{}, map[string]*modelFile{}
		drawName := func(t *rapid.T) (name, path string) {
			name = rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "name")
			return name, filepath.Join(directory, name)
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				name, path := drawName(t)
				flag := rapid.SampledFrom([]int{0, os.O_TRUNC, os.O_APPEND}).Draw(t, "flag")
				data, offset := rapid.SliceOfN(rapid.Byte(), 1, 8).Draw(t, "data"), rapid.IntRange(0, 12).Draw(t, "offset")
				shouldSync, shouldTruncate := rapid.Bool().Draw(t, "sync"), rapid.Bool().Draw(t, "truncate")
				file, err := d.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, 0o600)
				assertNoError(t, err)
				if entries[name] == nil {
					entries[name] = &modelFile{}
				}
				model := entries[name]
				if flag == os.O_TRUNC {
					model.resize(0)
				}
				if flag == 0 {
					_, err = file.WriteAt(data, int64(offset))
				} else {
					offset = len(model.current)
					_, err = file.Write(data)
				}
				assertNoError(t, err)
				model.resize(max(len(model.current), offset+len(data)))
				copy(model.current[offset:], data)
				if shouldSync {
					assertNoError(t, file.Sync())
					model.durable = slices.Clone(model.current)
				}
				if shouldTruncate {
					assertNoError(t, file.Truncate(3))
					model.resize(3)
				}
				assertNoError(t, file.Close())
			},
			"rename": func(t *rapid.T) {
				oldName, oldPath := drawName(t)
				newName, newPath := drawName(t)
				if model := entries[oldName]; d.Rename(oldPath, newPath) == nil {
					delete(entries, oldName)
					entries[newName] = model
				}
			},
			"remove": func(t *rapid.T) {
				name, path := drawName(t)
				assertNoError(t, disk.RemoveIfExists(d, path))
				delete(entries, name)
			},
			"sync directory": func(t *rapid.T) {
				assertNoError(t, d.SyncDirectory(directory))
				durableEntries = maps.Clone(entries)
			},
			"crash": func(t *rapid.T) { d = openDisk(t, config) },
			"power loss": func(t *rapid.T) {
				assertNoError(t, DiscardUnsynced(config.JournalDirectory))
				d, entries = openDisk(t, config), maps.Clone(durableEntries)
				for _, model := range entries {
					model.current = slices.Clone(model.durable)
				}
			},
			"": func(t *rapid.T) {
				expected := map[string]string{}
				for name, model := range entries {
					expected[name] = string(model.current)
				}
				if actual := readDirectory(t, directory); !maps.Equal(actual, expected) {
					t.Fatalf("directory holds %q, expected %q", actual, expected)
				}
			},
		})
	})
}

func TestPowerLossDropsUnsyncedDirectoryAndChangesDuringSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, journalDirectory := t.TempDir(), t.TempDir()
		d := openDisk(t, Config{JournalDirectory: journalDirectory, Conditions: Conditions{SyncLatency: time.Second}})
		assertNoError(t, disk.WriteFileAtomic(d, filepath.Join(directory, "kept"), []byte("data")))
		synced := make(chan error)
		go func() { synced <- d.SyncDirectory(directory) }()
		synctest.Wait()
		assertNoError(t, d.Mkdir(filepath.Join(directory, "lost"), 0o700))
		assertNoError(t, disk.WriteFileAtomic(d, filepath.Join(directory, "lost", "file"), []byte("data")))
		assertNoError(t, <-synced)
		assertNoError(t, DiscardUnsynced(journalDirectory))
		if actual := readDirectory(t, directory); !maps.Equal(actual, map[string]string{"kept": "data"}) {
			t.Fatalf("directory holds %q, expected only the file kept", actual)
		}
	})
}

func TestSlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "file")
		d := openDisk(t, Config{Conditions: Conditions{Latency: time.Millisecond, SyncLatency: 10 * time.Millisecond, Rate: 1000}})
		file, err := d.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
		assertNoError(t, err)
		start := time.Now()
		d.Stall(time.Second)
		_, err = file.Write(make([]byte, 500))
		assertNoError(t, errors.Join(err, file.Sync(), file.Close()))
		if elapsed, expected := time.Since(start), (1000+500+1+1+10)*time.Millisecond; elapsed != expected {
			t.Fatalf("write and sync took %v, expected %v", elapsed, expected)
		}

		assertNoError(t, d.SetConditions(Conditions{MinStall: 200 * time.Millisecond, MaxStall: 2 * time.Second, StallGap: 1100 * time.Millisecond}))
		var stalled time.Duration
		for start = time.Now(); time.Since(start) < 10*time.Minute; time.Sleep(20 * time.Millisecond) {
			callStart := time.Now()
			d.waitForDevice(access{})
			stalled += time.Since(callStart)
		}
		if ratio := stalled.Minutes() / 10; ratio < 0.45 || ratio > 0.55 {
			t.Fatalf("the disk was stalled for a ratio of %v, expected 0.5", ratio)
		}
	})
}

func TestFullDiskFailsWritesAndAllowsReads(t *testing.T) {
	directory, d := t.TempDir(), openDisk(t, Config{})
	path := filepath.Join(directory, "file")
	assertNoError(t, disk.WriteFileAtomic(d, path, []byte("old")))
	assertNoError(t, d.SetConditions(Conditions{Full: true}))
	file, err := d.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	assertNoError(t, err)
	_, writeError := file.Write([]byte("more"))
	assertNoError(t, file.Close())
	for _, err := range []error{writeError, disk.WriteFileAtomic(d, path, []byte("new")), d.Mkdir(path+"2", 0o700)} {
		if !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("error is %v, expected ENOSPC", err)
		}
	}
	if data, err := disk.ReadFile(d, path); err != nil || string(data) != "old" {
		t.Fatalf("file holds %q (%v), expected its old contents", data, err)
	}
	assertNoError(t, d.Remove(path))
}

func TestCorruptionFlipsOneBit(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	assertNoError(t, os.WriteFile(path, make([]byte, 100), 0o600))
	assertOneBit := func(fileSystem disk.FS) {
		t.Helper()
		data, err := disk.ReadFile(fileSystem, path)
		assertNoError(t, err)
		if data = bytes.Trim(data, "\x00"); len(data) != 1 || bits.OnesCount8(data[0]) != 1 {
			t.Fatalf("nonzero bytes are %x, expected one bit", data)
		}
	}
	assertOneBit(openDisk(t, Config{Conditions: Conditions{ReadCorruptionRatio: 1}}))
	paths, err := CorruptFiles(filepath.Dir(path), 1, 1)
	if err != nil || !slices.Equal(paths, []string{path}) {
		t.Fatalf("CorruptFiles changed %v (%v), expected %s", paths, err, path)
	}
	assertOneBit(disk.OS)
}

func TestHardDiskSeeksOnlyBetweenDiscontiguousTransfers(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	assertNoError(t, os.WriteFile(path, make([]byte, 4000), 0o600))
	synctest.Test(t, func(t *testing.T) {
		d := openDisk(t, Config{Conditions: Conditions{SeekTime: 10 * time.Millisecond, FlushTime: 30 * time.Millisecond, Rate: 1e6}})
		start := time.Now()
		file, err := d.OpenFile(path, os.O_RDWR, 0)
		assertNoError(t, err)
		defer file.Close()
		for _, offset := range []int64{0, 1000, 3000} {
			_, err = file.ReadAt(make([]byte, 1000), offset)
			assertNoError(t, err)
		}
		var syncs sync.WaitGroup
		for range 2 {
			syncs.Go(func() { assertNoError(t, file.Sync()) })
		}
		syncs.Wait()
		if elapsed, expected := time.Since(start), (3*10+3*1+2*30)*time.Millisecond; elapsed != expected {
			t.Errorf("an open, three reads and two syncs took %v, expected %v", elapsed, expected)
		}
	})
}
