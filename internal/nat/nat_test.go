package nat

import (
	"bytes"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/udp"
	"github.com/lumen-archive/lumen/internal/wire"
)

var testBlock = bytes.Repeat([]byte{7}, chunk.BlockSize)

type testNode struct {
	*rpc.Endpoint
	host    *netem.Host
	contact wire.Contact
	relay   *Relay
	// listed is the node's answer to FIND_NODE.
	listed wire.Contacts
	// readerTag is that of the last GET.
	readerTag atomic.Uint32
}

func startNode(t *testing.T, conn udp.Conn, listed ...*testNode) *testNode {
	self := rpc.NewSelf(identity.NetworkID{}, identity.GenerateKeyPair(), identity.Record{Weight: 1, Capabilities: uint64(wire.GetTypes(3))}, time.Now())
	endpoint, err := rpc.NewEndpoint(self, routing.NewTable(self.ID, routing.NeighborhoodSize), 3, transport.Config{Conn: conn})
	if err != nil {
		t.Fatal(err)
	}
	record, _ := self.GetRecord()
	record.Address = conn.LocalAddress()
	node := &testNode{Endpoint: endpoint, contact: wire.NewContact(record)}
	for _, other := range listed {
		node.listed = append(node.listed, other.contact)
	}
	node.relay = NewRelay(endpoint, placement.NewMap(endpoint.Table))
	rpc.Handle(endpoint, func(request *rpc.Request, ping *wire.Ping) { endpoint.AnswerPing(request, ping, wire.Pong{}) })
	rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.FindNode) { request.Reply(&wire.Peers{Contacts: node.listed}) })
	rpc.Handle(endpoint, func(request *rpc.Request, get *wire.Get) {
		node.readerTag.Store(get.ReaderTag)
		request.Send(wire.EncodeWithBody(&wire.Data{}, testBlock, transport.ClassRead))
	})
	rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.Store) {
		request.Go(func() {
			if _, err := request.ReadBody(request.Context()); err == nil {
				request.Reply(&wire.Accept{})
			}
		})
	})
	endpoint.Serve()
	t.Cleanup(func() { _ = endpoint.Close() })
	return node
}

func startEmulatedNode(t *testing.T, links *netem.TestNetwork, natType netem.NATType, listed ...*testNode) *testNode {
	host := links.MustAddHost(netem.HostConfig{Link: netem.NewLink(10e6, 10e6, 40*time.Millisecond, 0), NAT: netem.NAT{Type: natType}})
	node := startNode(t, host, listed...)
	node.host = host
	return node
}

// attachTo returns the route to node through relay.
func (node *testNode) attachTo(t *testing.T, relay *testNode) wire.Contact {
	if accepted := (&Attacher{Endpoint: node.Endpoint}).attach(t.Context(), []wire.Contact{relay.contact}); len(accepted) != 1 {
		t.Fatal("the relay has not accepted the node")
	}
	route := node.contact
	route.Address = netip.AddrPort{}
	route.Via = &relay.contact
	return route
}

// F885
func TestRelaysGiveEachReaderItsOwnTag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := netem.NewTestNetwork(t)
		holder := startEmulatedNode(t, links, netem.NATStrict)
		routes := []wire.Contact{holder.attachTo(t, startEmulatedNode(t, links, netem.NATNone)), holder.attachTo(t, startEmulatedNode(t, links, netem.NATNone))}
		var tags []uint32
		for range 2 {
			reader := startEmulatedNode(t, links, netem.NATStrict)
			for _, route := range routes {
				if _, err := reader.CallWithBody(t.Context(), route, wire.Encode(&wire.Get{BlockCount: 1, ReaderTag: 1}), &wire.Data{}, chunk.BlockSize); err != nil {
					t.Fatal(err)
				}
				tags = append(tags, holder.readerTag.Load())
			}
		}
		if tags[0] != tags[1] || tags[1] == tags[2] || tags[2] != tags[3] {
			t.Errorf("2 readers got the tags %v through 2 relays, expected one tag for each reader", tags)
		}
	})
}

