package node_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
)

func TestLastReachableNodeFetchesButReportsNoReplicaCount(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		for range 4 {
			cluster.AddNode(nodetest.Options{NAT: netem.NATStrict})
		}
		time.Sleep(time.Minute)
		survivor, offline, data := cluster.Nodes[0], cluster.Nodes[1:5], cluster.MakeData(1000)
		_, signers := cluster.Save(survivor, data) // A writer is no signer, so all remaining holders are behind NAT.
		for _, member := range offline {
			member.SetCutOff(true)
		}
		expectedCount := len(slices.DeleteFunc(signers, func(signer *nodetest.Member) bool { return slices.Contains(offline, signer) }))
		key := chunk.Sum(data)
		assertFetched(t, survivor.Fetch(key), data)
		if health, err := survivor.CheckChunk(t.Context(), key); !errors.Is(err, download.ErrTimeout) || len(health.Holders) > 0 {
			t.Errorf("the node's CheckChunk returned %+v and %v, expected a timeout without holders", health, err)
		}
		health, err := cluster.AddClient(nodetest.Options{}).CheckChunk(t.Context(), key)
		if count := health.CountHolders(repair.Verified); err != nil || count != expectedCount {
			t.Errorf("a client's CheckChunk returned %d verified holders and %v, expected %d", count, err, expectedCount)
		}
	})
}
