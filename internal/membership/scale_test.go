package membership

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

var measuresScale = flag.Bool("measure", false, "print the cost of the wide routing table in networks of up to 100,000 nodes")

// listedNode exists only in routing tables. It has version 1, so nobody pulls from it.
type listedNode struct {
	keyPair identity.KeyPair
	record  identity.Record
	isUp    bool
}

func makeListedNodes(count int) []*listedNode {
	nodes := make([]*listedNode, count)
	for index := range nodes {
		keyPair := identity.GenerateKeyPair()
		nodes[index] = &listedNode{keyPair: keyPair, isUp: true, record: identity.Record{
			Key: keyPair.Public(), Sequence: 1.8e9, Address: netip.MustParseAddrPort("11.0.0.1:4747"),
			Capabilities: uint64(wire.GetTypes(1)), Weight: 5, Epoch: 1.8e15,
		}}
	}
	return nodes
}

func (n *listedNode) announce(sources ...*rpc.Endpoint) {
	if n.isUp {
		n.record.Sequence++
	}
	signed := n.keyPair.SignRecord(identity.NetworkID{}, n.record)
	for _, source := range sources {
		if n.isUp {
			source.Table.MergeRecord(identity.NetworkID{}, n.record, signed)
		} else {
			source.Table.MergeUnresponsive(wire.UnresponsiveNode{Position: keyspace.GetPosition(n.record.Key.ID()), Sequence: n.record.Sequence})
		}
	}
}

// runChurn has the sessions and absences of scenarios/peak.toml.
func runChurn(duration time.Duration, homeNodes []*listedNode, sources []*rpc.Endpoint) {
	for range int(duration / time.Second) {
		time.Sleep(time.Second)
		for _, n := range homeNodes {
			if n.isUp && rand.N(1800) == 0 || !n.isUp && rand.N(450) == 0 {
				n.isUp = !n.isUp
				n.announce(sources...)
			}
		}
	}
}

func readLiveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The first collection only moves pooled objects.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// TestMeasureTableSync runs in virtual time. One node follows partners that are told of all churn.
func TestMeasureTableSync(t *testing.T) {
	if !*measuresScale {
		t.Skip("run with -measure")
	}
	for _, nodeCount := range []int{1000, 5000, 20_000, 50_000, 100_000} {
		for _, isAlwaysOn := range []bool{false, true} {
			t.Run(fmt.Sprintf("nodes=%d/always-on=%t", nodeCount, isAlwaysOn), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { measureTableSync(t, nodeCount, isAlwaysOn) })
			})
		}
	}
}

func measureTableSync(t *testing.T, nodeCount int, isAlwaysOn bool) {
	const measuredTime = 15 * time.Minute
	links := netem.NewTestNetwork(t)
	follower, followerContact := startEndpoint(t, links)
	var sources []*rpc.Endpoint
	for range 4 {
		source, contact := startEndpoint(t, links)
		source.Self.UpdateRecord(func(record *identity.Record) {
			record.Address, record.Weight, record.Capabilities = contact.Address, 1, uint64(wire.GetTypes(3))
			record.AlwaysOn = true
		})
		newTableSync(&Service{Config: Config{Random: newRandom(), Endpoint: source}})
		source.Serve()
		record, signed := source.Self.GetRecord()
		follower.Table.ReportAlive(record, signed, 0)
		sources = append(sources, source)
	}
	nodes := makeListedNodes(nodeCount * 7 / 10)
	for index, n := range nodes {
		n.record.AlwaysOn = index >= nodeCount/2
		n.announce(sources...)
	}
	homeNodes := nodes[:nodeCount/2]
	runChurn(measuredTime, homeNodes, sources)

	ctx, cancel := context.WithCancel(t.Context())
	service := &Service{Config: Config{Random: newRandom(), Endpoint: follower}}
	follower.Self.UpdateRecord(func(record *identity.Record) {
		record.Address = followerContact.Address
		record.AlwaysOn = isAlwaysOn
	})
	sync := newTableSync(service)
	follower.Serve()
	if err := sync.fetchWholeTable(ctx); err != nil {
		t.Fatal(err)
	}
	wholeTableBytes := follower.Transport.GetStats().ReceivedBytes
	for partnerIndex := range partnerCount {
		service.workers.Go(func() { sync.run(ctx, partnerIndex) })
	}
	runChurn(measuredTime, homeNodes, sources)
	cancel()
	service.workers.Wait()
	fmt.Printf("%d nodes are live in its table, and %d in a partner's\n", follower.Table.CountLive(), sources[0].Table.CountLive())
	stats, entryCount := follower.Transport.GetStats(), follower.Table.CountEntries()
	_ = follower.Close() // No callback may use the table from here on.
	follower.Table.Prune()
	heapBytes := readLiveHeap()
	follower.Table = routing.NewTable(identity.NodeID{}, 1)
	fmt.Printf("%d nodes: %d entries in %d kB; whole table %d kB; changes %.0f B/s received, %.0f B/s sent\n", nodeCount, entryCount, (heapBytes-readLiveHeap())/1000,
		wholeTableBytes/1000, float64(stats.ReceivedBytes-wholeTableBytes)/measuredTime.Seconds(), float64(stats.SentBytes)/measuredTime.Seconds())
	runtime.KeepAlive(nodes)
}
