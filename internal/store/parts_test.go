package store

import (
	"errors"
	"hash/fnv"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
)

const testPartSize = 16

// listingFS counts the listings of parts, and can delay them. It derives the time of a directory from its names,
// because the kernel's clock hardly advances while virtual minutes pass.
type listingFS struct {
	disk.FS
	// delay precedes the listing of each part in slowPaths.
	delay     time.Duration
	slowPaths []string

	mutex       sync.Mutex
	listedPaths []string
}

type directoryInfo struct {
	fs.FileInfo
	modTime time.Time
}

func (d directoryInfo) ModTime() time.Time { return d.modTime }
func (directoryInfo) Sys() any             { return nil }

func (l *listingFS) Stat(path string) (fs.FileInfo, error) {
	info, err := l.FS.Stat(path)
	if err != nil || !info.IsDir() {
		return info, err
	}
	entries, err := os.ReadDir(path)
	hash := fnv.New32()
	for _, entry := range entries {
		hash.Write([]byte(entry.Name()))
	}
	return directoryInfo{info, time.Unix(int64(hash.Sum32()), 0)}, err
}

func (l *listingFS) ListDirectory(path string, visit func(string) bool) error {
	if filepath.Base(path) != "parts" {
		l.mutex.Lock()
		l.listedPaths = append(l.listedPaths, path)
		l.mutex.Unlock()
	}
	if slices.Contains(l.slowPaths, path) {
		time.Sleep(l.delay)
	}
	return l.FS.ListDirectory(path, visit)
}

func (l *listingFS) takeListingCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := len(l.listedPaths)
	l.listedPaths = nil
	return count
}

func generateChunks(first, end int) (chunks []testChunk) {
	for seed := first; seed < end; seed++ {
		chunks = append(chunks, generateChunk(seed, 20))
	}
	return chunks
}

func commitChunks(t *testing.T, s *Store, chunks []testChunk) {
	for _, c := range chunks {
		expectError(t, commitChunk(s, c), nil)
	}
}

// listFiles returns the files of c, markers included.
func listFiles(s *Store, c testChunk) []string {
	inRoot, _ := filepath.Glob(s.getPath("chunks/" + c.key.String() + "*"))
	inParts, _ := filepath.Glob(s.getPath("chunks/parts/*/" + c.key.String() + "*"))
	return append(inRoot, inParts...)
}

func expectExactly(t *testing.T, s *Store, chunks []testChunk) {
	t.Helper()
	expectError(t, s.Err(), nil)
	for _, c := range chunks {
		expectStored(t, s, c)
	}
	if usage := s.GetUsage(); usage.ChunkCount != len(chunks) || usage.UsedBytes != int64(len(chunks))*chunkfile.GetFootprint(20) {
		t.Fatalf("usage is %+v, expected %d chunks", usage, len(chunks))
	}
}

// createLargeStore returns a store of 4 full parts and an open one, whose listings are saved.
func createLargeStore(t *testing.T) (*Store, *listingFS, []testChunk) {
	config, emulated := newConfig(t)
	fileSystem, chunks := &listingFS{FS: emulated}, generateChunks(0, 4*testPartSize+5)
	config.FS = fileSystem
	config.PartSize = testPartSize
	s := openStore(t, config)
	commitChunks(t, s, chunks)
	time.Sleep(3*inventoryInterval/2 + time.Second)
	fileSystem.takeListingCount()
	return s, fileSystem, chunks
}

// createFlatStore returns the configuration of a closed store that has all of chunks in its root. The first has markers.
func createFlatStore(t *testing.T, chunks []testChunk) Config {
	config, _ := newConfig(t)
	s := openStore(t, config)
	commitChunks(t, s, chunks)
	expectError(t, s.RaiseReplicaCount(chunks[0].key, 7), nil)
	stored, _ := s.index.get(chunks[0].key)
	expectError(t, errors.Join(s.setDamageMarker(stored, true), s.Close()), nil)
	config.PartSize = testPartSize
	return config
}

func TestOnlyTheOpenPartIsListedWhileNothingChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, fileSystem, chunks := createLargeStore(t)
		s = reopenStore(t, s)
		if count := fileSystem.takeListingCount(); count != 1 {
			t.Errorf("Open listed %d parts, expected 1", count)
		}
		expectExactly(t, s, chunks)
		const roundCount = 30
		time.Sleep(roundCount*inventoryInterval + time.Minute)
		// Each closed part is due in one of 5,040 rounds.
		if count := fileSystem.takeListingCount(); count > roundCount+4 {
			t.Errorf("%d rounds listed %d parts, expected about one each", roundCount, count)
		}
	})
}

