package catalog_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/upload"
	"github.com/lumen-archive/lumen/internal/voter"
	"github.com/lumen-archive/lumen/internal/wire"
)

func (a archive) repairNetwork(options voter.RepairOptions) (voter.RepairReport, error) {
	if options.Publisher == nil {
		options.Publisher = a.Publisher
	}
	return a.AddClient(nodetest.Options{}).RepairNetwork(a.t.Context(), options)
}

// loseAllMarks restarts every node without its voter journal.
func (a archive) loseAllMarks() {
	for _, member := range a.Nodes {
		must(0, member.Close())
		must(0, os.Remove(filepath.Join(member.Options.Config.DataDirectory, voter.FileName)))
	}
	for _, member := range a.Nodes {
		a.Start(member)
	}
	a.WaitUntilReady(a.Nodes...)
	time.Sleep(time.Minute)
}

func (a archive) requireTimeout(name string) {
	a.t.Helper()
	if entry, err := a.addClient().Resolve(a.t.Context(), "test", name); !errors.Is(err, download.ErrTimeout) {
		a.t.Fatalf("%q resolved to %+v, %v; expected a timeout", name, entry, err)
	}
}

func TestNetworkRepairRestoresTheMarksOfEntriesBehindNAT(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		a := archive{nodetest.NewCluster(t, 12, func(index int) nodetest.Options {
			if index < 6 {
				return nodetest.Options{Config: node.Config{Quota: 1}}
			}
			return nodetest.Options{NAT: netem.NATStrict}
		}), t}
		a.publish(a.addClient(), "letters", 1)
		latest := a.publish(a.addClient(), "letters", 2)
		a.loseAllMarks()
		must(a.repairNetwork(voter.RepairOptions{}))
		a.requireStaleTimeouts(latest)
	})
}

func TestNetworkRepairRestoresTheMarksOfSkippedAndVoidEditions(t *testing.T) {
	for name, createGap := range map[string]func(*archive){
		"skipped": func(a *archive) {
			aborting := a.addClient()
			aborting.Backend = abortingBackend{aborting.Backend}
			if _, err := aborting.Record(a.t.Context(), a.Publisher, "letters", makeCID(2), 1); !errors.Is(err, context.Canceled) {
				a.t.Fatalf("Record returned %v, expected context.Canceled", err)
			}
		},
		"void": func(a *archive) {
			a.publish(a.addClient(), "letters", 2)
			a.revoke(a.Publisher.Public(), catalog.NewCutoff(a.Publisher.Public(), "letters", 1))
			a.Publisher = must(identity.IssuePublisher(a.Network, a.Root, "test"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runArchive(t, 8, node.Config{}, func(_ *testing.T, a archive) {
				a.publish(a.addClient(), "letters", 1)
				a.Publisher = must(identity.IssuePublisher(a.Network, a.Root, "test"))
				createGap(&a)
				latest := a.publish(a.addClient(), "letters", 3)
				a.loseAllMarks()
				must(a.repairNetwork(voter.RepairOptions{}))
				a.requireStaleTimeouts(latest)
				a.requireCurrent(latest)
				a.requireCurrent(a.publish(a.addClient(), "letters", 4))
			})
		})
	}
}

func TestNetworkRepairLeavesNoGapInARecoveredShard(t *testing.T) {
	runArchive(t, 8, node.Config{}, func(_ *testing.T, a archive) {
		a.publish(a.addClient(), "letters", 1)
		abandoned := a.makeEntry("letters", 3, 3)
		a.saveWithoutMarks(abandoned)
		must(a.repairNetwork(voter.RepairOptions{All: true}))
		a.requireStaleTimeouts(abandoned)
		a.requireStaleTimeouts(a.publish(a.addClient(), "letters", 4))
	})
}

// An interrupted repair, or the inventory of the second release, has marked the abandoned editions 3 and 4, but not 2.
func TestPublicationClosesAGapBelowAnAbandonedEdition(t *testing.T) {
	runArchive(t, 8, node.Config{}, func(t *testing.T, a archive) {
		client := a.addClient()
		a.publish(client, "letters", 1)
		// The second step of the exponential search probes edition 3 or 4.
		for _, abandoned := range []catalog.Entry{a.makeEntry("letters", 3, 3), a.makeEntry("letters", 4, 4)} {
			a.saveWithoutMarks(abandoned)
			must(0, client.Backend.WriteCatalog(t.Context(), client.BuildEditionMarksWrite(a.Publisher, abandoned)))
		}
		a.requireStaleTimeouts(a.publish(client, "letters", 5))
	})
}

func TestLongGapHidesNoEdition(t *testing.T) {
	for name, writeMarks := range map[string]func(archive){
		"publication": func(a archive) { a.publish(a.addClient(), "letters", 3) },
		"repair":      func(a archive) { must(a.repairNetwork(voter.RepairOptions{All: true})) },
	} {
		t.Run(name, func(t *testing.T) {
			runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
				a.publish(a.addClient(), "letters", 1)
				a.saveWithoutMarks(a.makeEntry("letters", 600, 2))
				writeMarks(a)
				if entry, err := a.addStaleClient(1).Resolve(t.Context(), "test", "letters"); !errors.Is(err, download.ErrTimeout) {
					t.Errorf("Resolve with stale tables returned %+v, %v; expected a timeout", entry, err)
				}
			})
		})
	}
}

