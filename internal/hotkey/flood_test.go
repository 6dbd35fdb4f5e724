package hotkey

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestOnePeerCannotFillTheCacheRecords(t *testing.T) {
	var records Records
	flooder, other := wire.Contact{ID: identity.NodeID{1}}, wire.Contact{ID: identity.NodeID{2}}
	for index := range 2 * maxRecordKeys {
		records.Add(chunk.Key{0, byte(index), byte(index >> 8)}, flooder)
	}
	if key := (chunk.Key{1}); !records.Add(key, other) || len(records.Sample(key, 5)) != 1 {
		t.Fatalf("another peer's record was refused, with %d records of the flooding peer", records.Count())
	}
}

func TestReadersCannotDisplaceAlwaysOnCaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var records Records
		key, alwaysOn := chunk.Key{1}, wire.Contact{ID: identity.NodeID{1}, AlwaysOn: true}
		records.Add(key, alwaysOn)
		time.Sleep(minRecordAge)
		for index := range 2 * maxRecordsPerKey {
			records.Add(key, wire.Contact{ID: identity.NodeID{2, byte(index)}})
		}
		if _, isListed := records.Find(key, alwaysOn.ID); !isListed {
			t.Error("readers displaced the record of an always-on cache")
		}
		if !records.Add(key, wire.Contact{ID: identity.NodeID{3}, AlwaysOn: true}) || records.Count() != maxRecordsPerKey {
			t.Errorf("an always-on cache did not replace a reader: %d records, of which %d always-on", records.Count(), records.CountAlwaysOn(key))
		}
	})
}
