package nat

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/carrier"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/udp"
	"github.com/lumen-archive/lumen/internal/wire"
)

// tcpNetwork emulates the TCP ports of a cluster, for probes alone.
type tcpNetwork struct {
	mutex sync.Mutex
	// isOpen has the ports that accept connections. Those of isForeign lead to another program.
	isOpen, isForeign map[uint16]bool
	expected          map[carrier.ProbeToken]chan struct{}
	probed            []netip.AddrPort
}

func (n *tcpNetwork) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
}

type fakeCarrierServer struct {
	*tcpNetwork
	status carrier.Status
}

func (fakeCarrierServer) Serve(carrier.Endpoint)      {}
func (s fakeCarrierServer) GetStatus() carrier.Status { return s.status }

func (n *tcpNetwork) ExpectProbe(token carrier.ProbeToken) <-chan struct{} {
	arrived := make(chan struct{})
	n.update(func() { n.expected[token] = arrived })
	return arrived
}

func (n *tcpNetwork) SendProbe(_ context.Context, address netip.AddrPort, token carrier.ProbeToken) (err error) {
	n.update(func() {
		n.probed = append(n.probed, address)
		switch port := address.Port(); {
		case n.isOpen[port]:
			close(n.expected[token])
		case !n.isForeign[port]:
			err = errors.New("connection refused")
		}
	})
	return err
}

func (node *testNode) publishAddress() {
	node.Self.UpdateRecord(func(record *identity.Record) {
		record.Address, record.Carriers = node.contact.Address, identity.CarriersUDP
	})
}

func TestTCPIsAdvertisedOnlyWhileReachable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := netem.NewTestNetwork(t)
		network := &tcpNetwork{isOpen: map[uint16]bool{}, isForeign: map[uint16]bool{}, expected: map[carrier.ProbeToken]chan struct{}{}}
		tested := startEmulatedNode(t, links, netem.NATNone)
		tested.publishAddress()
		listener, port := carrier.ListenerStatus{Address: netip.MustParseAddrPort("0.0.0.0:1")}, tested.contact.Address.Port()
		advertiser := &CarrierAdvertiser{Endpoint: tested.Endpoint, Server: fakeCarrierServer{network, carrier.Status{TCP: listener, HTTPS: listener}}}
		advertiser.Start()
		go advertiser.Run(t.Context())
		check := func(delay time.Duration, expected identity.Carriers, expectedUnreachablePort uint16) {
			t.Helper()
			time.Sleep(delay)
			if record, _ := tested.Self.GetRecord(); record.Carriers != expected || advertiser.GetUnreachable().Port() != expectedUnreachablePort {
				t.Fatalf("carriers %d with %v unreachable, expected %d with port %d", record.Carriers, advertiser.GetUnreachable(), expected, expectedUnreachablePort)
			}
		}
		check(time.Second, identity.CarriersUDP, 0) // Without probers, the test is inconclusive.
		for range verdictQuorum {
			prober := startEmulatedNode(t, links, netem.NATNone)
			prober.relay.Carriers = fakeCarrierServer{tcpNetwork: network}
			prober.publishAddress()
			if _, err := tested.Ping(t.Context(), prober.contact); err != nil {
				t.Fatal(err)
			}
		}
		check(10*time.Second, identity.CarriersUDP, port)
		network.update(func() { network.isOpen[port], network.isForeign[identity.HTTPSPort] = true, true })
		check(2*time.Minute, identity.CarriersTCP, identity.HTTPSPort)
		network.update(func() { network.isOpen[identity.HTTPSPort] = true })
		check(5*time.Minute, identity.CarriersHTTPS, 0)
		network.update(func() { clear(network.isOpen) })
		check(11*time.Minute, identity.CarriersUDP, port)
		network.update(func() {
			if slices.ContainsFunc(network.probed, func(address netip.AddrPort) bool { return address.Addr() != tested.contact.Address.Addr() }) {
				t.Errorf("probed %v, expected only the host of the caller", network.probed)
			}
		})
	})
}

// carriedConn makes the datagrams of the peer at remote arrive as if on a carrier.
type carriedConn struct {
	udp.Conn
	remote, carried netip.AddrPort
}

func replaceAddress(trains []udp.Train, old, replacement netip.AddrPort) []udp.Train {
	for index := range trains {
		if trains[index].Address == old {
			trains[index].Address = replacement
		}
	}
	return trains
}

func (c carriedConn) Read() ([]udp.Train, error) {
	trains, err := c.Conn.Read()
	return replaceAddress(trains, c.remote, c.carried), err
}

func (c carriedConn) Write(trains []udp.Train) error {
	return c.Conn.Write(replaceAddress(slices.Clone(trains), c.carried, c.remote))
}

func TestCarriedPeerHasNoUDPAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := netem.NewTestNetwork(t)
		carried, other := startEmulatedNode(t, links, netem.NATNone), startEmulatedNode(t, links, netem.NATNone)
		remote := carried.contact.Address
		host := links.MustAddHost(netem.HostConfig{Link: netem.NewLink(10e6, 10e6, 40*time.Millisecond, 0)})
		relay := startNode(t, carriedConn{Conn: host, remote: remote, carried: udp.NewCarrierAddress(1, remote.Addr(), 100)})
		relay.publishAddress()
		carried.publishAddress()

		route := carried.attachTo(t, relay)
		if pong, err := carried.Ping(t.Context(), relay.contact); err != nil || pong.Observed != netip.AddrPortFrom(remote.Addr(), 0) {
			t.Errorf("pong %+v and %v, expected the host with port 0", pong, err)
		}
		if _, err := other.CallWithBody(t.Context(), route, wire.Encode(&wire.Get{BlockCount: 1}), &wire.Data{}, len(testBlock)); err != nil {
			t.Errorf("relayed GET: %v", err)
		}
		if _, isKnown := relay.Table.Find(carried.contact.ID); isKnown {
			t.Error("the carried peer is in the routing table")
		}
		attached := other.attachTo(t, relay)
		for name, err := range map[string]error{
			"DIAL_BACK":    carried.Call(t.Context(), relay.contact, &wire.DialBack{Prober: wire.Contacts{other.contact}, Port: remote.Port()}, &wire.Accept{}),
			"CONNECT from": carried.Call(t.Context(), relay.contact, &wire.Connect{Target: attached.Key}, &wire.Accept{}),
			"CONNECT to":   other.Call(t.Context(), relay.contact, &wire.Connect{Target: route.Key}, &wire.Accept{}),
		} {
			if !rpc.IsRejected(err, wire.ReasonUnsupported) {
				t.Errorf("%s the carried peer: %v, expected a rejection", name, err)
			}
		}
		mapping, _ := relay.relay.FindAttachedRoute(route.ID)
		relay.Transport.DropSessions()
		if _, err := relay.Ping(t.Context(), mapping); !errors.Is(err, transport.ErrNoSession) {
			t.Errorf("ping of %v without a session: %v, expected no dial", mapping.Address, err)
		}
	})
}
