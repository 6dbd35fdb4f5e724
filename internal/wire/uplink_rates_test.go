package wire

import (
	"math"
	"testing"

	"github.com/fxamacker/cbor/v2"
)

func TestPeersAndSnapshotsCarryUplinkRates(t *testing.T) {
	contacts := Contacts{{UplinkRate: 16_000}, {}, {UplinkRate: 12_500_000}, {UplinkRate: 3 << 30}}
	header := Encode(&Peers{Contacts: contacts, Wide: true}).Header
	var peers Peers
	if err := Decode(TypePeers, header, &peers); err != nil || !peers.Wide {
		t.Fatalf("decoded %+v, error %v", peers, err)
	}
	var released peersFields
	if err := cbor.Unmarshal(header, &released); err != nil || len(released.Contacts) != len(contacts) {
		t.Fatalf("a decoder without the field has %+v, error %v", released, err)
	}
	var changes TableChanges
	if err := changes.DecodeBody((&TableChanges{Snapshot: []SnapshotPage{{Contacts: contacts}}}).EncodeBody()); err != nil {
		t.Fatal(err)
	}
	for _, decoded := range []Contacts{peers.Contacts, changes.Snapshot[0].Contacts} {
		for index, contact := range contacts {
			if actual, expected := float64(decoded[index].UplinkRate), float64(contact.UplinkRate); math.Abs(actual-expected) > 0.045*expected {
				t.Errorf("contact %d has rate %.0f, expected %.0f", index, actual, expected)
			}
		}
	}
}
