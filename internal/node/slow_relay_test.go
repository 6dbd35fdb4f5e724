package node_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

func TestReaderLeavesASlowRelay(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster, survivor, data := createNATCluster(t, netem.NATStrict, 1)
		sentBefore := make(map[*nodetest.Member]int64)
		for _, member := range cluster.Nodes {
			sentBefore[member] = member.Host.GetStats().SentBytes
		}
		link := netem.NewLink(5e6, 5e6, 40*time.Millisecond, 0)
		reader := cluster.AddClient(nodetest.Options{NAT: netem.NATStrict, Link: link, Config: node.Config{Version: 1}})
		result := reader.StartFetch(t.Context(), download.Request{Key: chunk.Sum(data), Size: len(data)})
		for reader.Host.GetStats().ReceivedBytes < int64(len(data))/4 && len(result) == 0 {
			time.Sleep(10 * time.Millisecond)
		}

		others := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(member *nodetest.Member) bool { return member == survivor })
		relay := slices.MaxFunc(others, func(a, b *nodetest.Member) int {
			return cmp.Compare(a.Host.GetStats().SentBytes-sentBefore[a], b.Host.GetStats().SentBytes-sentBefore[b])
		})
		if err := relay.Host.SetLink(netem.NewLink(400e3, 100e6, 40*time.Millisecond, 0)); err != nil {
			t.Fatal(err)
		}
		slowedAt := time.Now()
		assertFetched(t, <-result, data)
		if elapsed := time.Since(slowedAt); elapsed > 15*time.Second {
			t.Errorf("the rest took %v, expected under 15 s; the slow relay needs over 30 s", elapsed)
		}
	})
}
