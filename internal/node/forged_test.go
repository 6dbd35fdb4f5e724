package node_test

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestRecordsOfNonexistentHoldersCannotHideASigner(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster, survivor, data := createNATCluster(t, netem.NATStrict, 1)
		key, survivorKey := chunk.Sum(data), survivor.Key.Public()
		request := &wire.AddProvider{Key: key, Authorization: cluster.Publisher.Authorize(cluster.Network.ID, key)}
		// Owners list holders in order of public key, so these all precede the survivor.
		for len(request.Receipts) < provider.MaxRecordsPerKey-5 {
			holder := identity.NewKeyPair([32]byte(cluster.MakeData(32)))
			if public := holder.Public(); bytes.Compare(public[:], survivorKey[:]) < 0 {
				request.Receipts = append(request.Receipts, holder.SignReceipt(cluster.Network.ID, key, uint32(len(data)), 1, identity.Nonce{}))
			}
		}
		sender, _ := startScriptedPeer(t, cluster, func(*rpc.Endpoint) {})
		acceptedCount := 0
		for _, member := range cluster.Nodes {
			for receipts := range slices.Chunk(request.Receipts, wire.MaxReceipts) {
				batch := &wire.AddProvider{Key: key, Receipts: receipts, Authorization: request.Authorization}
				if member.Options.NAT == netem.NATNone && sender.Call(t.Context(), getContact(member), batch, &wire.Accept{}) == nil {
					acceptedCount++
				}
			}
		}
		if acceptedCount == 0 {
			t.Fatal("no owner accepted the records")
		}
		link := netem.NewLink(5e6, 50e6, 400*time.Millisecond, 0)
		assertFetched(t, cluster.AddClient(nodetest.Options{NAT: netem.NATStrict, Link: link}).Fetch(key), data)
	})
}

func TestFalseUnresponsiveReportsCostOnlyTime(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		// Only the faulty peer serves a wide table, so nobody passes on a refutation.
		cluster := nodetest.NewCluster(t, 40, func(int) nodetest.Options { return nodetest.Options{Config: node.Config{Version: 2}} })
		data := cluster.MakeData(100_000)
		cluster.Save(cluster.AddClient(nodetest.Options{}), data)
		var page wire.SnapshotPage
		var reports []wire.UnresponsiveNode
		for _, member := range cluster.Nodes {
			contact := getContact(member)
			contact.Version, contact.Weight = 2, 1
			page.Contacts, page.Sequences = append(page.Contacts, contact), append(page.Sequences, 1)
			reports = append(reports, wire.UnresponsiveNode{Position: keyspace.GetPosition(contact.ID), Sequence: math.MaxUint64})
		}
		_, faultyPeer := startScriptedPeerOfVersion(t, cluster, 3, func(endpoint *rpc.Endpoint) {
			rpc.Handle(endpoint, func(r *rpc.Request, _ *wire.FindNode) { r.Reply(&wire.Peers{Contacts: page.Contacts}) })
			rpc.Handle(endpoint, func(r *rpc.Request, ping *wire.Ping) { endpoint.AnswerPing(r, ping, wire.Pong{}) })
			rpc.Handle(endpoint, func(r *rpc.Request, _ *wire.Get) { r.Reply(&wire.Peers{Wide: true}) })
			rpc.Handle(endpoint, func(r *rpc.Request, request *wire.SyncTable) {
				// A report counts once for each record, so it waits until the client's join is over.
				var changes wire.TableChanges
				if request.Cursor != 0 {
					changes.Unresponsive = reports
				} else if request.MaxAgeMs == 0 {
					changes.Snapshot = []wire.SnapshotPage{page}
				}
				r.Send(wire.EncodeWithBody(&wire.Table{Cursor: 1}, changes.EncodeBody(), transport.ClassRepair))
			})
		})
		network := *cluster.Network
		network.Bootstrap = []identity.BootstrapPeer{faultyPeer}
		cluster.Network = &network
		// Clients probe unresponsive nodes, so each is used as soon as the reports apply.
		addMisledClient := func() *nodetest.Member {
			client := cluster.AddClient(nodetest.Options{})
			for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
				if len(slices.DeleteFunc(client.ListPeers(), func(peer node.PeerStatus) bool { return peer.Live })) > len(cluster.Nodes)/2 {
					return client
				}
			}
			t.Fatal("most nodes still count as live, expected the reports to apply")
			return nil
		}
		assertFetched(t, addMisledClient().Fetch(chunk.Sum(data)), data)
		data = cluster.MakeData(100_000)
		_, signers := cluster.Save(addMisledClient(), data)
		assertFiveDistinctSigners(t, signers)
		assertFetched(t, addMisledClient().Fetch(chunk.Sum(data)), data)
	})
}
