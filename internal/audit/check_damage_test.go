package audit_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/chunk"
)

func TestCheckTellsDamagedFromUnreadable(t *testing.T) {
	archivetest.RunWithoutRebuild(t, 5, map[string]int{"readable": 2 << 20, "unreadable": 2 << 20}, func(t *testing.T, a *archivetest.Archive) {
		for name, damageStride := range map[string]int{"readable": chunk.BlockSize, "unreadable": 0} {
			data := a.Contents[name]
			for index, member := range a.Nodes {
				path := filepath.Join(member.Options.Config.DataDirectory, "chunks", fmt.Sprintf("%s-%d", chunk.Sum(data), len(data)))
				image := must(os.ReadFile(path))
				image[index*damageStride] ^= 1
				must(0, os.WriteFile(path, image, 0o600))
			}
			result := must(a.NewClient().Check(t.Context(), a.CID, lumen.CheckOptions{Path: name}))
			if result.ShortCount != 1 || (result.UnreadableFileCount > 0) != (damageStride == 0) {
				t.Errorf("%s: %+v", name, result)
			}
		}
	})
}

func TestCatalogCheckCoversTheChunksOfEntries(t *testing.T) {
	archivetest.Run(t, 8, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		var entryPaths []string
		for _, member := range a.Nodes {
			for _, path := range must(filepath.Glob(filepath.Join(member.Options.Config.DataDirectory, "chunks", "*-*"))) {
				if bytes.HasPrefix(must(os.ReadFile(path)), []byte("lumen-catalog/2\n")) {
					entryPaths = append(entryPaths, path)
				}
			}
		}
		for _, path := range entryPaths[1:] {
			must(0, os.Remove(path))
		}
		var checked, repaired lumen.CatalogCheck
		must(0, a.NewClient().CheckCatalog(t.Context(), &checked, lumen.CatalogCheckOptions{}))
		if len(checked.FilesAtRisk) != 1 || checked.FilesAtRisk[0].LiveReplicas != 1 {
			t.Errorf("files at risk: %+v, expected the entry with 1 live replica", checked.FilesAtRisk)
		}
		must(0, a.NewClient().CheckCatalog(t.Context(), &repaired, lumen.CatalogCheckOptions{Repair: true, MinReplicas: lumen.ReplicaCount}))
		if repaired.RepairedCount != 1 || repaired.AtRiskCount != 0 {
			t.Errorf("totals after the repair: %+v", repaired.CatalogTotals)
		}
	})
}
