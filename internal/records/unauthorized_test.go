package records_test

import (
	"errors"
	"os"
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
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestMadeUpRecordsBlockNoWriteAndAreCollected(t *testing.T) {
	const limit = 100
	configure := func(_ int, options *nodetest.Options) {
		options.Config.ProviderLimit = limit
		options.Config.Repair = shortTimers
	}
	runNetwork(t, 12, configure, func(n *network) {
		for range 10 {
			n.pushToAll(n.signReceipts(identity.NewKeyPair([32]byte(n.MakeData(32))), limit/4))
		}
		if count := n.getMaxRecordCount(); count != limit/2 {
			n.t.Fatalf("a table has %d made-up records, expected %d", count, limit/2)
		}
		for range limit / 5 {
			n.saveChunk(n.MakeData(100))
		}
		n.waitUntil(10*time.Minute, "only authorized records remain", func() bool { return n.getMaxRecordCount() == limit })
	})
}

// replaceTables stops every table, one at a time, after a new one has joined.
func (n *network) replaceTables() {
	for _, replaced := range n.listTables(chunk.Key{}) {
		n.updateBootstrapPeers(chunk.Key{})
		n.AddNode(n.makeOptions(node.Config{Quota: noChunkQuota, Repair: shortTimers}))
		time.Sleep(30 * time.Second)
		n.stopNodes(replaced)
	}
	time.Sleep(20 * time.Second) // NAT nodes replace their relays.
}

// assertRepairable stops all signers but one, and expects new nodes to get the other four replicas.
func (n *network) assertRepairable(data []byte, signers []*nodetest.Member) {
	n.stopAllExcept(signers, signers[0])
	n.assertFetchable(data)
	var added []*nodetest.Member
	for range 4 {
		options := n.makeOptions(node.Config{Repair: shortTimers})
		options.NAT = netem.NATStrict
		added = append(added, n.AddNode(options))
	}
	n.waitUntil(10*time.Minute, "4 new holders are in every table", func() bool {
		return !slices.ContainsFunc(added, func(holder *nodetest.Member) bool { return n.countTables(chunk.Sum(data), holder) < 5 })
	})
	n.stopNodes(signers[0])
	n.assertFetchable(data)
}

func separateWithShortTimers(index int, options *nodetest.Options) {
	separateTablesFromHolders(index, options)
	options.Config.Repair = shortTimers
}

func TestChunkOfARevokedPublisherOutlivesEveryTable(t *testing.T) {
	runNetwork(t, 10, separateWithShortTimers, func(n *network) {
		data := n.MakeData(20_000)
		signers := n.saveChunk(data)
		revoked := *n.Network
		requireSuccess(n.t, revoked.Revoke(n.Root, n.Publisher.Public()))
		n.Network = &revoked
		n.restartNodes(n.Nodes...)
		n.replaceTables()
		n.assertRepairable(data, signers)
	})
}

func TestReplicaWithADamagedTrailerOutlivesEveryTable(t *testing.T) {
	runNetwork(t, 10, separateWithShortTimers, func(n *network) {
		data := n.MakeData(20_000)
		signers := n.saveChunk(data)
		n.stopNodes(signers...)
		for _, holder := range signers {
			path := n.findChunkPath(holder, chunk.Sum(data))
			content, err := os.ReadFile(path)
			requireSuccess(n.t, err)
			clear(content[len(content)-256:])
			requireSuccess(n.t, os.WriteFile(path, content, 0o600))
		}
		n.restartNodes(signers...)
		n.replaceTables()
		n.assertRepairable(data, signers)
	})
}

func TestRecordsOfALegacyHolderOutliveEveryTable(t *testing.T) {
	runNetwork(t, 5, separateWithShortTimers, func(n *network) {
		// The holder answers probes, but never republishes and supplies no authorization.
		holder := n.startScriptedNode(func(endpoint *rpc.Endpoint) {
			rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.Repair) { request.Reply(&wire.Accept{}) })
		})
		groups := n.signReceipts(holder.Key, 1)
		n.pushToAll(groups)
		n.replaceTables()
		time.Sleep(3 * shortTimers.AbsenceTimeout)
		n.waitForTableCount(time.Second, groups[0].Key, holder, 5)
	})
}

