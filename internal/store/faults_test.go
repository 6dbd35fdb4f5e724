package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
)

// failingFS fails every operation with err once remainingCount operations have succeeded.
type failingFS struct {
	disk.FS
	remainingCount int
	err            error
}

type failingFile struct {
	disk.File
	owner *failingFS
}

func (f *failingFS) run(operation func() error) error {
	if f.remainingCount--; f.remainingCount < 0 {
		return f.err
	}
	return operation()
}

func (f *failingFS) OpenFile(path string, flag int, mode fs.FileMode) (disk.File, error) {
	file := failingFile{owner: f}
	err := f.run(func() (err error) {
		file.File, err = f.FS.OpenFile(path, flag, mode)
		return err
	})
	return file, err
}

func (f *failingFS) Rename(oldPath, newPath string) error {
	return f.run(func() error { return f.FS.Rename(oldPath, newPath) })
}

func (f *failingFS) Remove(path string) error {
	return f.run(func() error { return f.FS.Remove(path) })
}

func (f *failingFS) SyncDirectory(path string) error {
	return f.run(func() error { return f.FS.SyncDirectory(path) })
}

func (f failingFile) Sync() error { return f.owner.run(f.File.Sync) }

// The process crashes at each operation in turn. The power fails either at once, or after a second
// process has acknowledged what the first left unsynced.
func TestAcknowledgedChangesSurviveACrashAtEveryOperation(t *testing.T) {
	kept, retired := generateChunk(1, 2*chunk.BlockSize), generateChunk(2, 10)
	for _, hasSecondProcess := range []bool{false, true} {
		for crashIndex, isComplete := 0, false; !isComplete; crashIndex++ {
			root := t.TempDir()
			journal := filepath.Join(root, "journal")
			config := Config{Directory: filepath.Join(root, "data"), Quota: 1 << 30}
			var isKept, isRetired bool
			var epoch uint64
			runProcess := func(operationCount int) bool {
				emulated, err := diskem.Open(diskem.Config{JournalDirectory: journal, SkipHostSync: true})
				expectError(t, err, nil)
				config.FS = &failingFS{emulated, operationCount, errors.New("crashed")}
				s, err := Open(config)
				if err != nil {
					return false
				}
				defer s.Close()
				isKept = commitChunk(s, kept) == nil
				_ = commitChunk(s, retired)
				isRetired = s.Retire(retired.key) == nil
				epoch, err = s.AdvanceEpoch(1 << 60)
				return err == nil
			}
			isComplete = runProcess(crashIndex)
			if hasSecondProcess && !runProcess(1000) {
				t.Fatalf("no restart after a crash at operation %d", crashIndex)
			}
			expectError(t, diskem.DiscardUnsynced(journal), nil)

			healthy, _ := newConfig(t)
			config.FS = healthy.FS
			s := openStore(t, config)
			if _, isClaimed := s.GetSize(kept.key); isKept || isClaimed {
				expectStored(t, s, kept)
			}
			partialPaths, _ := filepath.Glob(s.getPath("chunks/*-*.tmp"))
			if (isRetired && !s.IsRetired(retired.key)) || s.Epoch() <= epoch || len(partialPaths) > 0 {
				t.Fatalf("crash at operation %d: retired %t, epoch %d after %d, partial files %v",
					crashIndex, s.IsRetired(retired.key), s.Epoch(), epoch, partialPaths)
			}
		}
	}
}

func getChunkPath(t *testing.T, s *Store, c testChunk) string {
	paths, _ := filepath.Glob(filepath.Join(s.getPath(chunksName), c.key.String()+"*"))
	if len(paths) != 1 {
		t.Fatalf("chunk files %v, expected one", paths)
	}
	return paths[0]
}

func flipByte(path string, offset int) error {
	image, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	image[offset] ^= 1
	return os.WriteFile(path, image, 0o600)
}

