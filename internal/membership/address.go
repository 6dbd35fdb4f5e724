package membership

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/nat"
	"github.com/lumen-archive/lumen/internal/portmap"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// A router keeps a NAT entry for up to 120 s after its last packet, so there are at most
// burst + 120 × rate of them: 500 for a storage node, which runs for months behind the same router,
// and 1,000 for a client, whose uploads contact 25 new nodes per chunk. The transport raises both behind a fast router.
const (
	nodeDialRate, nodeDialBurst     = 1.5, 320
	clientDialRate, clientDialBurst = 3, 640
)

// maxAlternateCount bounds the local addresses that are tested as the alternate.
const maxAlternateCount = 2

// GetAddressState returns the conclusion from the latest tests.
func (s *Service) GetAddressState() AddressState { return *s.state.Load() }

// GetReachability returns GetAddressState().Reachability.
func (s *Service) GetReachability() Reachability { return s.GetAddressState().Reachability }

// applyKnownAddress publishes, until the first test, the operator's address, a loopback address, or the
// one that the network file lists for this node.
func (s *Service) applyKnownAddress() {
	addresses := s.bootstrap.listOwnAddresses()
	if listen := s.Conn.LocalAddress(); listen.Addr().IsLoopback() {
		addresses = append(addresses, listen)
	}
	if s.Advertise.IsValid() {
		addresses = append(addresses, s.Advertise)
	}
	var state AddressState
	for _, address := range addresses {
		s.preferSource(address.Addr())
		state.Published = address
	}
	s.state.Store(&state)
	s.Endpoint.Self.UpdateRecord(func(record *identity.Record) { record.Address = state.Published })
	s.limitDials(!state.Published.IsValid())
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

// determineReachability decides which addresses, if any, the node's record has. observed is where
// helper sees the node.
func (s *Service) determineReachability(ctx context.Context, helper wire.Contact, observed netip.AddrPort) {
	// More hosts have working IPv4 than IPv6, so a record's first address is IPv4 if the network allows.
	if !observed.Addr().Is4() {
		if other, pong := s.findIPv4Helper(ctx, helper); pong != nil && pong.Observed.Addr().Is4() {
			helper, observed = other, pong.Observed
		}
	}
	s.observed = s.correctObserved(helper, observed)
	isTranslated := !s.isLocalAddress(s.observed)
	s.limitDials(isTranslated)
	s.configureLANBroadcast()
	if isTranslated && s.PortMapping && !s.Advertise.IsValid() && s.mapper == nil && s.isStorageNode() && !s.Endpoint.UsesCarriers() {
		s.mapper = portmap.Start(portmap.Config{
			Listen: s.Conn.LocalAddress(), HasTCP: s.HasTCP, Observed: s.observed.Addr(), Bootstrap: s.Network.Bootstrap, Random: s.Random, Logger: s.Logger,
			OnChange: func(external netip.AddrPort) {
				s.mappedPort.Store(uint32(external.Port()))
				s.requestRejoin()
			},
		})
	}
	s.testAddresses(ctx, helper, observed)
}

// correctObserved replaces an address that only the helper's own network can have given, as a proxy in front
// of it does, by the last one, or else by a local address that the helper can reach.
func (s *Service) correctObserved(helper wire.Contact, observed netip.AddrPort) netip.AddrPort {
	isPlausible := func(address netip.AddrPort) bool {
		return address.Addr().Is4() == observed.Addr().Is4() && rpc.IsDialable(address, helper.Address.Addr())
	}
	candidates := []netip.AddrPort{observed, s.observed}
	for _, local := range s.listLocalAddresses() {
		candidates = append(candidates, netip.AddrPortFrom(local, s.Conn.LocalAddress().Port()))
	}
	return candidates[max(slices.IndexFunc(candidates, isPlausible), 0)]
}

// findIPv4Helper pings the IPv4 nodes that source lists, then those of listDirectIPv4Peers.
// A session that is open on IPv6 rules one out.
func (s *Service) findIPv4Helper(ctx context.Context, source wire.Contact) (wire.Contact, *wire.Pong) {
	var peers wire.Peers
	if s.getFamilies() == identity.FamilyIPv6 || s.Endpoint.Call(ctx, source, &wire.FindNode{Target: s.Endpoint.Self.ID}, &peers) != nil {
		return wire.Contact{}, nil
	}
	return s.pingFirst(ctx, slices.DeleteFunc(append(peers.Contacts, s.listDirectIPv4Peers(source)...), func(contact wire.Contact) bool {
		session, _ := s.Endpoint.FindSession(contact.Key)
		return !contact.Address.Addr().Is4() || session.Address.Addr().Is6() || contact.ID == s.Endpoint.Self.ID
	}))
}

// listDirectIPv4Peers returns known peers that can dial a local IPv4 address, since an IPv6-only source lists none.
// That address needs at least the scope of source, or a translated one would replace a reachable IPv6 address.
func (s *Service) listDirectIPv4Peers(source wire.Contact) []wire.Contact {
	if !s.isStorageNode() || s.Advertise.IsValid() {
		return nil
	}
	localAddresses := s.listLocalAddresses()
	translatorPrefix := netip.MustParsePrefix("192.0.0.0/29") // RFC 7335: 464XLAT and DS-Lite.
	contacts := s.Endpoint.Table.SampleContacts(4, func(peer routing.Peer) bool { return peer.IsLive() && peer.Address.Addr().Is4() })
	return slices.DeleteFunc(append(contacts, s.Finder.SampleBootstrapPeers(wire.MaxContacts)...), func(contact wire.Contact) bool {
		return !slices.ContainsFunc(localAddresses, func(local netip.Addr) bool {
			address := netip.AddrPortFrom(local, s.Conn.LocalAddress().Port())
			return local.Is4() && !translatorPrefix.Contains(local) &&
				rpc.IsDialable(address, source.Address.Addr()) && rpc.IsDialable(address, contact.Address.Addr())
		})
	})
}

// hasMovedTo reports whether observed shows that the node's public address has changed.
func (s *Service) hasMovedTo(observed netip.AddrPort) bool {
	if observed.Addr() == s.observed.Addr() || observed.Addr().Is4() != s.observed.Addr().Is4() {
		return false
	}
	return !s.isLocalAddress(observed) || !s.isLocalAddress(s.observed)
}

func (s *Service) getAddressCandidate() addressCandidate {
	candidate := addressCandidate{address: netip.AddrPortFrom(s.observed.Addr(), s.Conn.LocalAddress().Port()), isStated: true}
	listed := s.bootstrap.listOwnAddresses()
	listedIndex := slices.IndexFunc(listed, func(address netip.AddrPort) bool { return address.Addr() == s.observed.Addr() })
	switch mappedPort := uint16(s.mappedPort.Load()); {
	case s.Advertise.IsValid():
		candidate.address = s.Advertise
	case mappedPort != 0:
		candidate.address = netip.AddrPortFrom(s.observed.Addr(), mappedPort)
	case listedIndex >= 0 && !s.isLocalAddress(s.observed):
		candidate.address = listed[listedIndex]
	default:
		candidate.isStated = listedIndex >= 0
	}
	candidate.isTranslated = !s.isLocalAddress(candidate.address)
	return candidate
}

// testAddresses tests the node's addresses, and updates its record and its use of relays.
func (s *Service) testAddresses(ctx context.Context, helper wire.Contact, observed netip.AddrPort) {
	candidate := s.getAddressCandidate()
	test := nat.ReachabilityTest{
		Endpoint: s.Endpoint, Address: candidate.address, Helper: helper, Observed: observed.Addr(),
		Region: s.makeRandomID(0), Expected: s.history.getExpected(candidate.address),
		MayHaveOldMappings: time.Since(s.startedAt) < nat.MappingTTL,
	}
	test.OnUnsolicitedPing = func() { s.unfilteredAddress = candidate.address }
	var verdict nat.Verdict
	switch {
	case s.Endpoint.UsesCarriers():
		verdict = nat.Unreachable
	case candidate.address.Addr().IsLoopback() && helper.Address.Addr().IsLoopback():
		verdict = nat.Reachable
	case candidate.isTranslated && !s.isStorageNode():
		verdict = nat.Unreachable
	default:
		verdict = test.Run(ctx)
	}
	state, delay := s.history.addVerdict(candidate, verdict)
	var alternate netip.AddrPort
	if state.Published.IsValid() && s.isStorageNode() {
		alternate = s.findAlternate(ctx, test)
	}
	s.awaitsAlternateProber = state.Published.IsValid() && s.isStorageNode() && !alternate.IsValid() &&
		len(s.listAlternateCandidates(candidate.address, alternate)) > 0
	s.nextTestAt = time.Now().Add(delay)
	if previous := s.state.Swap(&state); state.Lost.IsValid() && !previous.Lost.IsValid() {
		s.Logger.Warn("peers cannot reach the node's address; it uses relays", "address", state.Lost)
	}
	isConfirmed := state.Reachability == ReachabilityDirect
	if !isConfirmed {
		s.unfilteredAddress = netip.AddrPort{}
	}
	s.Endpoint.Self.UpdateRecord(func(record *identity.Record) {
		record.Address = state.Published
		record.Alternate = alternate
		// A firewall that filters by address alone passes every test by a peer that the node has contacted.
		record.NeedsFallback = state.Published.IsValid() && (candidate.isTranslated || !isConfirmed || s.unfilteredAddress != state.Published)
	})
	s.setAttaching(ctx, s.isStorageNode() && !isConfirmed && (candidate.isTranslated || !state.Published.IsValid()))
}

// findAlternate returns a reachable address of the other family than that of test, or the zero value.
// The present one stays until a test refutes it: few probers may have its family.
func (s *Service) findAlternate(ctx context.Context, test nat.ReachabilityTest) netip.AddrPort {
	record, _ := s.Endpoint.Self.GetRecord()
	for _, address := range s.listAlternateCandidates(test.Address, record.Alternate) {
		test.Address, test.OnUnsolicitedPing, test.IsAlternate = address, nil, true
		test.Expected = nat.Reachable // No mapping can admit a new port, so one answered ping is proof.
		if verdict := test.Run(ctx); verdict == nat.Reachable || verdict == nat.Inconclusive && address == record.Alternate {
			s.preferSource(address.Addr())
			return address
		}
	}
	return netip.AddrPort{}
}

// repeatAlternateTest gives a failed test of the alternate one more attempt, once the table has a node of that family.
// Until this node publishes the address, it is in the table of no such node, and the first cannot catch up.
func (s *Service) repeatAlternateTest(ctx context.Context) {
	record, _ := s.Endpoint.Self.GetRecord()
	helpers := s.Endpoint.Table.SampleContacts(1, func(peer routing.Peer) bool {
		return peer.IsLive() && peer.Address.Addr().Is4() != record.Address.Addr().Is4()
	})
	if len(helpers) == 0 {
		return
	}
	s.awaitsAlternateProber = false
	test := nat.ReachabilityTest{Endpoint: s.Endpoint, Address: record.Address, Helper: helpers[0], Region: s.makeRandomID(0)}
	if alternate := s.findAlternate(ctx, test); alternate.IsValid() {
		s.Endpoint.Self.UpdateRecord(func(record *identity.Record) { record.Alternate = alternate })
	}
}

// listAlternateCandidates returns local addresses of the same scope as primary, and of the other family.
func (s *Service) listAlternateCandidates(primary, preferred netip.AddrPort) (candidates []netip.AddrPort) {
	for _, local := range s.listLocalAddresses() {
		address := netip.AddrPortFrom(local, s.Conn.LocalAddress().Port())
		hasSameScope := rpc.IsDialable(address, primary.Addr()) && rpc.IsDialable(primary, local)
		switch {
		case !hasSameScope || local.IsLoopback() || local.Is4() == primary.Addr().Is4():
		case address == preferred:
			candidates = slices.Insert(candidates, 0, address)
		default:
			candidates = append(candidates, address)
		}
	}
	return candidates[:min(len(candidates), maxAlternateCount)]
}

func (s *Service) setAttaching(ctx context.Context, isAttaching bool) {
	switch {
	case isAttaching && s.stopAttacher == nil:
		ctx, s.stopAttacher = context.WithCancel(ctx)
		s.workers.Go(func() { s.attacher.Run(ctx) })
	case !isAttaching && s.stopAttacher != nil:
		s.stopAttacher()
		s.stopAttacher = nil
	}
}
