package hotkey

import (
	"testing"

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
