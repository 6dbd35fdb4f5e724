package node_test

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

func TestTrafficTotalsSurviveARestartOnAFullDisk(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		holder, fileSystem := cluster.Nodes[0], &fillableFS{FS: disk.OS}
		holder.Options.Config.FS = fileSystem
		cluster.Start(holder)
		time.Sleep(time.Minute)
		cluster.Save(cluster.AddClient(nodetest.Options{}), cluster.MakeData(1_000_000))
		fileSystem.isFull.Store(true)
		before := holder.GetStatus().Traffic.PeriodBytes
		cluster.Start(holder)
		if after := holder.GetStatus().Traffic.PeriodBytes; before < 1_000_000 || after < before {
			t.Errorf("the month has %d bytes after the restart, and had %d before", after, before)
		}
	})
}
