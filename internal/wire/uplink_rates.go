package wire

import (
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// rateCodesPerDoubling lets one byte cover every uint32 rate within 4.5%.
const rateCodesPerDoubling = 8

// encodeUplinkRates returns one byte for each contact, or nil if no rate is known. The rates travel
// beside the list, because released builds accept no further bytes in it.
func (list Contacts) encodeUplinkRates() []byte {
	if !slices.ContainsFunc(list, func(contact Contact) bool { return contact.UplinkRate > 0 }) {
		return nil
	}
	codes := make([]byte, len(list))
	for index := range list {
		codes[index] = byte(min(math.Round(rateCodesPerDoubling*math.Log2(float64(max(list[index].UplinkRate, 1)))), math.MaxUint8))
	}
	return codes
}

func (list Contacts) decodeUplinkRates(codes []byte) {
	for index, code := range codes[:min(len(codes), len(list))] {
		if code > 0 {
			list[index].UplinkRate = EncodeRate(math.Exp2(float64(code) / rateCodesPerDoubling))
		}
	}
}

// peersFields is Peers without its methods.
type peersFields Peers

type encodedPeers struct {
	*peersFields
	UplinkRates []byte `cbor:"20,keyasint,omitempty"`
}

// MarshalCBOR implements cbor.Marshaler.
func (p *Peers) MarshalCBOR() ([]byte, error) {
	return cbor.Marshal(encodedPeers{(*peersFields)(p), p.Contacts.encodeUplinkRates()})
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (p *Peers) UnmarshalCBOR(data []byte) error {
	encoded := encodedPeers{peersFields: (*peersFields)(p)}
	err := cbor.Unmarshal(data, &encoded)
	p.Contacts.decodeUplinkRates(encoded.UplinkRates)
	return err
}
