package routing

import (
	"net/netip"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// packedAddress is a netip.AddrPort in 18 bytes. Port 0 stands for no address.
type packedAddress struct {
	ip   [16]byte
	port uint16
}

func packAddress(address netip.AddrPort) packedAddress {
	return packedAddress{address.Addr().As16(), address.Port()}
}

func (a packedAddress) unpack() netip.AddrPort {
	if a.port == 0 {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(netip.AddrFrom16(a.ip).Unmap(), a.port)
}

// SetFamilies states the families in which this node can send. The table lists each node at an
// address of those, and takes no node from others that has none.
func (t *Table) SetFamilies(families identity.Families) {
	t.families.Store(uint32(families))
	t.mu.Lock()
	defer t.mu.Unlock()
	for index := range t.entries {
		if e := &t.entries[index]; !families.Contains(e.getAddress().Addr()) && e.alternate.port != 0 {
			e.address, e.alternate = e.alternate, e.address
		}
	}
}

// selectAddress gives contact its alternate address if this node can send only to that one. It returns
// the address that is left over.
func (t *Table) selectAddress(contact *wire.Contact, alternate netip.AddrPort) (other netip.AddrPort, isDialable bool) {
	families := identity.Families(t.families.Load())
	if !families.Contains(contact.Address.Addr()) && alternate.IsValid() {
		contact.Address, alternate = alternate, contact.Address
	}
	return alternate, families.Contains(contact.Address.Addr())
}

// FindAddress returns the node's address in one of families, or the zero value if it has none.
func (t *Table) FindAddress(id identity.NodeID, families identity.Families) (address netip.AddrPort, isKnown bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, e := t.findLocked(id)
	if e == nil {
		return netip.AddrPort{}, false
	}
	for _, address := range [...]netip.AddrPort{e.address.unpack(), e.alternate.unpack()} {
		if families.Contains(address.Addr()) {
			return address, true
		}
	}
	return netip.AddrPort{}, true
}
