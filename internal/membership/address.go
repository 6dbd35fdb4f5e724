package membership

import (
	"context"
	"net"
	"net/netip"
	"slices"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/nat"
	"github.com/lumen-archive/lumen/internal/portmap"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Reachability says whether other nodes can dial this one.
type Reachability uint32

// Reachabilities.
const (
	// ReachabilityUnknown lasts until a test is conclusive. A storage node uses relays meanwhile.
	ReachabilityUnknown Reachability = iota
	ReachabilityDirect
	ReachabilityNAT
)

func (r Reachability) String() string { return [...]string{"unknown", "direct", "nat"}[r] }

// MarshalText implements encoding.TextMarshaler.
func (r Reachability) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// A router keeps a NAT entry for 30 s after its last packet, so a token bucket holds at most
// burst + 30 × rate of them: 510 for a storage node, which runs for months behind the same router,
// and 1,020 for a client, whose uploads contact 25 new nodes per chunk.
const (
	nodeDialRate, nodeDialBurst     = 12, 150
	clientDialRate, clientDialBurst = 24, 300
)

// GetReachability returns the result of the last test.
func (s *Service) GetReachability() Reachability { return Reachability(s.reachability.Load()) }

// applyKnownAddress sets an address that needs no test: the operator's, the one that the network
// file lists for this node, or a loopback address.
func (s *Service) applyKnownAddress() {
	for _, peer := range s.Network.Bootstrap {
		if address, err := netip.ParseAddrPort(peer.Address); err == nil && peer.Key == s.Endpoint.Self.KeyPair.Public() {
			s.setAddress(address)
		}
	}
	if s.Listen.Addr().IsLoopback() {
		s.setAddress(s.Listen)
	}
	if s.Advertise.IsValid() {
		s.setAddress(s.Advertise)
	}
	s.limitDials(s.GetReachability() != ReachabilityDirect)
}

func (s *Service) setAddress(address netip.AddrPort) {
	s.Endpoint.Self.UpdateRecord(func(record *identity.Record) { record.Address = address })
	if address.IsValid() {
		s.reachability.Store(uint32(ReachabilityDirect))
	}
}

func (s *Service) limitDials(isTranslated bool) {
	switch {
	case !isTranslated:
		s.Endpoint.Transport.SetNewDestinationRate(0, 0)
	case s.isStorageNode():
		s.Endpoint.Transport.SetNewDestinationRate(nodeDialRate, nodeDialBurst)
	default:
		s.Endpoint.Transport.SetNewDestinationRate(clientDialRate, clientDialBurst)
	}
}

// determineReachability decides which address, if any, the node's record has. observed is where
// helper sees the node.
func (s *Service) determineReachability(ctx context.Context, helper wire.Contact, observed netip.AddrPort) {
	s.observed = observed.Addr()
	isTranslated := !s.isLocalAddress(observed)
	s.limitDials(isTranslated)
	if s.Advertise.IsValid() {
		return
	}
	if isTranslated && s.PortMapping && s.mapper == nil && s.isStorageNode() {
		s.mapper = portmap.Start(portmap.Config{
			Listen: s.Listen, Observed: observed.Addr(), Bootstrap: s.Network.Bootstrap, Logger: s.Logger,
			OnChange: func(external netip.AddrPort) {
				s.mappedPort.Store(uint32(external.Port()))
				s.requestRejoin()
			},
		})
	}
	candidate := netip.AddrPortFrom(observed.Addr(), s.Listen.Port())
	if port := s.mappedPort.Load(); port != 0 {
		candidate = netip.AddrPortFrom(observed.Addr(), uint16(port))
	}
	verdict := nat.Reachable
	if !observed.Addr().IsLoopback() || !helper.Address.Addr().IsLoopback() {
		verdict = nat.Unreachable
		if s.isStorageNode() || !isTranslated {
			verdict = nat.TestReachability(ctx, s.Endpoint, helper, candidate.Port())
		}
	}
	if verdict == nat.Inconclusive {
		// In a small network every peer has been contacted. The last result stands; without one,
		// an address that is not translated, or is mapped, is most likely reachable.
		record, _ := s.Endpoint.Self.GetRecord()
		if s.GetReachability() == ReachabilityNAT && isTranslated && s.mappedPort.Load() == 0 {
			verdict = nat.Unreachable
		} else if record.Address == candidate || !isTranslated || s.mappedPort.Load() != 0 {
			verdict = nat.Reachable
		}
	}
	s.applyVerdict(ctx, verdict, candidate)
}

func (s *Service) applyVerdict(ctx context.Context, verdict nat.Verdict, candidate netip.AddrPort) {
	if verdict == nat.Reachable {
		s.setAddress(candidate)
		if s.stopAttacher != nil {
			s.stopAttacher()
			s.stopAttacher = nil
		}
		return
	}
	s.setAddress(netip.AddrPort{})
	s.reachability.Store(uint32(ReachabilityUnknown))
	if verdict == nat.Unreachable {
		s.reachability.Store(uint32(ReachabilityNAT))
	}
	if s.stopAttacher == nil && s.isStorageNode() {
		ctx, s.stopAttacher = context.WithCancel(ctx)
		s.workers.Go(func() { s.attacher.Run(ctx) })
	}
}

// isLocalAddress reports whether observed is the socket's own address, so nothing translates it.
func (s *Service) isLocalAddress(observed netip.AddrPort) bool {
	if !s.Listen.Addr().IsUnspecified() || observed.Port() != s.Listen.Port() {
		return observed == s.Listen
	}
	addresses, _ := net.InterfaceAddrs() // Without them the reachability test decides.
	return slices.ContainsFunc(addresses, func(address net.Addr) bool {
		prefix, err := netip.ParsePrefix(address.String())
		return err == nil && prefix.Addr().Unmap() == observed.Addr()
	})
}
