package records_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// spilledChunk is a saved chunk whose closest tables are all full.
type spilledChunk struct {
	data     []byte
	key      chunk.Key
	signers  []*nodetest.Member
	survivor *nodetest.Member
}

func putLastTwoBehindNAT(nodeCount int) func(int, *nodetest.Options) {
	return func(index int, options *nodetest.Options) {
		if index >= nodeCount-2 {
			options.NAT = netem.NATStrict
		}
	}
}

// fillTables gives tables with a limit of 1 their record. They would otherwise take one holder's receipt.
func (n *network) fillTables(members []*nodetest.Member) {
	key, holder := chunk.Key{1}, identity.NewKeyPair([32]byte{})
	request := &wire.AddProvider{
		Key: key, Authorization: n.Publisher.Authorize(n.Network.ID, key),
		Receipts: []identity.Receipt{holder.SignReceipt(n.Network.ID, key, 1, 1, identity.Nonce{})},
	}
	for _, member := range members {
		err := n.inspector.Call(n.t.Context(), getContact(member), request, &wire.Accept{})
		if count := member.GetStatus().ProviderRecordCount; count != 1 {
			n.t.Fatalf("the table has %d records (error %v), expected 1", count, err)
		}
	}
}

func (n *network) restartWithFullTables(full []*nodetest.Member) {
	for _, member := range full {
		member.Options.Config.ProviderLimit = 1
	}
	n.restartNodes(full...)
	n.fillTables(full)
	time.Sleep(20 * time.Second) // NAT nodes attach to the restarted relays.
}

func (n *network) saveSpilledChunk(fullCount int) spilledChunk {
	c := spilledChunk{data: n.MakeData(20_000)}
	c.key = chunk.Sum(c.data)
	n.restartWithFullTables(n.listTables(c.key)[:fullCount])
	c.signers = n.saveChunk(c.data)
	c.survivor = n.findNATSigner(c.signers)
	return c
}

func (n *network) listSpillTargets(c spilledChunk) []*nodetest.Member {
	return n.selectTables(n.listTables(c.key), c.key, c.survivor.Key.Public())
}

func (n *network) drainNodes(members []*nodetest.Member) {
	var drains errgroup.Group
	for _, member := range members {
		drains.Go(func() error { return member.Drain(n.t.Context(), 0) })
	}
	requireSuccess(n.t, drains.Wait())
	n.stopNodes(members...)
}

func TestSpilledRecordsSurviveJoinsAndTheDrainOfEverySpillTarget(t *testing.T) {
	runNetwork(t, 28, putLastTwoBehindNAT(28), func(n *network) {
		c := n.saveSpilledChunk(routing.NeighborhoodSize)
		targets := n.listSpillTargets(c)
		// The only other tables with room are the farthest, so they copy nothing by themselves.
		n.fillTables(n.addNodesNear(c.key, 4, node.Config{ProviderLimit: 1}))
		farthest := n.addNodesNear(chunk.Key{^c.key[0]}, 5, node.Config{Quota: noChunkQuota})
		n.drainNodes(targets)
		if count := len(n.selectTables(farthest, c.key, c.survivor.Key.Public())); count != 5 {
			n.t.Fatalf("%d of the farthest tables have the record after the drains, expected 5", count)
		}
		n.stopAllExcept(slices.DeleteFunc(slices.Clone(n.Nodes), func(m *nodetest.Member) bool { return m.GetStatus().ChunkCount == 0 }), c.survivor)
		time.Sleep(20 * time.Second) // The survivor replaces its relays.
		n.assertFetchable(c.data)
	})
}

func (n *network) wipeTables(members []*nodetest.Member) {
	n.stopNodes(members...)
	for _, member := range members {
		n.deleteTable(member)
	}
	n.restartNodes(members...)
}

