package node_test

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
)

func TestRepairReplyBytesCountRepairsAndNoDownloads(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 8, func(int) nodetest.Options {
			return nodetest.Options{Config: node.Config{Repair: repair.Config{AbsenceTimeout: 30 * time.Second}}}
		})
		sumReplyBytes := func() (total int64) {
			for _, member := range cluster.Nodes {
				total += member.GetStatus().RepairReplyBytes
			}
			return total
		}
		data := cluster.MakeData(chunk.MaxSize)
		result, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
		for _, member := range cluster.Nodes {
			assertFetched(t, member.Fetch(result.Key), data)
		}
		bytesBefore := sumReplyBytes()
		if bytesBefore >= chunk.MaxSize {
			t.Errorf("%d reply bytes were counted after downloads, expected less than one chunk", bytesBefore)
		}
		signers[0].SetCutOff(true)
		time.Sleep(5 * time.Minute)
		if addedBytes := sumReplyBytes() - bytesBefore; addedBytes < chunk.BlockSize {
			t.Errorf("%d reply bytes were counted during a repair, expected at least one block", addedBytes)
		}
	})
}
