package moderation_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

func TestConcurrentStatementsKeepTheParityOfReadableFiles(t *testing.T) {
	for _, isUndo := range []bool{false, true} {
		t.Run(fmt.Sprint("isUndo=", isUndo), func(t *testing.T) {
			archivetest.Run(t, 7, archivetest.GroupSizes, func(t *testing.T, a *archivetest.Archive) {
				first, second := a.NewClient(), a.NewClient()
				publishFirst, readablePath := first.TakeDown, "c"
				if isUndo {
					a.TakeDown("a")
					publishFirst, readablePath = first.UndoTakedown, "a"
				}
				firstPlan, secondPlan := must(first.PlanTakedown(t.Context(), a.CID, "a")), must(second.PlanTakedown(t.Context(), a.CID, "b"))
				var commands sync.WaitGroup
				commands.Go(func() { must(0, publishFirst(t.Context(), firstPlan, a.Moderator)) })
				must(0, second.TakeDown(t.Context(), secondPlan, a.Moderator))
				commands.Wait()
				if parityErrors := firstPlan.ParityError + secondPlan.ParityError; parityErrors != "" {
					t.Error(parityErrors)
				}
				a.RequireMargin(lumen.CheckOptions{Path: readablePath}, 1)
			})
		})
	}
}

func TestUndoDuringAnUploadGivesTheRestoredFileParity(t *testing.T) {
	// The entry is written 10 s after the content is saved, and the undo starts after undoDelay.
	const entryDelay = 10 * time.Second
	for _, undoDelay := range []time.Duration{0, entryDelay - 300*time.Millisecond, entryDelay + time.Second} {
		t.Run(fmt.Sprint("undoDelay=", undoDelay), func(t *testing.T) {
			archivetest.Run(t, 7, archivetest.GroupSizes, func(_ *testing.T, a *archivetest.Archive) {
				undo := a.TakeDown("a")
				a.TakeDown("b")
				a.Contents["added"] = a.MakeData(2 << 20)
				var undoing sync.WaitGroup
				edition := a.PublishWithClient(archivetest.NewClient(a.Network, entryHookBackend{a.NewClient().Backend, func(writeEntry func() error) error {
					undoing.Go(func() {
						time.Sleep(undoDelay)
						undo()
					})
					time.Sleep(entryDelay)
					return writeEntry()
				}}, 0), lumen.PutOptions{})
				undoing.Wait()
				a.CID = edition
				a.RequireMargin(lumen.CheckOptions{Path: "a"}, 1)
			})
		})
	}
}

func TestManyConcurrentTakedownsKeepTheParityOfAnotherFile(t *testing.T) {
	sizes := make(map[string]int)
	for _, name := range "abcdel" {
		sizes[string(name)] = 2 << 20
	}
	archivetest.RunWithoutRebuild(t, 7, sizes, func(_ *testing.T, a *archivetest.Archive) {
		blockedNames := []string{"a", "b", "c", "d"}
		var commands sync.WaitGroup
		for _, name := range blockedNames {
			client := a.NewClient()
			commands.Go(func() {
				must(0, client.TakeDown(a.T.Context(), must(client.PlanTakedown(a.T.Context(), a.CID, name)), a.Moderator))
			})
		}
		commands.Wait()
		a.RequireMargin(lumen.CheckOptions{Path: "l"}, 1)
		a.DeleteReplicas("l")
		a.RequireBlocked(a.NewClient(), blockedNames...)
	})
}

// unrefreshedBackend fails each refresh of the takedowns.
type unrefreshedBackend struct{ backend.Backend }

func (unrefreshedBackend) RefreshTakedowns(context.Context) error { return lumen.ErrTimeout }

func TestTakedownWithoutARefreshReportsAParityError(t *testing.T) {
	archivetest.Run(t, 7, archivetest.GroupSizes, func(t *testing.T, a *archivetest.Archive) {
		client := archivetest.NewClient(a.Network, unrefreshedBackend{a.NewClient().Backend}, 0)
		plan := must(client.PlanTakedown(t.Context(), a.CID, "a"))
		if err := client.TakeDown(t.Context(), plan, a.Moderator); err != nil || plan.ParityError == "" {
			t.Errorf("error %v and ParityError %q, expected only the latter", err, plan.ParityError)
		}
	})
}

func TestTakedownEndsARunningDownloadBeforeItsTimeout(t *testing.T) {
	archivetest.Run(t, 7, map[string]int{"a": 6 << 20}, func(t *testing.T, a *archivetest.Archive) {
		reader := a.AddClient(nodetest.Options{Link: netem.NewLink(2e6, 2e6, 40*time.Millisecond, 0)})
		client, results := archivetest.NewClient(a.Network, reader.Node, 5*time.Minute), make(chan error, 1)
		go func() {
			_, err := client.GetPath(t.Context(), a.CID, filepath.Join(t.TempDir(), "output"), lumen.GetOptions{})
			results <- err
		}()
		time.Sleep(5 * time.Second)
		a.TakeDown("a")
		startTime := time.Now()
		if err := <-results; !errors.Is(err, lumen.ErrBlocked) || time.Since(startTime) > time.Minute {
			t.Errorf("error %v after %v, expected ErrBlocked within a minute of the takedown", err, time.Since(startTime))
		}
	})
}