func TestDrainFailsIfNoTableTakesItsRecords(t *testing.T) {
	configure := func(index int, options *nodetest.Options) {
		if index == 5 {
			options.Config.Quota = noChunkQuota
		}
	}
	runNetwork(t, 6, configure, func(n *network) {
		data, drained, others := n.MakeData(100), n.Nodes[5], n.Nodes[:5]
		n.saveChunk(data)
		time.Sleep(time.Second)
		n.stopNodes(others...)
		for _, member := range others {
			member.Options.Config.ProviderLimit = 1
			n.deleteTable(member)
		}
		n.restartNodes(others...)
		if err := drained.Drain(n.t.Context(), 0); err == nil || drained.GetStatus().ProviderRecordCount != 5 {
			n.t.Fatalf("Drain = %v, leaving %d records; expected an error and 5", err, drained.GetStatus().ProviderRecordCount)
		}
	})
}

func (n *network) deleteTable(member *nodetest.Member) {
	requireSuccess(n.t, os.RemoveAll(filepath.Join(member.Options.Config.DataDirectory, node.RecordsDirectoryName)))
}

func TestNewNodeHasTheRecordsWhenItIsReady(t *testing.T) {
	runNetwork(t, 5, nil, func(n *network) {
		n.saveChunk(n.MakeData(100))
		startTime, added := time.Now(), n.AddNode(n.makeOptions(node.Config{}))
		n.WaitUntilReady(added)
		if count := added.GetStatus().ProviderRecordCount; count != 5 || time.Since(startTime) > 5*time.Second {
			n.t.Fatalf("a new node had %d records after %v, expected 5 within 5s", count, time.Since(startTime))
		}
	})
}

func TestWriterCancelsAnAnnouncementThatIsNeverAnswered(t *testing.T) {
	runNetwork(t, 5, nil, func(n *network) {
		withheld := make(chan *rpc.Request, 1)
		n.startScriptedNode(func(endpoint *rpc.Endpoint) {
			rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.AddProvider) { withheld <- request })
		})
		time.Sleep(time.Second)
		n.Save(n.AddClient(nodetest.Options{}), n.MakeData(100))
		ctx := (<-withheld).Context()
		n.waitUntil(30*time.Second, "the exchange has ended", func() bool { return ctx.Err() != nil })
	})
}

func TestOneTableSpreadsAnAnnouncementToTheClosest(t *testing.T) {
	runNetwork(t, 22, nil, func(n *network) {
		holder := n.CreateMember(nodetest.Options{})
		receipt := n.signReceipts(holder.Key, 1)[0].Records[0].Receipt
		closest := n.listTables(receipt.Key)[:routing.NeighborhoodSize]
		request := &wire.AddProvider{Key: receipt.Key, Receipts: []identity.Receipt{receipt}, Spread: true}
		var reply wire.Accept
		if err := n.inspector.Call(n.t.Context(), getContact(closest[3]), request, &reply); !rpc.IsRejected(err, wire.ReasonUnauthorized) {
			n.t.Fatalf("error = %v, expected a rejection as unauthorized", err)
		}
		request.Authorization = n.Publisher.Authorize(n.Network.ID, receipt.Key)
		requireSuccess(n.t, n.inspector.Call(n.t.Context(), getContact(closest[3]), request, &reply))
		time.Sleep(time.Second)
		if tables := n.selectTables(n.listTables(receipt.Key), receipt.Key, receipt.Signer); !reply.Spread || !slices.Equal(tables, closest) {
			n.t.Errorf("%d tables have the receipt (Spread is %t), expected exactly the 20 closest", len(tables), reply.Spread)
		}
	})
}

func TestNewNodeReceivesOneCopyOfTheRecords(t *testing.T) {
	runNetwork(t, 5, nil, func(n *network) {
		const keyCount, tableBytes = 1500, 1500 * 159
		holder := n.startScriptedNode(func(endpoint *rpc.Endpoint) {
			rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.Repair) { request.Reply(&wire.Accept{}) })
		})
		measureJoin := func() (*nodetest.Member, int64) {
			added := n.AddNode(n.makeOptions(node.Config{}))
			time.Sleep(10 * time.Second)
			return added, added.Host.GetStats().ReceivedBytes
		}
		_, overhead := measureJoin()
		n.pushToAll(n.signReceipts(holder.Key, keyCount))
		added, received := measureJoin()
		if count := added.GetStatus().ProviderRecordCount; count != keyCount || received-overhead > 2*tableBytes {
			n.t.Errorf("%d records after %d bytes, expected %d after at most %d", count, received-overhead, keyCount, 2*tableBytes)
		}
	})
}