// startScriptedNode starts a storage node that routes, and has the handlers of register.
func (n *network) startScriptedNode(register func(*rpc.Endpoint)) *nodetest.Member {
	member := n.CreateMember(nodetest.Options{})
	endpoint := n.startEndpoint(member, identity.Record{Weight: 1, Address: member.GetAddress()}, func(endpoint *rpc.Endpoint) {
		rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.FindNode) { request.Reply(&wire.Peers{Full: true}) })
		rpc.Handle(endpoint, func(request *rpc.Request, ping *wire.Ping) { endpoint.AnswerPingWith(request, ping, wire.Pong{}) })
		register(endpoint)
	})
	for _, table := range n.listTables(chunk.Key{}) {
		_, err := endpoint.Ping(n.t.Context(), getContact(table))
		requireSuccess(n.t, err)
	}
	return member
}

func TestTablesDoNotGrowWithDepartedHolders(t *testing.T) {
	configure := func(_ int, options *nodetest.Options) { options.Config.Repair = shortTimers }
	runNetwork(t, 10, configure, func(n *network) {
		const chunkCount = 10
		for range chunkCount {
			n.saveChunk(n.MakeData(100))
		}
		// Nodes join more often than a holder takes to depart, so each copies receipts of absent holders.
		for _, replaced := range slices.Clone(n.Nodes[:6]) {
			n.stopNodes(replaced)
			n.updateBootstrapPeers(chunk.Key{})
			n.AddNode(n.makeOptions(node.Config{Repair: shortTimers}))
			time.Sleep(90 * time.Second)
		}
		n.waitUntil(10*time.Minute, "every table has exactly the replicas that exist", func() bool {
			replicaCount := 0
			for _, member := range n.listTables(chunk.Key{}) {
				replicaCount += member.GetStatus().ChunkCount
			}
			return replicaCount >= 5*chunkCount && n.getMaxRecordCount() == replicaCount
		})
	})
}

func TestNeighborThatKeepsDroppedRecordsCausesNoGrowth(t *testing.T) {
	for name, format := range map[string]uint8{"legacy": 0, "back after weeks": wire.RecordFormat} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 5, nil, func(n *network) {
				const chunkCount = 20
				table, err := provider.Open(provider.Config{Directory: n.t.TempDir()})
				requireSuccess(n.t, err)
				defer table.Close()
				for range chunkCount {
					data := n.MakeData(100)
					n.saveChunk(data)
					var receipts []identity.Receipt
					for index := range byte(provider.MaxRecordsPerKey - 5) {
						receipts = append(receipts, identity.NewKeyPair([32]byte{index}).SignReceipt(n.Network.ID, chunk.Sum(data), 100, 1, identity.Nonce{}))
					}
					current, err := reconcile.ListKey(n.t.Context(), n.inspector, getContact(n.Nodes[0]), chunk.Sum(data))
					requireSuccess(n.t, errors.Join(err, table.Add(current), table.Add(provider.NewGroup(chunk.Sum(data), nil, receipts...))))
				}
				time.Sleep(6 * time.Minute) // The tables probe the holders.
				stale := n.startScriptedNode(func(endpoint *rpc.Endpoint) {
					(&reconcile.Replica{Table: table, Network: n.Network.ID}).Register(endpoint)
					rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.Neighbor) {
						request.Reply(&wire.Neighbor{Status: &wire.NeighborStatus{Active: keyspace.Set{keyspace.All}, Format: format}})
					})
				})
				time.Sleep(20 * time.Minute)
				sentBefore := stale.Host.GetStats().SentBytes
				time.Sleep(10 * time.Minute)
				// Each listing of its table would be 81,000 bytes, and the nodes compare 10 times with it.
				if sent := stale.Host.GetStats().SentBytes - sentBefore; sent > 300_000 || n.getMaxRecordCount() != 5*chunkCount {
					n.t.Errorf("it sent %d bytes, and a table has %d records; expected at most 300000 and %d", sent, n.getMaxRecordCount(), 5*chunkCount)
				}
			})
		})
	}
}
