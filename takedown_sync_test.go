package lumen

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/takedown"
)

var slowLink = netem.NewLink(256e3, 256e3, 40*time.Millisecond, 0)

// planPaddedTakedown returns the plan for path, with rangeCount further ranges.
func (a *emulatedArchive) planPaddedTakedown(client *Client, path string, rangeCount int) *TakedownPlan {
	plan := must(client.PlanTakedown(a.t.Context(), a.cid, path))
	for index := range rangeCount {
		plan.ranges = append(plan.ranges, takedown.NewRange(chunk.Sum(fmt.Append(nil, index)), 0, 1))
	}
	plan.ranges = takedown.NewRanges(plan.ranges)
	return plan
}

// takeDownWithPadding publishes statementCount takedowns of path, each with rangeCount further ranges.
func (a *emulatedArchive) takeDownWithPadding(path string, statementCount, rangeCount int) {
	client := a.addClient()
	plan := a.planPaddedTakedown(client, path, rangeCount)
	for range statementCount {
		must(0, client.TakeDown(a.t.Context(), plan, a.moderator))
	}
}

func TestReaderOnASlowLinkReadsNothingBeforeItHasTheTakedowns(t *testing.T) {
	for name, statementCount := range map[string]int{"one statement": 1, "many statements": 12} {
		t.Run(name, func(t *testing.T) {
			runEmulatedArchive(t, 5, map[string]int{"a": 10, "b": 10}, func(t *testing.T, a *emulatedArchive) {
				addSlowClient := func() *Client { return newClient(a.Network, a.AddClient(nodetest.Options{Link: slowLink}).Node, 0) }
				running := addSlowClient()
				a.requireBlocked(running)
				a.takeDownWithPadding("a", statementCount, 120_000/statementCount)
				time.Sleep(time.Minute)
				for _, client := range []*Client{running, addSlowClient()} {
					a.requireBlocked(client, "a")
				}
			})
		})
	}
}

func TestOnePeerWithUndeliveredTakedownsStopsNoReader(t *testing.T) {
	runEmulatedArchive(t, 6, map[string]int{"a": 10}, func(t *testing.T, a *emulatedArchive) {
		a.takeDownWithPadding("a", 1, 120_000)
		time.Sleep(time.Minute)
		// Only this bootstrap peer keeps the takedown, because it misses the moderator's revocation.
		claimant, revoking, announcer := a.Nodes[0], *a.Network, a.AddClient(nodetest.Options{})
		var others []netip.Addr
		for _, member := range append(slices.Clone(a.Nodes[1:]), announcer) {
			others = append(others, member.Host.GetPublicAddress())
		}
		claimant.Host.SetPartition(netem.Partition{Inbound: true, Outbound: true, Contains: func(peer netip.Addr) bool {
			return slices.Contains(others, peer)
		}})
		must(0, claimant.Host.SetLink(netem.NewLink(64e3, 64e3, time.Millisecond, 0)))
		must(0, revoking.Revoke(a.Root, a.moderator.Public()))
		must(0, announcer.PublishRevocations(t.Context(), revoking.Revocations))
		client := a.addClient()
		for range 12 {
			a.requireBlocked(client)
			time.Sleep(10 * time.Second)
		}
	})
}

func TestReaderWaitsForTakedownsWhileTheyArrive(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 10, "b": 10}, func(t *testing.T, a *emulatedArchive) {
		a.takeDownWithPadding("a", 4, 11_000)
		for _, options := range []nodetest.Options{{Link: slowLink}, {Config: node.Config{DownloadRate: 32_000}}} {
			a.requireBlocked(newClient(a.Network, a.AddClient(options).Node, 10*time.Second), "a")
		}
	})
}

