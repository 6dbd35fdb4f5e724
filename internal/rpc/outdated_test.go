package rpc

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// acceptingPeer accepts a request of any type.
type acceptingPeer struct {
	*Endpoint
	contact      wire.Contact
	handledCount atomic.Int64
}

func startAcceptingPeer(t *testing.T, links *netem.TestNetwork, capabilities transport.TypeSet) *acceptingPeer {
	host := links.MustAddHost(netem.HostConfig{Link: netem.NewLink(10e6, 10e6, 40*time.Millisecond, 0)})
	record := identity.Record{Capabilities: uint64(capabilities), Weight: 1, Address: host.LocalAddress()}
	self := NewSelf(identity.NetworkID{}, identity.GenerateKeyPair(), record, time.Now())
	endpoint, err := NewEndpoint(self, routing.NewTable(self.ID, routing.NeighborhoodSize), wire.LatestVersion, transport.Config{Conn: host})
	if err != nil {
		t.Fatal(err)
	}
	record, _ = self.GetRecord()
	peer := &acceptingPeer{Endpoint: endpoint, contact: wire.NewContact(record)}
	for index := range endpoint.handlers {
		endpoint.handlers[index] = func(request *Request) {
			if request.Type != wire.TypePing {
				peer.handledCount.Add(1)
			}
			request.Reply(&wire.Accept{})
		}
	}
	endpoint.Serve()
	t.Cleanup(func() { _ = endpoint.Close() })
	return peer
}

func TestOutdatedPeerExchangesOnlyReadRequests(t *testing.T) {
	isAllowedByName := map[string]bool{
		"FIND_NODE": true, "GET": true, "SYNC_TABLE": true, "ATTACH": true, "DIAL_BACK": true, "CONNECT": true, "DIAL": true,
	}
	synctest.Test(t, func(t *testing.T) {
		links, types := netem.NewTestNetwork(t), wire.GetTypes(wire.LatestVersion)
		for messageType := range transport.MessageType(64) {
			if !types.Has(messageType) || messageType == wire.TypePing || messageType == wire.TypeRelay {
				continue
			}
			name := wire.GetTypeName(messageType)
			current, outdated := startAcceptingPeer(t, links, types), startAcceptingPeer(t, links, types&^(1<<wire.TypeDepartures))
			// The first call waits for a handshake, and the others have a session.
			for _, isRelayed := range []bool{false, true, false} {
				call := func(caller, receiver *acceptingPeer) (isHandled bool, _ error) {
					target := receiver.contact
					if isRelayed {
						target = wire.Contact{Via: &receiver.contact}
					}
					countBefore := receiver.handledCount.Load()
					_, err := caller.CallWithBody(t.Context(), target, transport.Message{Type: messageType, Header: []byte{0xa0}}, &wire.Accept{}, 0)
					return receiver.handledCount.Load() > countBefore, err
				}
				isHandled, err := call(current, outdated)
				if isHandled != isAllowedByName[name] || errors.Is(err, ErrOutdated) == isHandled {
					t.Errorf("%s to an outdated peer, isRelayed %t: isHandled %t, error %v", name, isRelayed, isHandled, err)
				}
				isHandled, err = call(outdated, current)
				if isHandled != isAllowedByName[name] || IsRejected(err, wire.ReasonUnsupported) == isHandled {
					t.Errorf("%s from an outdated peer, isRelayed %t: isHandled %t, error %v", name, isRelayed, isHandled, err)
				}
			}
			if err := current.Call(t.Context(), outdated.contact, &wire.Ping{}, &wire.Accept{}); err != nil || current.Table.CountOutdated() != 1 {
				t.Errorf("PING: error %v, CountOutdated %d, expected 1", err, current.Table.CountOutdated())
			}
		}
	})
}

// Nodes of a5fea08 take a peer without one of these types for an earlier release.
func TestEveryVersionAdvertisesTheTypesThatIdentifyARelease(t *testing.T) {
	for version := 1; version <= wire.LatestVersion; version++ {
		types := wire.GetTypes(version)
		if wire.IsOutdated(uint64(types)) || !types.Has(wire.TypeRevocations) {
			t.Errorf("version %d advertises %#x, expected DEPARTURES and REVOCATIONS", version, types)
		}
	}
}