func TestRelayForwardsOnlyPermittedTypesToAttachedNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := netem.NewTestNetwork(t)
		reader := startEmulatedNode(t, links, netem.NATStrict)
		route := startEmulatedNode(t, links, netem.NATStrict).attachTo(t, startEmulatedNode(t, links, netem.NATNone))
		response, err := reader.CallWithBody(t.Context(), route, wire.Encode(&wire.Get{BlockCount: 1}), &wire.Data{}, chunk.BlockSize)
		if err != nil || !bytes.Equal(response.Body, testBlock) {
			t.Errorf("GET returned %d bytes and error %v", len(response.Body), err)
		}
		if err := reader.Call(t.Context(), route, &wire.Attach{}, &wire.Accept{}); !rpc.IsRejected(err, wire.ReasonUnsupported) {
			t.Errorf("relayed ATTACH: error %v, expected unsupported", err)
		}
		time.Sleep(attachmentTTL)
		if err := reader.Call(t.Context(), route, &wire.Get{}, &wire.Data{}); !rpc.IsRejected(err, wire.ReasonNoRoute) {
			t.Errorf("GET after attachmentTTL: error %v, expected no route", err)
		}
	})
}

func TestRelayedStoreFinishesOnASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := netem.NewTestNetwork(t)
		writer := startNode(t, links.MustAddHost(netem.HostConfig{Link: netem.NewLink(128e3, 128e3, 40*time.Millisecond, 0)}))
		route := startEmulatedNode(t, links, netem.NATStrict).attachTo(t, startEmulatedNode(t, links, netem.NATNone))
		message := wire.EncodeWithBody(&wire.Store{}, make([]byte, chunk.MaxSize), transport.ClassUpload)
		if _, err := writer.CallWithBody(t.Context(), route, message, &wire.Accept{}, 0); err != nil {
			t.Error(err)
		}
	})
}

func TestRelayKeepsItsBufferWhileTheBodyArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := netem.NewTestNetwork(t)
		writer, relay, target := startEmulatedNode(t, links, netem.NATNone), startEmulatedNode(t, links, netem.NATNone), startEmulatedNode(t, links, netem.NATNone)
		// The target answers a FIND_NODE on its header, while the writer still sends the body.
		rpc.Handle(relay.Endpoint, func(request *rpc.Request, _ *wire.Store) {
			request.Go(func() {
				answer := relay.relay.forwardCall(relayedCall{request: request, target: target.contact, message: wire.Encode(&wire.FindNode{})})
				otherBuffer := chunkbuffer.Acquire(chunk.MaxSize)
				clear(otherBuffer)
				time.Sleep(time.Second)
				if count := bytes.Count(otherBuffer, []byte{7}); count > 0 {
					t.Errorf("%d bytes of the relayed body were written to another user's buffer", count)
				}
				request.Send(answer)
			})
		})
		message := wire.EncodeWithBody(&wire.Store{}, bytes.Repeat([]byte{7}, chunk.MaxSize), transport.ClassUpload)
		if _, err := writer.Exchange(t.Context(), relay.contact, message, 0); err != nil {
			t.Error(err)
		}
	})
}

func TestConnectOpensADirectSessionWhereNATsAllow(t *testing.T) {
	for _, test := range []struct {
		caller, target netem.NATType
		isDirect       bool
	}{{netem.NATNone, netem.NATStrict, true}, {netem.NATCone, netem.NATCone, true}, {netem.NATStrict, netem.NATStrict, false}} {
		synctest.Test(t, func(t *testing.T) {
			links := netem.NewTestNetwork(t)
			caller := startEmulatedNode(t, links, test.caller)
			route := Connect(t.Context(), caller.Endpoint, startEmulatedNode(t, links, test.target).attachTo(t, startEmulatedNode(t, links, netem.NATNone)))
			_, err := caller.CallWithBody(t.Context(), route, wire.Encode(&wire.Get{BlockCount: 1}), &wire.Data{}, chunk.BlockSize)
			if err != nil || (route.Via == nil) != test.isDirect {
				t.Errorf("%+v: route %+v and error %v", test, route, err)
			}
		})
	}
}

