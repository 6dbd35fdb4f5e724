package lumen

import (
	"context"
	"slices"
	"strings"
	"testing"
)

func TestPreviewListsOtherFilesOfTheSameTree(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": MaxChunkSize, "b": 10}, func(t *testing.T, a *emulatedArchive) {
		a.contents["a2"] = append(slices.Clone(a.contents["a"]), 1)
		client, cid := a.addClient(), a.publishContents()
		impact := must(client.FindAffectedEntries(t.Context(), must(client.PlanTakedown(t.Context(), cid, "a"))))
		if !slices.Equal(impact.SharingFiles.Paths, []string{"a2"}) {
			t.Errorf("the sharing files are %q, expected only a2", impact.SharingFiles.Paths)
		}
	})
}

func TestTakedownReportsThatAnIncompletePreviewLeavesOldParity(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 10, "b": 10}, func(t *testing.T, a *emulatedArchive) {
		client := a.addClient()
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		for path, previewCtx := range map[string]context.Context{"a": canceled, "b": t.Context()} {
			plan := must(client.PlanTakedown(t.Context(), a.cid, path))
			_, _ = client.FindAffectedEntries(previewCtx, plan)
			must(0, client.TakeDown(t.Context(), plan, a.moderator))
			if strings.Contains(plan.ParityError, "catalog check --repair") != (previewCtx == canceled) {
				t.Errorf("ParityError is %q after a preview with error %v", plan.ParityError, previewCtx.Err())
			}
		}
	})
}
