package wire

import (
	"hash/crc32"
	"math"
	"net/netip"
)

// HostTag is equal for the nodes at one public IPv4 address or IPv6 /64, and differs for almost all others. It is too
// short to reveal the address of a node behind NAT. 0 means unknown.
type HostTag uint16

// NewHostTag returns the tag of the nodes at address.
func NewHostTag(address netip.Addr) HostTag {
	if !address.IsValid() {
		return 0
	}
	host, _ := address.Prefix(min(address.BitLen(), 64)) // The length is within range.
	return HostTag(crc32.ChecksumIEEE(host.Addr().AsSlice())%math.MaxUint16 + 1)
}

// ListOffered returns the nodes behind NAT in p.Distant, each with its relay as Via.
func (p *Peers) ListOffered() (offered []Contact) {
	for index := 1; index < len(p.Distant); index++ {
		if contact := p.Distant[index-1]; contact.HostTag != 0 && !contact.HasRoute() && p.Distant[index].Address.IsValid() {
			contact.Via = new(p.Distant[index])
			offered = append(offered, contact)
		}
	}
	return offered
}
