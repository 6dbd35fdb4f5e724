package moderation_test

import (
	"os"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// runWithEachBlocklist runs test after the holders have begun to withhold the file "a".
func runWithEachBlocklist(t *testing.T, nodeCount, size int, test func(*testing.T, *archivetest.Archive)) {
	for name, block := range map[string]func(*archivetest.Archive){
		"takedown": func(a *archivetest.Archive) { a.TakeDown("a") },
		"denylist": func(a *archivetest.Archive) { a.DenyOnSigners("a") },
	} {
		t.Run(name, func(t *testing.T) {
			archivetest.Run(t, nodeCount, map[string]int{"a": size}, func(t *testing.T, a *archivetest.Archive) {
				block(a)
				time.Sleep(time.Minute)
				test(t, a)
			})
		})
	}
}

func TestBlockedChunkOfARevokedPublisherIsDrainedAndRepaired(t *testing.T) {
	runWithEachBlocklist(t, 8, 50_000, func(t *testing.T, a *archivetest.Archive) {
		a.RevokePublisher()
		signers := a.Signers[chunk.Sum(a.Contents["a"])]
		must(0, signers[0].Close())
		must(a.NewClient().Check(t.Context(), a.CID, lumen.CheckOptions{Repair: true}))
		a.RequireIntactReplicas("a", lumen.ReplicaCount+1)
		if err := signers[1].Drain(t.Context(), 0); err != nil {
			t.Error(err)
		}
	})
}

func TestChunkOfARevokedPublisherIsRestoredFromParity(t *testing.T) {
	archivetest.RunWithoutRebuild(t, 7, archivetest.GroupSizes, func(t *testing.T, a *archivetest.Archive) {
		a.RevokePublisher()
		for name, publisher := range map[string]*lumen.Publisher{"a": nil, "b": a.Moderator, "c": a.Publisher} {
			a.DeleteReplicas(name)
			must(a.NewClient().Check(t.Context(), a.CID, lumen.CheckOptions{Path: name, Repair: true, Publisher: publisher}))
			a.RequireIntactReplicas(name, lumen.ReplicaCount)
		}
	})
}

func TestTakedownKeepsTheParityOfOtherFiles(t *testing.T) {
	archivetest.RunWithoutRebuild(t, 7, archivetest.GroupSizes, func(_ *testing.T, a *archivetest.Archive) {
		a.TakeDown("a")
		a.RequireMargin(lumen.CheckOptions{Path: "c"}, 1)
		a.DeleteReplicas("c")
		a.TakeDown("b")
		time.Sleep(time.Minute)
		a.RequireMargin(lumen.CheckOptions{Path: "c"}, 0)
		a.RequireBlocked(a.NewClient(), "a", "b")
		a.RequireMargin(lumen.CheckOptions{Path: "c", Repair: true}, 1)
		a.RequireIntactReplicas("c", lumen.ReplicaCount)
	})
}

func TestMarginCountsMembersThatAnotherEditionsTakedownWithholds(t *testing.T) {
	archivetest.RunWithoutRebuild(t, 7, archivetest.GroupSizes, func(t *testing.T, a *archivetest.Archive) {
		client := a.NewClient()
		planTakedown := func(name string) *lumen.TakedownPlan {
			return must(client.PlanTakedown(t.Context(), lumen.CID{Key: chunk.Sum(a.Contents[name])}, ""))
		}
		must(0, client.TakeDown(t.Context(), planTakedown("a"), a.Moderator))
		a.RequireMargin(lumen.CheckOptions{Path: "c"}, 0)
		a.RequireMargin(lumen.CheckOptions{Path: "c", Repair: true, Publisher: a.Publisher}, 1)

		previewed := planTakedown("b")
		must(client.FindAffectedEntries(t.Context(), previewed))
		must(0, client.TakeDown(t.Context(), previewed, a.Moderator))
		a.RequireMargin(lumen.CheckOptions{Path: "c"}, 1)

		must(0, client.TakeDown(t.Context(), planTakedown("d"), a.Moderator))
		a.DeleteReplicas("c")
		a.RequireMargin(lumen.CheckOptions{Path: "c"}, -1)
	})
}

func TestDamagedReplicasOfABlockedChunkAreRewritten(t *testing.T) {
	runWithEachBlocklist(t, 5, 400_000, func(t *testing.T, a *archivetest.Archive) {
		for index, path := range a.ListReplicaPaths("a") {
			image := must(os.ReadFile(path))
			image[index*chunk.BlockSize] ^= 1
			must(0, os.WriteFile(path, image, 0o600))
		}
		must(a.NewClient().Check(t.Context(), a.CID, lumen.CheckOptions{Repair: true}))
		a.RequireIntactReplicas("a", lumen.ReplicaCount)
	})
}

func TestRepeatedTakedownReplacesTheParityThatAnInterruptedOneDidNot(t *testing.T) {
	archivetest.Run(t, 7, archivetest.GroupSizes, func(t *testing.T, a *archivetest.Archive) {
		client := a.NewClient()
		plan := must(client.PlanTakedown(t.Context(), a.CID, "a"))
		publishStatement(a, client, plan, takedown.Statement{Ranges: plan.GetRanges()})
		a.RequireMargin(lumen.CheckOptions{Path: "c"}, 0)
		for range 2 {
			plan = must(client.PlanTakedown(t.Context(), a.CID, "a"))
			if must(0, client.TakeDown(t.Context(), plan, a.Moderator)); plan.ParityError != "" {
				t.Error(plan.ParityError)
			}
			a.RequireMargin(lumen.CheckOptions{Path: "c"}, 1)
		}
	})
}
