package identity

import "net/netip"

// HTTPSPort is the only TCP port that many proxies and firewalls allow.
const HTTPSPort = 443

// Carriers says how callers without a UDP socket reach a node. It has two bits, which fit the flags of a contact.
type Carriers uint8

// Each value from CarriersUDP on includes WebRTC at the node's UDP address.
const (
	// CarriersNone also stands for unknown, because a5fea08 clears the field in the contacts that it lists.
	CarriersNone Carriers = iota
	CarriersUDP
	// CarriersTCP adds WebSocket and ICE-TCP at the TCP port with the number of the UDP port.
	CarriersTCP
	// CarriersHTTPS adds them at HTTPSPort.
	CarriersHTTPS

	// CarriersMask selects the bits that this build knows.
	CarriersMask Carriers = 3
)

// HasWebRTC reports whether the node accepts data channels on its UDP port.
func (c Carriers) HasWebRTC() bool { return c&CarriersMask != CarriersNone }

// GetTCPAddress returns the TCP listener of the node whose UDP address is address.
func (c Carriers) GetTCPAddress(address netip.AddrPort) (_ netip.AddrPort, hasTCP bool) {
	switch {
	case !address.IsValid() || c&CarriersMask < CarriersTCP:
		return netip.AddrPort{}, false
	case c&CarriersMask == CarriersHTTPS:
		return netip.AddrPortFrom(address.Addr(), HTTPSPort), true
	}
	return address, true
}