func TestFilesDeletedFromClosedPartsAreFoundWithinMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _, chunks := createLargeStore(t)
		var reportCount atomic.Int32
		s.config.OnCorrupt = func(chunk.Key) { reportCount.Add(1) }
		// The store's own deletion changes the same part, and must not hide the other.
		expectError(t, errors.Join(os.Remove(listFiles(s, chunks[20])[0]), s.Delete(chunks[21].key)), nil)
		expectError(t, os.RemoveAll(filepath.Dir(listFiles(s, chunks[32])[0])), nil)
		time.Sleep(inventoryInterval + 10*time.Second)
		if count := reportCount.Load(); count != 1+testPartSize {
			t.Errorf("%d deleted files were reported, expected %d", count, 1+testPartSize)
		}
		expectExactly(t, s, slices.Concat(chunks[:20], chunks[22:32], chunks[48:]))
	})
}

func TestStoreAcceptsChunksAfterAllPartsWereDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _, chunks := createLargeStore(t)
		expectError(t, os.RemoveAll(s.getPath("chunks/parts")), nil)
		time.Sleep(inventoryInterval + time.Minute)
		expectExactly(t, s, nil)
		_ = commitChunk(s, chunks[0]) // Its failure makes the monitor create the part again.
		time.Sleep(monitorInterval + time.Second)
		commitChunks(t, s, chunks)
		expectExactly(t, reopenStore(t, s), chunks)
	})
}

func TestSavedListingsNeverOverrideTheFiles(t *testing.T) {
	forEachListing := func(s *Store, change func(path string) error) (err error) {
		paths, _ := filepath.Glob(s.getPath("chunks/parts/*.list"))
		if len(paths) != 4 {
			return errors.New("the closed parts and the root do not all have listings")
		}
		for _, path := range paths {
			err = errors.Join(err, change(path))
		}
		return err
	}
	for name, change := range map[string]func(path string) error{
		"outdated":         func(string) error { return nil },
		"deleted":          os.Remove,
		"truncated":        func(path string) error { return os.Truncate(path, 300) },
		"damaged version":  func(path string) error { return flipByte(path, 5) },
		"damaged key":      func(path string) error { return flipByte(path, 13) },
		"of another part":  func(path string) error { return os.Rename(path, filepath.Join(filepath.Dir(path), "00001.list")) },
		"not a plain file": func(path string) error { return errors.Join(os.Remove(path), os.Mkdir(path, 0o700)) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, _, chunks := createLargeStore(t)
				restoredPath, backupPath := listFiles(s, chunks[40])[0], filepath.Join(t.TempDir(), "backup")
				expectError(t, os.Rename(restoredPath, backupPath), nil)
				time.Sleep(inventoryInterval)
				expectError(t, s.Close(), nil)
				// The listings now lack one file, and name one that is gone.
				expectError(t, errors.Join(os.Rename(backupPath, restoredPath), os.Remove(listFiles(s, chunks[20])[0])), nil)
				expectError(t, forEachListing(s, change), nil)
				expectExactly(t, openStore(t, s.config), slices.Delete(chunks, 20, 21))
			})
		})
	}
}

func TestStoreServesButDeniesNothingWhileItListsItsFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, fileSystem, chunks := createLargeStore(t)
		deleted, neighbor := chunks[20], chunks[21]
		deletedPath := listFiles(s, deleted)[0]
		expectError(t, errors.Join(s.Close(), os.Remove(deletedPath)), nil)
		fileSystem.delay = time.Hour
		fileSystem.slowPaths = []string{filepath.Dir(deletedPath)}
		startTime := time.Now()
		s = openStore(t, s.config)
		if elapsed := time.Since(startTime); elapsed > loadTimeout {
			t.Errorf("Open took %v, expected at most %v", elapsed, loadTimeout)
		}
		remaining := slices.Concat(chunks[:20], chunks[21:])
		for _, c := range remaining {
			expectStored(t, s, c)
		}
		_, _, deletedErr := s.Read(deleted.key)
		_, _, unknownErr := s.Read(generateChunk(1000, 20).key)
		_, _, attestErr := s.Attest(neighbor.key)
		for _, err := range []error{s.Err(), deletedErr, unknownErr, attestErr, commitChunk(s, deleted), s.Delete(neighbor.key)} {
			expectError(t, err, ErrUnavailable)
		}
		expectError(t, s.GetDiskError(), nil)

		s.WaitForIndex(t.Context())
		expectExactly(t, s, remaining)
		if count := s.GetUsage().CorruptCount; count != 1 {
			t.Errorf("CorruptCount is %d, expected 1", count)
		}
	})
}

func TestUnmountDuringTheListingLosesNoChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, fileSystem, chunks := createLargeStore(t)
		expectError(t, s.Close(), nil)
		fileSystem.delay = time.Minute
		fileSystem.slowPaths = []string{s.getPath("chunks/parts/00004")}
		s = openStore(t, s.config)
		chunksPath, movedPath := s.getPath(chunksName), s.getPath("moved")
		expectError(t, errors.Join(os.Rename(chunksPath, movedPath), os.Mkdir(chunksPath, 0o700)), nil)
		time.Sleep(5 * time.Minute)
		expectError(t, s.Err(), ErrUnavailable)
		expectError(t, errors.Join(os.Remove(chunksPath), os.Rename(movedPath, chunksPath)), nil)
		s.WaitForIndex(t.Context())
		expectExactly(t, s, chunks)
	})
}

func expectMigrated(t *testing.T, s *Store, chunks []testChunk) {
	t.Helper()
	expectExactly(t, s, chunks)
	if paths, _ := filepath.Glob(s.getPath("chunks/*-*")); len(paths) > 0 {
		t.Fatalf("the root still has %v", paths)
	}
	for _, c := range chunks[1:] {
		if paths := listFiles(s, c); len(paths) != 1 {
			t.Fatalf("a chunk has the files %v, expected one", paths)
		}
	}
}

func expectMarkers(t *testing.T, s *Store, c testChunk) {
	t.Helper()
	if count := s.GetReplicaCount(c.key); count != 7 || !s.IsDamaged(c.key) {
		t.Fatalf("the chunk has replica count %d, and IsDamaged %t; expected 7 and true", count, s.IsDamaged(c.key))
	}
}

func TestFlatStoreIsMigratedWhileItServes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chunks := generateChunks(0, 3*moveBatchLength)
		config := createFlatStore(t, chunks)
		emulated := config.FS.(*diskem.Disk)
		expectError(t, emulated.SetConditions(diskem.Conditions{Latency: time.Millisecond}), nil)
		s := openStore(t, config)
		time.Sleep(moveInterval)
		for index := 0; s.index.countInPart(chunkfile.RootPart) > 0; index++ {
			expectStored(t, s, chunks[index*7%len(chunks)])
			if index%20 == 0 {
				chunks = append(chunks, generateChunk(len(chunks), 20))
				commitChunks(t, s, chunks[len(chunks)-1:])
			}
		}
		time.Sleep(time.Second)
		s = reopenStore(t, s)
		expectMigrated(t, s, chunks)
		expectMarkers(t, s, chunks[0])
	})
}

func TestRestartEarlyInAMigrationServesEveryChunkAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chunks := generateChunks(0, 2*testPartSize)
		config := createFlatStore(t, chunks)
		config.FS = &listingFS{FS: config.FS, delay: time.Hour, slowPaths: []string{filepath.Join(config.Directory, chunksName)}}
		s := openStore(t, config)
		s.WaitForIndex(t.Context())
		time.Sleep(time.Second)
		s = reopenStore(t, s)
		expectError(t, s.GetIndexError(), ErrUnavailable)
		for _, c := range chunks {
			expectStored(t, s, c)
		}
	})
}

// crashingFS is a failingFS that several goroutines can use.
type crashingFS struct {
	*hookFS
	remainingCount atomic.Int32
}

func newCrashingFS(inner disk.FS, operationCount int) *crashingFS {
	c := &crashingFS{hookFS: &hookFS{FS: inner}}
	c.remainingCount.Store(int32(operationCount))
	c.setHook(func(o operation) error {
		if o.name != "open" && o.name != "read" && c.remainingCount.Add(-1) < 0 {
			return syscall.EMFILE
		}
		return nil
	})
	return c
}

