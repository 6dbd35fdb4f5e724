package store

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
	"github.com/lumen-archive/lumen/internal/wire"
)

// testingT is implemented by *testing.T and *rapid.T.
type testingT interface {
	Helper()
	Fatalf(format string, arguments ...any)
	Cleanup(func())
}

type testChunk struct {
	key  chunk.Key
	data []byte
}

var testAuthorization = identity.Authorization("authorization")

func generateChunk(seed, size int) testChunk {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(data)
	return testChunk{chunk.Sum(data), data}
}

func expectError(t testingT, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error %v, expected %v", actual, expected)
	}
}

// newConfig returns the configuration of a store on an emulated disk that skips real syncs.
func newConfig(t testing.TB) (Config, *diskem.Disk) {
	emulated, err := diskem.Open(diskem.Config{SkipHostSync: true})
	expectError(t, err, nil)
	return Config{FS: emulated, Directory: t.TempDir(), Quota: 1 << 30}, emulated
}

func openStore(t testingT, config Config) *Store {
	t.Helper()
	s, err := Open(config)
	expectError(t, err, nil)
	t.Cleanup(func() { expectError(t, s.Close(), nil) })
	return s
}

func reopenStore(t testingT, s *Store) *Store {
	t.Helper()
	expectError(t, s.Close(), nil)
	return openStore(t, s.config)
}

// commitChunk may use the whole quota.
func commitChunk(s *Store, c testChunk) error {
	return commitWithPriority(s, c, wire.PriorityUrgent)
}

func commitWithPriority(s *Store, c testChunk, priority wire.Priority) error {
	reservation, err := s.ReserveWithPriority(len(c.data), priority)
	if err != nil {
		return err
	}
	return reservation.Commit(c.key, c.data, testAuthorization)
}

func expectStored(t testingT, s *Store, c testChunk) {
	t.Helper()
	size, ok := s.GetSize(c.key)
	blocks, blocksErr := s.ReadBlocks(c.key, 0, chunk.CountBlocks(len(c.data)), nil)
	hashes, hashesErr := s.ReadHashes(c.key)
	data, authorization, readErr := s.Read(c.key)
	expectError(t, errors.Join(blocksErr, hashesErr, readErr), nil)
	_, expectedHashes := chunk.HashBlocks(c.data)
	if !ok || size != len(c.data) || !bytes.Equal(blocks, c.data) || !bytes.Equal(data, c.data) ||
		!bytes.Equal(hashes, expectedHashes) || !bytes.Equal(authorization, testAuthorization) {
		t.Fatalf("chunk of %d bytes reads back differently", len(c.data))
	}
}

func TestStoreMatchesAModel(t *testing.T) {
	config, _ := newConfig(t)
	config.Quota = 100_000
	var chunks []testChunk
	for seed, size := range []int{0, 1, 4000, chunk.BlockSize, chunk.BlockSize + 1, 2 * chunk.BlockSize, 50_000} {
		chunks = append(chunks, generateChunk(seed, size))
	}
	rapid.Check(t, func(t *rapid.T) {
		expectError(t, os.RemoveAll(config.Directory), nil)
		s := openStore(t, config)
		isRetired, usedBytes := map[chunk.Key]bool{}, int64(0) // Has an entry for each stored chunk.
		for range 12 {
			c := chunks[rapid.IntRange(0, len(chunks)-1).Draw(t, "chunk")]
			footprint := chunkfile.GetFootprint(len(c.data))
			wasRetired, wasStored := isRetired[c.key]
			switch operation := rapid.SampledFrom([]string{"commit", "commit", "retire", "unretire", "delete", "reopen"}).Draw(t, "operation"); {
			case operation == "commit" && usedBytes+footprint > config.Quota:
				expectError(t, commitChunk(s, c), ErrFull)
			case operation == "commit" && wasRetired:
				expectError(t, commitChunk(s, c), ErrRetired)
				expectError(t, s.ConfirmAuthorized(c.key, nil), ErrRetired)
			case operation == "commit":
				expectError(t, errors.Join(commitChunk(s, c), s.ConfirmAuthorized(c.key, nil)), nil)
				isRetired[c.key] = false
			case operation == "delete":
				expectError(t, s.Delete(c.key), nil)
				delete(isRetired, c.key)
			case operation == "reopen":
				s = reopenStore(t, s)
			case !wasStored:
				expectError(t, s.Retire(c.key), ErrNotFound)
			default:
				isRetired[c.key] = operation == "retire"
				expectError(t, s.setRetired(c.key, isRetired[c.key]), nil)
			}
			usedBytes = checkAgainstModel(t, s, chunks, isRetired)
		}
	})
}

func checkAgainstModel(t testingT, s *Store, chunks []testChunk, isRetired map[chunk.Key]bool) int64 {
	expected := Usage{ChunkCount: len(isRetired), Quota: s.config.Quota}
	for _, c := range chunks {
		if s.IsRetired(c.key) != isRetired[c.key] {
			t.Fatalf("IsRetired is %t", s.IsRetired(c.key))
		}
		if _, isStored := isRetired[c.key]; isStored {
			expectStored(t, s, c)
			expected.UsedBytes += chunkfile.GetFootprint(len(c.data))
		} else {
			_, err := s.ReadBlocks(c.key, 0, 1, nil)
			expectError(t, err, ErrNotFound)
		}
	}
	var listed []chunk.Key
	for page := s.ListKeys(chunk.Key{}, 2); len(page) > 0; page = s.ListKeys(page[len(page)-1], 2) {
		listed = append(listed, page...)
	}
	expectedKeys := slices.SortedFunc(maps.Keys(isRetired), func(a, b chunk.Key) int { return bytes.Compare(a[:], b[:]) })
	if usage := s.GetUsage(); usage != expected || !slices.Equal(listed, expectedKeys) {
		t.Fatalf("usage %+v with keys %v, expected %+v with %v", usage, listed, expected, expectedKeys)
	}
	return expected.UsedBytes
}

