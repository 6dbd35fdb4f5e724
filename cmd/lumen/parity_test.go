//go:build unix

package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen"
)

type checkOutput struct {
	lumen.CheckResult
	Files []fileHealthOutput
}

// deleteReplicas removes a chunk's files from every node's disk.
func (d *devnet) deleteReplicas(chunk chunkOutput) {
	deletedCount := 0
	must(0, filepath.WalkDir(d.getPath("devnet/nodes"), func(path string, _ fs.DirEntry, _ error) error {
		if !strings.Contains(path, chunk.Key[8:]) {
			return nil
		}
		deletedCount++
		return os.Remove(path)
	}))
	if deletedCount < lumen.ReplicaCount {
		d.t.Fatalf("found %d files of chunk %s", deletedCount, chunk.Key)
	}
}

func TestParityIsAddedUsedAndRestoredFrom(t *testing.T) {
	t.Parallel()
	d := startDevnet(t, "--nodes", "6", "--protocol-versions", "1,2,3")
	d.writeRandomFile("tree/large", 18e6)
	d.writeFile("tree/small", "small")
	saved := decodeJSON[putOutput](d.run("put", "tree", "--json", "--no-parity"))
	added := decodeJSON[checkOutput](d.run("check", saved.CID, "--repair", "--json"))
	if added.AddedParitySize < lumen.MaxChunkSize || len(added.Files) != 2 || added.Files[0].Margin != 1 || added.ChunkCount != len(saved.Chunks) {
		t.Fatalf("check printed %+v", added)
	}

	// A running node serves deleted files from its open handles.
	d.stop(os.Interrupt)
	lost := saved.Chunks[slices.IndexFunc(saved.Chunks, func(chunk chunkOutput) bool { return chunk.Size == lumen.MaxChunkSize })]
	d.deleteReplicas(lost)
	d.deleteReplicas(saved.Chunks[len(saved.Chunks)-1])
	d.startNodes("--nodes", "6")

	reader := newUser(t, "LUMEN_DATA_DIR="+d.nodes[0].DataDirectory)
	reader.run("get", saved.CID, "--output", d.getPath("copy"))
	d.requireSameTree("copy", "tree")
	damaged := decodeJSON[checkOutput](reader.runExpecting(1, "check", saved.CID+"/large", "--json"))
	if len(damaged.Files) != 1 || damaged.Files[0].Margin != 0 || !slices.Equal(damaged.Files[0].LostChunks, []string{lost.Key}) {
		t.Fatalf("check printed %+v", damaged)
	}
	// The reader has no publisher key.
	if repaired := decodeJSON[checkOutput](reader.run("check", saved.CID, "--repair", "--json")); repaired.RestoredCount != 2 {
		t.Fatalf("check printed %+v", repaired)
	}
	d.run("check", saved.CID)
}