func TestCutoffAfterARepairOfLostMarksEndsTheTimeout(t *testing.T) {
	runArchive(t, 8, node.Config{}, func(t *testing.T, a archive) {
		expected, validPublisher := a.publish(a.addClient(), "letters", 1), a.Publisher
		a.Publisher = must(identity.IssuePublisher(a.Network, a.Root, "test"))
		a.publish(a.addClient(), "letters", 2)
		a.revoke(a.Publisher.Public())
		a.loseAllMarks()
		must(a.repairNetwork(voter.RepairOptions{Publisher: validPublisher}))
		a.revoke(a.Publisher.Public(), catalog.NewCutoff(a.Publisher.Public(), "letters", 1))
		entry, err := a.addClient().Resolve(t.Context(), "test", "letters")
		if entry != expected && !errors.Is(err, download.ErrTimeout) {
			t.Fatalf("Resolve returned %+v, %v; expected edition 1 or a timeout", entry, err)
		}
		knownbug.ExpectFailure(t, "F203", err)
		a.Publisher = validPublisher
		a.requireCurrent(a.publish(a.addClient(), "letters", 1))
	})
}

func TestCutoffPassesOverAnAbandonedEditionAfterARepair(t *testing.T) {
	for name, hasRepair := range map[string]bool{"repair": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			runArchive(t, 8, node.Config{}, func(t *testing.T, a archive) {
				expected := a.publish(a.addClient(), "letters", 1)
				expected.IsRevoked = true
				a.saveWithoutMarks(a.makeEntry("letters", 3, 3))
				if hasRepair {
					must(a.repairNetwork(voter.RepairOptions{All: true}))
				}
				a.revoke(a.Publisher.Public(), catalog.NewCutoff(a.Publisher.Public(), "letters", 1))
				entry, err := a.addClient().Resolve(t.Context(), "test", "letters")
				if entry != expected && (!hasRepair || !errors.Is(err, download.ErrTimeout)) {
					t.Fatalf("Resolve returned %+v, %v; expected edition 1", entry, err)
				}
				if hasRepair {
					knownbug.ExpectFailure(t, "F271", err)
				}
				a.Publisher = must(identity.IssuePublisher(a.Network, a.Root, "test"))
				a.requireCurrent(a.publish(a.addClient(), "letters", 1))
			})
		})
	}
}

func TestRevokedEditionIsNotDeniedAfterItsMarksAreLost(t *testing.T) {
	runArchive(t, 8, node.Config{}, func(_ *testing.T, a archive) {
		a.publish(a.addClient(), "letters", 1)
		a.revoke(a.Publisher.Public())
		a.Publisher = must(identity.IssuePublisher(a.Network, a.Root, "test"))
		a.loseAllMarks()
		must(a.repairNetwork(voter.RepairOptions{}))
		a.requireTimeout("letters")
		a.requireCurrent(a.publish(a.addClient(), "letters", 2))
	})
}

func TestNetworkRepairDoesNotAcceptAnAbandonedEntry(t *testing.T) {
	runArchive(t, 8, node.Config{}, func(_ *testing.T, a archive) {
		indexes := listIndexesByCID()
		acknowledged := a.publish(a.addClient(), "letters", indexes[0])
		a.saveWithoutMarks(a.makeEntry("letters", 1, indexes[2]))
		must(a.repairNetwork(voter.RepairOptions{All: true}))
		a.requireCurrent(acknowledged)
	})
}

// A writer without reservations has abandoned editions 2 and 3, which appear after edition 2 is acknowledged.
func TestAbandonedEditionsDoNotOverrideALaterPublication(t *testing.T) {
	runArchive(t, 8, node.Config{}, func(_ *testing.T, a archive) {
		a.publish(a.addClient(), "letters", 1)
		a.publish(a.addClient(), "letters", 4)
		a.saveWithoutMarks(a.makeEntry("letters", 2, 2))
		a.saveWithoutMarks(a.makeEntry("letters", 3, 3))
		a.requireTimeout("letters")
		a.requireCurrent(a.publish(a.addClient(), "letters", 4))
	})
}

func TestRevokedKeyNeitherPublishesNorRepairsInAnOpenNetwork(t *testing.T) {
	runArchive(t, 8, node.Config{}, func(t *testing.T, a archive) {
		open := *a.Network
		open.Open = true
		a.Network = &open
		for _, member := range a.Nodes {
			a.Start(member)
		}
		a.WaitUntilReady(a.Nodes...)
		valid := a.publish(a.addClient(), "letters", 1)
		a.revoke(a.Publisher.Public())
		if _, err := a.addClient().Record(t.Context(), a.Publisher, "letters", makeCID(2), 0); !errors.Is(err, upload.ErrRefused) {
			t.Errorf("the publication gave %v, expected a refusal", err)
		}
		valid.IsRevoked = true
		a.requireCurrent(valid)
		if _, err := a.repairNetwork(voter.RepairOptions{All: true}); !errors.Is(err, identity.ErrRevoked) && !errors.Is(err, identity.ErrUnauthorized) {
			t.Errorf("the repair gave %v, expected a refusal", err)
		}
	})
}

func TestListingStaysIncompleteAfterAnUnconfirmedRepair(t *testing.T) {
	runArchive(t, 16, node.Config{}, func(t *testing.T, a archive) {
		time.Sleep(time.Minute)
		setCutOff(a.Nodes[10:], true)
		if report := must(a.repairNetwork(voter.RepairOptions{})); len(report.Shards) > 0 || len(report.IncompleteShards) != voter.ShardCount {
			t.Errorf("the report is %+v, expected only incomplete shards", report)
		}
		var listErr error
		for _, err := range a.addClient().List(t.Context(), wire.CatalogFilter{}) {
			listErr = err
		}
		if !errors.Is(listErr, catalog.ErrIncomplete) {
			t.Errorf("the listing ended with %v, expected %v", listErr, catalog.ErrIncomplete)
		}
	})
}
