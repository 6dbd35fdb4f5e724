package repair_test

import (
	"bytes"
	"io/fs"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/repair"
)

func TestOwnOutageMakesNoChunkShort(t *testing.T) {
	runNetwork(t, 8, 0, repair.Config{}, func(n *network) {
		saved, _ := n.Save(n.client, n.MakeData(40_000))
		startTime := time.Now()
		n.assertHolders(saved.Key, 5, 5)
		checkTime := time.Since(startTime)
		for step := range 20 {
			delay := checkTime * time.Duration(step) / 20
			time.AfterFunc(delay, func() { n.client.SetCutOff(true) })
			time.AfterFunc(delay+7*time.Second, func() { n.client.SetCutOff(false) })
			for endTime := time.Now().Add(10 * time.Second); time.Now().Before(endTime); time.Sleep(time.Second) {
				if health, err := n.client.CheckChunk(n.t.Context(), saved.Key); err == nil && !health.IsHealthy() {
					n.t.Fatalf("outage at step %d: %d of %d holders are verified", step, health.CountHolders(repair.Verified), len(health.Holders))
				}
			}
			time.Sleep(2 * time.Minute)
		}
	})
}

// slowFS takes 200 ms to open a chunk.
type slowFS struct{ disk.FS }

func (f slowFS) OpenFile(path string, flag int, mode fs.FileMode) (disk.File, error) {
	if isChunkPath(path) {
		time.Sleep(200 * time.Millisecond)
	}
	return f.FS.OpenFile(path, flag, mode)
}

// saveDamagedChunks returns chunks of which the first node has a replica with one flipped bit.
func (n *network) saveDamagedChunks(count int) (chunks [][]byte) {
	for range count {
		data := n.MakeData(128 * chunk.BlockSize)
		saved, _ := n.Save(n.client, data)
		content, err := os.ReadFile(findChunkPath(n.Nodes[0], saved.Key))
		requireSuccess(n.t, err)
		content[0] ^= 1
		requireSuccess(n.t, os.WriteFile(findChunkPath(n.Nodes[0], saved.Key), content, 0o600))
		chunks = append(chunks, data)
	}
	return chunks
}

func TestOverloadedHolderIsVerifiedOnlyAfterReadingItsReplica(t *testing.T) {
	runNetwork(t, 5, 0, repair.Config{}, func(n *network) {
		chunks := n.saveDamagedChunks(12)
		n.Nodes[0].Options.Config.FS = slowFS{disk.OS}
		n.Start(n.Nodes[0])
		time.Sleep(time.Minute)
		var checks sync.WaitGroup
		for _, data := range chunks {
			checks.Go(func() {
				health, err := n.client.CheckChunk(n.t.Context(), chunk.Sum(data))
				content, _ := os.ReadFile(findChunkPath(n.Nodes[0], chunk.Sum(data)))
				if err != nil || health.CountHolders(repair.Busy) > 0 || (health.IsHealthy() && !bytes.HasPrefix(content, data)) {
					n.t.Errorf("%d replicas are verified and %d busy, although one is damaged: %v", health.CountHolders(repair.Verified), health.CountHolders(repair.Busy), err)
				}
			})
		}
		checks.Wait()
	})
}
