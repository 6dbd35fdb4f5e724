package repair_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/repair"
)

// With one key in each scan, the sweep alone would need 60 scans of 3 s to find the shortages.
func TestAbsentHolderIsReplacedWithoutASweep(t *testing.T) {
	settings := fastSettings
	settings.SweepLength = 1
	settings.MaxReplicaCount = 5
	runNetwork(t, 6, 0, settings, func(n *network) {
		var keys []chunk.Key
		for range 72 {
			saved, _ := n.Save(n.client, n.MakeData(100))
			keys = append(keys, saved.Key)
		}
		time.Sleep(settings.UrgentDelay)
		n.destroyNode(n.listHolders(keys[0])[0])
		time.Sleep(settings.AbsenceTimeout + 30*time.Second)
		for _, key := range keys {
			n.waitForReplicas(key, 5, 0)
		}
	})
}

// slowListingFS takes delay to list the chunk files.
type slowListingFS struct {
	disk.FS
	delay time.Duration
}

func (s slowListingFS) ListDirectory(path string, visit func(string) bool) error {
	if filepath.Base(path) == "chunks" {
		time.Sleep(s.delay)
	}
	return s.FS.ListDirectory(path, visit)
}

func TestHolderDeniesNothingUntilItHasListedItsFiles(t *testing.T) {
	const listingTime = 4 * time.Minute
	runNetwork(t, 5, 0, repair.Config{}, func(n *network) {
		kept, signers := n.Save(n.client, n.MakeData(100))
		deleted, _ := n.Save(n.client, n.MakeData(100))
		time.Sleep(time.Minute)
		holder := signers[0]
		requireSuccess(n.t, holder.Close())
		requireSuccess(n.t, os.Remove(findChunkPath(holder, deleted.Key)))
		holder.Options.Config.FS = slowListingFS{holder.Options.Config.FS, listingTime}
		n.Start(holder)

		time.Sleep(listingTime - time.Minute)
		status := holder.GetStatus()
		isIndexing := slices.ContainsFunc(status.Problems, func(problem node.Problem) bool { return problem.Code == "storage_indexing" })
		if !isIndexing || status.AcceptsChunks || status.CaughtUp || status.StorageError != nil || status.ProviderRecordCount != 10 {
			n.t.Errorf("the status is %+v, expected a node that is indexing, and has kept all 10 records", status)
		}
		if health := n.check(kept.Key); health.CountHolders(repair.Unreachable) != 1 || len(health.Holders) != 5 {
			n.t.Errorf("the holders are %v, expected 5, of which one is unreachable", health.Holders)
		}

		time.Sleep(6 * time.Minute)
		n.assertHolders(kept.Key, 5, 5)
		n.waitForReplicas(deleted.Key, 5, 0)
	})
}
