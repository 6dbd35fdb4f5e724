package update_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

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
		faulty.beforeSave.Set(func(data []byte) error {
			if _, isRepeated := savedKeys.LoadOrStore(chunk.Sum(data), nil); isRepeated && !parity.HasListHeader(data) {
				t.Errorf("a chunk of %d bytes was saved again", len(data))
			}
			return nil
		})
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

// With one edition after the other, the takedown takes over 10 s.
func TestTakedownReplacesTheParityOfEditionsConcurrently(t *testing.T) {
	archivetest.RunWithoutRebuild(t, 6, archivetest.GroupSizes, func(t *testing.T, a *archivetest.Archive) {
		client, editions := a.NewClient(), []lumen.CID{a.CID}
		for index := range 16 {
			editions = append(editions, must(putOnto(a, client, map[string]string{fmt.Sprint("new", index): "content"}, lumen.PutOptions{})).CID)
		}
		plan := must(client.PlanTakedown(t.Context(), a.CID, "a"))
		must(client.FindAffectedEntries(t.Context(), plan))
		startTime := time.Now()
		must(0, client.TakeDown(t.Context(), plan, a.Moderator))
		if duration := time.Since(startTime); duration > 7*time.Second || plan.ParityError != "" {
			t.Fatalf("the takedown took %v with the ParityError %q, expected at most 7 s and none", duration, plan.ParityError)
		}
		for _, a.CID = range []lumen.CID{editions[1], editions[len(editions)-1]} {
			a.RequireMargin(lumen.CheckOptions{Path: "c"}, 1)
		}
	})
}
