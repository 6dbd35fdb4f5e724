package node_test

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

func TestVersion2WriterSendsOneCopy(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 8, func(index int) nodetest.Options {
			return nodetest.Options{Config: node.Config{Version: 1 + index%2}}
		})
		for version, expectedCopies := range map[int]float64{1: 5, 2: 1} {
			writer := cluster.AddClient(nodetest.Options{Config: node.Config{Version: version}})
			result, _ := cluster.Save(writer, cluster.MakeData(2_000_000))
			if copies := float64(writer.Host.GetStats().SentBytes) / float64(result.Size); copies < expectedCopies || copies > 1.3*expectedCopies {
				t.Errorf("version %d sent %.2f copies, expected %.0f", version, copies, expectedCopies)
			}
		}
	})
}

func TestVersion2BypassesTheRelay(t *testing.T) {
	for name, types := range map[string][2]netem.NATType{
		"reversal": {netem.NATStrict, netem.NATNone}, "hole punch": {netem.NATCone, netem.NATCone},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster, survivor, data := createNATCluster(t, types[0], 2)
				sentBefore := make(map[*nodetest.Member]int64)
				for _, member := range cluster.Nodes {
					sentBefore[member] = member.Host.GetStats().SentBytes
				}
				link := netem.NewLink(5e6, 5e6, 40*time.Millisecond, 0)
				reader := cluster.AddClient(nodetest.Options{NAT: types[1], Link: link, Config: node.Config{Version: 2}})
				assertFetched(t, <-reader.StartFetch(t.Context(), download.Request{Key: chunk.Sum(data), Size: len(data)}), data)
				var totalSent int64
				for _, member := range cluster.Nodes {
					sent := member.Host.GetStats().SentBytes - sentBefore[member]
					totalSent += sent
					if member != survivor && sent > int64(len(data))/2 {
						t.Errorf("a node other than the holder sent %d bytes, so it relayed most of the %d", sent, len(data))
					}
				}
				if ratio := float64(totalSent) / float64(len(data)); ratio > 1.7 {
					t.Errorf("nodes sent %.2f bytes per byte, expected at most 1.7; a relayed transfer takes 2", ratio)
				}
			})
		})
	}
}

func TestWideTableFollowsJoinsDeparturesAndReturns(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 40, nil)
		observer := cluster.AddClient(nodetest.Options{})
		time.Sleep(10 * time.Second)
		member := cluster.AddNode(nodetest.Options{})
		for _, isCutOff := range []bool{false, true, false} {
			member.SetCutOff(isCutOff)
			time.Sleep(time.Minute)
			peers := slices.DeleteFunc(observer.ListPeers(), func(peer node.PeerStatus) bool { return !peer.Live })
			isListed := slices.ContainsFunc(peers, func(peer node.PeerStatus) bool { return peer.Key == member.Key.Public() })
			if isListed == isCutOff || len(peers) < 40 {
				t.Fatalf("cut off: %t; the client lists it as live: %t, among %d nodes", isCutOff, isListed, len(peers))
			}
		}
	})
}

func TestHotChunkSpreadsAndItsRecordsExpire(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 30, func(int) nodetest.Options {
			return nodetest.Options{Link: netem.NewLink(5e6, 50e6, 40*time.Millisecond, 0), Config: node.Config{CacheSize: 1 << 20}}
		})
		data := cluster.MakeData(16_000)
		result, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
		// 400 requests a second need 51 Mbit/s, twice what the signers have.
		var fetches sync.WaitGroup
		for range 40 {
			reader := cluster.AddClient(nodetest.Options{NAT: netem.NATStrict, Config: node.Config{Version: 1}})
			fetches.Go(func() {
				for index := range 80 {
					fetches.Go(func() {
						if fetched := reader.Fetch(result.Key); !bytes.Equal(fetched.Data, data) || index > 60 && fetched.Trace.Finish > 2*time.Second {
							t.Errorf("request %d ended with %v after %v of virtual time", index, fetched.Err, fetched.Trace.Finish)
						}
					})
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		fetches.Wait()
		var servedByCaches int64
		for _, member := range cluster.Nodes {
			if !slices.Contains(signers, member) {
				servedByCaches += member.GetStatus().ServedBytes
			}
		}
		if share := float64(servedByCaches) / float64(40*80*len(data)); share < 0.4 {
			t.Errorf("caches served %.0f%% of the requests, expected at least 40%%", 100*share)
		}
		time.Sleep(time.Minute)
		for _, member := range cluster.Nodes {
			if count := member.GetStatus().CacheRecordCount; count != 0 {
				t.Fatalf("a node has %d cache records a minute after the last request", count)
			}
		}
	})
}