func TestReaderTimesOutOnceTakedownsStopArriving(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *emulatedArchive) {
		a.takeDownWithPadding("a", 1, 40_000)
		reader, startTime := a.AddClient(nodetest.Options{Link: slowLink}), time.Now()
		time.AfterFunc(10*time.Second, func() { reader.SetCutOff(true) })
		_, err := newClient(a.Network, reader.Node, 0).Stat(t.Context(), a.cid, "a")
		if elapsed := time.Since(startTime); !errors.Is(err, ErrTimeout) || elapsed > DefaultTimeout+15*time.Second {
			t.Errorf("error %v after %v, expected ErrTimeout", err, elapsed)
		}
	})
}

func TestReaderAmongFirstReleasePeersGetsNoEmptyBlocklist(t *testing.T) {
	var violation error
	t.Cleanup(func() { knownbug.ExpectFailure(t, "K45", violation) })
	runEmulatedArchive(t, 12, map[string]int{"a": 10}, func(t *testing.T, a *emulatedArchive) {
		client, bootstrap := a.addClient(), a.Nodes[:5]
		plan := must(client.PlanTakedown(t.Context(), a.cid, "a"))
		for _, member := range bootstrap {
			must(0, member.Close())
		}
		must(0, client.TakeDown(t.Context(), plan, a.moderator))
		for _, member := range a.Nodes[5:] {
			member.SetCutOff(true)
		}
		reader := a.CreateMember(nodetest.Options{})
		readerAddress := reader.Host.GetPublicAddress()
		for _, member := range bootstrap {
			member.Options.Config.Version = 1
			a.Start(member)
			// Unlike the first release, an emulated node can learn takedowns from other clients.
			member.Host.SetPartition(netem.Partition{Inbound: true, Outbound: true, Contains: func(peer netip.Addr) bool { return peer != readerAddress }})
		}
		a.Start(reader)
		if blocked, err := reader.GetBlocked(t.Context()); len(blocked) == 0 && err == nil {
			violation = errors.New("the reader goes on without takedowns")
		}
	})
}

func TestPublicationBeyondTheSizeLimitIsRefusedExceptForUndos(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 10, "b": 10}, func(t *testing.T, a *emulatedArchive) {
		a.takeDownWithPadding("a", 1, takedown.MaxRangeCount-1)
		client := a.addClient()
		err := client.TakeDown(t.Context(), a.planPaddedTakedown(client, "b", 2000), a.moderator)
		if refused, _ := errors.AsType[*RefusedError](err); refused == nil || refused.Cause != CauseFull {
			t.Errorf("TakeDown = %v, expected a refusal with CauseFull", err)
		}
		a.requireBlocked(client, "a")
		a.requireBlocked(a.addClient(), "a")

		// Further IDs make the undo larger than the remaining space.
		plan := must(client.PlanTakedown(t.Context(), a.cid, "a"))
		plan.active = append(plan.active, make([]takedown.Hash, plan.FreeSize/len(takedown.Hash{}))...)
		must(0, client.UndoTakedown(t.Context(), plan, a.moderator))
		a.requireBlocked(a.addClient())
	})
}

func TestRevocationVoidsACachedTakedownAfterTheNodesRestart(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *emulatedArchive) {
		a.takeDown("a")
		reader := a.AddClient(nodetest.Options{Config: node.Config{PeerDirectory: t.TempDir()}})
		a.requireBlocked(newClient(a.Network, reader.Node, 0), "a")
		must(0, reader.Close())
		revoking := *a.Network
		must(0, revoking.Revoke(a.Root, a.moderator.Public()))
		must(0, a.addClient().PublishRevocations(t.Context(), &revoking))
		for _, member := range a.Nodes {
			a.Start(member)
			a.WaitUntilReady(member)
		}
		a.Start(reader)
		a.requireBlocked(newClient(a.Network, reader.Node, 0))

		a.Start(reader)
		reader.SetCutOff(true)
		if blocked := must(reader.GetBlocked(t.Context())); len(blocked) > 0 {
			t.Errorf("the peer directory still has the takedown of %v", blocked)
		}
	})
}
