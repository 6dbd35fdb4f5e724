package membership

import (
	"context"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// peersFileName holds peersFormatVersion, then a list of contacts in their wire format.
	peersFileName      = "peers.bin"
	peersFormatVersion = 1
)

// loadBootstrapPeers gives the finder the network file's peers and the remembered ones. resolved
// has the addresses of host names.
func (s *Service) loadBootstrapPeers(resolved map[string][]netip.AddrPort) {
	var contacts wire.Contacts
	if s.isStorageNode() {
		// The file is only a hint, so one that is missing or damaged is ignored.
		if data, err := disk.ReadFile(s.FS, filepath.Join(s.Directory, peersFileName)); err == nil && len(data) > 0 && data[0] == peersFormatVersion {
			_ = contacts.UnmarshalBinary(data[1:])
		}
	}
	for _, peer := range s.Network.Bootstrap {
		addresses := resolved[peer.Address]
		if address, err := netip.ParseAddrPort(peer.Address); err == nil {
			addresses = []netip.AddrPort{address}
		}
		for _, address := range addresses {
			address = netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
			contacts = append(contacts, wire.Contact{Key: peer.Key, ID: peer.Key.ID(), Address: address, Weight: 1})
		}
	}
	s.Finder.SetBootstrapPeers(slices.DeleteFunc(contacts, func(contact wire.Contact) bool { return contact.ID == s.Endpoint.Self.ID }))
}

// resolveBootstrapPeers keeps the addresses of bootstrap peers that are given by name up to date.
func (s *Service) resolveBootstrapPeers(ctx context.Context) {
	named := slices.DeleteFunc(slices.Clone(s.Network.Bootstrap), func(peer identity.BootstrapPeer) bool {
		_, err := netip.ParseAddrPort(peer.Address)
		return err == nil
	})
	for resolved := make(map[string][]netip.AddrPort); len(named) > 0; {
		for _, peer := range named {
			host, portText, _ := net.SplitHostPort(peer.Address) // The network file has been validated.
			port, _ := strconv.ParseUint(portText, 10, 16)
			addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
			if err != nil {
				s.Logger.Warn("cannot resolve a bootstrap peer", "address", peer.Address, "error", err)
				continue
			}
			resolved[peer.Address] = nil
			for _, address := range addresses {
				resolved[peer.Address] = append(resolved[peer.Address], netip.AddrPortFrom(address, uint16(port)))
			}
			s.loadBootstrapPeers(resolved)
		}
		// Names matter only to a node that is out of contact.
		for isWaiting := true; isWaiting; isWaiting = s.IsJoined() {
			if !rpc.Sleep(ctx, 15*time.Second) {
				return
			}
		}
	}
}

// rememberPeers saves live peers, always-on ones first, so that the node can rejoin after a
// restart without the network file's peers.
func (s *Service) rememberPeers() {
	if !s.isStorageNode() {
		return
	}
	contacts := s.Endpoint.Table.SampleContacts(wire.MaxContacts/2, func(peer routing.Peer) bool { return peer.IsLive() && peer.AlwaysOn })
	contacts = append(contacts, s.Endpoint.Table.SampleContacts(wire.MaxContacts-len(contacts), func(peer routing.Peer) bool { return peer.IsLive() && !peer.AlwaysOn })...)
	if len(contacts) == 0 {
		return
	}
	data, _ := wire.Contacts(contacts).MarshalBinary()
	if err := disk.WriteFileAtomic(s.FS, filepath.Join(s.Directory, peersFileName), append([]byte{peersFormatVersion}, data...)); err != nil {
		s.Logger.Warn("cannot save known peers", "error", err)
	}
}
