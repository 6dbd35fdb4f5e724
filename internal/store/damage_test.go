package store

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
)

// operation describes one call of a hookFS. offset and size are set for "read".
type operation struct {
	name, path   string
	offset, size int
}

func (o operation) isOnChunkFile() bool { return strings.Contains(filepath.Base(o.path), "-") }

// hookFS calls its hook before each operation, and fails the operation with the hook's error.
type hookFS struct {
	disk.FS
	hook atomic.Pointer[func(operation) error]
}

type hookFile struct {
	disk.File
	owner *hookFS
	path  string
}

func newHookConfig(t *testing.T) (Config, *hookFS) {
	config, emulated := newConfig(t)
	hooked := &hookFS{FS: emulated}
	config.FS = hooked
	return config, hooked
}

func (h *hookFS) setHook(hook func(operation) error) { h.hook.Store(&hook) }

func (h *hookFS) run(o operation, call func() error) error {
	if hook := h.hook.Load(); hook != nil && *hook != nil {
		if err := (*hook)(o); err != nil {
			return err
		}
	}
	return call()
}

func (h *hookFS) OpenFile(path string, flag int, mode fs.FileMode) (disk.File, error) {
	name := "open"
	if flag != os.O_RDONLY {
		name = "write"
	}
	file := hookFile{owner: h, path: path}
	err := h.run(operation{name: name, path: path}, func() (err error) {
		file.File, err = h.FS.OpenFile(path, flag, mode)
		return err
	})
	return file, err
}

func (h *hookFS) Rename(oldPath, newPath string) error {
	return h.run(operation{name: "write", path: newPath}, func() error { return h.FS.Rename(oldPath, newPath) })
}

func (h *hookFS) Remove(path string) error {
	return h.run(operation{name: "write", path: path}, func() error { return h.FS.Remove(path) })
}

func (h *hookFS) SyncDirectory(path string) error {
	return h.run(operation{name: "sync directory", path: path}, func() error { return h.FS.SyncDirectory(path) })
}

func (f hookFile) Sync() error {
	return f.owner.run(operation{name: "sync", path: f.path}, f.File.Sync)
}

func (f hookFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.owner.run(operation{"read", f.path, int(offset), len(buffer)}, func() (err error) {
		count, err = f.File.ReadAt(buffer, offset)
		return err
	})
	return count, err
}

func failOperations(name string, err error) func(operation) error {
	return func(o operation) error {
		if o.name == name {
			return err
		}
		return nil
	}
}

// expectBlocks checks that every block but the one at damagedIndex is served.
func expectBlocks(t testingT, s *Store, c testChunk, damagedIndex int) {
	t.Helper()
	blockCount := chunk.CountBlocks(len(c.data))
	for first := range blockCount {
		expected, expectedErr := c.data[first*chunk.BlockSize:], error(nil)
		if first <= damagedIndex {
			expected, expectedErr = expected[:(damagedIndex-first)*chunk.BlockSize], ErrCorrupt
		}
		data, err := s.ReadBlocks(c.key, first, blockCount-first, nil)
		expectError(t, err, expectedErr)
		if !bytes.Equal(data, expected) {
			t.Fatalf("%d bytes from block %d, expected the %d before block %d", len(data), first, len(expected), damagedIndex)
		}
	}
}

func TestDamageToABlockAHashAndTheTrailerLosesOnlyThatBlock(t *testing.T) {
	const blockCount, size = 5, 4*chunk.BlockSize + 100
	const trailerOffset = size + blockCount*chunk.HashSize
	config, _ := newConfig(t)
	c := generateChunk(1, size)
	rapid.Check(t, func(r *rapid.T) {
		expectError(r, os.RemoveAll(config.Directory), nil)
		// With space for one file, the rewrite is in place.
		config.Quota = int64(rapid.IntRange(1, 2).Draw(r, "file count")) * chunkfile.GetFootprint(size)
		s := openStore(r, config)
		expectError(r, commitChunk(s, c), nil)
		path := getChunkPath(t, s, c)
		dataOffset := rapid.IntRange(0, size-1).Draw(r, "data offset")
		hashIndex := (dataOffset/chunk.BlockSize + rapid.IntRange(1, blockCount-1).Draw(r, "hash distance")) % blockCount
		for _, offset := range []int{dataOffset, size + hashIndex*chunk.HashSize, trailerOffset + rapid.IntRange(0, 255).Draw(r, "trailer offset")} {
			expectError(r, flipByte(path, offset), nil)
		}
		expectBlocks(r, s, c, dataOffset/chunk.BlockSize)
		salvaged, err := s.Salvage(c.key)
		expectError(r, err, nil)
		expectError(r, s.RewriteReplica(c.key, salvaged.Data, salvaged.Authorization), ErrMismatch)
		expectError(r, s.RewriteReplica(c.key, c.data, salvaged.Authorization), nil)
		checkAgainstModel(r, reopenStore(r, s), []testChunk{c}, map[chunk.Key]bool{c.key: false})
	})
}

