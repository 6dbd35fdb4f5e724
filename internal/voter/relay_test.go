package voter

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

func startEndpoint(t *testing.T, links *netem.TestNetwork) (*Service, wire.Contact) {
	host := links.MustAddHost(netem.HostConfig{Link: netem.NewLink(10e6, 10e6, 40*time.Millisecond, 0)})
	record := identity.Record{Capabilities: uint64(wire.GetTypes(wire.LatestVersion)), Weight: 1, Address: host.LocalAddress()}
	self := rpc.NewSelf(identity.NetworkID{}, identity.GenerateKeyPair(), record, time.Now())
	endpoint, err := rpc.NewEndpoint(self, routing.NewTable(self.ID, routing.NeighborhoodSize), wire.LatestVersion, transport.Config{Conn: host})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = endpoint.Close() })
	service := New(Config{Endpoint: endpoint, Network: new(identity.Network), Random: rand.New(rand.NewPCG(1, 1))})
	return service, wire.Contact{Key: self.KeyPair.Public(), ID: self.ID, Address: host.LocalAddress()}
}

func TestRelayCanForgeNeitherCallNorReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := netem.NewTestNetwork(t)
		client, _ := startEndpoint(t, links)
		voter, route := startEndpoint(t, links)
		relay, relayContact := startEndpoint(t, links)
		route.Via = &relayContact
		var forgeReply func(call incomingCall) transport.Message
		rpc.Handle(relay.config.Endpoint, func(request *rpc.Request, header *wire.Relay) {
			call := incomingCall{relayed: new(wire.RelayedVoterCall)}
			if err := wire.Decode(header.InnerType, header.Header, call.relayed); err != nil {
				t.Error(err)
			}
			request.Send(forgeReply(call))
		})
		relay.config.Endpoint.Serve()
		client.config.Endpoint.Serve()
		sendCall := func(forge func(incomingCall) transport.Message) error {
			forgeReply = forge
			_, err := client.callRoute(t.Context(), route, outgoingCall{body: []byte("question")})
			return err
		}

		var first incomingCall
		if err := sendCall(func(call incomingCall) transport.Message { first = call; return voter.encodeReply(call, []byte("yes")) }); err != nil {
			t.Fatalf("the voter's own reply gave %v", err)
		}
		for description, forge := range map[string]func(incomingCall) transport.Message{
			"an unsigned reply": func(incomingCall) transport.Message { return voter.encodeReply(incomingCall{}, []byte("no")) },
			"the relay's reply": func(call incomingCall) transport.Message { return relay.encodeReply(call, []byte("no")) },
			"an earlier reply":  func(incomingCall) transport.Message { return voter.encodeReply(first, []byte("yes")) },
			"a changed reply": func(call incomingCall) transport.Message {
				message := voter.encodeReply(call, []byte("yes"))
				message.Body = []byte("no")
				return message
			},
		} {
			if sendCall(forge) == nil {
				t.Errorf("the client accepted %s", description)
			}
		}

		if from, err := voter.authenticate(first, []byte("question")); err != nil || from.key != client.machine.key {
			t.Errorf("the call has caller %s (error: %v), expected the client", from.key, err)
		}
		_, bodyErr := voter.authenticate(first, []byte("another question"))
		_, targetErr := relay.authenticate(first, []byte("question"))
		first.relayed.Call.InventoryStart = new(uint64)
		if _, headerErr := voter.authenticate(first, []byte("question")); bodyErr == nil || targetErr == nil || headerErr == nil {
			t.Errorf("another body, receiver and header gave %v, %v and %v, expected errors", bodyErr, targetErr, headerErr)
		}
	})
}
