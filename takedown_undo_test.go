package lumen

import (
	"fmt"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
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

func TestRepairReplacesParityAfterARevocationVoidsOneOfTwoTakedowns(t *testing.T) {
	var violation error
	t.Cleanup(func() { knownbug.ExpectFailure(t, "F344", violation) })
	runEmulatedArchive(t, 7, groupSizes, func(t *testing.T, a *emulatedArchive) {
		a.takeDown("a")
		revoking := *a.Network
		must(0, revoking.Revoke(a.Root, a.moderator.Public()))
		a.moderator = must(IssueModerator(a.Network, a.Root, "second"))
		a.takeDown("b")
		must(0, a.AddClient(nodetest.Options{}).PublishRevocations(t.Context(), revoking.Revocations))
		time.Sleep(time.Minute)
		if margin := must(a.addClient().Check(t.Context(), a.cid, CheckOptions{Path: "a"})).MinMargin; margin < 1 {
			violation = fmt.Errorf("MinMargin is %d before the repair, expected 1", margin)
		}
		must(a.addClient().Check(t.Context(), a.cid, CheckOptions{Repair: true, Publisher: a.Publisher}))
		a.requireMargin(CheckOptions{Path: "a"}, 1)
	})
}