func TestReadErrorsDamageAReplicaButNeverDeleteIt(t *testing.T) {
	const badOffset = chunk.BlockSize + 5000
	const structureNeedsCleaning = syscall.Errno(117) // Linux's EUCLEAN.
	for _, code := range []syscall.Errno{syscall.EIO, syscall.EBADMSG, structureNeedsCleaning, syscall.EACCES} {
		config, hooked := newHookConfig(t)
		s, c := openStore(t, config), generateChunk(1, 3*chunk.BlockSize)
		expectError(t, commitChunk(s, c), nil)
		hooked.setHook(func(o operation) error {
			if o.isOnChunkFile() && o.offset <= badOffset && badOffset < o.offset+o.size {
				return code
			}
			return nil
		})
		expectBlocks(t, s, c, 1)
		hooked.setHook(nil)
		expectStored(t, s, c)
		if !s.IsDamaged(c.key) {
			t.Errorf("IsDamaged is false after %v", code)
		}
		if err := s.ConfirmAuthorized(c.key, nil); err != nil || s.IsDamaged(c.key) {
			t.Errorf("Confirm after %v has ended: %v, expected a rewrite", code, err)
		}
	}
}

func TestDeletedFileIsNotServedFromAnOpenHandle(t *testing.T) {
	for _, size := range []int{100, 2 * chunk.BlockSize} {
		config, _ := newConfig(t)
		reportCount := 0
		config.OnCorrupt = func(chunk.Key) { reportCount++ }
		s, c := openStore(t, config), generateChunk(1, size)
		expectError(t, commitChunk(s, c), nil)
		expectStored(t, s, c)
		expectError(t, os.Remove(getChunkPath(t, s, c)), nil)
		_, err := s.ReadBlocks(c.key, 0, 1, nil)
		if size > chunk.BlockSize {
			_, err = s.ReadHashes(c.key)
		}
		expectError(t, err, ErrNotFound)
		if usage := s.GetUsage(); reportCount != 1 || usage != (Usage{Quota: config.Quota, CorruptCount: 1}) {
			t.Errorf("%d reports with usage %+v, expected 1 and an empty store", reportCount, usage)
		}
	}
}

func TestFailedSyncIsFollowedByARewrite(t *testing.T) {
	for _, failingName := range []string{"sync", "sync directory"} {
		config, hooked := newHookConfig(t)
		s, c := openStore(t, config), generateChunk(1, 100)
		if failingName == "sync" { // As for a restored file, which Confirm is the first to sync.
			expectError(t, commitChunk(s, c), nil)
			s = reopenStore(t, s)
		}
		hooked.setHook(failOperations(failingName, syscall.EIO))
		expectError(t, commitChunk(s, c), syscall.EIO)
		hooked.setHook(nil)
		s = reopenStore(t, s)
		isRewritten := false
		hooked.setHook(func(o operation) error {
			isRewritten = isRewritten || o.name == "sync" && strings.HasSuffix(o.path, disk.TemporarySuffix)
			return nil
		})
		if err := s.ConfirmAuthorized(c.key, nil); err != nil || !isRewritten {
			t.Errorf("Confirm after a failed %s: %v, rewritten %t", failingName, err, isRewritten)
		}
	}
}

func TestFailedDirectorySyncFailsConcurrentCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, hooked := newHookConfig(t)
		s := openStore(t, config)
		var syncCount atomic.Int32
		hooked.setHook(func(o operation) error {
			if o.name == "sync directory" && syncCount.Add(1) == 1 {
				time.Sleep(time.Second)
				return syscall.EIO
			}
			return nil
		})
		first := make(chan error)
		go func() { first <- commitChunk(s, generateChunk(1, 100)) }()
		synctest.Wait()
		expectError(t, commitChunk(s, generateChunk(2, 100)), errConcurrentSyncFailed)
		expectError(t, <-first, syscall.EIO)
	})
}

func TestCommitIsReservedUntilItIsCounted(t *testing.T) {
	config, hooked := newHookConfig(t)
	s := openStore(t, config)
	hooked.setHook(func(o operation) error {
		if usage := s.GetUsage(); usage.ReservedBytes == 0 && usage.ChunkCount == 0 {
			t.Errorf("the store looks empty during %+v", o)
		}
		return nil
	})
	expectError(t, commitChunk(s, generateChunk(1, 100)), nil)
}