func TestCorruptChunkIsKeptAsDamagedAndStoredAgain(t *testing.T) {
	const size = 2 * chunk.BlockSize
	c := generateChunk(1, size)
	readBlocks := func(s *Store) error { _, err := s.ReadBlocks(c.key, 1, 1, nil); return err }
	readHashes := func(s *Store) error { _, err := s.ReadHashes(c.key); return err }
	read := func(s *Store) error { _, _, err := s.Read(c.key); return err }
	confirm := func(s *Store) error { return s.ConfirmAuthorized(c.key, nil) }
	attest := func(s *Store) error { _, _, err := s.Attest(c.key); return err }
	otherConfig, _ := newConfig(t)
	otherStore, other := openStore(t, otherConfig), generateChunk(2, size)
	expectError(t, commitChunk(otherStore, other), nil)
	substituteOther := func(path string) error { return os.Rename(getChunkPath(t, otherStore, other), path) }
	for name, test := range map[string]struct {
		damage   func(path string) error
		detect   func(*Store) error
		expected error
	}{
		"data":          {func(path string) error { return flipByte(path, size-1) }, readBlocks, ErrCorrupt},
		"block hash":    {func(path string) error { return flipByte(path, size) }, readHashes, nil},
		"authorization": {func(path string) error { return flipByte(path, size+2*chunk.HashSize+3) }, read, nil},
		"truncated":     {func(path string) error { return os.Truncate(path, 10) }, confirm, ErrCorrupt},
		"other chunk":   {substituteOther, readBlocks, ErrCorrupt},
		"empty":         {func(path string) error { return os.Truncate(path, 0) }, attest, ErrCorrupt},
	} {
		t.Run(name, func(t *testing.T) {
			config, _ := newConfig(t)
			var reported []chunk.Key
			config.OnCorrupt = func(key chunk.Key) { reported = append(reported, key) }
			s := openStore(t, config)
			expectError(t, commitChunk(s, c), nil)
			expectError(t, test.damage(getChunkPath(t, s, c)), nil)
			expectError(t, test.detect(s), test.expected)
			expectError(t, test.detect(s), test.expected)
			if usage := s.GetUsage(); len(reported) != 0 || usage.CorruptCount != 1 || usage.DamagedCount != 1 || !s.IsDamaged(c.key) {
				t.Errorf("reported %v with usage %+v, expected one damaged chunk", reported, usage)
			}
			if s = reopenStore(t, s); !s.IsDamaged(c.key) {
				t.Error("IsDamaged is false after a restart")
			}
			expectError(t, s.ConfirmAuthorized(c.key, nil), ErrCorrupt)
			expectError(t, commitChunk(s, c), nil)
			checkAgainstModel(t, reopenStore(t, s), []testChunk{c}, map[chunk.Key]bool{c.key: false})
		})
	}
}

func TestCommitRepairsUndetectedCorruption(t *testing.T) {
	config, _ := newConfig(t)
	s, c := openStore(t, config), generateChunk(1, 100)
	expectError(t, commitChunk(s, c), nil)
	expectStored(t, s, c)
	expectError(t, flipByte(getChunkPath(t, s, c), 0), nil)
	expectError(t, commitChunk(s, c), nil)
	if count := s.corruptCount.Swap(0); count != 1 {
		t.Errorf("CorruptCount %d, expected 1", count)
	}
	checkAgainstModel(t, s, []testChunk{c}, map[chunk.Key]bool{c.key: false})
}

func TestResourceErrorsDoNotDropChunks(t *testing.T) {
	config, emulated := newConfig(t)
	failing := &failingFS{emulated, 1000, syscall.EMFILE}
	config.FS = failing
	s, c := openStore(t, config), generateChunk(1, 100)
	expectError(t, commitChunk(s, c), nil)
	failing.remainingCount = 0
	_, _, err := s.Read(c.key)
	expectError(t, err, syscall.EMFILE)
	expectError(t, s.ConfirmAuthorized(c.key, nil), syscall.EMFILE)
	expectError(t, s.Err(), nil)
	failing.remainingCount = 1000
	expectStored(t, s, c)
}

func TestFullDiskServesReadsAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, emulated := newConfig(t)
		s, stored, refused := openStore(t, config), generateChunk(1, 100), generateChunk(2, 100)
		expectError(t, commitChunk(s, stored), nil)
		expectError(t, emulated.SetConditions(diskem.Conditions{Full: true}), nil)
		s = reopenStore(t, s)
		expectError(t, commitChunk(s, refused), ErrFull)
		_, err := s.Reserve(1)
		expectError(t, err, ErrFull)
		expectError(t, s.ConfirmAuthorized(stored.key, nil), nil)
		checkAgainstModel(t, s, []testChunk{stored, refused}, map[chunk.Key]bool{stored.key: false})

		expectError(t, emulated.SetConditions(diskem.Conditions{}), nil)
		time.Sleep(monitorInterval)
		synctest.Wait()
		expectError(t, commitChunk(s, refused), nil)
	})
}

func TestStalledDiskDoesNotBlockTheIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, emulated := newConfig(t)
		s, c, start := openStore(t, config), generateChunk(1, 100), time.Now()
		emulated.Stall(time.Second)
		results := make(chan error)
		for range 2 {
			go func() { results <- commitChunk(s, c) }()
		}
		synctest.Wait()
		reservation, err := s.Reserve(1)
		if _, ok := s.GetSize(c.key); ok || err != nil || s.GetUsage().ReservedBytes == 0 || time.Since(start) > 0 {
			t.Errorf("claimed %t, Reserve error %v, after %v", ok, err, time.Since(start))
		}
		reservation.Release()
		expectError(t, errors.Join(<-results, <-results), nil)
		checkAgainstModel(t, s, []testChunk{c}, map[chunk.Key]bool{c.key: false})
	})
}

func TestMissingDirectoryIsNeverTakenForAnEmptyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, _ := newConfig(t)
		s, c := openStore(t, config), generateChunk(1, 100)
		expectError(t, commitChunk(s, c), nil)
		chunksPath, movedPath := s.getPath(chunksName), s.getPath("moved")
		unmount := func() {
			expectError(t, errors.Join(os.Rename(chunksPath, movedPath), os.Mkdir(chunksPath, 0o700)), nil)
		}

		unmount()
		_, err := s.ReadBlocks(c.key, 0, 1, nil)
		expectError(t, err, ErrUnavailable)
		expectError(t, commitChunk(s, generateChunk(2, 1)), ErrUnavailable)
		expectError(t, errors.Join(os.Remove(chunksPath), os.Rename(movedPath, chunksPath)), nil)
		time.Sleep(monitorInterval + time.Second)
		expectStored(t, s, c)

		unmount()
		time.Sleep(monitorInterval)
		expectError(t, s.Err(), ErrUnavailable)
		expectError(t, s.Close(), nil)
		_, err = Open(config)
		expectError(t, err, ErrUnavailable)

	})
}

func TestMarkersRepairEachOtherAndRefuseNewerFormats(t *testing.T) {
	config, _ := newConfig(t)
	s, c := openStore(t, config), generateChunk(1, 100)
	expectError(t, commitChunk(s, c), nil)
	for _, name := range []string{innerMarkerName, outerMarkerName, innerMarkerName, epochName} {
		expectError(t, os.WriteFile(s.getPath(name), []byte("\x00damaged damaged"), 0o600), nil)
		expectError(t, s.ConfirmAuthorized(c.key, nil), nil)
		s = reopenStore(t, s)
		expectStored(t, s, c)
	}
	expectError(t, errors.Join(s.Close(), os.WriteFile(s.getPath(outerMarkerName), []byte("format = 4"), 0o600)), nil)
	if _, err := Open(config); err == nil || !strings.Contains(err.Error(), "format 4 is not supported") {
		t.Errorf("error %v", err)
	}
}

func TestTwoDamagedMarkersKeepTheChunks(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		config, emulated := newConfig(t)
		s, c := openStore(t, config), generateChunk(1, 100)
		expectError(t, commitChunk(s, c), nil)
		for _, name := range []string{innerMarkerName, outerMarkerName} {
			expectError(t, os.WriteFile(s.getPath(name), []byte("\x00damaged"), 0o600), nil)
		}
		expectError(t, emulated.SetConditions(diskem.Conditions{Full: isFull}), nil)
		expectStored(t, reopenStore(t, reopenStore(t, s)), c)
	}
}

func TestDamagedMarkerOnAFullDiskStillOpens(t *testing.T) {
	for _, name := range []string{innerMarkerName, outerMarkerName} {
		config, emulated := newConfig(t)
		s, c := openStore(t, config), generateChunk(1, 100)
		expectError(t, commitChunk(s, c), nil)
		expectError(t, os.WriteFile(s.getPath(name), []byte("\x00damaged"), 0o600), nil)
		expectError(t, emulated.SetConditions(diskem.Conditions{Full: true}), nil)
		expectStored(t, reopenStore(t, s), c)
	}
}