func TestVerdictOfUncontactedProbers(t *testing.T) {
	for _, test := range []struct {
		natType                     netem.NATType
		proberCount, contactedCount int
		previous, expected          Verdict
	}{
		{netem.NATNone, 2, 0, Inconclusive, Reachable},
		{netem.NATNone, 1, 0, Inconclusive, Inconclusive},
		{netem.NATNone, 1, 0, Reachable, Reachable},
		{netem.NATCone, 2, 0, Reachable, Unreachable},
		{netem.NATCone, 4, 2, Inconclusive, Unreachable},
		{netem.NATCone, 2, 2, Reachable, Inconclusive},
	} {
		synctest.Test(t, func(t *testing.T) {
			links := netem.NewTestNetwork(t)
			node := startEmulatedNode(t, links, test.natType)
			var probers []*testNode
			for range test.proberCount {
				probers = append(probers, startEmulatedNode(t, links, netem.NATNone))
			}
			helper := startEmulatedNode(t, links, netem.NATNone, probers...)
			var observed netip.AddrPort
			for _, contacted := range append([]*testNode{helper}, probers[:test.contactedCount]...) {
				pong, err := node.Ping(t.Context(), contacted.contact)
				if err != nil {
					t.Fatal(err)
				}
				observed = pong.Observed
			}
			actual := ReachabilityTest{Endpoint: node.Endpoint, Address: observed, Helper: helper.contact, Observed: observed.Addr(), Expected: test.previous}.Run(t.Context())
			if actual != test.expected {
				t.Errorf("%+v: verdict %d", test, actual)
			}
		})
	}
}

func TestContactedProberPingsFromANewSocket(t *testing.T) {
	startLoopbackNode := func() *testNode {
		conn, err := udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
		if err != nil {
			t.Fatal(err)
		}
		return startNode(t, conn)
	}
	node, helper := startLoopbackNode(), startLoopbackNode()
	test := ReachabilityTest{Endpoint: node.Endpoint, Address: node.contact.Address, Helper: helper.contact, Expected: Reachable}
	if actual := test.Run(t.Context()); actual != Reachable || node.Transport.GetStats().Handshakes != 2 {
		t.Errorf("verdict %d after %d handshakes, expected Reachable after 2", actual, node.Transport.GetStats().Handshakes)
	}
}

// The firewall admits the probers, as it does for minutes if an earlier process has contacted them.
func TestOldMappingsDoNotMakeANodeReachable(t *testing.T) {
	for _, previous := range []Verdict{Inconclusive, Reachable, Unreachable} {
		synctest.Test(t, func(t *testing.T) {
			links := netem.NewTestNetwork(t)
			node := startEmulatedNode(t, links, netem.NATCone)
			probers := []*testNode{startEmulatedNode(t, links, netem.NATNone), startEmulatedNode(t, links, netem.NATNone)}
			helper := startEmulatedNode(t, links, netem.NATNone, probers...)
			for _, prober := range append(probers, helper) {
				newSocket := startEmulatedNode(t, links, netem.NATNone)
				rpc.Handle(prober.Endpoint, func(request *rpc.Request, dialBack *wire.DialBack) {
					if dialBack.NewSocket {
						request.Go(func() { request.Reply(newSocket.relay.probe(request.Context(), dialBack.Target[0])) })
					} else {
						prober.relay.handleDialBack(request, dialBack)
					}
				})
			}
			for _, prober := range probers {
				// A dial with another key opens the mapping, and no session.
				_, _ = node.Ping(t.Context(), wire.Contact{Key: identity.GenerateKeyPair().Public(), Address: prober.contact.Address})
			}
			pong, err := node.Ping(t.Context(), helper.contact)
			if err != nil {
				t.Fatal(err)
			}
			test := ReachabilityTest{
				Endpoint: node.Endpoint, Address: pong.Observed, Helper: helper.contact, Observed: pong.Observed.Addr(),
				Expected: previous, MayHaveOldMappings: previous == Reachable,
			}
			if actual := test.Run(t.Context()); actual != Unreachable {
				t.Errorf("verdict %d after verdict %d, expected Unreachable", actual, previous)
			}
		})
	}
}

func TestNodeAlsoAttachesToTheClosestRelayOfAnotherFamily(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := netem.NewTestNetwork(t)
		node := startEmulatedNode(t, links, netem.NATStrict)
		var relays []*testNode
		var candidates []wire.Contact
		for index := range RelayCount + 3 {
			relay := startEmulatedNode(t, links, netem.NATNone)
			record, signed := relay.Self.GetRecord()
			record.Address = relay.contact.Address
			if index > RelayCount {
				record.Alternate = netip.MustParseAddrPort("[2001:db8::1]:4747")
			}
			node.Table.ReportAlive(record, signed, time.Millisecond)
			relays, candidates = append(relays, relay), append(candidates, relay.contact)
		}
		(&Attacher{Endpoint: node.Endpoint}).attach(t.Context(), candidates)
		for index, relay := range relays {
			expected := index < RelayCount || index == RelayCount+1
			if _, isAttached := relay.relay.FindAttached(node.Self.ID); isAttached != expected {
				t.Errorf("attached to candidate %d: %t, expected %t", index, isAttached, expected)
			}
		}
	})
}
