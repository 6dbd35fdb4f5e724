package hotkey

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

func countSamples(records *Records, key chunk.Key, id identity.NodeID) (count int) {
	for range 1000 {
		if records.Sample(key, 1)[0].ID == id {
			count++
		}
	}
	return count
}

func TestCacheWithSpareUplinkIsNamedFirstUntilItsReportExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var records Records
		key, idle := chunk.Key{1}, wire.Contact{ID: identity.NodeID{1}, AlwaysOn: true}
		for index := range 16 {
			records.Add(key, wire.Contact{ID: identity.NodeID{2, byte(index)}, AlwaysOn: true})
		}
		time.Sleep(newRecordAge)
		records.AddWithSpareRate(key, idle, maxSpareRate)
		records.Add(key, idle) // Another node names it, which must not erase the report.
		if count := countSamples(&records, key, idle.ID); count < 500 {
			t.Errorf("the idle cache was named in %d of 1000 samples, expected about 670", count)
		}
		if loaded := records.sampleLoaded(key, maxRecordsPerKey); len(loaded) != 16 {
			t.Errorf("%d caches count as loaded, expected 16", len(loaded))
		}
		time.Sleep(spareReportLifetime + time.Millisecond)
		if count, spareRate := countSamples(&records, key, idle.ID), records.SumSpareRates(key); count > 300 || spareRate != 0 {
			t.Errorf("after expiry it was named in %d of 1000 samples with spare rate %d, expected about 160 and 0", count, spareRate)
		}
	})
}

func TestFalseReportsAreBoundedAndCannotStopSplitting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var records Records
		key := chunk.Key{1}
		records.AddWithSpareRate(key, wire.Contact{ID: identity.NodeID{1}}, math.MaxUint32)
		if spareRate := records.SumSpareRates(key); spareRate != 0 {
			t.Errorf("a cache that is not always-on reported %d, expected 0", spareRate)
		}
		for index := range 2 * maxRecordsPerKey {
			records.AddWithSpareRate(key, wire.Contact{ID: identity.NodeID{2, byte(index)}, AlwaysOn: true}, math.MaxUint32)
		}
		spareRate := records.SumSpareRates(key)
		if spareRate != maxRecordsPerKey*maxSpareRate {
			t.Errorf("the reports add up to %d, expected %d", spareRate, int(maxRecordsPerKey*maxSpareRate))
		}
		if count := computeSplitCount(3*saturatingCallerCount, spareRate); count == 0 {
			t.Errorf("a node with %d callers makes no copy", 3*saturatingCallerCount)
		}
	})
}

func TestSplitCountFollowsTheCallers(t *testing.T) {
	for _, test := range []struct{ callerCount, spareRate, expected int }{
		{0, 0, 0},
		{saturatingCallerCount, 0, 0},
		{saturatingCallerCount * 3 / 2, maxSpareRate / 4, 1},
		{saturatingCallerCount * 3 / 2, 2 * maxSpareRate, 0},
		{256, 0, maxSplitCount},
	} {
		if count := computeSplitCount(test.callerCount, test.spareRate); count != test.expected {
			t.Errorf("%d callers and spare rate %d give %d copies, expected %d", test.callerCount, test.spareRate, count, test.expected)
		}
	}
}

func TestOnlyAnUplinkWithRoomIsReported(t *testing.T) {
	for _, test := range []struct {
		load     transport.Load
		expected uint32
	}{
		{transport.Load{}, maxSpareRate},
		{transport.Load{UplinkRate: 10e6, SendRate: 4e6}, 6e6},
		{transport.Load{UplinkRate: 10e9}, maxSpareRate},
		{transport.Load{UplinkRate: 10e6, SendRate: 8e6}, 0},
		{transport.Load{UplinkRate: 10e6, SendRate: 12e6}, 0},
		{transport.Load{UplinkRate: 10e6, ReadDelay: 2 * maxIdleDelay}, 0},
	} {
		if spareRate := computeSpareRate(test.load); spareRate != test.expected {
			t.Errorf("load %+v gives spare rate %d, expected %d", test.load, spareRate, test.expected)
		}
	}
}
