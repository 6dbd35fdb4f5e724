package wire

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/identity"
)

// An annotation is a field of Contact that travels beside its list, because released builds accept no further bytes in it.

// rateCodesPerDoubling lets one byte cover every uint32 rate within 4.5%.
const rateCodesPerDoubling = 8

// encodeUplinkRates returns one byte for each contact, or nil if no rate is known.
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

func getSpaceField(contact *Contact) *identity.Space { return &contact.Space }
func getHostTagField(contact *Contact) *HostTag      { return &contact.HostTag }

// encodeField returns two bytes for each contact, or nil if the field is 0 in all.
func encodeField[T ~uint16](list Contacts, getField func(*Contact) *T) (data []byte) {
	for index := range list {
		if value := *getField(&list[index]); value != 0 {
			if data == nil {
				data = make([]byte, 2*len(list))
			}
			binary.BigEndian.PutUint16(data[2*index:], uint16(value))
		}
	}
	return data
}

func decodeField[T ~uint16](list Contacts, getField func(*Contact) *T, data []byte) {
	for index := range min(len(list), len(data)/2) {
		*getField(&list[index]) = T(binary.BigEndian.Uint16(data[2*index:]))
	}
}

// annotations are those of one list.
type annotations struct {
	UplinkRates []byte `cbor:"20,keyasint,omitempty"`
	Spaces      []byte `cbor:"21,keyasint,omitempty"`
	HostTags    []byte `cbor:"22,keyasint,omitempty"`
}

func (list Contacts) encodeAnnotations() annotations {
	return annotations{list.encodeUplinkRates(), encodeField(list, getSpaceField), encodeField(list, getHostTagField)}
}

func (list Contacts) decodeAnnotations(encoded annotations) {
	list.decodeUplinkRates(encoded.UplinkRates)
	decodeField(list, getSpaceField, encoded.Spaces)
	decodeField(list, getHostTagField, encoded.HostTags)
}

// peersFields is Peers without its methods.
type peersFields Peers

type encodedPeers struct {
	*peersFields
	annotations
	DistantAnnotations annotations `cbor:"23,keyasint,omitzero"`
}

// MarshalCBOR implements cbor.Marshaler.
func (p *Peers) MarshalCBOR() ([]byte, error) {
	return cbor.Marshal(encodedPeers{(*peersFields)(p), p.Contacts.encodeAnnotations(), p.Distant.encodeAnnotations()})
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (p *Peers) UnmarshalCBOR(data []byte) error {
	encoded := encodedPeers{peersFields: (*peersFields)(p)}
	err := cbor.Unmarshal(data, &encoded)
	p.Contacts.decodeAnnotations(encoded.annotations)
	p.Distant.decodeAnnotations(encoded.DistantAnnotations)
	return err
}
