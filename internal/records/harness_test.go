package records_test

import (
	"bytes"
	"encoding/hex"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// noChunkQuota makes a node that keeps records but no replica.
const noChunkQuota = 1

// shortTimers scale a day to a minute.
var shortTimers = repair.Config{AbsenceTimeout: time.Minute, UrgentDelay: 10 * time.Second}

// network is a cluster, and a client endpoint that inspects its tables.
type network struct {
	*nodetest.Cluster
	t         *testing.T
	inspector *rpc.Endpoint
	// isStopped has the members that are closed or cut off.
	isStopped map[*nodetest.Member]bool
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// runNetwork runs test in virtual time, on founders of all three versions. configure may be nil.
func runNetwork(t *testing.T, nodeCount int, configure func(index int, options *nodetest.Options), test func(*network)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := &network{t: t, isStopped: make(map[*nodetest.Member]bool)}
		n.Cluster = nodetest.NewCluster(t, nodeCount, func(index int) nodetest.Options {
			options := n.makeOptions(node.Config{Version: 1 + index%3})
			if configure != nil {
				configure(index, &options)
			}
			return options
		})
		n.inspector = n.startEndpoint(n.CreateMember(nodetest.Options{}), identity.Record{}, func(*rpc.Endpoint) {})
		test(n)
	})
}

func (n *network) makeOptions(config node.Config) nodetest.Options {
	var err error
	config.FS, err = diskem.Open(diskem.Config{SkipHostSync: true})
	requireSuccess(n.t, err)
	return nodetest.Options{Config: config}
}

func (n *network) startEndpoint(member *nodetest.Member, record identity.Record, register func(*rpc.Endpoint)) *rpc.Endpoint {
	record.Capabilities = uint64(wire.GetTypes(1))
	self := rpc.NewSelf(n.Network.ID, member.Key, record, time.Now())
	endpoint, err := rpc.NewEndpoint(self, routing.NewTable(self.ID, routing.NeighborhoodSize), 1, transport.Config{Conn: member.Host})
	requireSuccess(n.t, err)
	n.t.Cleanup(func() { _ = endpoint.Close() })
	register(endpoint)
	endpoint.Serve()
	return endpoint
}

func getContact(member *nodetest.Member) wire.Contact {
	return wire.Contact{Key: member.Key.Public(), ID: member.Key.Public().ID(), Address: member.GetAddress()}
}

func isBehindNAT(member *nodetest.Member) bool { return member.Options.NAT != netem.NATNone }

// listTables returns the running, directly reachable nodes, closest to key first.
func (n *network) listTables(key chunk.Key) []*nodetest.Member {
	tables := slices.DeleteFunc(slices.Clone(n.Nodes), func(member *nodetest.Member) bool { return isBehindNAT(member) || n.isStopped[member] })
	slices.SortFunc(tables, func(a, b *nodetest.Member) int {
		return routing.CompareDistance(identity.NodeID(key), a.Key.Public().ID(), b.Key.Public().ID())
	})
	return tables
}

// selectTables returns those of tables that have a receipt of holder for key.
func (n *network) selectTables(tables []*nodetest.Member, key chunk.Key, holder identity.PublicKey) []*nodetest.Member {
	n.t.Helper()
	return slices.DeleteFunc(slices.Clone(tables), func(member *nodetest.Member) bool {
		group, err := reconcile.ListKey(n.t.Context(), n.inspector, getContact(member), key)
		if err != nil { // The first call after a restart finds the session gone.
			group, err = reconcile.ListKey(n.t.Context(), n.inspector, getContact(member), key)
		}
		requireSuccess(n.t, err)
		return !slices.Contains(group.ListHolders(), provider.GetHolderTag(holder))
	})
}

func (n *network) countTables(key chunk.Key, holder *nodetest.Member) int {
	n.t.Helper()
	return len(n.selectTables(n.listTables(key), key, holder.Key.Public()))
}

// getMaxRecordCount returns the size of the largest running table.
func (n *network) getMaxRecordCount() (count int) {
	for _, member := range n.listTables(chunk.Key{}) {
		count = max(count, member.GetStatus().ProviderRecordCount)
	}
	return count
}

func (n *network) waitUntil(timeout time.Duration, description string, isTrue func() bool) {
	n.t.Helper()
	startTime := time.Now()
	for !isTrue() {
		if time.Since(startTime) > timeout {
			n.t.Fatalf("timeout after %v, waiting until %s", timeout, description)
		}
		time.Sleep(min(timeout/50, 10*time.Second))
	}
	n.t.Logf("%v until %s", time.Since(startTime).Round(time.Second), description)
}

func (n *network) stopNodes(members ...*nodetest.Member) {
	for _, member := range members {
		n.isStopped[member] = true
		requireSuccess(n.t, member.Close())
	}
}

