package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"

	"github.com/lumen-archive/lumen/internal/identity"
)

// MaxContacts bounds one list of contacts.
const MaxContacts = 64

// Contact is an unsigned hint about a node. A handshake with Key confirms or refutes it.
type Contact struct {
	Key identity.PublicKey
	ID  identity.NodeID
	// Address is invalid if the node is behind NAT, or the sender does not know where it is.
	Address  netip.AddrPort
	Version  uint8
	Weight   uint8
	AlwaysOn bool
	Carriers identity.Carriers
	// UplinkRate and Space are those of the node's record, or 0 if unknown. Of the lists, only Peers and snapshots carry them.
	UplinkRate uint32
	Space      identity.Space
	// HostTag is that of a node behind NAT, as its relay sees it. Only Peers carries it.
	HostTag HostTag
	// Attached means that the node is behind NAT, and that the list's sender relays for it.
	Attached bool
	// Replica means that the list's sender has this node's receipt for the requested key.
	Replica bool
	// Cache means that this node has recently had a cached copy of the requested key.
	Cache bool
	// Via is the relay of an Attached node. The receiver of a list sets it.
	Via *Contact
}

// NewContact returns the contact of the node that signed record.
func NewContact(record identity.Record) Contact {
	return Contact{
		Key: record.Key, ID: record.Key.ID(), Address: record.Address, Version: GetVersion(record.Capabilities),
		Weight: record.Weight, AlwaysOn: record.AlwaysOn, UplinkRate: record.UplinkRate, Space: record.Space,
		Carriers: record.Carriers & identity.CarriersMask,
	}
}

// HasRoute reports whether c says how to reach the node.
func (c Contact) HasRoute() bool { return c.Address.IsValid() || c.Via != nil }

const (
	flagIPv4 = 1 << iota
	flagIPv6
	flagAlwaysOn
	flagAttached
	flagReplica
	flagCache
)

// carriersShift is the position of Contact.Carriers in the flags.
const carriersShift = 6

// contactHeaderSize covers key, flags, version and weight. An address and a port may follow.
const contactHeaderSize = len(identity.PublicKey{}) + 3

// Contacts is a list of contacts, packed into one byte string.
type Contacts []Contact

// MarshalBinary implements encoding.BinaryMarshaler.
func (list Contacts) MarshalBinary() ([]byte, error) {
	data := make([]byte, 0, len(list)*(contactHeaderSize+6))
	for _, contact := range list {
		address := contact.Address.Addr()
		flags := byte(contact.Carriers) << carriersShift
		for bit, isSet := range [...]bool{address.Is4(), address.Is6(), contact.AlwaysOn, contact.Attached, contact.Replica, contact.Cache} {
			if isSet {
				flags |= 1 << bit
			}
		}
		data = append(append(data, contact.Key[:]...), flags, contact.Version, contact.Weight)
		if address.IsValid() {
			data = binary.BigEndian.AppendUint16(append(data, address.AsSlice()...), contact.Address.Port())
		}
	}
	return data, nil
}

var errTruncatedContact = errors.New("truncated contact")

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (list *Contacts) UnmarshalBinary(data []byte) error {
	contacts := make(Contacts, 0, min(MaxContacts, len(data)/contactHeaderSize))
	for len(data) > 0 {
		if len(contacts) == MaxContacts {
			return fmt.Errorf("more than %d contacts", MaxContacts)
		}
		if len(data) < contactHeaderSize {
			return errTruncatedContact
		}
		key, flags := identity.PublicKey(data[:32]), data[32]
		contact := Contact{
			Key: key, ID: key.ID(), Version: data[33], Weight: data[34],
			AlwaysOn: flags&flagAlwaysOn != 0, Attached: flags&flagAttached != 0,
			Replica: flags&flagReplica != 0, Cache: flags&flagCache != 0, Carriers: identity.Carriers(flags >> carriersShift),
		}
		data = data[contactHeaderSize:]
		if flags&(flagIPv4|flagIPv6) != 0 {
			size := 16
			if flags&flagIPv4 != 0 {
				size = 4
			}
			if len(data) < size+2 {
				return errTruncatedContact
			}
			address, _ := netip.AddrFromSlice(data[:size])
			contact.Address = netip.AddrPortFrom(address.Unmap(), binary.BigEndian.Uint16(data[size:]))
			data = data[size+2:]
		}
		contacts = append(contacts, contact)
	}
	*list = contacts
	return nil
}
