package repair

import (
	"context"
	"math/big"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestPairComparesAfterAChangeOfVersionOrALastingDifference(t *testing.T) {
	first, restarted, afterRemoval := storeVersion{1, 0}, storeVersion{2, 0}, storeVersion{1, 1}
	for name, test := range map[string]struct {
		observations []observation
		expected     []bool
	}{
		"first contact":              {[]observation{{first, 7}}, []bool{true}},
		"restart without a loss":     {[]observation{{first, 0}, {restarted, 0}}, []bool{false, false}},
		"restart with a loss":        {[]observation{{first, 0}, {restarted, 7}}, []bool{false, true}},
		"removal":                    {[]observation{{first, 0}, {afterRemoval, 7}}, []bool{false, true}},
		"false notice":               {[]observation{{first, 0}, {first, 7}, {first, 7}}, []bool{false, false, true}},
		"uploads for maxAge and on":  {[]observation{{first, 0}, {first, 7}, {first, 8}, {first, 9}}, []bool{false, false, false, true}},
		"uploads between two probes": {[]observation{{first, 0}, {first, 7}, {first, 0}, {first, 8}}, []bool{false, false, false, false}},
	} {
		var pair pairState
		var actual []bool
		for index, observed := range test.observations {
			actual = append(actual, pair.observeDigest(observed, time.Unix(int64(index), 0), 3*time.Second))
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: comparisons are %v, expected %v", name, actual, test.expected)
		}
	}
}

// fakeCoholder is the comparerHost of a node with one co-holder, which has the positions above lostCount.
type fakeCoholder struct {
	*comparer
	key                  identity.PublicKey
	bootID               uint64
	mu                   sync.Mutex
	lostCount, callCount uint64
	isFailing            bool
}

func (f *fakeCoholder) callHolder(_ context.Context, _ identity.PublicKey, request *wire.Repair) (*wire.Holding, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.callCount++
	if f.isFailing {
		return nil, errNoAnswer
	}
	var missing big.Int
	for index, position := range request.Shared {
		if position <= f.lostCount {
			missing.SetBit(&missing, index, 1)
		}
	}
	hasReplica := request.Query != nil && keyspace.GetPosition(*request.Query) > f.lostCount
	return &wire.Holding{BootID: f.bootID, Missing: missing.Bytes(), HasReplica: hasReplica}, nil
}

func (*fakeCoholder) newProbe() *wire.Repair { return new(wire.Repair) }

func (*fakeCoholder) findStoredKey(position uint64) (chunk.Key, bool) {
	return makeKeyAt(position), true
}

func (f *fakeCoholder) recordLosses(holder identity.PublicKey, positions []uint64) {
	for _, position := range positions {
		f.index.removeCoholder(position, holder)
	}
}

// assertProbe passes answer to the comparer, lets it work for duration, and checks the outcome.
func (f *fakeCoholder) assertProbe(t *testing.T, answer wire.Holding, duration time.Duration, expectedCalls uint64, expectedShared int) {
	t.Helper()
	f.mu.Lock()
	f.callCount = 0
	f.mu.Unlock()
	f.observeAnswer(f.key, &answer, 0)
	time.Sleep(duration)
	f.mu.Lock()
	defer f.mu.Unlock()
	if sharedCount := f.index.findNode(f.key).sharedCount; f.callCount != expectedCalls || sharedCount != expectedShared {
		t.Fatalf("%d calls and %d shared chunks, expected %d and %d", f.callCount, sharedCount, expectedCalls, expectedShared)
	}
}

func runComparer(t *testing.T, chunkCount, bootID uint64, test func(*testing.T, *fakeCoholder)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeCoholder{key: makeHolderKeys(1)[0], bootID: bootID}
		f.comparer = newComparer(f, newCoholderIndex(isAlwaysStored), Config{}.WithDefaults())
		for position := range chunkCount {
			f.index.setCoholders(makeKeyAt(position+1), []identity.PublicKey{f.key})
		}
		go f.runComparisons(t.Context(), func(context.Context, time.Duration) bool { return true })
		test(t, f)
	})
}

func TestComparisonFindsLossesOnceAndRetriesAFailure(t *testing.T) {
	const chunkCount = 2*wire.MaxSharedPositions + 1
	runComparer(t, chunkCount, 1, func(t *testing.T, f *fakeCoholder) {
		f.assertProbe(t, wire.Holding{BootID: 1, SharedDigest: chunkCount * (chunkCount + 1) / 2}, time.Second, 0, chunkCount)
		f.lostCount = 1000
		f.isFailing = true
		// The co-holder has lost its index too, and relearns nothing.
		f.assertProbe(t, wire.Holding{BootID: 2}, time.Second, 1, chunkCount)
		f.isFailing = false
		f.assertProbe(t, wire.Holding{BootID: 2}, time.Second, 3, chunkCount-1000)
		f.assertProbe(t, wire.Holding{BootID: 2}, time.Second, 0, chunkCount-1000)
		f.lostCount = 1001
		f.assertProbe(t, wire.Holding{BootID: 2, RemovalCount: 1}, time.Second, 1, chunkCount-1001)
	})
}

func TestCoholderWithoutDigestsIsSweptSlowlyUntilItDeniesAChunk(t *testing.T) {
	runComparer(t, 100, 0, func(t *testing.T, f *fakeCoholder) {
		present := wire.Holding{HasReplica: true, FreeBytes: 10}
		f.assertProbe(t, present, 9500*time.Millisecond, 10, 100)
		time.Sleep(2 * time.Minute)
		f.assertProbe(t, present, 2*time.Minute, 0, 100)
		// After the queries, one report names the lost chunks.
		f.lostCount = 1
		present.FreeBytes++
		f.assertProbe(t, present, 2*time.Second, 100+1, 99)
		f.lostCount = 100
		f.assertProbe(t, wire.Holding{}, 2*time.Second, 99+1, 0)
	})
}
