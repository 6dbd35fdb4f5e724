package records_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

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

// startPassiveHolder starts a node that answers probes, but never republishes and supplies no authorization.
func (n *network) startPassiveHolder() *nodetest.Member {
	return n.startScriptedNode(func(endpoint *rpc.Endpoint) {
		rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.Repair) { request.Reply(&wire.Accept{}) })
	})
}

func TestRecordsOfALegacyHolderOutliveEveryTable(t *testing.T) {
	runNetwork(t, 5, separateWithShortTimers, func(n *network) {
		holder := n.startPassiveHolder()
		groups := n.signReceipts(holder.Key, 1)
		n.pushToAll(groups)
		n.replaceTables()
		time.Sleep(3 * shortTimers.AbsenceTimeout)
		n.waitForTableCount(time.Second, groups[0].Key, holder, 5)
	})
}
