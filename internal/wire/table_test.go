package wire

import (
	"encoding/hex"
	"net/netip"
	"slices"
	"testing"
)

// tableVector has a page of two elements, as released builds require, and its alternates under key 4.
const tableVector = "a2" + "038182408107" + "04818146c00002010100"

func TestAlternatesDoNotChangeTheLayoutOfAPage(t *testing.T) {
	alternates := []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:1")}
	sent := TableChanges{Snapshot: []SnapshotPage{{Contacts: Contacts{}, Sequences: []uint64{7}, Alternates: alternates}}}
	if actual := hex.EncodeToString(sent.EncodeBody()); actual != tableVector {
		t.Errorf("body %s, expected %s", actual, tableVector)
	}
	var received TableChanges
	if err := received.DecodeBody(sent.EncodeBody()); err != nil || !slices.Equal(received.Snapshot[0].Alternates, alternates) {
		t.Errorf("decoded %+v with error %v, expected %+v", received, err, sent)
	}
}

func FuzzTableBody(f *testing.F) {
	seed, _ := hex.DecodeString(tableVector)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, body []byte) {
		var changes TableChanges
		if changes.DecodeBody(body) != nil {
			return
		}
		if err := new(TableChanges).DecodeBody(changes.EncodeBody()); err != nil {
			t.Errorf("the encoding of a decoded body is invalid: %v", err)
		}
	})
}
