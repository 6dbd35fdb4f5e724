package moderation_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
)

func TestPreviewListsOtherFilesOfTheSameTree(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": lumen.MaxChunkSize, "b": 10}, func(t *testing.T, a *archivetest.Archive) {
		a.Contents["a2"] = append(slices.Clone(a.Contents["a"]), 1)
		client, cid := a.NewClient(), a.PublishContents()
		impact := must(client.FindAffectedEntries(t.Context(), must(client.PlanTakedown(t.Context(), cid, "a"))))
		if !slices.Equal(impact.SharingFiles.Paths, []string{"a2"}) {
			t.Errorf("the sharing files are %q, expected only a2", impact.SharingFiles.Paths)
		}
	})
}

func TestTakedownReportsThatAnIncompletePreviewLeavesOldParity(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10, "b": 10}, func(t *testing.T, a *archivetest.Archive) {
		client := a.NewClient()
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		for path, previewCtx := range map[string]context.Context{"a": canceled, "b": t.Context()} {
			plan := must(client.PlanTakedown(t.Context(), a.CID, path))
			_, _ = client.FindAffectedEntries(previewCtx, plan)
			must(0, client.TakeDown(t.Context(), plan, a.Moderator))
			if strings.Contains(plan.ParityError, "catalog check --repair") != (previewCtx == canceled) {
				t.Errorf("ParityError is %q after a preview with error %v", plan.ParityError, previewCtx.Err())
			}
		}
	})
}
