package lumen

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"
)

func TestConcurrentStatementsKeepTheParityOfReadableFiles(t *testing.T) {
	for _, isUndo := range []bool{false, true} {
		t.Run(fmt.Sprint("isUndo=", isUndo), func(t *testing.T) {
			runEmulatedArchive(t, 7, groupSizes, func(t *testing.T, a *emulatedArchive) {
				first, second := a.addClient(), a.addClient()
				publishFirst, readablePath := first.TakeDown, "c"
				if isUndo {
					a.takeDown("a")
					publishFirst, readablePath = first.UndoTakedown, "a"
				}
				firstPlan, secondPlan := must(first.PlanTakedown(t.Context(), a.cid, "a")), must(second.PlanTakedown(t.Context(), a.cid, "b"))
				var commands sync.WaitGroup
				commands.Go(func() { must(0, publishFirst(t.Context(), firstPlan, a.moderator)) })
				must(0, second.TakeDown(t.Context(), secondPlan, a.moderator))
				commands.Wait()
				if parityErrors := firstPlan.ParityError + secondPlan.ParityError; parityErrors != "" {
					t.Error(parityErrors)
				}
				a.requireMargin(CheckOptions{Path: readablePath}, 1)
			})
		})
	}
}

func TestUndoDuringAnUploadGivesTheRestoredFileParity(t *testing.T) {
	// The entry is written 10 s after the content is saved, and the undo starts after undoDelay.
	const entryDelay = 10 * time.Second
	for _, undoDelay := range []time.Duration{0, entryDelay - 300*time.Millisecond, entryDelay + time.Second} {
		t.Run(fmt.Sprint("undoDelay=", undoDelay), func(t *testing.T) {
			runEmulatedArchive(t, 7, groupSizes, func(_ *testing.T, a *emulatedArchive) {
				undo := a.takeDown("a")
				a.takeDown("b")
				a.contents["added"] = a.MakeData(2 << 20)
				var undoing sync.WaitGroup
				edition := a.publishWithClient(newClient(a.Network, entryHookBackend{a.addClient().backend, func(writeEntry func() error) error {
					undoing.Go(func() {
						time.Sleep(undoDelay)
						undo()
					})
					time.Sleep(entryDelay)
					return writeEntry()
				}}, 0), PutOptions{})
				undoing.Wait()
				a.cid = edition
				a.requireMargin(CheckOptions{Path: "a"}, 1)
			})
		})
	}
}

func TestManyConcurrentTakedownsKeepTheParityOfAnotherFile(t *testing.T) {
	sizes := make(map[string]int)
	for _, name := range "abcdel" {
		sizes[string(name)] = 2 << 20
	}
	runEmulatedArchive(t, 7, sizes, func(_ *testing.T, a *emulatedArchive) {
		blockedNames := []string{"a", "b", "c", "d"}
		var commands sync.WaitGroup
		for _, name := range blockedNames {
			client := a.addClient()
			commands.Go(func() {
				must(0, client.TakeDown(a.t.Context(), must(client.PlanTakedown(a.t.Context(), a.cid, name)), a.moderator))
			})
		}
		commands.Wait()
		a.requireMargin(CheckOptions{Path: "l"}, 1)
		a.deleteReplicas("l")
		a.requireBlocked(a.addClient(), blockedNames...)
	})
}

// unrefreshedBackend fails each refresh of the takedowns.
type unrefreshedBackend struct{ backend }

func (unrefreshedBackend) RefreshTakedowns(context.Context) error { return ErrTimeout }

func TestTakedownWithoutARefreshReportsAParityError(t *testing.T) {
	runEmulatedArchive(t, 7, groupSizes, func(t *testing.T, a *emulatedArchive) {
		client := newClient(a.Network, unrefreshedBackend{a.addClient().backend}, 0)
		plan := must(client.PlanTakedown(t.Context(), a.cid, "a"))
		if err := client.TakeDown(t.Context(), plan, a.moderator); err != nil || plan.ParityError == "" {
			t.Errorf("error %v and ParityError %q, expected only the latter", err, plan.ParityError)
		}
	})
}
