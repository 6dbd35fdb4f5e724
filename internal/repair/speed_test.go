package repair_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
)

// TestMeasureRepairSpeed destroys a fifth of 30 nodes, of which a fifth are rented, in virtual time.
func TestMeasureRepairSpeed(t *testing.T) {
	requireMeasurement(t)
	const nodeCount, survivorCount, chunkCount = 30, 24, 720
	settings := repair.Config{AbsenceTimeout: 30 * time.Second, UrgentDelay: 4 * time.Second}
	synctest.Test(t, func(t *testing.T) {
		fileSystem, err := diskem.Open(diskem.Config{SkipHostSync: true})
		requireSuccess(t, err)
		cluster := nodetest.NewFiveReplicaCluster(t, nodeCount, func(index int) nodetest.Options {
			options := nodetest.Options{Config: node.Config{FS: fileSystem, Repair: settings, Quota: 100e9}}
			options.Link = netem.NewLink(5*netem.Mbit<<(index%4), 50*netem.Mbit, 100*time.Millisecond, 0.03)
			if index%5 == 0 {
				options.Link = netem.NewLink(100*netem.Mbit, 100*netem.Mbit, 100*time.Millisecond, 0.03)
				options.Config.AlwaysOn = true
				options.Config.Quota = 500e9
			} else if index%10%3 == 1 {
				options.NAT = netem.NATStrict
			}
			return options
		})
		writer := cluster.AddClient(nodetest.Options{})
		var keys []chunk.Key
		for range chunkCount {
			saved, signers := cluster.Save(writer, cluster.MakeData(chunk.MaxSize))
			keys = append(keys, saved.Key)
			linkReplicas(t, saved.Key, signers)
		}
		for _, member := range cluster.Nodes[survivorCount:] {
			member.SetCutOff(true)
			requireSuccess(t, member.Close())
		}
		cluster.Nodes = cluster.Nodes[:survivorCount]
		n := &network{Cluster: cluster, t: t}
		initialCount, initialSentBytes, dueAt := countReplicas(n.Nodes), sumSentBytes(n.Nodes), time.Now().Add(settings.AbsenceTimeout)
		for _, key := range keys {
			n.waitForReplicas(key, 5, time.Hour)
		}
		createdCount := countReplicas(n.Nodes) - initialCount
		t.Logf("%d replicas were lost, and %d created by %v after the absence timeout; %.2f bytes were sent for each byte created",
			5*chunkCount-initialCount, createdCount, time.Since(dueAt), float64(sumSentBytes(n.Nodes)-initialSentBytes)/float64(createdCount*chunk.MaxSize))
	})
}

// linkReplicas makes the replicas of key share one file, which saves 12 GB of the host's disk.
func linkReplicas(t *testing.T, key chunk.Key, holders []*nodetest.Member) {
	source := findChunkPath(holders[0], key)
	for _, holder := range holders[1:] {
		link := filepath.Join(holder.Options.Config.DataDirectory, "link")
		requireSuccess(t, os.Link(source, link))
		requireSuccess(t, os.Rename(link, findChunkPath(holder, key)))
	}
}

func sumSentBytes(members []*nodetest.Member) (byteCount int64) {
	for _, member := range members {
		byteCount += member.GetStatus().Transport.SentBytes
	}
	return byteCount
}
