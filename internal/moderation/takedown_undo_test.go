package moderation_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/takedown"
)

func TestUndoReplacesParityThatAnotherTakedownImpairs(t *testing.T) {
	archivetest.RunWithoutRebuild(t, 7, archivetest.GroupSizes, func(t *testing.T, a *archivetest.Archive) {
		a.Contents["added"] = a.MakeData(2 << 20)
		editions := []lumen.CID{a.CID, a.PublishContents()}
		a.TakeDown("a")
		a.TakeDown("b")
		client := a.NewClient()
		plan := must(client.PlanTakedown(t.Context(), a.CID, "a"))
		if err := client.UndoTakedown(t.Context(), plan, a.Moderator); err != nil || plan.ParityError != "" {
			t.Errorf("error %v and ParityError %q, expected none", err, plan.ParityError)
		}
		for _, a.CID = range editions {
			a.RequireMargin(lumen.CheckOptions{Path: "a"}, 1)
		}
		a.DeleteReplicas("a")
		a.RequireBlocked(a.NewClient(), "b")
	})
}

// revokeFirstOfTwoModerators takes down "a" and "b" with a key each, and returns the client that has announced the revocation.
func revokeFirstOfTwoModerators(a *archivetest.Archive) *archivetest.Client {
	a.TakeDown("a")
	revoking := *a.Network
	must(0, revoking.Revoke(a.Root, a.Moderator.Public()))
	a.Moderator = must(lumen.IssueModerator(a.Network, a.Root, "second"))
	a.TakeDown("b")
	client := a.NewClient()
	must(0, client.PublishRevocations(a.T.Context(), &revoking))
	return client
}

func TestParityIsReplacedDirectlyAfterAModeratorsRevocation(t *testing.T) {
	archivetest.RunWithoutRebuild(t, 7, archivetest.GroupSizes, func(t *testing.T, a *archivetest.Archive) {
		must(0, a.NewClient().ReplaceParityAfterRevocation(t.Context(), nil))
		client := revokeFirstOfTwoModerators(a)
		if err := client.ReplaceParityAfterRevocation(t.Context(), nil); !errors.Is(err, lumen.ErrRefused) {
			t.Errorf("without a key, the error is %v, expected %v", err, lumen.ErrRefused)
		}
		must(0, client.ReplaceParityAfterRevocation(t.Context(), a.Publisher))
		a.RequireMargin(lumen.CheckOptions{Path: "a"}, 1)
		a.DeleteReplicas("a")
		a.RequireBlocked(a.NewClient(), "b")
	})
}

func TestRepairReplacesParityAfterARevocationVoidsOneOfTwoTakedowns(t *testing.T) {
	var violation error
	t.Cleanup(func() { knownbug.ExpectFailure(t, "F344", violation) })
	archivetest.Run(t, 7, archivetest.GroupSizes, func(t *testing.T, a *archivetest.Archive) {
		revokeFirstOfTwoModerators(a)
		time.Sleep(time.Minute)
		if margin := must(a.NewClient().Check(t.Context(), a.CID, lumen.CheckOptions{Path: "a"})).MinMargin; margin < 1 {
			violation = fmt.Errorf("MinMargin is %d before the repair, expected 1", margin)
		}
		must(a.NewClient().Check(t.Context(), a.CID, lumen.CheckOptions{Repair: true, Publisher: a.Publisher}))
		a.RequireMargin(lumen.CheckOptions{Path: "a"}, 1)
	})
}

func TestRepairAddsTheParityThatWasOmittedDuringATakedown(t *testing.T) {
	archivetest.RunWithoutRebuild(t, 7, map[string]int{"small": 10}, func(t *testing.T, a *archivetest.Archive) {
		publishWithoutParity(a)
		undo, repair := a.TakeDown("a"), lumen.CheckOptions{Repair: true, Publisher: a.Publisher}
		must(a.NewClient().Check(t.Context(), a.CID, repair))
		a.RequireMargin(lumen.CheckOptions{Path: "c"}, 1)
		undo()
		time.Sleep(time.Minute)
		a.RequireMargin(repair, 1)
		requireNoAddedParity(a)
		a.DeleteReplicas("a")
		a.RequireBlocked(a.NewClient())
	})
}

func TestRepairAddsParityForThePackOfATakenDownFile(t *testing.T) {
	archivetest.Run(t, 7, map[string]int{"small1": 50_000, "small2": 50_000, "small3": 50_000}, func(t *testing.T, a *archivetest.Archive) {
		publishWithoutParity(a)
		undo, repair := a.TakeDown("small2"), lumen.CheckOptions{Repair: true, Publisher: a.Publisher}
		must(a.NewClient().Check(t.Context(), a.CID, repair))
		a.RequireMargin(lumen.CheckOptions{Path: "small1"}, 1)
		requireNoAddedParity(a)
		a.RequireBlocked(a.NewClient(), "small2")
		undo()
		time.Sleep(time.Minute)
		a.RequireMargin(repair, 1)
	})
}

// publishWithoutParity adds enough files to afford parity while one is taken down, and updates a.cid.
func publishWithoutParity(a *archivetest.Archive) {
	for _, name := range "abcdef" {
		a.Contents[string(name)] = a.MakeData(2 << 20)
	}
	a.CID = a.PublishWithClient(a.NewClient(), lumen.PutOptions{OmitParity: true})
}

func requireNoAddedParity(a *archivetest.Archive) {
	a.T.Helper()
	result := must(a.NewClient().Check(a.T.Context(), a.CID, lumen.CheckOptions{Repair: true, Publisher: a.Publisher}))
	if result.AddedParitySize > 0 || result.ParityErr != nil {
		a.T.Errorf("AddedParitySize is %d and ParityErr %v, expected 0 and nil", result.AddedParitySize, result.ParityErr)
	}
}

func TestRepairAddsNoParityForUnaffordableChunks(t *testing.T) {
	archivetest.Run(t, 7, map[string]int{"a": 3 << 20, "b": 3 << 20, "small": 50_000}, func(_ *testing.T, a *archivetest.Archive) {
		a.RequireMargin(lumen.CheckOptions{Path: "a"}, 0)
		requireNoAddedParity(a)
	})
}

func TestRepeatedUndoReplacesTheParityThatAnInterruptedOneDidNot(t *testing.T) {
	archivetest.Run(t, 7, archivetest.GroupSizes, func(t *testing.T, a *archivetest.Archive) {
		a.TakeDown("a")
		a.TakeDown("b")
		client := a.NewClient()
		plan := must(client.PlanTakedown(t.Context(), a.CID, "a"))
		publishStatement(a, client, plan, takedown.Statement{Cancels: plan.GetActive()})
		a.RequireMargin(lumen.CheckOptions{Path: "a"}, 0)
		plan = must(client.PlanTakedown(t.Context(), a.CID, "a"))
		if err := client.UndoTakedown(t.Context(), plan, a.Moderator); !errors.Is(err, lumen.ErrNotFound) || plan.ParityError != "" {
			t.Errorf("error %v and ParityError %q, expected only %v", err, plan.ParityError, lumen.ErrNotFound)
		}
		a.RequireMargin(lumen.CheckOptions{Path: "a"}, 1)
	})
}