// The process crashes at each change in turn. The power fails either at once, or after the next start.
func TestMigrationSurvivesAPowerLossAtEveryOperation(t *testing.T) {
	chunks := generateChunks(0, 3)
	for _, hasSecondProcess := range []bool{false, true} {
		for crashIndex, isComplete := 0, false; !isComplete; crashIndex++ {
			synctest.Test(t, func(t *testing.T) {
				config, journal := createFlatStore(t, chunks), filepath.Join(t.TempDir(), "journal")
				healthy := config.FS
				config.PartSize = 2
				runProcess := func(operationCount int, duration time.Duration) (isComplete bool) {
					emulated, err := diskem.Open(diskem.Config{JournalDirectory: journal, SkipHostSync: true})
					expectError(t, err, nil)
					crashing := newCrashingFS(&listingFS{FS: emulated}, operationCount)
					config.FS = crashing
					if s, err := Open(config); err == nil {
						time.Sleep(duration)
						expectError(t, s.Close(), nil)
					}
					return crashing.remainingCount.Load() >= 0
				}
				isComplete = runProcess(crashIndex, inventoryInterval+10*time.Second)
				if hasSecondProcess {
					runProcess(1000, 0)
				}
				expectError(t, diskem.DiscardUnsynced(journal), nil)

				config.FS = &listingFS{FS: healthy}
				s := openStore(t, config)
				expectExactly(t, s, chunks)
				expectMarkers(t, s, chunks[0])
				// The second file of a damaged replica stays until the replica is rewritten.
				expectError(t, s.RewriteReplica(chunks[0].key, chunks[0].data, testAuthorization), nil)
				time.Sleep(moveInterval + time.Second)
				expectMigrated(t, reopenStore(t, s), chunks)
			})
		}
	}
}

func TestSyncOfTheSourceWaitsForTheDestinationOfAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chunks := generateChunks(0, moveBatchLength+1)
		config, journal := createFlatStore(t, chunks), filepath.Join(t.TempDir(), "journal")
		healthy := config.FS
		emulated, err := diskem.Open(diskem.Config{JournalDirectory: journal, SkipHostSync: true})
		expectError(t, err, nil)
		hooked := &hookFS{FS: emulated}
		config.FS = hooked
		s := openStore(t, config)
		lastKey, _ := s.FindKeyByRank(moveBatchLength)
		// The power fails while the destination is being synced, during which a chunk of the root is confirmed.
		var isPowerLost atomic.Bool
		hooked.setHook(func(o operation) error {
			if o.name == "sync directory" && strings.HasSuffix(o.path, "00001") {
				go func() { _ = s.ConfirmAuthorized(lastKey, nil) }()
				time.Sleep(time.Second)
				isPowerLost.Store(true)
			}
			if isPowerLost.Load() {
				return &fs.PathError{Op: "open", Err: syscall.EMFILE}
			}
			return nil
		})
		time.Sleep(moveInterval + 5*time.Second)
		expectError(t, errors.Join(s.Close(), diskem.DiscardUnsynced(journal)), nil)
		config.FS = healthy
		expectExactly(t, openStore(t, config), chunks)
	})
}

func TestSparsePartsAreMergedAndRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _, chunks := createLargeStore(t)
		var kept []testChunk
		for index, c := range chunks {
			if index%testPartSize == 0 && index > 0 {
				kept = append(kept, c)
			} else {
				expectError(t, s.Delete(c.key), nil)
			}
		}
		time.Sleep(2 * inventoryInterval)
		if parts, _ := s.files.ListParts(); len(parts) != 2 {
			t.Errorf("the parts are %v, expected the root and the open one", parts)
		}
		expectExactly(t, reopenStore(t, s), kept)
	})
}

func TestLocationsCoverEachChunkOnePartAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _, chunks := createLargeStore(t)
		locations := slices.Collect(s.IterateLocations(Location{}))
		if len(locations) != len(chunks) || !slices.IsSortedFunc(locations, func(a, b Location) int { return int(a.Part) - int(b.Part) }) {
			t.Fatalf("the locations are %v, expected %d in the order of their parts", locations, len(chunks))
		}
		for index, location := range locations {
			if !slices.Equal(slices.Collect(s.IterateLocations(location)), locations[index+1:]) {
				t.Fatalf("the iteration does not resume after location %d", index)
			}
		}
	})
}
