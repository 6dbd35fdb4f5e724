package moderation_test

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/moderation"
)

// slowBackend takes 8 s for each fetch of over 1 MiB, one after another.
type slowBackend struct {
	backend.Backend
	turn chan struct{}
}

func (b slowBackend) StartFetch(ctx context.Context, request download.Request) <-chan download.Result {
	if start, end := request.GetRange(request.Size); end-start <= 1<<20 {
		return b.Backend.StartFetch(ctx, request)
	}
	results := make(chan download.Result, 1)
	go func() {
		b.turn <- struct{}{}
		time.Sleep(8 * time.Second)
		<-b.turn
		results <- <-b.Backend.StartFetch(ctx, request)
	}()
	return results
}

func TestSlowTakedownWaitsOnlyForALostChunk(t *testing.T) {
	for _, isLost := range []bool{true, false} {
		t.Run(fmt.Sprint("isLost=", isLost), func(t *testing.T) {
			archivetest.RunWithoutRebuild(t, 7, archivetest.GroupSizes, func(t *testing.T, a *archivetest.Archive) {
				if isLost {
					a.DeleteReplicas("e")
				}
				observer := a.NewClient()
				moderator := archivetest.NewClient(a.Network, slowBackend{Backend: a.NewClient().Backend, turn: make(chan struct{}, 1)}, 0)
				plan := must(moderator.PlanTakedown(t.Context(), a.CID, "a"))
				results := make(chan error)
				go func() { results <- moderator.TakeDown(t.Context(), plan, a.Moderator) }()
				time.Sleep(2 * moderation.ParityLeadTime)
				if isInForce := must(a.NewClient().PlanTakedown(t.Context(), a.CID, "a")).IsInForce; isInForce == isLost {
					t.Errorf("isLost %t: the takedown is in force after %v: %t", isLost, 2*moderation.ParityLeadTime, isInForce)
				}
				must(0, <-results)
				time.Sleep(time.Minute)
				if data, err := fs.ReadFile(observer.FS(t.Context(), a.CID), "e"); !bytes.Equal(data, a.Contents["e"]) {
					t.Errorf("isLost %t: the read of another file failed: %v", isLost, err)
				}
			})
		})
	}
}

func TestEditionPublishedAfterATakedownSurvivesALostChunk(t *testing.T) {
	archivetest.RunWithoutRebuild(t, 7, archivetest.GroupSizes, func(_ *testing.T, a *archivetest.Archive) {
		a.TakeDown("a")
		a.Contents["added"] = a.MakeData(2 << 20)
		a.CID = a.PublishContents()
		a.RequireMargin(lumen.CheckOptions{Path: "added"}, 1)
		a.DeleteReplicas("added")
		a.RequireBlocked(a.NewClient(), "a")
	})
}

func TestEditionPublishedAfterAPreviewSurvivesALostChunk(t *testing.T) {
	archivetest.RunWithoutRebuild(t, 7, archivetest.GroupSizes, func(t *testing.T, a *archivetest.Archive) {
		client := a.NewClient()
		plan := must(client.PlanTakedown(t.Context(), a.CID, "a"))
		must(client.FindAffectedEntries(t.Context(), plan))
		a.Contents["added"] = a.MakeData(2 << 20)
		a.CID = a.PublishContents()
		must(0, client.TakeDown(t.Context(), plan, a.Moderator))
		if plan.ParityError != "" {
			t.Errorf("ParityError is %q, expected none", plan.ParityError)
		}
		a.DeleteReplicas("added")
		a.RequireBlocked(a.NewClient(), "a")
	})
}
