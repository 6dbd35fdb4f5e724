package node_test

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

func TestFetchUsesAReplicaThatIsRewrittenMeanwhile(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 6, nil)
		for _, test := range []struct{ size, damagedOffset int }{{100, 0}, {8 * chunk.BlockSize, 0}, {8 * chunk.BlockSize, 5 * chunk.BlockSize}} {
			client, data := cluster.AddClient(nodetest.Options{}), cluster.MakeData(test.size)
			saved, signers := cluster.Save(client, data)
			original, err := os.ReadFile(getReplicaPath(signers[0], data))
			requireNoError(t, err)
			damaged := bytes.Clone(original)
			damaged[test.damagedOffset] ^= 1
			for _, signer := range signers {
				requireNoError(t, os.WriteFile(getReplicaPath(signer, data), damaged, 0o600))
			}
			results := make(chan download.Result, 1)
			go func() { results <- client.Fetch(saved.Key) }()
			time.Sleep(2 * time.Second)
			requireNoError(t, os.WriteFile(getReplicaPath(signers[0], data), original, 0o600))
			assertFetched(t, <-results, data)
		}
	})
}