func TestReadBlocksChecksRangesAndDoesNotAllocate(t *testing.T) {
	s := openStore(t, Config{Directory: t.TempDir(), Quota: 1 << 30})
	c := generateChunk(1, chunk.MaxSize-1)
	expectError(t, commitChunk(s, c), nil)
	for _, invalid := range [][2]int{{-1, 1}, {0, 0}, {0, 257}, {256, 1}, {255, 2}, {1, int(^uint(0) >> 1)}} {
		_, err := s.ReadBlocks(c.key, invalid[0], invalid[1], nil)
		expectError(t, err, chunkfile.ErrRange)
	}
	buffer := make([]byte, 16*chunk.BlockSize)
	allocationCount := testing.AllocsPerRun(20, func() {
		if data, err := s.ReadBlocks(c.key, 3, 16, buffer); err != nil || !bytes.Equal(data, c.data[3*chunk.BlockSize:19*chunk.BlockSize]) {
			t.Errorf("wrong blocks, %v", err)
		}
	})
	if allocationCount > 0 {
		t.Errorf("%v allocations per read", allocationCount)
	}
}

func TestReservationsCountTowardTheQuota(t *testing.T) {
	config, _ := newConfig(t)
	config.Quota = chunkfile.GetFootprint(100)
	s, c := openStore(t, config), generateChunk(1, 100)
	reservation, err := s.Reserve(100)
	expectError(t, err, nil)
	expectError(t, commitChunk(s, c), ErrFull)
	reservation.Release()
	reservation.Release()
	if reservation.Commit(c.key, c.data, nil) == nil {
		t.Error("a released reservation was committed")
	}
	expectError(t, commitChunk(s, testChunk{chunk.Key{1}, c.data}), ErrMismatch)
	expectError(t, commitChunk(s, c), nil)
	expectError(t, commitChunk(s, c), ErrFull)
	expectError(t, s.ConfirmAuthorized(c.key, nil), nil)
	s.SetQuota(0)
	expectStored(t, s, c)
}

func TestAuthorizationIsReplacedOnlyWhenInvalid(t *testing.T) {
	config, _ := newConfig(t)
	isRevoked := false
	config.VerifyAuthorization = func(_ chunk.Key, authorization identity.Authorization) error {
		if isRevoked && string(authorization) == "first" {
			return identity.ErrRevoked
		}
		return nil
	}
	s, c := openStore(t, config), generateChunk(1, 100)
	reservation, _ := s.Reserve(100)
	expectError(t, reservation.Commit(c.key, c.data, []byte("first")), nil)
	expectError(t, commitChunk(s, c), nil)
	if _, authorization, _ := s.Read(c.key); string(authorization) != "first" {
		t.Errorf("authorization %q, expected the first", authorization)
	}
	isRevoked = true
	expectError(t, s.ConfirmAuthorized(c.key, nil), nil)
	expectError(t, s.ConfirmAuthorized(c.key, testAuthorization), nil)
	checkAgainstModel(t, s, []testChunk{c}, map[chunk.Key]bool{c.key: false})
}

func TestEpochGrowsDespiteTheClock(t *testing.T) {
	config, _ := newConfig(t)
	now := time.Now()
	config.Now = func() time.Time { return now }
	s := openStore(t, config)
	minimum := s.Epoch() + 1000
	advanced, err := s.AdvanceEpoch(minimum)
	expectError(t, err, nil)
	now = now.Add(-24 * time.Hour)
	s = reopenStore(t, reopenStore(t, s))
	if advanced != minimum || s.Epoch() != minimum+2 || s.IsNew() {
		t.Errorf("epochs %d and %d after minimum %d, IsNew %t", advanced, s.Epoch(), minimum, s.IsNew())
	}
}

func TestDirectoryIsLockedUntilClose(t *testing.T) {
	config, _ := newConfig(t)
	s := openStore(t, config)
	_, err := Open(config)
	expectError(t, err, disk.ErrLocked)
	reopenStore(t, s)
	expectError(t, commitChunk(s, generateChunk(1, 1)), ErrClosed)
}

func TestConcurrentChangesNeverLookLikeCorruption(t *testing.T) {
	config, _ := newConfig(t)
	s, c := openStore(t, config), generateChunk(1, 2*chunk.BlockSize)
	var group sync.WaitGroup
	for _, operation := range []func() error{
		func() error { return commitChunk(s, c) },
		func() error { return commitChunk(s, c) },
		func() error { return errors.Join(s.Retire(c.key), s.Unretire(c.key)) },
		func() error { return s.Delete(c.key) },
		func() error { _, err := s.ReadBlocks(c.key, 1, 1, nil); return err },
		func() error { _, _, err := s.Read(c.key); return err },
	} {
		group.Go(func() {
			for range 300 {
				if err := operation(); err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrRetired) {
					t.Error(err)
				}
				time.Sleep(time.Microsecond)
			}
		})
	}
	group.Wait()
	if usage, reloaded := s.GetUsage(), reopenStore(t, s).GetUsage(); usage != reloaded {
		t.Errorf("usage %+v, but %+v after a restart", usage, reloaded)
	}
}
