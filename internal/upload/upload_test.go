package upload_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/upload"
)

func runInBubble(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, test)
}

func countReplicas(cluster *nodetest.Cluster) (count int) {
	for _, member := range cluster.Nodes {
		count += member.GetStatus().ChunkCount
	}
	return count
}

func TestUnchangedContentGetsFreshReceiptsAndSendsNoBytes(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 8, func(index int) (options nodetest.Options) {
			if index >= 6 {
				options.NAT = netem.NATStrict
			}
			return options
		})
		data := cluster.MakeData(chunk.MaxSize)
		first, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
		for range 16 {
			cluster.AddNode(nodetest.Options{Config: node.Config{AlwaysOn: true}})
		}
		time.Sleep(2 * time.Minute)
		for _, step := range []struct{ version, lostCount int }{{1, 0}, {3, 0}, {3, 1}} {
			signers[0].SetCutOff(step.lostCount == 1)
			writer := cluster.AddClient(nodetest.Options{Config: node.Config{Version: step.version}})
			again, _ := cluster.Save(writer, data)
			copies := float64(writer.Host.GetStats().SentBytes) / chunk.MaxSize
			if count := countReplicas(cluster); count != 5+step.lostCount || copies > 1.1*float64(step.lostCount)+0.05 {
				t.Errorf("step %+v: %d replicas exist, and the writer sent %.2f copies", step, count, copies)
			}
			isOld := func(receipt identity.Receipt) bool { return receipt.Nonce == first.Receipts[0].Nonce }
			if len(again.Receipts) != 5 || slices.ContainsFunc(again.Receipts, isOld) {
				t.Errorf("step %+v: receipts are %+v, expected 5 with a new nonce", step, again.Receipts)
			}
		}
	})
}

func TestUploadFinishesOnSlowLinks(t *testing.T) {
	for _, test := range []struct {
		version, size, chunkCount int
		linkRate                  int64
		rateLimit                 int64
	}{
		{3, chunk.MaxSize, 3, 128e3, 0},
		{3, 20_000, 16, 128e3, 0},
		{3, 400_000, 1, 128e3, 0},
		{3, 1_700_000, 1, 128e3, 0},
		{3, chunk.MaxSize, 1, 1e6, 0},
		{1, 1 << 20, 2, 128e3, 0},
		{3, chunk.MaxSize, 3, 1e6, 0},
		{3, chunk.MaxSize, 2, 100e6, 40_000},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster := nodetest.NewCluster(t, 7, nil)
				writer := cluster.AddClient(nodetest.Options{
					Link: netem.NewLink(test.linkRate, 10e6, 100*time.Millisecond, 0.03), Config: node.Config{Version: test.version, UploadRate: test.rateLimit},
				})
				startTime := time.Now()
				var group sync.WaitGroup
				for range test.chunkCount {
					data := cluster.MakeData(test.size)
					group.Go(func() {
						if _, err := writer.SaveChunk(t.Context(), data, cluster.Publisher); err != nil {
							t.Error(err)
						}
					})
				}
				group.Wait()
				byteCount, rate := float64(test.size*test.chunkCount), float64(test.linkRate)/8
				if test.version == 1 || test.size < 128<<10 {
					byteCount *= placement.ReplicaCount
				}
				if test.rateLimit > 0 {
					rate = float64(test.rateLimit)
				}
				slowdown := time.Since(startTime).Seconds() / (byteCount / rate)
				t.Logf("the upload took %.2f times the time of its bytes", slowdown)
				if slowdown > 2 {
					t.Errorf("slowdown is %.2f, expected at most 2", slowdown)
				}
			})
		})
	}
}

func TestWritersOfEveryVersionUseFartherAlwaysOnNodes(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 56, func(index int) nodetest.Options {
			return nodetest.Options{Config: node.Config{AlwaysOn: index%4 == 0}}
		})
		for _, version := range []int{1, 3} {
			writer := cluster.AddClient(nodetest.Options{Config: node.Config{Version: version}})
			time.Sleep(5 * time.Second)
			maxRank := 0
			for range 10 {
				saved, signers := cluster.Save(writer, cluster.MakeData(placement.MinLargeChunkSize))
				closest := slices.SortedFunc(slices.Values(cluster.Nodes), func(a, b *nodetest.Member) int {
					return routing.CompareDistance(identity.NodeID(saved.Key), a.Key.Public().ID(), b.Key.Public().ID())
				})
				for _, signer := range signers {
					rank := slices.Index(closest, signer)
					maxRank = max(maxRank, rank)
					if rank >= routing.NeighborhoodSize && !signer.Options.Config.AlwaysOn {
						t.Errorf("version %d chose a node of rank %d that is not always on", version, rank)
					}
				}
			}
			if maxRank < 2*routing.NeighborhoodSize {
				t.Errorf("version %d chose no node beyond rank %d", version, maxRank)
			}
		}
	})
}

func TestRefusalNamesItsCause(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 6, func(int) nodetest.Options { return nodetest.Options{Config: node.Config{Quota: 3 << 20}} })
		writer := cluster.AddClient(nodetest.Options{})
		assertCause := func(size int, publisher *identity.Publisher, expected upload.Cause) {
			t.Helper()
			_, err := writer.SaveChunk(t.Context(), cluster.MakeData(size), publisher)
			if refusal, isRefused := errors.AsType[*upload.RefusedError](err); !isRefused || refusal.Cause != expected {
				t.Errorf("error is %#v, expected a refusal with cause %q", err, expected)
			}
		}
		assertCause(1000, nil, upload.CauseUnauthorized)
		assertCause(chunk.MaxSize, cluster.Publisher, upload.CauseFull)
		cluster.Nodes[4].SetCutOff(true)
		cluster.Nodes[5].SetCutOff(true)
		assertCause(1000, cluster.Publisher, upload.CauseUnavailable)
	})
}
