package audit_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/manifest"
)

func TestCheckCoversADirectoryWhoseOwnEntryIsLost(t *testing.T) {
	archivetest.RunWithoutRebuild(t, 5, nil, func(t *testing.T, a *archivetest.Archive) {
		root := t.TempDir()
		for index := range 2000 {
			must(0, os.MkdirAll(filepath.Join(root, "directory", fmt.Sprintf("%0200d", index)), 0o755))
		}
		must(0, os.WriteFile(filepath.Join(root, "directory", "last"), []byte{1}, 0o644))
		cid := must(a.NewClient().PutPath(t.Context(), root, lumen.PutOptions{Publisher: a.Publisher, AllowOwnerOnly: true, OmitParity: true})).CID
		lostKey := must(manifest.Decode(a.Nodes[0].Fetch(cid.Key).Data)).Pages[0].Link.CID.Key
		client := archivetest.NewClient(a.Network, timeoutBackend{
			Backend: a.NewClient().Backend, timesOut: func(key lumen.ChunkKey) bool { return key == lostKey }, beforeCheck: func() {},
		}, 0)
		for _, member := range a.Nodes {
			must(0, os.Remove(must(filepath.Glob(filepath.Join(member.Options.Config.DataDirectory, "chunks", lostKey.String()+"*")))[0]))
		}
		if result, err := client.Check(t.Context(), cid, lumen.CheckOptions{Path: "directory"}); result.ChunkCount < 2 || result.ShortCount != 1 {
			t.Errorf("got %+v with error %v, expected one short chunk among several", result, err)
		}
	})
}
