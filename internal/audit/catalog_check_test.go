package audit_test

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/chunk"
)

func TestCatalogCheckResumesAndNamesFilesAtRisk(t *testing.T) {
	archivetest.RunWithSignersOnly(t, 12, map[string]int{"a": 2 << 20}, func(t *testing.T, a *archivetest.Archive) {
		const entryCount = 20
		client := a.NewClient()
		for index := range entryCount - 1 {
			must(client.Put(t.Context(), strings.NewReader(fmt.Sprintf("%02d", index)), lumen.PutOptions{Publisher: a.Moderator}))
		}
		hasEntries := func(usage, expected lumen.PublisherUsage) bool {
			expected.StoredBytes = max(usage.StoredBytes, expected.Size) // The entries' own chunks count too.
			return usage == expected
		}
		if usages := must(client.SumCatalog(t.Context(), lumen.CatalogFilter{})); !slices.EqualFunc(usages, []lumen.PublisherUsage{{Publisher: "test", EntryCount: 1, Size: 2 << 20}, {Publisher: "moderator", EntryCount: 19, Size: 38}}, hasEntries) {
			t.Errorf("usage is %v", usages)
		}
		for _, member := range a.Signers[chunk.Sum(a.Contents["a"])][1:] {
			must(0, member.Close())
		}
		var check lumen.CatalogCheck
		var saved []byte
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		_ = client.CheckCatalog(ctx, &check, lumen.CatalogCheckOptions{OnProgress: func() error {
			if check.EntryCount == 3 {
				saved = must(json.Marshal(check))
				cancel()
			}
			return nil
		}})
		var resumed lumen.CatalogCheck
		must(0, json.Unmarshal(saved, &resumed))
		must(0, client.CheckCatalog(t.Context(), &resumed, lumen.CatalogCheckOptions{}))
		isExpected := func(file lumen.FileAtRisk) bool {
			return file.Name == "site" && file.Path == "a" && file.LiveReplicas == 1
		}
		if check.IsComplete || !resumed.IsComplete || resumed.EntryCount != entryCount || resumed.UnreadableCount > 0 || !slices.ContainsFunc(resumed.FilesAtRisk, isExpected) {
			t.Errorf("the resumed check is %+v", resumed)
		}
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
