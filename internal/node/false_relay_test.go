package node_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestFalseRelayCannotDenyASavedChunk(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 14, nil)
		result, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), cluster.MakeData(100))
		var contacts wire.Contacts
		for _, member := range cluster.Nodes {
			contact, isSigner := getContact(member), slices.Contains(signers, member)
			contact.Weight, contact.Replica, contact.Attached = 1, isSigner, isSigner
			contacts = append(contacts, contact)
			member.SetCutOff(isSigner)
		}
		time.Sleep(time.Minute)
		_, faultyPeer := startScriptedPeer(t, cluster, func(endpoint *rpc.Endpoint) {
			rpc.Handle(endpoint, func(r *rpc.Request, _ *wire.Get) { r.Reply(&wire.Peers{Contacts: contacts}) })
			rpc.Handle(endpoint, func(r *rpc.Request, _ *wire.Relay) { r.Reply(&wire.Peers{}) })
		})
		network := *cluster.Network
		network.Bootstrap = []identity.BootstrapPeer{faultyPeer}
		cluster.Network = &network
		if err := cluster.AddClient(nodetest.Options{}).Fetch(result.Key).Err; !errors.Is(err, download.ErrTimeout) {
			t.Errorf("fetch while every signer is cut off: %v, expected a timeout", err)
		}
	})
}
