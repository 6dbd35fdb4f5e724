package hotkey

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

var testKey = chunk.Key{1}

func createRecords() *Records { return NewRecords(rand.New(rand.NewPCG(1, 2))) }

func makeNode(index byte) wire.Contact { return wire.Contact{ID: identity.NodeID{1, index}, Weight: 1} }

func makeClient(index byte) wire.Contact { return wire.Contact{ID: identity.NodeID{2, index}} }

func TestOnePeerCannotFillTheCacheRecords(t *testing.T) {
	records := createRecords()
	for index := range 2 * maxRecordKeys {
		records.Add(chunk.Key{0, byte(index), byte(index >> 8)}, makeNode(1))
	}
	if !records.Add(testKey, makeNode(2)) || len(records.Sample(testKey, 5)) != 1 {
		t.Fatalf("another peer's record was refused, with %d records of the flooding peer", records.Count())
	}
}

func TestClientsCannotDisplaceNodesAndAreNamedOnlyInAShortage(t *testing.T) {
	records := createRecords()
	records.Add(testKey, makeNode(1))
	for index := range byte(2 * maxClientRecords) {
		if isAdded := records.Add(testKey, makeClient(index)); isAdded != (index < maxClientRecords) {
			t.Fatalf("Add of client %d returned %v", index, isAdded)
		}
	}
	if !records.Add(testKey, makeNode(2)) {
		t.Error("clients kept a node's record out")
	}
	if sample := records.Sample(testKey, 5); len(sample) != 2 || sample[0].Weight == 0 || sample[1].Weight == 0 {
		t.Errorf("Sample = %v, expected the 2 nodes", sample)
	}
	records.setShortage(testKey, true)
	if count := len(records.Sample(testKey, 5)); count != 5 {
		t.Errorf("Sample returned %d caches in a shortage, expected 5", count)
	}
}

func TestSamplesFollowRatesUpToTheLimitOfOneSource(t *testing.T) {
	records := createRecords()
	rates := []uint32{maxSourceRate / 2, maxSourceRate, 100 * maxSourceRate}
	for index, rate := range rates {
		records.AddWithSpareRate(testKey, makeNode(byte(index)), rate)
	}
	records.Add(testKey, makeNode(0)) // A record without a rate keeps the previous one.
	counts := make([]int, len(rates))
	for range 5000 {
		counts[records.Sample(testKey, 1)[0].ID[1]]++
	}
	if !slices.EqualFunc(counts, []int{1000, 2000, 2000}, func(a, b int) bool { return max(a-b, b-a) < 150 }) {
		t.Errorf("the caches were drawn %v times, expected about 1000, 2000 and 2000", counts)
	}
}

func TestRecordsExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		records := createRecords()
		records.Add(testKey, makeNode(1))
		time.Sleep(recordTTL * 2 / 3)
		records.Add(testKey, makeNode(2))
		for _, expected := range []int{1, 0} {
			time.Sleep(recordTTL * 2 / 3)
			if count := len(records.Sample(testKey, 5)); count != expected || records.Count() != expected {
				t.Errorf("%d records sampled and %d counted, expected %d", count, records.Count(), expected)
			}
		}
	})
}
