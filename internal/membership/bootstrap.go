package membership

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// resolveInterval is how often a node that is out of contact resolves a host name again.
const resolveInterval = 15 * time.Second

// Resolver is the part of net.Resolver that resolves the names of bootstrap peers.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// bootstrapPeers are the nodes to ask when the routing table is not enough.
type bootstrapPeers struct {
	self identity.NodeID

	mu sync.Mutex
	// listed has, for each peer of the network file, a contact for each of its addresses.
	listed     [][]wire.Contact
	remembered []wire.Contact
	// referred are the peers that requestReferrals has learned of, for later processes.
	referred []wire.Contact
}

// listOwnAddresses returns the addresses that the network file gives for this node.
func (b *bootstrapPeers) listOwnAddresses() (addresses []netip.AddrPort) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, contact := range slices.Concat(b.listed...) {
		if contact.ID == b.self {
			addresses = append(addresses, contact.Address)
		}
	}
	return addresses
}

func newBootstrapContact(key identity.PublicKey, address netip.Addr, port uint16) wire.Contact {
	return wire.Contact{Key: key, ID: key.ID(), Address: netip.AddrPortFrom(address.Unmap(), port), Weight: 1}
}

// loadBootstrapPeers takes the remembered peers, and those that the network file lists by address.
func (s *Service) loadBootstrapPeers() {
	b := &s.bootstrap
	b.self = s.Endpoint.Self.ID
	b.remembered = s.loadRememberedPeers()
	s.Finder.NearPeers = s.selectDialable(b.remembered[:min(len(b.remembered), nearPeerCount)])
	b.listed = make([][]wire.Contact, len(s.Network.Bootstrap))
	for index, peer := range s.Network.Bootstrap {
		if address, err := netip.ParseAddrPort(peer.Address); err == nil {
			b.listed[index] = []wire.Contact{newBootstrapContact(peer.Key, address.Addr(), address.Port())}
		}
	}
	s.updateBootstrapPeers()
}

// updateBootstrapPeers gives the finder the bootstrap peers that this node can dial.
func (s *Service) updateBootstrapPeers() {
	b := &s.bootstrap
	b.mu.Lock()
	defer b.mu.Unlock()
	s.Finder.SetBootstrapPeers(s.selectDialable(append(slices.Concat(b.listed...), b.remembered...)))
}

func (s *Service) selectDialable(contacts []wire.Contact) []wire.Contact {
	families := s.getFamilies()
	return slices.DeleteFunc(slices.Clone(contacts), func(contact wire.Contact) bool {
		return contact.ID == s.Endpoint.Self.ID || !families.Contains(contact.Address.Addr())
	})
}

// findFirstPeer pings candidates unless a peer answers the node's first requests. Those try a few
// bootstrap peers at a time, and go on with whichever enters the table.
func (s *Service) findFirstPeer(ctx context.Context, candidates []wire.Contact) {
	if rpc.Sleep(ctx, minHedgeDelay) && s.Endpoint.Table.CountLive() == 0 {
		s.pingFirst(ctx, candidates)
	}
}

// startResolvers resolves all host names at once, so that one that hangs delays no other.
func (s *Service) startResolvers(ctx context.Context) {
	for index, peer := range s.Network.Bootstrap {
		if _, err := netip.ParseAddrPort(peer.Address); err == nil {
			continue
		}
		s.workers.Go(func() {
			s.resolveBootstrapPeer(ctx, index)
			for rpc.Sleep(ctx, resolveInterval) {
				if !s.IsJoined() {
					s.resolveBootstrapPeer(ctx, index)
				}
			}
		})
	}
}

func (s *Service) resolveBootstrapPeer(ctx context.Context, index int) {
	peer := s.Network.Bootstrap[index]
	host, portText, _ := net.SplitHostPort(peer.Address) // The network file has been validated.
	port, _ := strconv.ParseUint(portText, 10, 16)
	addresses, err := s.Resolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		if ctx.Err() == nil {
			s.Logger.Warn("cannot resolve a bootstrap peer", "address", peer.Address, "error", err)
		}
		return
	}
	var contacts []wire.Contact
	for _, address := range addresses {
		contacts = append(contacts, newBootstrapContact(peer.Key, address, uint16(port)))
		if peer.Key == s.Endpoint.Self.KeyPair.Public() && !s.Advertise.IsValid() {
			s.preferSource(address.Unmap())
		}
	}
	s.bootstrap.mu.Lock()
	s.bootstrap.listed[index] = contacts
	s.bootstrap.mu.Unlock()
	s.updateBootstrapPeers()
	s.workers.Go(func() { s.requestReferrals(ctx, s.selectDialable(contacts)) })
	s.findFirstPeer(ctx, s.selectDialable(contacts))
}
