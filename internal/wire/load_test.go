package wire

import (
	"bytes"
	"testing"

	"github.com/fxamacker/cbor/v2"
)

func TestAddRelayLoadCombinesBothHopsAndKeepsUnknownFields(t *testing.T) {
	type laterData struct {
		Data
		Unknown string `cbor:"23,keyasint"`
	}
	header, err := cbor.Marshal(laterData{Data{Size: 7, LoadReport: LoadReport{UplinkRate: 900, FlowCount: 8}}, "kept"})
	if err != nil {
		t.Fatal(err)
	}
	for relayRate, expectedRate := range map[uint32]uint32{0: 900, 500: 500, 2000: 900} {
		var actual laterData
		err := cbor.Unmarshal(AddRelayLoad(TypeData, header, LoadReport{UplinkRate: relayRate, FlowCount: 32}), &actual)
		if err != nil || actual.Size != 7 || actual.Unknown != "kept" || actual.UplinkRate != expectedRate || actual.GetFlowCount() != 2.5 {
			t.Errorf("relay rate %d: got %+v, error %v", relayRate, actual, err)
		}
	}
}

func FuzzAddRelayLoad(f *testing.F) {
	f.Add(Encode(&Data{Size: 1}).Header)
	f.Add([]byte{0xf6})
	f.Add([]byte{0xff})
	f.Fuzz(func(t *testing.T, header []byte) {
		combined := AddRelayLoad(TypeData, header, LoadReport{UplinkRate: 1, FlowCount: 1})
		if !bytes.Equal(combined, header) && cbor.Wellformed(combined) != nil {
			t.Errorf("header %x became the malformed %x", header, combined)
		}
	})
}
