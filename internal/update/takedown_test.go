package update_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/parity"
)

func TestTakedownEncodesAGroupOnceForAllEditions(t *testing.T) {
	archivetest.RunWithoutRebuild(t, 6, archivetest.GroupSizes, func(t *testing.T, a *archivetest.Archive) {
		client, faulty := newFaultyClient(a)
		editions := []lumen.CID{a.CID}
		for index := range 2 {
			editions = append(editions, must(putOnto(a, client, map[string]string{fmt.Sprint("new", index): "content"}, lumen.PutOptions{})).CID)
		}
		var savedKeys sync.Map
		faulty.beforeSave = func(data []byte) error {
			if _, isRepeated := savedKeys.LoadOrStore(chunk.Sum(data), nil); isRepeated && !parity.HasListHeader(data) {
				t.Errorf("a chunk of %d bytes was saved again", len(data))
			}
			return nil
		}
		plan := must(client.PlanTakedown(t.Context(), a.CID, "a"))
		must(client.FindAffectedEntries(t.Context(), plan))
		must(0, client.TakeDown(t.Context(), plan, must(lumen.IssueModerator(a.Network, a.Root, "moderator"))))
		if plan.ParityError != "" {
			t.Fatal(plan.ParityError)
		}
		for _, a.CID = range editions {
			a.RequireMargin(lumen.CheckOptions{Path: "b"}, 1)
		}
	})
}