func (n *network) restartNodes(members ...*nodetest.Member) {
	for _, member := range members {
		delete(n.isStopped, member)
		n.Start(member)
	}
	n.WaitUntilReady(members...)
}

// updateBootstrapPeers makes members that start from now on join through the tables farthest from key.
func (n *network) updateBootstrapPeers(key chunk.Key) {
	updated, tables := *n.Network, n.listTables(key)
	updated.Bootstrap = nil
	for _, member := range tables[max(len(tables)-5, 0):] {
		updated.Bootstrap = append(updated.Bootstrap, identity.BootstrapPeer{Key: member.Key.Public(), Address: member.GetAddress().String()})
	}
	n.Network = &updated
}

// addNodesNear starts count nodes whose IDs share at least 8 leading bits with key.
func (n *network) addNodesNear(key chunk.Key, count int, config node.Config) []*nodetest.Member {
	return n.addMatchingNodes(key, count, config, func(commonBitCount int) bool { return commonBitCount >= 8 })
}

// addMatchingNodes starts count nodes for which isMatch accepts the number of leading bits that their IDs share with key.
func (n *network) addMatchingNodes(key chunk.Key, count int, config node.Config, isMatch func(commonBitCount int) bool) (added []*nodetest.Member) {
	for index := range count {
		config.Version = 1 + index%3
		config.DataDirectory = n.t.TempDir()
		member := n.CreateMember(n.makeOptions(config))
		for !isMatch(routing.CountCommonBits(identity.NodeID(key), member.Key.Public().ID())) {
			member.Key = identity.NewKeyPair([32]byte(n.MakeData(32)))
		}
		added = append(added, member)
	}
	n.Nodes = append(n.Nodes, added...)
	n.restartNodes(added...)
	return added
}

// saveChunk returns the signers of data.
func (n *network) saveChunk(data []byte) []*nodetest.Member {
	n.t.Helper()
	n.updateBootstrapPeers(chunk.Sum(data))
	writer := n.AddClient(nodetest.Options{})
	defer writer.Close()
	_, signers := n.Save(writer, data)
	return signers
}

// assertFetchable fetches data with a new reader of the oldest version, and one of the latest.
func (n *network) assertFetchable(data []byte) {
	n.t.Helper()
	n.updateBootstrapPeers(chunk.Sum(data))
	for _, version := range []int{1, wire.LatestVersion} {
		reader := n.AddClient(nodetest.Options{NAT: netem.NATStrict, Config: node.Config{Version: version}})
		if result := reader.Fetch(chunk.Sum(data)); !bytes.Equal(result.Data, data) {
			n.t.Fatalf("a reader of version %d got %d of %d bytes: %v", version, len(result.Data), len(data), result.Err)
		}
		requireSuccess(n.t, reader.Close())
	}
}

// findNATSigner returns a signer that only a provider record can lead to.
func (n *network) findNATSigner(signers []*nodetest.Member) *nodetest.Member {
	n.t.Helper()
	index := slices.IndexFunc(signers, isBehindNAT)
	if index < 0 {
		n.t.Fatal("no signer is behind NAT")
	}
	return signers[index]
}

func (n *network) stopAllExcept(members []*nodetest.Member, survivor *nodetest.Member) {
	n.stopNodes(slices.DeleteFunc(slices.Clone(members), func(member *nodetest.Member) bool { return member == survivor })...)
}

func (n *network) findChunkPath(holder *nodetest.Member, key chunk.Key) string {
	n.t.Helper()
	paths, err := filepath.Glob(filepath.Join(holder.Options.Config.DataDirectory, "chunks", hex.EncodeToString(key[:])+"*"))
	if err != nil || len(paths) != 1 {
		n.t.Fatalf("found the files %v (error %v), expected one", paths, err)
	}
	return paths[0]
}

// startScriptedNode starts a storage node that routes, and has the handlers of register.
func (n *network) startScriptedNode(register func(*rpc.Endpoint)) *nodetest.Member {
	member := n.CreateMember(nodetest.Options{})
	endpoint := n.startEndpoint(member, identity.Record{Weight: 1, Address: member.GetAddress()}, func(endpoint *rpc.Endpoint) {
		rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.FindNode) { request.Reply(&wire.Peers{Full: true}) })
		rpc.Handle(endpoint, func(request *rpc.Request, ping *wire.Ping) { endpoint.AnswerPing(request, ping, wire.Pong{}) })
		register(endpoint)
	})
	for _, table := range n.listTables(chunk.Key{}) {
		_, err := endpoint.Ping(n.t.Context(), getContact(table))
		requireSuccess(n.t, err)
	}
	return member
}
