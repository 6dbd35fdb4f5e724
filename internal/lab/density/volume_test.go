package density

import (
	"math"
	"net/netip"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/node"
)

func TestFillReachesItsRatioWithinEveryQuota(t *testing.T) {
	const nodeCount, fillRatio = 12, 0.7
	run := &trace.Trace{Header: trace.Header{Seed: 1, Density: trace.Density{FillRatio: fillRatio}}}
	directories := map[int]string{}
	for id := range nodeCount {
		run.Nodes = append(run.Nodes, trace.Node{ID: id, Role: trace.RoleStorage, Quota: trace.Bytes(12e6 * (1 + id/2))})
		directories[id] = t.TempDir()
	}
	keyCount, err := Fill(t.Context(), run, func(id int) netip.Addr { return netip.AddrFrom4([4]byte{192, 0, byte(id), 1}) }, directories)
	if err != nil {
		t.Fatal(err)
	}
	var usedBytes, totalBytes int64
	for id, directory := range directories {
		opened, err := openDisk(directory, 0)
		if err != nil {
			t.Fatal(err)
		}
		used, space := opened.chunks.GetUsage().UsedBytes, node.ComputeUploadSpace(int64(run.Nodes[id].Quota), 0)
		if used > space.UploadBytes {
			t.Errorf("node %d uses %d bytes, expected at most %d", id, used, space.UploadBytes)
		}
		usedBytes += used
		totalBytes += space.ChunkBytes
		for _, key := range opened.chunks.ListKeys(chunk.Key{}, 1) {
			if data, _, err := opened.chunks.Read(key); err != nil || len(data) != chunk.MaxSize || chunk.Sum(data) != key {
				t.Errorf("node %d read %d bytes with error %v, expected chunk %s", id, len(data), err, key)
			}
		}
		_, _ = opened.table.Close(), opened.chunks.Close()
	}
	if ratio := float64(usedBytes) / float64(totalBytes); math.Abs(ratio-fillRatio) > 0.05 {
		t.Errorf("%d keys use a share of %v, expected %v", keyCount, ratio, fillRatio)
	}
}
