package node_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestSampledLookupFindsTheClosestNodesAndHoldersWithFewSessions(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewFiveReplicaCluster(t, 26, nil)
		saved, _ := cluster.Save(cluster.AddClient(nodetest.Options{}), cluster.MakeData(100))
		endpoint, _ := startScriptedPeer(t, cluster, func(*rpc.Endpoint) {})
		endpoint.Self.UpdateRecord(func(record *identity.Record) { record.Address = netip.AddrPort{} })
		finder, bootstrap := lookup.NewFinder(endpoint), getContact(cluster.Nodes[0])
		bootstrap.Weight = 1
		finder.SetBootstrapPeers([]wire.Contact{bootstrap})
		sample, err := finder.SampleHolders(t.Context(), saved.Key)
		if count := endpoint.Transport.GetStats().Sessions; err != nil || count > 1+lookup.Parallelism || len(sample.Replicas) != 5 {
			t.Fatalf("found %d replicas with %d sessions and error %v", len(sample.Replicas), count, err)
		}
		full, err := finder.FindHolders(t.Context(), saved.Key)
		if err != nil || !slices.EqualFunc(sample.Closest, full.Closest, func(a, b wire.Contact) bool { return a.ID == b.ID }) {
			t.Errorf("the %d sampled nodes differ from the %d of a full lookup, whose error is %v", len(sample.Closest), len(full.Closest), err)
		}
	})
}
