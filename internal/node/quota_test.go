package node_test

import (
	"errors"
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/upload"
)

func TestDataDirectoryStaysWithinTheQuota(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const quota = 2 << 20
		cluster := nodetest.NewCluster(t, 5, func(int) nodetest.Options { return nodetest.Options{Config: node.Config{Quota: quota}} })
		writer := cluster.AddClient(nodetest.Options{})
		var err error
		savedCount := -1
		for ; err == nil; savedCount++ {
			_, err = writer.SaveChunk(t.Context(), cluster.MakeData(100_000), cluster.Publisher)
		}
		if !errors.Is(err, upload.ErrRefused) || savedCount < 10 {
			t.Fatalf("%d saves ended with %v, expected ErrRefused after at least 10", savedCount, err)
		}
		for _, member := range cluster.Nodes {
			var size int64
			err := filepath.Walk(member.Options.Config.DataDirectory, func(_ string, info fs.FileInfo, err error) error {
				if err == nil {
					size += info.Size()
				}
				return err
			})
			if err != nil || size > quota {
				t.Errorf("data directory has %d bytes (error %v), expected at most %d", size, err, quota)
			}
		}
	})
}
