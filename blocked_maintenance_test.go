package lumen

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// groupSizes gives one parity group with one parity chunk. Each file is a chunk of its own.
var groupSizes = map[string]int{"a": 2 << 20, "b": 2 << 20, "c": 2 << 20, "d": 2 << 20, "e": 2 << 20}

func (a *emulatedArchive) revokePublisher() {
	revoking := *a.Network
	must(0, revoking.Revoke(a.Root, a.Publisher.Public()))
	must(0, a.addClient().PublishRevocations(a.t.Context(), &revoking))
	time.Sleep(time.Minute)
}

func (a *emulatedArchive) listReplicaPaths(name string) (paths []string) {
	for _, member := range a.Nodes {
		fileName := fmt.Sprintf("%s-%d", chunk.Sum(a.contents[name]), len(a.contents[name]))
		paths = append(paths, must(filepath.Glob(filepath.Join(member.Options.Config.DataDirectory, "chunks", fileName)))...)
	}
	return paths
}

func (a *emulatedArchive) deleteReplicas(name string) {
	for _, path := range a.listReplicaPaths(name) {
		must(0, os.Remove(path))
	}
	time.Sleep(30 * time.Second) // The stores close their descriptors.
}

func (a *emulatedArchive) requireIntactReplicas(name string, expectedCount int) {
	a.t.Helper()
	count := 0
	for _, path := range a.listReplicaPaths(name) {
		if bytes.HasPrefix(must(os.ReadFile(path)), a.contents[name]) {
			count++
		}
	}
	if count < expectedCount {
		a.t.Fatalf("%s has %d intact replicas, expected %d", name, count, expectedCount)
	}
}

func (a *emulatedArchive) requireMargin(options CheckOptions, expected int) {
	a.t.Helper()
	if result := must(a.addClient().Check(a.t.Context(), a.cid, options)); result.MinMargin != expected {
		a.t.Fatalf("check of %s: %+v, expected the margin %d", options.Path, result, expected)
	}
}

func (a *emulatedArchive) denyOnSigners(name string) {
	key := chunk.Sum(a.contents[name])
	for _, member := range a.signers[key] {
		member.SetDenylist(func() takedown.Ranges { return takedown.Ranges{takedown.NewRange(key, 0, chunk.MaxSize)} })
	}
}

// runWithEachBlocklist runs test after the holders have begun to withhold the file "a".
func runWithEachBlocklist(t *testing.T, nodeCount, size int, test func(*testing.T, *emulatedArchive)) {
	for name, block := range map[string]func(*emulatedArchive){
		"takedown": func(a *emulatedArchive) { a.takeDown("a") },
		"denylist": func(a *emulatedArchive) { a.denyOnSigners("a") },
	} {
		t.Run(name, func(t *testing.T) {
			runEmulatedArchive(t, nodeCount, map[string]int{"a": size}, func(t *testing.T, a *emulatedArchive) {
				block(a)
				time.Sleep(time.Minute)
				test(t, a)
			})
		})
	}
}

func TestBlockedChunkOfARevokedPublisherIsDrainedAndRepaired(t *testing.T) {
	runWithEachBlocklist(t, 8, 50_000, func(t *testing.T, a *emulatedArchive) {
		a.revokePublisher()
		signers := a.signers[chunk.Sum(a.contents["a"])]
		must(0, signers[0].Close())
		must(a.addClient().Check(t.Context(), a.cid, CheckOptions{Repair: true}))
		a.requireIntactReplicas("a", ReplicaCount+1)
		if err := signers[1].Drain(t.Context(), 0); err != nil {
			t.Error(err)
		}
	})
}

func TestChunkOfARevokedPublisherIsRestoredFromParity(t *testing.T) {
	runEmulatedArchive(t, 7, groupSizes, func(t *testing.T, a *emulatedArchive) {
		a.revokePublisher()
		for name, publisher := range map[string]*Publisher{"a": nil, "b": a.moderator, "c": a.Publisher} {
			a.deleteReplicas(name)
			must(a.addClient().Check(t.Context(), a.cid, CheckOptions{Path: name, Repair: true, Publisher: publisher}))
			a.requireIntactReplicas(name, ReplicaCount)
		}
	})
}

func TestTakedownKeepsTheParityOfOtherFiles(t *testing.T) {
	runEmulatedArchive(t, 7, groupSizes, func(_ *testing.T, a *emulatedArchive) {
		a.takeDown("a")
		a.requireMargin(CheckOptions{Path: "c"}, 1)
		a.deleteReplicas("c")
		a.takeDown("b")
		time.Sleep(time.Minute)
		a.requireMargin(CheckOptions{Path: "c"}, 0)
		a.requireBlocked(a.addClient(), "a", "b")
		a.requireMargin(CheckOptions{Path: "c", Repair: true}, 1)
		a.requireIntactReplicas("c", ReplicaCount)
	})
}

func TestMarginCountsMembersThatAnotherEditionsTakedownWithholds(t *testing.T) {
	runEmulatedArchive(t, 7, groupSizes, func(t *testing.T, a *emulatedArchive) {
		client := a.addClient()
		planTakedown := func(name string) *TakedownPlan {
			return must(client.PlanTakedown(t.Context(), CID{Key: chunk.Sum(a.contents[name])}, ""))
		}
		must(0, client.TakeDown(t.Context(), planTakedown("a"), a.moderator))
		a.requireMargin(CheckOptions{Path: "c"}, 0)
		a.requireMargin(CheckOptions{Path: "c", Repair: true, Publisher: a.Publisher}, 1)

		previewed := planTakedown("b")
		must(client.FindAffectedEntries(t.Context(), previewed))
		must(0, client.TakeDown(t.Context(), previewed, a.moderator))
		a.requireMargin(CheckOptions{Path: "c"}, 1)

		must(0, client.TakeDown(t.Context(), planTakedown("d"), a.moderator))
		a.deleteReplicas("c")
		a.requireMargin(CheckOptions{Path: "c"}, -1)
	})
}

func TestDamagedReplicasOfABlockedChunkAreRewritten(t *testing.T) {
	runWithEachBlocklist(t, 5, 400_000, func(t *testing.T, a *emulatedArchive) {
		for index, path := range a.listReplicaPaths("a") {
			image := must(os.ReadFile(path))
			image[index*chunk.BlockSize] ^= 1
			must(0, os.WriteFile(path, image, 0o600))
		}
		must(a.addClient().Check(t.Context(), a.cid, CheckOptions{Repair: true}))
		a.requireIntactReplicas("a", ReplicaCount)
	})
}

func TestRepeatedTakedownReplacesTheParityThatAnInterruptedOneDidNot(t *testing.T) {
	runEmulatedArchive(t, 7, groupSizes, func(t *testing.T, a *emulatedArchive) {
		client := a.addClient()
		plan := must(client.PlanTakedown(t.Context(), a.cid, "a"))
		must(0, client.publishStatement(t.Context(), plan, takedown.Statement{Ranges: plan.ranges}, a.moderator))
		a.requireMargin(CheckOptions{Path: "c"}, 0)
		for range 2 {
			plan = must(client.PlanTakedown(t.Context(), a.cid, "a"))
			if must(0, client.TakeDown(t.Context(), plan, a.moderator)); plan.ParityError != "" {
				t.Error(plan.ParityError)
			}
			a.requireMargin(CheckOptions{Path: "c"}, 1)
		}
	})
}
