package membership

import (
	"errors"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/nat"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/udp"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestRemotePeerCannotAssignALoopbackAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 1, 4, 2)
		public, translated := network.nodes[3], network.start(network.createNode(netem.NATStrict))
		time.Sleep(time.Minute)
		for node, expected := range map[*testNode]netip.AddrPort{public: public.host.LocalAddress(), translated: {}} {
			service := New(node.Config)
			helper, _ := node.Endpoint.Table.Find(network.nodes[0].getID())
			service.determineReachability(t.Context(), helper.Contact, netip.MustParseAddrPort("127.0.0.1:1"))
			t.Cleanup(service.workers.Wait)
			if record, _ := node.Endpoint.Self.GetRecord(); record.Address != expected {
				t.Errorf("the node advertises %v, expected %v", record.Address, expected)
			}
		}
	})
}

func TestNodeWithoutPeersIsNotReachable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 3, 1, 1)
		if actual := network.nodes[0].GetReachability(); actual != ReachabilityUnknown {
			t.Errorf("the only node's reachability is %v, expected unknown", actual)
		}
		var last *testNode
		for range 6 {
			last = network.start(network.createNode(netem.NATNone))
			time.Sleep(5 * time.Second)
		}
		waitUntil(t, time.Second, "the last node is reachable", func() bool { return last.GetReachability() == ReachabilityDirect })
		last.host.SetPartition(netem.Partition{Inbound: true})
		waitUntil(t, 30*time.Second, "its reachability is unknown", func() bool { return last.GetReachability() == ReachabilityUnknown })
	})
}

func TestNeighborsRelayForAnUnconfirmedAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 3, 3, 1)
		target, reader := network.nodes[2], network.createNode(netem.NATStrict)
		readerAddress := reader.host.GetPublicAddress()
		target.host.SetPartition(netem.Partition{Inbound: true, Contains: func(peer netip.Addr) bool { return peer == readerAddress }})
		reader.isClient = true
		network.start(reader)
		route, err := reader.Finder.Resolve(t.Context(), target.getID(), nil)
		if err != nil || route.Via == nil {
			t.Fatalf("route %+v and error %v, expected a relay", route, err)
		}
		// The target has no handler for GET. A relay without a route would say so.
		if err := reader.Endpoint.Call(t.Context(), route, &wire.Get{}, &wire.Data{}); !rpc.IsRejected(err, wire.ReasonUnsupported) {
			t.Errorf("error %v, expected the target's rejection", err)
		}
	})
}

func TestVerdictHistory(t *testing.T) {
	address := netip.MustParseAddrPort("192.0.2.1:4747")
	public, translated := addressCandidate{address: address}, addressCandidate{address: address, isTranslated: true}
	stated := addressCandidate{address: address, isTranslated: true, isStated: true}
	direct, lost := AddressState{Reachability: ReachabilityDirect, Published: address}, AddressState{Reachability: ReachabilityNAT, Lost: address}
	for name, test := range map[string]struct {
		candidate addressCandidate
		verdicts  []nat.Verdict
		expected  AddressState
		delay     time.Duration
	}{
		"untested public address": {public, []nat.Verdict{nat.Inconclusive}, AddressState{Published: address}, minTestInterval},
		"untested NAT":            {translated, []nat.Verdict{nat.Inconclusive}, AddressState{}, minTestInterval},
		"public address":          {public, []nat.Verdict{nat.Reachable}, direct, testInterval},
		"port forward":            {translated, []nat.Verdict{nat.Reachable}, direct, forwardTestInterval},
		"lost port forward":       {translated, []nat.Verdict{nat.Reachable, nat.Unreachable}, lost, forwardTestInterval},
		"wrong stated address":    {stated, []nat.Verdict{nat.Unreachable}, lost, forwardTestInterval},
		"one inconclusive test":   {translated, []nat.Verdict{nat.Reachable, nat.Inconclusive}, direct, minTestInterval},
		"expired success":         {translated, []nat.Verdict{nat.Reachable, nat.Inconclusive, nat.Inconclusive}, AddressState{Published: address}, 2 * minTestInterval},
		"NAT stays":               {translated, []nat.Verdict{nat.Unreachable, nat.Inconclusive, nat.Inconclusive}, AddressState{Reachability: ReachabilityNAT}, 2 * minTestInterval},
	} {
		var history verdictHistory
		var state AddressState
		var delay time.Duration
		for _, verdict := range test.verdicts {
			state, delay = history.addVerdict(test.candidate, verdict)
		}
		if state != test.expected || delay != test.delay {
			t.Errorf("%s: state %+v and delay %v, expected %+v and %v", name, state, delay, test.expected, test.delay)
		}
	}
}

