package node_test

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

// The disks pause for about a millisecond between stalls, so no range is read before its timeout.
func TestChunkIsServedFromDisksThatKeepStalling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var disks []*diskem.Disk
		cluster := nodetest.NewCluster(t, 5, func(index int) nodetest.Options {
			disk, err := diskem.Open(diskem.Config{Seed: uint64(index), SkipHostSync: true})
			if err != nil {
				t.Fatal(err)
			}
			disks = append(disks, disk)
			return nodetest.Options{Config: node.Config{FS: disk}}
		})
		client, data := cluster.AddClient(nodetest.Options{}), cluster.MakeData(chunk.MaxSize)
		saved, _ := cluster.Save(client, data)
		for _, disk := range disks {
			if err := disk.SetConditions(diskem.Conditions{MinStall: 10 * time.Second, MaxStall: 10 * time.Second, StallGap: time.Millisecond}); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(time.Second)
		if result := client.Fetch(saved.Key); result.Err != nil || !bytes.Equal(result.Data, data) {
			t.Fatalf("fetched %d bytes, expected %d: %v", len(result.Data), len(data), result.Err)
		}
	})
}
