package lumen

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
)

// slowBackend takes 8 s for each fetch of over 1 MiB, one after another.
type slowBackend struct {
	backend
	turn chan struct{}
}

func (b slowBackend) StartFetch(ctx context.Context, request download.Request) <-chan download.Result {
	if start, end := request.GetRange(request.Size); end-start <= 1<<20 {
		return b.backend.StartFetch(ctx, request)
	}
	results := make(chan download.Result, 1)
	go func() {
		b.turn <- struct{}{}
		time.Sleep(8 * time.Second)
		<-b.turn
		results <- <-b.backend.StartFetch(ctx, request)
	}()
	return results
}

func TestSlowTakedownWaitsOnlyForALostChunk(t *testing.T) {
	for _, isLost := range []bool{true, false} {
		t.Run(fmt.Sprint("isLost=", isLost), func(t *testing.T) {
			runEmulatedArchive(t, 7, groupSizes, func(t *testing.T, a *emulatedArchive) {
				if isLost {
					a.deleteReplicas("e")
				}
				observer := a.addClient()
				moderator := newClient(a.Network, slowBackend{backend: a.addClient().backend, turn: make(chan struct{}, 1)}, 0)
				plan := must(moderator.PlanTakedown(t.Context(), a.cid, "a"))
				results := make(chan error)
				go func() { results <- moderator.TakeDown(t.Context(), plan, a.moderator) }()
				time.Sleep(2 * parityLeadTime)
				if isInForce := must(a.addClient().PlanTakedown(t.Context(), a.cid, "a")).IsInForce; isInForce == isLost {
					t.Errorf("isLost %t: the takedown is in force after %v: %t", isLost, 2*parityLeadTime, isInForce)
				}
				must(0, <-results)
				time.Sleep(time.Minute)
				if data, err := fs.ReadFile(observer.FS(t.Context(), a.cid), "e"); !bytes.Equal(data, a.contents["e"]) {
					t.Errorf("isLost %t: the read of another file failed: %v", isLost, err)
				}
			})
		})
	}
}

func TestEditionPublishedAfterATakedownSurvivesALostChunk(t *testing.T) {
	runEmulatedArchive(t, 7, groupSizes, func(_ *testing.T, a *emulatedArchive) {
		a.takeDown("a")
		a.contents["added"] = a.MakeData(2 << 20)
		a.cid = a.publishContents()
		a.requireMargin(CheckOptions{Path: "added"}, 1)
		a.deleteReplicas("added")
		a.requireBlocked(a.addClient(), "a")
	})
}

func TestEditionPublishedAfterAPreviewSurvivesALostChunk(t *testing.T) {
	runEmulatedArchive(t, 7, groupSizes, func(t *testing.T, a *emulatedArchive) {
		client := a.addClient()
		plan := must(client.PlanTakedown(t.Context(), a.cid, "a"))
		must(client.FindAffectedEntries(t.Context(), plan))
		a.contents["added"] = a.MakeData(2 << 20)
		a.cid = a.publishContents()
		must(0, client.TakeDown(t.Context(), plan, a.moderator))
		if plan.ParityError != "" {
			t.Errorf("ParityError is %q, expected none", plan.ParityError)
		}
		a.deleteReplicas("added")
		a.requireBlocked(a.addClient(), "a")
	})
}
