package node_test

import (
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

// setLossyUplinks makes each of members lose every second packet to each destination. Random loss would
// occasionally spare a whole block, and the reader would take that member for a healthy one.
func setLossyUplinks(t *testing.T, members []*nodetest.Member) {
	t.Helper()
	for _, member := range members {
		if err := member.Host.SetLink(netem.NewLink(30e6, 30e6, 40*time.Millisecond, 0)); err != nil {
			t.Fatal(err)
		}
		var mutex sync.Mutex
		packetCounts := make(map[netip.AddrPort]int)
		member.Host.SetDropHook(func(destination netip.AddrPort, _ []byte) bool {
			mutex.Lock()
			defer mutex.Unlock()
			packetCounts[destination]++
			return packetCounts[destination]%2 == 0
		})
	}
}

func TestHealthySignerDeliversBesideLossyOnes(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 12, nil)
		saved, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), cluster.MakeData(1_500_000))
		setLossyUplinks(t, signers[1:])
		for range 200 {
			reader, startTime := cluster.AddClient(nodetest.Options{}), time.Now()
			if err := reader.Fetch(saved.Key).Err; err != nil || time.Since(startTime) > 15*time.Second {
				t.Fatalf("the fetch took %v, expected under 15s; error: %v", time.Since(startTime), err)
			}
		}
	})
}

func TestDownloadFromLossyHoldersDoesNotStallAnother(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 12, nil)
		writer := cluster.AddClient(nodetest.Options{})
		lossyChunk, lossySigners := cluster.Save(writer, cluster.MakeData(1_500_000))
		healthyChunk, signers := lossyChunk, lossySigners
		isLossy := func(signer *nodetest.Member) bool { return slices.Contains(lossySigners, signer) }
		for len(slices.DeleteFunc(slices.Clone(signers), isLossy)) < 3 {
			healthyChunk, signers = cluster.Save(writer, cluster.MakeData(1_000_000))
		}
		setLossyUplinks(t, lossySigners)
		reader := cluster.AddClient(nodetest.Options{})
		reader.StartFetch(t.Context(), download.Request{Key: lossyChunk.Key, Size: download.UnknownSize, Stream: 1})
		time.Sleep(12 * time.Second)
		startTime := time.Now()
		if err := reader.Fetch(healthyChunk.Key).Err; err != nil || time.Since(startTime) > time.Minute {
			t.Errorf("the second fetch took %v, expected under 1m; error: %v", time.Since(startTime), err)
		}
	})
}
