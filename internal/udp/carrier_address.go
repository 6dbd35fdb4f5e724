package udp

import (
	"encoding/binary"
	"net/netip"
)

// carrierPrefix is the high half of the discard-only block 100::/64 (RFC 6666).
const carrierPrefix = 0x0100 << 48

const ipv6Overhead = 48

// NewCarrierAddress returns the Train.Address of an accepted carrier. id is unique on the socket, and overhead is
// the IP bytes that the carrier adds to each datagram.
//
// The result has id in the discard-only block, remote as its zone, and overhead as its port. Neither a received
// packet, a contact nor a peer record can have a zone there, so no peer can name another's carrier.
func NewCarrierAddress(id uint64, remote netip.Addr, overhead int) netip.AddrPort {
	var address [16]byte
	binary.BigEndian.PutUint64(address[:], carrierPrefix)
	binary.BigEndian.PutUint64(address[8:], id)
	return netip.AddrPortFrom(netip.AddrFrom16(address).WithZone(remote.Unmap().WithZone("").String()), uint16(overhead))
}

// IsCarrierAddress reports whether address is a result of NewCarrierAddress.
func IsCarrierAddress(address netip.AddrPort) bool {
	if address.Addr().Zone() == "" {
		return false
	}
	bytes := address.Addr().As16()
	return binary.BigEndian.Uint64(bytes[:]) == carrierPrefix
}

// GetCarrierRemote returns the remote argument of NewCarrierAddress.
func GetCarrierRemote(address netip.AddrPort) netip.Addr {
	remote, _ := netip.ParseAddr(address.Addr().Zone()) // NewCarrierAddress has formatted it.
	return remote
}

// GetIPOverhead returns the IP bytes of a datagram to or from address, less the datagram's own.
func GetIPOverhead(address netip.AddrPort) int {
	switch {
	case address.Addr().Is4():
		return ipv4Overhead
	case IsCarrierAddress(address):
		return int(address.Port())
	}
	return ipv6Overhead
}