func TestIdleStoreReportsDiskFaultsAndRecovers(t *testing.T) {
	for name, fault := range map[string]func() error{
		"hung":       func() error { time.Sleep(5 * time.Minute); return nil },
		"unreadable": func() error { return syscall.EIO },
	} {
		synctest.Test(t, func(t *testing.T) {
			config, hooked := newHookConfig(t)
			s := openStore(t, config)
			for seed := range readProbeCount {
				expectError(t, commitChunk(s, generateChunk(seed, 100)), nil)
			}
			hooked.setHook(func(o operation) error {
				if o.name == "open" && o.isOnChunkFile() {
					return fault()
				}
				return nil
			})
			time.Sleep(readProbeInterval + hangTimeout + monitorInterval + time.Second)
			expectError(t, s.Err(), ErrUnavailable)
			expectError(t, commitChunk(s, generateChunk(9, 100)), ErrUnavailable)
			hooked.setHook(nil)
			time.Sleep(5 * time.Minute)
			if err, count := s.Err(), s.GetUsage().ChunkCount; err != nil || count != readProbeCount {
				t.Errorf("after the disk was %s: %v with %d chunks", name, err, count)
			}
		})
	}
}

func TestFullDiskIsReportedWithoutAnUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, emulated := newConfig(t)
		s := openStore(t, config)
		expectError(t, emulated.SetConditions(diskem.Conditions{Full: true}), nil)
		time.Sleep(monitorInterval + time.Second)
		expectError(t, s.GetWriteError(), ErrDiskFull)
	})
}

func TestReadOnlyDiskIsServedAndHandedOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, hooked := newHookConfig(t)
		s, c := openStore(t, config), generateChunk(1, 100)
		expectError(t, commitChunk(s, c), nil)
		hooked.setHook(failOperations("write", syscall.EROFS))
		time.Sleep(monitorInterval + time.Second)
		expectError(t, s.GetWriteError(), syscall.EROFS)

		s = reopenStore(t, s)
		expectError(t, s.GetWriteError(), syscall.EROFS)
		expectError(t, errors.Join(s.Err(), s.Retire(c.key)), nil)
		expectError(t, s.ConfirmAuthorized(c.key, nil), ErrRetired)
		expectStored(t, s, c)
		_, err := s.AdvanceEpoch(0)
		expectError(t, errors.Join(err, s.Delete(c.key), s.SetDrained(true)), nil)
		checkAgainstModel(t, s, []testChunk{c}, nil)

		hooked.setHook(nil)
		expectReopenRequired(t, s)
	})
}

func expectReopenRequired(t *testing.T, s *Store) {
	t.Helper()
	select {
	case <-s.ReopenRequired():
	case <-time.After(monitorInterval + time.Second):
		t.Fatal("ReopenRequired is not closed")
	}
}

func TestRemountedDirectoryRequiresAReopen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, _ := newConfig(t)
		s, c := openStore(t, config), generateChunk(1, 100)
		expectError(t, commitChunk(s, c), nil)
		detachedPath := filepath.Join(t.TempDir(), "detached")
		expectError(t, os.Rename(config.Directory, detachedPath), nil)
		expectError(t, os.CopyFS(config.Directory, os.DirFS(detachedPath)), nil)
		expectReopenRequired(t, s)
		expectError(t, s.ConfirmAuthorized(c.key, nil), ErrUnavailable)
		expectStored(t, s, c)
		expectError(t, reopenStore(t, s).ConfirmAuthorized(c.key, nil), nil)
	})
}

func TestDrainedStateSurvivesARestart(t *testing.T) {
	config, _ := newConfig(t)
	s, c := openStore(t, config), generateChunk(1, 100)
	expectError(t, s.SetDrained(true), nil)
	s = reopenStore(t, s)
	expectError(t, commitChunk(s, c), ErrDrained)
	expectError(t, s.SetDrained(false), nil)
	expectError(t, commitChunk(reopenStore(t, s), c), nil)
}

func TestSuspendedStoreServesButAllowsNoSignature(t *testing.T) {
	config, _ := newConfig(t)
	var isSuspended atomic.Bool
	config.IsSuspended = isSuspended.Load
	s, c := openStore(t, config), generateChunk(1, 100)
	expectError(t, commitChunk(s, c), nil)
	isSuspended.Store(true)
	_, _, attestErr := s.Attest(c.key)
	_, epochErr := s.AdvanceEpoch(0)
	for _, err := range []error{attestErr, epochErr, s.ConfirmAuthorized(c.key, nil), commitChunk(s, generateChunk(2, 100))} {
		expectError(t, err, ErrSuspended)
	}
	expectStored(t, s, c)
	isSuspended.Store(false)
	expectError(t, s.ConfirmAuthorized(c.key, nil), nil)
}
