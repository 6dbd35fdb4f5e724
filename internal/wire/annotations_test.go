package wire

import (
	"math"
	"testing"

	"github.com/fxamacker/cbor/v2"
)

func TestPeersAndSnapshotsCarryAnnotations(t *testing.T) {
	contacts := Contacts{{UplinkRate: 16_000}, {Space: 0x8001}, {UplinkRate: 12_500_000, HostTag: 7}, {UplinkRate: 3 << 30}}
	header := Encode(&Peers{Contacts: contacts, Distant: contacts, Wide: true}).Header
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
	if peers.Contacts[2].HostTag != 7 || peers.Distant[2].HostTag != 7 {
		t.Errorf("decoded %+v, expected host tag 7 in both lists", peers)
	}
	for _, decoded := range []Contacts{peers.Contacts, peers.Distant, changes.Snapshot[0].Contacts} {
		for index, contact := range contacts {
			if decoded[index].Space != contact.Space {
				t.Errorf("contact %d has space %#x, expected %#x", index, decoded[index].Space, contact.Space)
			}
			if actual, expected := float64(decoded[index].UplinkRate), float64(contact.UplinkRate); math.Abs(actual-expected) > 0.045*expected {
				t.Errorf("contact %d has rate %.0f, expected %.0f", index, actual, expected)
			}
		}
	}
}