// proxiedConn shows each peer as a port of proxyAddress, as a userland proxy does.
type proxiedConn struct {
	*netem.Host
	proxyAddress netip.Addr
	mutex        sync.Mutex
	peers        []netip.AddrPort
}

var bridgeAddress = netip.MustParseAddr("172.17.0.1")

func (c *proxiedConn) Read() ([]udp.Train, error) {
	trains, err := c.Host.Read()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, train := range trains {
		if !slices.Contains(c.peers, train.Address) {
			c.peers = append(c.peers, train.Address)
		}
		trains[index].Address = netip.AddrPortFrom(c.proxyAddress, uint16(1+slices.Index(c.peers, train.Address)))
	}
	return trains, err
}

func (c *proxiedConn) Write(trains []udp.Train) error {
	trains = slices.Clone(trains)
	c.mutex.Lock()
	for index, train := range trains {
		if train.Address.Addr() == c.proxyAddress {
			trains[index].Address = c.peers[train.Address.Port()-1]
		}
	}
	c.mutex.Unlock()
	return c.Host.Write(trains)
}

// newProxiedNetwork starts one bootstrap peer behind a proxy.
func newProxiedNetwork(t *testing.T, proxyAddress netip.Addr) *testNetwork {
	network := newTestNetwork(t, 3, 0, 0)
	proxied := network.createNode(netem.NATNone)
	network.file.Bootstrap = []identity.BootstrapPeer{proxied.describe()}
	network.start(proxied, func(config *Config) { config.Conn = &proxiedConn{Host: proxied.host, proxyAddress: proxyAddress} })
	return network
}

func TestPublicNodeIgnoresTheAddressOfItsHelpersProxy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newProxiedNetwork(t, bridgeAddress)
		node := network.start(network.createNode(netem.NATNone))
		waitUntil(t, time.Minute, "the node publishes its own address", func() bool { return node.GetAddressState().Published == node.host.LocalAddress() })
	})
}

func TestNodesFindEachOtherThroughAProxiedBootstrapPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newProxiedNetwork(t, bridgeAddress)
		first, second := network.start(network.createNode(netem.NATNone)), network.start(network.createNode(netem.NATNone))
		translated := network.start(network.createNode(netem.NATStrict))
		waitUntil(t, time.Minute, "each public node has the other as live", func() bool { return first.hasLive(second) && second.hasLive(first) })
		if network.nodes[0].hasLive(translated) {
			t.Error("the proxied peer lists a node behind NAT")
		}
	})
}

func TestNodesFindEachOtherThroughAProxyWithAPublicSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newProxiedNetwork(t, netip.MustParseAddr("203.0.113.1"))
		first, second := network.start(network.createNode(netem.NATNone)), network.start(network.createNode(netem.NATNone))
		time.Sleep(time.Minute)
		var violation error
		if !first.hasLive(second) || !second.hasLive(first) {
			violation = errors.New("the public nodes do not know each other after a minute")
		}
		knownbug.ExpectFailure(t, "F406", violation)
	})
}

// A firewall that filters by address alone admits the new ports of every peer that the node has contacted.
func TestNodeKeepsItsFallbackWhileOnlyContactedPeersHaveReachedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 3, 0, 0)
		for range 6 {
			// An emulated host has no second socket, so its probe is a mock that always succeeds.
			network.createNode(netem.NATNone).addHandlers = func(endpoint *rpc.Endpoint) {
				rpc.Handle(endpoint, func(request *rpc.Request, dialBack *wire.DialBack) {
					if dialBack.NewSocket {
						request.Reply(&wire.Accept{})
					} else {
						request.Reply(wire.NewBusy(time.Second))
					}
				})
			}
		}
		network.file.Bootstrap = []identity.BootstrapPeer{network.nodes[0].describe()}
		for _, node := range network.nodes {
			network.start(node)
		}
		node := network.nodes[5]
		time.Sleep(2 * nat.MappingTTL)
		if record, _ := node.Endpoint.Self.GetRecord(); node.GetReachability() != ReachabilityDirect || !record.NeedsFallback {
			t.Errorf("reachability %v and NeedsFallback %t, expected direct and true", node.GetReachability(), record.NeedsFallback)
		}
	})
}
