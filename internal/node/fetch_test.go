package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/takedown"
)

func runInBubble(t *testing.T, test func(t *testing.T)) {
	t.Parallel()
	synctest.Test(t, test)
}

func getLossyOptions(index int) nodetest.Options {
	roundTrip := time.Duration(20+index*37%200) * time.Millisecond
	return nodetest.Options{Link: netem.NewLink(20e6, 50e6, roundTrip, 0.03), Config: node.Config{Version: 1 + index%3}}
}

func assertFetched(t *testing.T, result download.Result, expected []byte) {
	t.Helper()
	if result.Err != nil || !bytes.Equal(result.Data, expected) {
		t.Fatalf("fetched %d bytes with error %v, expected the %d saved bytes", len(result.Data), result.Err, len(expected))
	}
}

func TestChunksOfEverySizeSurviveLossAndMixedVersions(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 24, getLossyOptions)
		for index, size := range []int{0, 1, 2049, chunk.BlockSize, chunk.BlockSize + 1, 300_000, chunk.MaxSize} {
			data := cluster.MakeData(size)
			result, signers := cluster.Save(cluster.AddClient(getLossyOptions(index+1)), data)
			if len(signers) != 5 {
				t.Fatalf("size %d has %d signers, expected 5", size, len(signers))
			}
			assertFetched(t, cluster.AddClient(getLossyOptions(index)).Fetch(result.Key), data)
		}
		for _, member := range cluster.Nodes {
			if count := member.GetStatus().Transport.Drops.Undecodable; count != 0 {
				t.Errorf("a node received %d messages that it had not advertised", count)
			}
		}
	})
}

func TestRangesAndStatedSizes(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 6, nil)
		data := cluster.MakeData(100_000)
		client := cluster.AddClient(nodetest.Options{})
		result, signers := cluster.Save(client, data)
		for _, reader := range []*nodetest.Member{client, signers[0]} {
			for _, bounds := range [][2]int{{0, 1}, {16383, 16385}, {50_000, 100_000}, {99_999, 100_000}} {
				request := download.Request{Key: result.Key, Size: len(data), Offset: bounds[0], Length: bounds[1] - bounds[0]}
				assertFetched(t, <-reader.StartFetch(t.Context(), request), data[bounds[0]:bounds[1]])
			}
			for _, size := range []int{0, 99_999, 100_001, 2 * chunk.BlockSize, chunk.MaxSize + 1} {
				if err := (<-reader.StartFetch(t.Context(), download.Request{Key: result.Key, Size: size})).Err; !errors.Is(err, download.ErrWrongSize) {
					t.Errorf("stated size %d gave %v, expected ErrWrongSize", size, err)
				}
			}
		}
	})
}

func TestAnyOneSignerIsEnough(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 24, getLossyOptions)
		data := cluster.MakeData(200_000)
		result, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
		for survivorIndex := range signers {
			for index, signer := range signers {
				signer.SetCutOff(index != survivorIndex)
			}
			assertFetched(t, cluster.AddClient(getLossyOptions(survivorIndex)).Fetch(result.Key), data)
		}
	})
}

func TestNotFoundNeedsAQuorumAndEveryHolder(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 24, nil)
		reader := cluster.AddClient(nodetest.Options{})
		if err := reader.Fetch(chunk.Sum([]byte("absent"))).Err; !errors.Is(err, download.ErrNotFound) {
			t.Fatalf("absent key gave %v, expected ErrNotFound", err)
		}
		result, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), cluster.MakeData(1000))
		for _, signer := range signers {
			signer.SetCutOff(true)
		}
		if err := reader.Fetch(result.Key).Err; !errors.Is(err, download.ErrTimeout) {
			t.Fatalf("key with unresponsive holders gave %v, expected ErrTimeout", err)
		}
		for index, member := range cluster.Nodes {
			member.SetCutOff(index >= 9)
		}
		if err := reader.Fetch(chunk.Sum([]byte("absent too"))).Err; !errors.Is(err, download.ErrTimeout) {
			t.Fatalf("absent key with 9 of 24 nodes gave %v, expected ErrTimeout", err)
		}
	})
}

func TestCanceledFetchStopsItsTraffic(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 6, nil)
		result, _ := cluster.Save(cluster.AddClient(nodetest.Options{}), cluster.MakeData(chunk.MaxSize))
		reader := cluster.AddClient(nodetest.Options{Link: netem.NewLink(2e6, 2e6, 40*time.Millisecond, 0)})
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if err := (<-reader.StartFetch(ctx, download.Request{Key: result.Key, Size: result.Size})).Err; !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("fetch gave %v, expected the context's error", err)
		}
		time.Sleep(2 * time.Second)
		before := reader.Host.GetStats().ReceivedBytes
		time.Sleep(5 * time.Second)
		if received := reader.Host.GetStats().ReceivedBytes - before; received > 50_000 {
			t.Errorf("received %d bytes from 2 s to 7 s after the cancellation, expected only maintenance", received)
		}
	})
}

func TestDownloadRateLimitHolds(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const limit = 500_000
		cluster := nodetest.NewCluster(t, 6, nil)
		data := cluster.MakeData(chunk.MaxSize)
		result, _ := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
		fetched := cluster.AddClient(nodetest.Options{Config: node.Config{DownloadRate: limit}}).Fetch(result.Key)
		assertFetched(t, fetched, data)
		if rate := float64(len(data)) / fetched.Trace.Finish.Seconds(); rate > limit || rate < 0.8*limit {
			t.Errorf("fetched at %.0f bytes/s under a limit of %d", rate, limit)
		}
	})
}

func TestFetchUsesTheIntactBlocksOfTheOwnDamagedReplica(t *testing.T) {
	for _, survivorCount := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			const blockCount, damagedIndex = 40, 20
			cluster := nodetest.NewCluster(t, 8, nil)
			data := cluster.MakeData(blockCount * chunk.BlockSize)
			saved, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
			for _, signer := range signers[survivorCount:] {
				requireNoError(t, signer.Close())
			}
			// The second survivor serves only the block that the first lacks.
			signers[1].SetDenylist(func() takedown.Ranges {
				return takedown.NewRanges([]takedown.Range{
					takedown.NewRange(saved.Key, 0, damagedIndex*chunk.BlockSize), takedown.NewRange(saved.Key, (damagedIndex+1)*chunk.BlockSize, len(data)),
				})
			})
			path := filepath.Join(signers[0].Options.Config.DataDirectory, "chunks", fmt.Sprintf("%s-%d", saved.Key, len(data)))
			image, err := os.ReadFile(path)
			requireNoError(t, err)
			image[damagedIndex*chunk.BlockSize] ^= 1
			requireNoError(t, os.WriteFile(path, image, 0o600))

			var blocks chunk.BlockTracker
			request := download.Request{Key: saved.Key, Size: len(data), Offset: chunk.BlockSize, Buffer: make([]byte, len(data)-chunk.BlockSize)}
			request.OnBlock = func(block download.Block) {
				blocks.MarkIfInBuffer(block.Index, block.Data, request.Buffer, request.Offset)
			}
			result := <-signers[0].StartFetch(t.Context(), request)
			if survivorCount == 2 {
				assertFetched(t, result, data[request.Offset:])
				return
			}
			for index := 1; index < blockCount; index++ {
				if blocks.IsVerified(index) == (index == damagedIndex) || !errors.Is(result.Err, download.ErrTimeout) {
					t.Fatalf("block %d is reported: %t; error %v", index, blocks.IsVerified(index), result.Err)
				}
			}
		})
	}
}
