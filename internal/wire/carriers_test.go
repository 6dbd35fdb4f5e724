package wire

import (
	"net/netip"
	"testing"

	"github.com/lumen-archive/lumen/internal/identity"
)

// Released builds accept no further bytes in a list, and ignore the two highest flags.
func TestCarriersUseOnlySpareFlags(t *testing.T) {
	contact := Contact{Address: netip.MustParseAddrPort("192.0.2.1:4747"), AlwaysOn: true, Cache: true}
	contact.ID = contact.Key.ID()
	released, _ := Contacts{contact}.MarshalBinary()
	for contact.Carriers = range identity.CarriersMask + 1 {
		encoded, _ := Contacts{contact}.MarshalBinary()
		var decoded Contacts
		if err := decoded.UnmarshalBinary(encoded); err != nil || decoded[0] != contact {
			t.Errorf("decoded %+v and %v, expected %+v", decoded, err, contact)
		}
		encoded[len(contact.Key)] &= 0x3f
		if string(encoded) != string(released) {
			t.Errorf("carriers %d: encoded %x without the spare flags, expected %x", contact.Carriers, encoded, released)
		}
	}
}
