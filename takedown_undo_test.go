package lumen

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/takedown"
)

func TestUndoReplacesParityThatAnotherTakedownImpairs(t *testing.T) {
	runEmulatedArchive(t, 7, groupSizes, func(t *testing.T, a *emulatedArchive) {
		a.contents["added"] = a.MakeData(2 << 20)
		editions := []CID{a.cid, a.publishContents()}
		a.takeDown("a")
		a.takeDown("b")
		client := a.addClient()
		plan := must(client.PlanTakedown(t.Context(), a.cid, "a"))
		if err := client.UndoTakedown(t.Context(), plan, a.moderator); err != nil || plan.ParityError != "" {
			t.Errorf("error %v and ParityError %q, expected none", err, plan.ParityError)
		}
		for _, a.cid = range editions {
			a.requireMargin(CheckOptions{Path: "a"}, 1)
		}
		a.deleteReplicas("a")
		a.requireBlocked(a.addClient(), "b")
	})
}

// revokeFirstOfTwoModerators takes down "a" and "b" with a key each, and returns the client that has announced the revocation.
func (a *emulatedArchive) revokeFirstOfTwoModerators() *Client {
	a.takeDown("a")
	revoking := *a.Network
	must(0, revoking.Revoke(a.Root, a.moderator.Public()))
	a.moderator = must(IssueModerator(a.Network, a.Root, "second"))
	a.takeDown("b")
	client := a.addClient()
	must(0, client.PublishRevocations(a.t.Context(), &revoking))
	return client
}

func TestParityIsReplacedDirectlyAfterAModeratorsRevocation(t *testing.T) {
	runEmulatedArchive(t, 7, groupSizes, func(t *testing.T, a *emulatedArchive) {
		must(0, a.addClient().ReplaceParityAfterRevocation(t.Context(), nil))
		client := a.revokeFirstOfTwoModerators()
		if err := client.ReplaceParityAfterRevocation(t.Context(), nil); !errors.Is(err, ErrRefused) {
			t.Errorf("without a key, the error is %v, expected %v", err, ErrRefused)
		}
		must(0, client.ReplaceParityAfterRevocation(t.Context(), a.Publisher))
		a.requireMargin(CheckOptions{Path: "a"}, 1)
		a.deleteReplicas("a")
		a.requireBlocked(a.addClient(), "b")
	})
}

func TestRepairReplacesParityAfterARevocationVoidsOneOfTwoTakedowns(t *testing.T) {
	var violation error
	t.Cleanup(func() { knownbug.ExpectFailure(t, "F344", violation) })
	runEmulatedArchive(t, 7, groupSizes, func(t *testing.T, a *emulatedArchive) {
		a.revokeFirstOfTwoModerators()
		time.Sleep(time.Minute)
		if margin := must(a.addClient().Check(t.Context(), a.cid, CheckOptions{Path: "a"})).MinMargin; margin < 1 {
			violation = fmt.Errorf("MinMargin is %d before the repair, expected 1", margin)
		}
		must(a.addClient().Check(t.Context(), a.cid, CheckOptions{Repair: true, Publisher: a.Publisher}))
		a.requireMargin(CheckOptions{Path: "a"}, 1)
	})
}

func TestRepairAddsTheParityThatWasOmittedDuringATakedown(t *testing.T) {
	runEmulatedArchive(t, 7, map[string]int{"small": 10}, func(t *testing.T, a *emulatedArchive) {
		a.publishWithoutParity()
		undo, repair := a.takeDown("a"), CheckOptions{Repair: true, Publisher: a.Publisher}
		must(a.addClient().Check(t.Context(), a.cid, repair))
		a.requireMargin(CheckOptions{Path: "c"}, 1)
		undo()
		time.Sleep(time.Minute)
		a.requireMargin(repair, 1)
		a.requireNoAddedParity()
		a.deleteReplicas("a")
		a.requireBlocked(a.addClient())
	})
}

func TestRepairAddsParityForThePackOfATakenDownFile(t *testing.T) {
	runEmulatedArchive(t, 7, map[string]int{"small1": 50_000, "small2": 50_000, "small3": 50_000}, func(t *testing.T, a *emulatedArchive) {
		a.publishWithoutParity()
		undo, repair := a.takeDown("small2"), CheckOptions{Repair: true, Publisher: a.Publisher}
		must(a.addClient().Check(t.Context(), a.cid, repair))
		a.requireMargin(CheckOptions{Path: "small1"}, 1)
		a.requireNoAddedParity()
		a.requireBlocked(a.addClient(), "small2")
		undo()
		time.Sleep(time.Minute)
		a.requireMargin(repair, 1)
	})
}

// publishWithoutParity adds enough files to afford parity while one is taken down, and updates a.cid.
func (a *emulatedArchive) publishWithoutParity() {
	for _, name := range "abcdef" {
		a.contents[string(name)] = a.MakeData(2 << 20)
	}
	a.cid = a.publishWithClient(a.addClient(), PutOptions{OmitParity: true})
}

func (a *emulatedArchive) requireNoAddedParity() {
	a.t.Helper()
	result := must(a.addClient().Check(a.t.Context(), a.cid, CheckOptions{Repair: true, Publisher: a.Publisher}))
	if result.AddedParitySize > 0 || result.ParityErr != nil {
		a.t.Errorf("AddedParitySize is %d and ParityErr %v, expected 0 and nil", result.AddedParitySize, result.ParityErr)
	}
}

func TestRepairAddsNoParityForUnaffordableChunks(t *testing.T) {
	runEmulatedArchive(t, 7, map[string]int{"a": 3 << 20, "b": 3 << 20, "small": 50_000}, func(_ *testing.T, a *emulatedArchive) {
		a.requireMargin(CheckOptions{Path: "a"}, 0)
		a.requireNoAddedParity()
	})
}

func TestRepeatedUndoReplacesTheParityThatAnInterruptedOneDidNot(t *testing.T) {
	runEmulatedArchive(t, 7, groupSizes, func(t *testing.T, a *emulatedArchive) {
		a.takeDown("a")
		a.takeDown("b")
		client := a.addClient()
		plan := must(client.PlanTakedown(t.Context(), a.cid, "a"))
		must(0, client.publishStatement(t.Context(), plan, takedown.Statement{Cancels: plan.active}, a.moderator))
		a.requireMargin(CheckOptions{Path: "a"}, 0)
		plan = must(client.PlanTakedown(t.Context(), a.cid, "a"))
		if err := client.UndoTakedown(t.Context(), plan, a.moderator); !errors.Is(err, ErrNotFound) || plan.ParityError != "" {
			t.Errorf("error %v and ParityError %q, expected only %v", err, plan.ParityError, ErrNotFound)
		}
		a.requireMargin(CheckOptions{Path: "a"}, 1)
	})
}
