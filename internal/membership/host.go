package membership

import (
	"net/netip"
	"slices"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/udp"
)

// GetInterfaceMTU returns the udp.Host.MTU at the last join, or 0 if that does not apply.
func (s *Service) GetInterfaceMTU() int { return int(s.interfaceMTU.Load()) }

// listLocalAddresses returns the addresses at which the socket receives.
func (s *Service) listLocalAddresses() []netip.Addr {
	if listen := s.Conn.LocalAddress().Addr(); !listen.IsUnspecified() {
		return []netip.Addr{listen}
	}
	return udp.InspectHost().Addresses
}

// isLocalAddress reports whether address is the socket's own, so nothing translates it.
func (s *Service) isLocalAddress(address netip.AddrPort) bool {
	return address.Port() == s.Conn.LocalAddress().Port() && slices.Contains(s.listLocalAddresses(), address.Addr())
}

// preferSource makes the node send from address if the host has it. Peers admit a node to their tables
// only if its packets come from an address of its record.
func (s *Service) preferSource(address netip.Addr) {
	if conn, isOnHost := s.Conn.(udp.HostConn); isOnHost && slices.Contains(s.listLocalAddresses(), address) {
		conn.SetDefaultSource(address)
	}
}

// configureLANBroadcast lets a client reach a node behind its own router. The port is fixed, so that no
// peer can direct packets at another service on the LAN. A storage node is excluded, since its peers
// must see it at the address of its record.
func (s *Service) configureLANBroadcast() {
	routerAddress := s.observed.Addr()
	if s.isStorageNode() || !routerAddress.Is4() || !routerAddress.IsGlobalUnicast() || slices.Contains(s.listLocalAddresses(), routerAddress) {
		routerAddress = netip.Addr{}
	}
	broadcastAddress := netip.AddrFrom4([4]byte{255, 255, 255, 255})
	s.Endpoint.Transport.SetLANBroadcast(routerAddress, netip.AddrPortFrom(broadcastAddress, udp.DefaultPort))
}

func (s *Service) getFamilies() identity.Families {
	record, _ := s.Endpoint.Self.GetRecord()
	return record.Families
}

// inspectInterfaces follows the host's address families and MTU, which change when it changes networks.
func (s *Service) inspectInterfaces() {
	var families identity.Families
	for _, address := range s.listLocalAddresses() {
		if address.IsGlobalUnicast() {
			families |= identity.GetFamily(address)
		}
	}
	if s.Endpoint.Self.UpdateRecord(func(record *identity.Record) { record.Families = families }) {
		s.Endpoint.Table.SetFamilies(families)
		s.updateBootstrapPeers()
	}
	if _, isOnHost := s.Conn.(udp.HostConn); isOnHost && families != 0 {
		s.interfaceMTU.Store(int32(udp.InspectHost().MTU))
	}
}
