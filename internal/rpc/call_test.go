package rpc

import (
	"context"
	"errors"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// startEndpoint starts a reachable storage node that handles FIND_NODE with handler.
func startEndpoint(t *testing.T, links *netem.TestNetwork, handler func(*Request, *wire.FindNode)) (*Endpoint, wire.Contact) {
	host := links.MustAddHost(netem.HostConfig{Link: netem.NewLink(10e6, 10e6, 40*time.Millisecond, 0)})
	self := NewSelf(identity.NetworkID{}, identity.GenerateKeyPair(), identity.Record{Capabilities: uint64(wire.GetTypes(3)), Weight: 1, Address: host.LocalAddress()}, time.Now())
	endpoint, err := NewEndpoint(self, routing.NewTable(self.ID, routing.NeighborhoodSize), 3, transport.Config{Conn: host})
	if err != nil {
		t.Fatal(err)
	}
	Handle(endpoint, handler)
	Handle(endpoint, func(request *Request, ping *wire.Ping) { endpoint.AnswerPing(request, ping, wire.Pong{}) })
	endpoint.Serve()
	t.Cleanup(func() { _ = endpoint.Close() })
	record, _ := self.GetRecord()
	return endpoint, wire.NewContact(record)
}

func replyWithNoPeers(request *Request, _ *wire.FindNode) { request.Reply(&wire.Peers{}) }

func TestCallToNegatedKeyFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := netem.NewTestNetwork(t)
		caller, _ := startEndpoint(t, links, replyWithNoPeers)
		_, contact := startEndpoint(t, links, replyWithNoPeers)
		negated := contact
		negated.Key[31] ^= 0x80
		negated.ID = negated.Key.ID()
		if err := caller.Call(t.Context(), negated, &wire.FindNode{}, &wire.Peers{}); !errors.Is(err, ErrWrongIdentity) {
			t.Errorf("error %v, expected ErrWrongIdentity", err)
		}
		if _, isFound := caller.FindSession(negated.Key); isFound {
			t.Error("the negated key has a session")
		}
		if err := caller.Call(t.Context(), contact, &wire.FindNode{}, &wire.Peers{}); err != nil {
			t.Errorf("call to the true key: %v", err)
		}
	})
}

func TestOnlyAuthenticatedDirectAnswersProveLife(t *testing.T) {
	busy := &transport.BusyError{RetryAfter: time.Second}
	busyFrame := Decode(transport.Response{}, busy, &wire.Peers{})
	busyDatagram := Decode(transport.Response{}, errors.Join(transport.ErrUnauthenticated, busy), &wire.Peers{})
	if delay, isBusy := GetRetryAfter(busyDatagram); !isBusy || delay != time.Second {
		t.Errorf("GetRetryAfter = %v, %t for a busy datagram", delay, isBusy)
	}
	for err, expected := range map[error]bool{nil: true, busyFrame: true, busyDatagram: false, transport.ErrUnresponsive: false} {
		if IsAnsweredBy(wire.Contact{}, err) != expected || IsAnsweredBy(wire.Contact{Via: &wire.Contact{}}, err) {
			t.Errorf("error %v: expected IsAnsweredBy %t, and false through a relay", err, expected)
		}
	}
}

func TestCallsUpdateTheTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := netem.NewTestNetwork(t)
		caller, callerContact := startEndpoint(t, links, replyWithNoPeers)
		server, contact := startEndpoint(t, links, replyWithNoPeers)
		assertLiveAfterCall := func(target wire.Contact, expected bool) {
			t.Helper()
			_ = caller.Call(t.Context(), target, &wire.FindNode{}, &wire.Peers{})
			time.Sleep(2 * time.Second)
			if peer, isKnown := caller.Table.Find(contact.ID); !isKnown || peer.IsLive() != expected {
				t.Fatalf("entry %+v, expected IsLive %t", peer, expected)
			}
		}
		assertLiveAfterCall(contact, true)
		if _, isKnown := server.Table.Find(callerContact.ID); !isKnown {
			t.Error("the server has not admitted its caller")
		}
		_ = server.Close()
		misdirected := contact
		misdirected.Address = netip.AddrPortFrom(contact.Address.Addr(), 9)
		assertLiveAfterCall(misdirected, true)
		assertLiveAfterCall(contact, false)
	})
}

func TestWithheldAnswerTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := netem.NewTestNetwork(t)
		caller, _ := startEndpoint(t, links, replyWithNoPeers)
		_, contact := startEndpoint(t, links, func(*Request, *wire.FindNode) {})
		startTime := time.Now()
		if err := caller.Call(t.Context(), contact, &wire.FindNode{}, &wire.Peers{}); !errors.Is(err, context.DeadlineExceeded) || time.Since(startTime) != callTimeout {
			t.Errorf("error %v after %v, expected a timeout after %v", err, time.Since(startTime), callTimeout)
		}
	})
}

func TestSingleStackCallerGetsARouteToEveryNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ipv4, ipv6 := netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("[2001:db8::1]:1")
		dualStack := identity.Record{Key: identity.PublicKey{1}, Weight: 1, Address: ipv6, Alternate: ipv4}
		ipv6Only := identity.Record{Key: identity.PublicKey{2}, Weight: 1, Address: ipv6}
		links := netem.NewTestNetwork(t)
		caller, _ := startEndpoint(t, links, replyWithNoPeers)
		caller.Self.UpdateRecord(func(record *identity.Record) { record.Families = identity.FamilyIPv4 })
		server, contact := startEndpoint(t, links, func(request *Request, _ *wire.FindNode) {
			request.Reply(&wire.Peers{Contacts: wire.Contacts{wire.NewContact(dualStack), wire.NewContact(ipv6Only)}})
		})
		server.Table.ReportAlive(dualStack, nil, 0)
		server.Table.ReportAlive(ipv6Only, nil, 0)
		var peers wire.Peers
		if err := caller.Call(t.Context(), contact, &wire.FindNode{}, &peers); err != nil {
			t.Fatal(err)
		}
		if direct, relayed := peers.Contacts[0], peers.Contacts[1]; direct.Address != ipv4 || relayed.Via == nil || relayed.Via.ID != contact.ID {
			t.Errorf("contacts %+v, expected %v and a route through the sender", peers.Contacts, ipv4)
		}
	})
}

func TestGateBoundsTotalAndCaller(t *testing.T) {
	gate := NewGate(3, 2)
	release := gate.Acquire(identity.NodeID{1}, 2)
	if release == nil || gate.Acquire(identity.NodeID{1}, 1) != nil || gate.Acquire(identity.NodeID{2}, 2) != nil {
		t.Fatal("expected only the first acquisition to succeed")
	}
	release()
	if gate.Acquire(identity.NodeID{2}, 2) == nil {
		t.Error("released units are not available")
	}
}

func TestAddressPublishedDuringAHandshakeReachesThePeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := netem.NewTestNetwork(t)
		caller, callerContact := startEndpoint(t, links, replyWithNoPeers)
		server, contact := startEndpoint(t, links, replyWithNoPeers)
		caller.Self.UpdateRecord(func(record *identity.Record) { record.Address = netip.AddrPort{} })
		time.AfterFunc(time.Millisecond, func() {
			caller.Self.UpdateRecord(func(record *identity.Record) { record.Address = callerContact.Address })
		})
		if err := caller.Call(t.Context(), contact, &wire.FindNode{}, &wire.Peers{}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		if entry, _ := server.Table.Find(callerContact.ID); entry.Address != callerContact.Address {
			t.Errorf("the server's table has the caller at %v, expected %v", entry.Address, callerContact.Address)
		}
	})
}
