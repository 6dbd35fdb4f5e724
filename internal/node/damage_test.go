package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func getReplicaPath(member *nodetest.Member, data []byte) string {
	return filepath.Join(member.Options.Config.DataDirectory, "chunks", fmt.Sprintf("%s-%d", chunk.Sum(data), len(data)))
}

func TestChunkWithDamageInEveryReplicaIsReadAndRewritten(t *testing.T) {
	const blockCount = 8
	const size = blockCount * chunk.BlockSize
	const trailerOffset = size + blockCount*chunk.HashSize
	flipBits := func(image []byte, offsets ...int) []byte {
		for _, offset := range offsets {
			image[offset] ^= 0x10
		}
		return image
	}
	for name, damage := range map[string]func(index int, image []byte) []byte{
		"different blocks": func(index int, image []byte) []byte { return flipBits(image, index*chunk.BlockSize) },
		"same trailer bit": func(_ int, image []byte) []byte { return flipBits(image, trailerOffset+40) },
		"block and hash":   func(index int, image []byte) []byte { return flipBits(image, index*chunk.BlockSize, trailerOffset-1) },
		"four truncated": func(index int, image []byte) []byte {
			if index == 0 {
				return image
			}
			return image[:(index-1)*size/3]
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster := nodetest.NewCluster(t, 6, nil)
				data := cluster.MakeData(size)
				saved, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
				original, err := os.ReadFile(getReplicaPath(signers[0], data))
				requireNoError(t, err)
				for index, signer := range signers {
					requireNoError(t, os.WriteFile(getReplicaPath(signer, data), damage(index, bytes.Clone(original)), 0o600))
				}
				assertFetched(t, cluster.AddClient(nodetest.Options{}).Fetch(saved.Key), data)
				for _, signer := range signers {
					assertFetched(t, signer.Fetch(saved.Key), data) // It reads all of its own replica, as a scrub does.
				}
				time.Sleep(2 * time.Minute)
				for index, signer := range signers {
					image, err := os.ReadFile(getReplicaPath(signer, data))
					if count := signer.GetStatus().DamagedChunkCount; err != nil || count > 0 || !bytes.Equal(image, original) {
						t.Errorf("replica %d is not restored: %d damaged chunks, %v", index, count, err)
					}
				}
			})
		})
	}
}

func TestChunkThatCannotBeRewrittenIsKeptAndUnhealthy(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		client, data := cluster.AddClient(nodetest.Options{}), cluster.MakeData(64*chunk.BlockSize)
		saved, signers := cluster.Save(client, data)
		image, err := os.ReadFile(getReplicaPath(signers[0], data))
		requireNoError(t, err)
		image[0] ^= 1
		for _, signer := range signers {
			requireNoError(t, os.WriteFile(getReplicaPath(signer, data), image, 0o600))
		}
		for _, signer := range signers {
			if err := signer.Fetch(saved.Key).Err; !errors.Is(err, download.ErrTimeout) {
				t.Errorf("fetch: %v, expected a timeout", err)
			}
		}
		time.Sleep(5 * time.Minute)
		if health, err := client.CheckChunk(t.Context(), saved.Key); err != nil || health.IsHealthy() {
			t.Errorf("health %+v, %v; expected an unhealthy chunk", health, err)
		}
		rest := <-client.StartFetch(t.Context(), download.Request{Key: saved.Key, Size: len(data), Offset: chunk.BlockSize})
		assertFetched(t, rest, data[chunk.BlockSize:])
	})
}

func TestCheckNoticesFilesDeletedAfterAnEarlierCheck(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		client := cluster.AddClient(nodetest.Options{})
		for _, size := range []int{100, 100_000} {
			data := cluster.MakeData(size)
			saved, signers := cluster.Save(client, data)
			for _, expectedCount := range []int{5, 0} {
				health, err := client.CheckChunk(t.Context(), saved.Key)
				if count := health.CountHolders(repair.Verified); err != nil || count != expectedCount {
					t.Errorf("chunk of %d bytes has %d verified holders, %v; expected %d", size, count, err, expectedCount)
				}
				for _, signer := range signers {
					requireNoError(t, os.RemoveAll(getReplicaPath(signer, data)))
				}
			}
		}
	})
}
