package repair_test

import (
	"io/fs"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/repair"
)

// hungChunkFS takes a minute to open a chunk while isHung is set.
type hungChunkFS struct {
	disk.FS
	isHung atomic.Bool
}

func (f *hungChunkFS) OpenFile(path string, flag int, mode fs.FileMode) (disk.File, error) {
	if f.isHung.Load() && isChunkPath(path) {
		time.Sleep(time.Minute)
	}
	return f.FS.OpenFile(path, flag, mode)
}

func TestCheckDoesNotWaitForAHolderWithAHungDisk(t *testing.T) {
	runNetwork(t, 5, 0, repair.Config{}, func(n *network) {
		saved, _ := n.Save(n.client, n.MakeData(40_000))
		fileSystem := &hungChunkFS{FS: disk.OS}
		n.Nodes[0].Options.Config.FS = fileSystem
		n.Start(n.Nodes[0])
		time.Sleep(time.Minute)
		n.assertHolders(saved.Key, 5, 5)
		fileSystem.isHung.Store(true)
		var checks sync.WaitGroup
		for _, delay := range []time.Duration{0, time.Second, 5 * time.Second} { // The first check's read blocks the others.
			checks.Go(func() {
				time.Sleep(delay)
				startTime := time.Now()
				health, err := n.client.CheckChunk(n.t.Context(), saved.Key)
				if elapsed, count := time.Since(startTime), health.CountHolders(repair.Verified); err != nil || count != 4 || elapsed > 10*time.Second {
					n.t.Errorf("verified %d replicas in %v with error %v, expected 4 within 10 s", count, elapsed, err)
				}
			})
		}
		checks.Wait()
		fileSystem.isHung.Store(false)
		time.Sleep(time.Minute)
	})
}
