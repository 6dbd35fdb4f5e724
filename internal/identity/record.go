package identity

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/fxamacker/cbor/v2"
)

// MaxRecordSize bounds an encoded peer record, so that it fits a handshake message.
const MaxRecordSize = 300

const recordHeaderSize = len(PublicKey{}) + len(Signature{})

// Record is what a node states about itself.
type Record struct {
	Key PublicKey `cbor:"-"`
	// Sequence orders the records of one node.
	Sequence uint64 `cbor:"1,keyasint"`
	// Address is not set by a node behind NAT.
	Address netip.AddrPort `cbor:"2,keyasint,omitzero"`
	// Capabilities has bit t set if the node decodes message type t.
	Capabilities uint64 `cbor:"3,keyasint"`
	// Weight is the node's share of new replicas. It is 0 for a client, which stores none.
	Weight   uint8 `cbor:"4,keyasint,omitempty"`
	AlwaysOn bool  `cbor:"5,keyasint,omitempty"`
	// Epoch identifies the contents of the node's disk.
	Epoch uint64 `cbor:"6,keyasint,omitempty"`
	// UplinkRate is the node's measured uplink in bytes per second, or 0 if that is unknown.
	UplinkRate uint32 `cbor:"7,keyasint,omitempty"`
	// Alternate is the confirmed address of a dual-stack node in the other family than Address.
	Alternate netip.AddrPort `cbor:"8,keyasint,omitzero"`
	// Families are those in which the node can send.
	Families Families `cbor:"9,keyasint,omitempty"`
	// NeedsFallback asks the node's neighbors to relay for callers that cannot reach Address.
	NeedsFallback bool `cbor:"10,keyasint,omitempty"`
	// Space is the node's capacity, and how full it is.
	Space Space `cbor:"11,keyasint,omitempty"`
	// HasTakedowns is false while the node knows none, which spares a new reader the question.
	HasTakedowns bool `cbor:"16,keyasint,omitempty"`
	// Carriers are those that the node accepts at its addresses.
	Carriers Carriers `cbor:"17,keyasint,omitempty"`
}

// HasAddress reports whether address, which is valid, is one of the node's.
func (r *Record) HasAddress(address netip.AddrPort) bool {
	return r.Address == address || r.Alternate == address
}

// SignedRecord is an encoded Record: public key, signature, then CBOR fields. It is forwarded
// byte for byte, so fields of later versions survive older nodes.
type SignedRecord []byte

// SignRecord encodes and signs record, whose Key is ignored.
func (p KeyPair) SignRecord(network NetworkID, record Record) SignedRecord {
	fields, err := cbor.Marshal(record)
	if err != nil {
		panic(fmt.Sprintf("encode peer record: %v", err))
	}
	key, signature := p.Public(), p.sign("record", network, fields)
	signed := make(SignedRecord, 0, recordHeaderSize+len(fields))
	return append(append(append(signed, key[:]...), signature[:]...), fields...)
}

// Decode parses s without checking its signature.
func (s SignedRecord) Decode() (Record, error) {
	if len(s) <= recordHeaderSize || len(s) > MaxRecordSize {
		return Record{}, fmt.Errorf("peer record of %d bytes, expected %d to %d", len(s), recordHeaderSize+1, MaxRecordSize)
	}
	var record Record
	if err := cbor.Unmarshal(s[recordHeaderSize:], &record); err != nil {
		return Record{}, fmt.Errorf("peer record: %w", err)
	}
	address, alternate := record.Address.Addr(), record.Alternate.Addr()
	if address.Zone() != "" || alternate.Zone() != "" {
		return Record{}, errors.New("peer record: address has a zone")
	}
	if alternate.IsValid() && GetFamily(address)|GetFamily(alternate) != FamilyIPv4|FamilyIPv6 {
		return Record{}, fmt.Errorf("peer record: alternate address %v requires an address of the other family", alternate)
	}
	record.Key = PublicKey(s[:len(PublicKey{})])
	return record, nil
}

// IsAuthentic reports whether s is signed by the key that it names.
func (s SignedRecord) IsAuthentic(network NetworkID) bool {
	if len(s) <= recordHeaderSize {
		return false
	}
	key := PublicKey(s[:len(PublicKey{})])
	return key.verify("record", network, s[recordHeaderSize:], Signature(s[len(key):recordHeaderSize]))
}
