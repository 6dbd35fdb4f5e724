package moderation_test

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/takedown"
)

var slowLink = netem.NewLink(256e3, 256e3, 40*time.Millisecond, 0)

// planPaddedTakedown returns the plan for path, with rangeCount further ranges.
func planPaddedTakedown(a *archivetest.Archive, client *archivetest.Client, path string, rangeCount int) *lumen.TakedownPlan {
	plan := must(client.PlanTakedown(a.T.Context(), a.CID, path))
	ranges := plan.GetRanges()
	for index := range rangeCount {
		ranges = append(ranges, takedown.NewRange(chunk.Sum(fmt.Append(nil, index)), 0, 1))
	}
	plan.SetRanges(takedown.NewRanges(ranges))
	return plan
}

// takeDownWithPadding publishes statementCount takedowns of path, each with rangeCount further ranges.
func takeDownWithPadding(a *archivetest.Archive, path string, statementCount, rangeCount int) {
	client := a.NewClient()
	plan := planPaddedTakedown(a, client, path, rangeCount)
	for range statementCount {
		must(0, client.TakeDown(a.T.Context(), plan, a.Moderator))
	}
}

func TestReaderOnASlowLinkReadsNothingBeforeItHasTheTakedowns(t *testing.T) {
	for name, statementCount := range map[string]int{"one statement": 1, "many statements": 12} {
		t.Run(name, func(t *testing.T) {
			archivetest.Run(t, 5, map[string]int{"a": 10, "b": 10}, func(t *testing.T, a *archivetest.Archive) {
				addSlowClient := func() *archivetest.Client {
					return archivetest.NewClient(a.Network, a.AddClient(nodetest.Options{Link: slowLink}).Node, 0)
				}
				running := addSlowClient()
				a.RequireBlocked(running)
				takeDownWithPadding(a, "a", statementCount, 120_000/statementCount)
				time.Sleep(time.Minute)
				for _, client := range []*archivetest.Client{running, addSlowClient()} {
					a.RequireBlocked(client, "a")
				}
			})
		})
	}
}

func TestOnePeerWithUndeliveredTakedownsStopsNoReader(t *testing.T) {
	archivetest.Run(t, 6, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		takeDownWithPadding(a, "a", 1, 120_000)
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
		must(0, revoking.Revoke(a.Root, a.Moderator.Public()))
		must(0, announcer.PublishRevocations(t.Context(), revoking.Revocations))
		client := a.NewClient()
		for range 12 {
			a.RequireBlocked(client)
			time.Sleep(10 * time.Second)
		}
	})
}

func TestReaderWaitsForTakedownsWhileTheyArrive(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10, "b": 10}, func(t *testing.T, a *archivetest.Archive) {
		takeDownWithPadding(a, "a", 4, 11_000)
		for _, options := range []nodetest.Options{{Link: slowLink}, {Config: node.Config{DownloadRate: 32_000}}} {
			a.RequireBlocked(archivetest.NewClient(a.Network, a.AddClient(options).Node, 10*time.Second), "a")
		}
	})
}

func TestReaderTimesOutOnceTakedownsStopArriving(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		takeDownWithPadding(a, "a", 1, 40_000)
		reader, startTime := a.AddClient(nodetest.Options{Link: slowLink}), time.Now()
		time.AfterFunc(10*time.Second, func() { reader.SetCutOff(true) })
		_, err := archivetest.NewClient(a.Network, reader.Node, 0).Stat(t.Context(), a.CID, "a")
		if elapsed := time.Since(startTime); !errors.Is(err, lumen.ErrTimeout) || elapsed > lumen.DefaultTimeout+15*time.Second {
			t.Errorf("error %v after %v, expected ErrTimeout", err, elapsed)
		}
	})
}

func TestOversizedTakedownIsRefusedAsFull(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		client := a.NewClient()
		err := client.TakeDown(t.Context(), planPaddedTakedown(a, client, "a", takedown.MaxRangeCount+2000), a.Moderator)
		if refused, _ := errors.AsType[*lumen.RefusedError](err); refused == nil || refused.Cause != lumen.CauseFull {
			t.Errorf("TakeDown = %v, expected a refusal with CauseFull", err)
		}
		a.RequireBlocked(client)
	})
}

func TestRevocationVoidsACachedTakedownAfterTheNodesRestart(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		a.TakeDown("a")
		reader := a.AddClient(nodetest.Options{Config: node.Config{PeerDirectory: t.TempDir()}})
		a.RequireBlocked(archivetest.NewClient(a.Network, reader.Node, 0), "a")
		must(0, reader.Close())
		revoking := *a.Network
		must(0, revoking.Revoke(a.Root, a.Moderator.Public()))
		must(0, a.NewClient().PublishRevocations(t.Context(), &revoking))
		for _, member := range a.Nodes {
			a.Start(member)
			a.WaitUntilReady(member)
		}
		a.Start(reader)
		a.RequireBlocked(archivetest.NewClient(a.Network, reader.Node, 0))

		a.Start(reader)
		reader.SetCutOff(true)
		if blocked := must(reader.GetBlocked(t.Context())); len(blocked) > 0 {
			t.Errorf("the peer directory still has the takedown of %v", blocked)
		}
	})
}
