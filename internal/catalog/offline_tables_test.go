package catalog_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// runWithHomeTables passes test the index of an unpublished entry, and the home nodes in order of their distance
// from it. They include its 20 closest nodes. The voters are always-on nodes.
func runWithHomeTables(t *testing.T, homeNodeCount int, test func(a archive, entryIndex int, homeNodes []*nodetest.Member)) {
	const voterCount = 20
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		a := archive{nodetest.NewCluster(t, voterCount, func(int) nodetest.Options { return nodetest.Options{Config: node.Config{AlwaysOn: true}} }), t}
		const entryIndex = 1
		target := identity.NodeID(a.getEntryKey(entryIndex))
		compareDistances := func(first, second *nodetest.Member) int {
			return routing.CompareDistance(target, first.Key.Public().ID(), second.Key.Public().ID())
		}
		closestVoter := slices.MinFunc(a.Nodes, compareDistances)
		var homeNodes []*nodetest.Member
		for len(homeNodes) < homeNodeCount {
			if member := a.CreateMember(nodetest.Options{}); compareDistances(member, closestVoter) < 0 {
				member.Options.Config.DataDirectory = t.TempDir()
				a.Start(member)
				homeNodes = append(homeNodes, member)
			}
		}
		a.WaitUntilReady(homeNodes...)
		time.Sleep(time.Minute)
		slices.SortFunc(homeNodes, compareDistances)
		test(a, entryIndex, homeNodes)
	})
}

func (a archive) getEntryKey(index int) chunk.Key {
	return chunk.Sum(catalog.Client{Network: a.Network.ID}.BuildWrite(a.Publisher, catalog.Entry{CID: makeCID(index), Size: int64(index)}).Chunk)
}

func (a archive) countEntries(client catalog.Client) (entryCount int, listErr error) {
	for _, err := range client.List(a.t.Context(), wire.CatalogFilter{}) {
		if listErr = err; err == nil {
			entryCount++
		}
	}
	return entryCount, listErr
}

func TestListingIsIncompleteWhileTheClosestTablesAreOffline(t *testing.T) {
	runWithHomeTables(t, routing.NeighborhoodSize, func(a archive, entryIndex int, homeNodes []*nodetest.Member) {
		entry := a.publish(a.addClient(), "", entryIndex)
		time.Sleep(5 * time.Second)
		holders := must(a.Nodes[0].CheckChunk(a.t.Context(), a.getEntryKey(entryIndex))).Holders
		nonHolders := slices.DeleteFunc(slices.Clone(homeNodes), func(member *nodetest.Member) bool {
			return slices.ContainsFunc(holders, func(holder repair.Holder) bool { return holder.ID == member.Key.Public().ID() })
		})
		setCutOff(homeNodes, true)
		time.Sleep(time.Minute) // Neighbors detect a departure within 30 s.
		_, err := a.countEntries(a.addClient())
		if missing, isIncomplete := errors.AsType[*catalog.IncompleteError](err); !isIncomplete || missing.OfflineTableCount == 0 {
			a.t.Errorf("the listing ended with %v, expected offline tables", err)
		}
		setCutOff(homeNodes, false)
		setCutOff(nonHolders[:8], true) // Ordinary churn leaves a listing complete.
		time.Sleep(time.Minute)
		a.requireListing(wire.CatalogFilter{}, entry)
	})
}

func (a archive) fetchEntryPage(entryIndex int) (catalog.Page, error) {
	position := keyspace.GetPosition(a.getEntryKey(entryIndex))
	request := catalog.PageRequest{CatalogQuery: wire.CatalogQuery{First: position, Last: position}}
	return a.addClient().Backend.FetchCatalogPage(a.t.Context(), request)
}

func TestPageIsIncompleteBeforeNeighborsDetectOfflineTables(t *testing.T) {
	runWithHomeTables(t, routing.NeighborhoodSize, func(a archive, entryIndex int, homeNodes []*nodetest.Member) {
		a.publish(a.addClient(), "", entryIndex)
		time.Sleep(5 * time.Second)
		setCutOff(homeNodes, true)
		page, err := a.fetchEntryPage(entryIndex)
		if err == nil && page.OfflineTableCount == 0 {
			a.t.Errorf("got the page %+v, expected an error or offline tables", page)
		}
	})
}

// Neighbors have detected 8 departures, and omit those nodes from lookups. The reader detects only the other 12.
func TestPageIsIncompleteWhileAnOutageIsPartlyDetected(t *testing.T) {
	runWithHomeTables(t, routing.NeighborhoodSize, func(a archive, entryIndex int, homeNodes []*nodetest.Member) {
		a.publish(a.addClient(), "", entryIndex)
		time.Sleep(5 * time.Second)
		setCutOff(homeNodes[:8], true)
		time.Sleep(18 * time.Second) // Ends after the detection, and before the next tables copy the record.
		setCutOff(homeNodes[8:], true)
		page, err := a.fetchEntryPage(entryIndex)
		if err == nil && len(page.Entries)+len(page.Unavailable)+page.UnresponsiveVoterCount+page.OfflineTableCount == 0 {
			a.t.Errorf("the page %+v lacks an acknowledged entry, and is reported as complete", page)
		}
	})
}

// The entry is written while some of its closest nodes are offline, and they return after its tables have gone offline.
func TestListingIsIncompleteWhileSubstituteTablesAreOffline(t *testing.T) {
	runWithHomeTables(t, 36, func(a archive, entryIndex int, homeNodes []*nodetest.Member) {
		var absent, tables []*nodetest.Member
		for group := range slices.Chunk(homeNodes, 4) {
			absent, tables = append(absent, group[0]), append(tables, group[1:]...)
		}
		setCutOff(absent, true)
		time.Sleep(time.Minute)
		a.publish(a.addClient(), "", entryIndex)
		time.Sleep(30 * time.Second) // The writer's open requests end.
		setCutOff(tables, true)
		setCutOff(absent, false)
		time.Sleep(90 * time.Second)
		var violation error
		if count, err := a.countEntries(a.addClient()); count == 0 && err == nil {
			violation = errors.New("the listing lacks an acknowledged entry, and has no error")
		} else {
			a.t.Logf("listed %d entries with error %v", count, err)
		}
		knownbug.ExpectFailure(a.t, "K15", violation)
	})
}

func (a archive) drainNodes(members []*nodetest.Member) {
	for _, member := range members {
		if err := member.Drain(a.t.Context(), 0); err != nil {
			a.t.Fatal(err)
		}
	}
}

func (a archive) cancelDrains(members []*nodetest.Member) {
	for _, member := range members {
		if err := member.CancelDrain(a.t.Context()); err != nil {
			a.t.Fatal(err)
		}
	}
}

func (a archive) stopNodes(members []*nodetest.Member) {
	for _, member := range members {
		if err := member.Close(); err != nil {
			a.t.Fatal(err)
		}
	}
	time.Sleep(time.Minute)
}

// restartVoters restarts one always-on node at a time, and calls beforeStart while it is stopped.
func (a archive) restartVoters(beforeStart func(dataDirectory string)) {
	for _, member := range a.Nodes {
		if member.Options.Config.AlwaysOn {
			_ = member.Close()
			beforeStart(member.Options.Config.DataDirectory)
			a.Start(member)
			a.WaitUntilReady(member)
		}
	}
	time.Sleep(70 * time.Second)
}

func (a archive) hasOfflineTables() bool {
	_, err := a.countEntries(a.addClient())
	a.t.Logf("the listing ended with %v", err)
	missing, isIncomplete := errors.AsType[*catalog.IncompleteError](err)
	return isIncomplete && missing.OfflineTableCount > 0
}

func (a archive) assertOfflineTables() {
	a.t.Helper()
	if !a.hasOfflineTables() {
		a.t.Error("expected offline tables")
	}
}

// testListingAfterDrain publishes an entry, drains its 20 closest nodes, and requires a complete listing once afterDrain has returned.
func testListingAfterDrain(t *testing.T, afterDrain func(a archive, homeNodes []*nodetest.Member)) {
	runWithHomeTables(t, routing.NeighborhoodSize, func(a archive, entryIndex int, homeNodes []*nodetest.Member) {
		entry := a.publish(a.addClient(), "", entryIndex)
		a.drainNodes(homeNodes)
		afterDrain(a, homeNodes)
		a.requireListing(wire.CatalogFilter{}, entry)
	})
}

func TestListingIsCompleteAfterTheClosestTablesHaveDrained(t *testing.T) {
	testListingAfterDrain(t, func(a archive, homeNodes []*nodetest.Member) {
		a.stopNodes(homeNodes)
	})
}

func TestListingIsCompleteAfterDrainedTablesHaveRestarted(t *testing.T) {
	testListingAfterDrain(t, func(a archive, homeNodes []*nodetest.Member) {
		for _, member := range homeNodes {
			a.Start(member)
		}
		time.Sleep(30 * time.Second)
		a.stopNodes(homeNodes)
	})
}

func TestListingIsCompleteAfterNeighborsOfDrainedTablesHaveRestarted(t *testing.T) {
	testListingAfterDrain(t, func(a archive, homeNodes []*nodetest.Member) {
		a.restartVoters(func(string) {})
		a.stopNodes(homeNodes)
	})
}

func TestTablesCountAsOfflineAfterACanceledDrain(t *testing.T) {
	runWithHomeTables(t, routing.NeighborhoodSize, func(a archive, _ int, homeNodes []*nodetest.Member) {
		a.drainNodes(homeNodes[:5])
		a.cancelDrains(homeNodes[:5])
		time.Sleep(10 * time.Second)
		a.stopNodes(homeNodes)
		a.assertOfflineTables()
	})
}

func TestTablesCountAsOfflineAfterADrainThatWasCanceledInAPartition(t *testing.T) {
	runWithHomeTables(t, routing.NeighborhoodSize, func(a archive, _ int, homeNodes []*nodetest.Member) {
		a.drainNodes(homeNodes)
		time.Sleep(time.Minute)
		setCutOff(homeNodes, true)
		a.cancelDrains(homeNodes)
		time.Sleep(7 * time.Second) // The retractions time out. A longer partition would raise the sequence numbers.
		setCutOff(homeNodes, false)
		time.Sleep(2 * time.Minute)
		a.stopNodes(homeNodes)
		a.assertOfflineTables()
	})
}

func TestOfflineTablesAreReportedAfterARollingRestart(t *testing.T) {
	runWithHomeTables(t, routing.NeighborhoodSize, func(a archive, _ int, homeNodes []*nodetest.Member) {
		a.stopNodes(homeNodes)
		a.restartVoters(func(string) {})
		a.assertOfflineTables()
		for _, member := range homeNodes[:3] {
			a.Start(member)
		}
		time.Sleep(30 * time.Second)
		a.requireListing(wire.CatalogFilter{})
	})
}

func TestOfflineTablesAreReportedAfterARollingRestartWithoutTheFile(t *testing.T) {
	runWithHomeTables(t, routing.NeighborhoodSize, func(a archive, _ int, homeNodes []*nodetest.Member) {
		a.stopNodes(homeNodes)
		a.restartVoters(func(dataDirectory string) { _ = os.Remove(filepath.Join(dataDirectory, "departures.bin")) })
		a.assertOfflineTables()
	})
}

// An earlier release neither reports departures nor writes departures.bin, so after an upgrade no node has them.
func TestOfflineTablesAreReportedAfterAnUpgrade(t *testing.T) {
	runWithHomeTables(t, routing.NeighborhoodSize, func(a archive, entryIndex int, homeNodes []*nodetest.Member) {
		a.stopNodes(homeNodes)
		voters := a.stopClosestVoters(entryIndex, 20)
		if a.startNodes(voters); !a.hasOfflineTables() {
			a.t.Error("expected offline tables after a restart of all nodes with departures.bin")
		}
		a.stopNodes(voters)
		for _, member := range voters {
			_ = os.Remove(filepath.Join(member.Options.Config.DataDirectory, "departures.bin"))
		}
		a.startNodes(voters)
		var violation error
		if !a.hasOfflineTables() {
			violation = errors.New("the listing does not report 20 offline tables")
		}
		knownbug.ExpectFailure(a.t, "K15", violation)
	})
}

// stopClosestVoters returns the count always-on nodes closest to the entry, after stopping them.
func (a archive) stopClosestVoters(entryIndex, count int) []*nodetest.Member {
	target := identity.NodeID(a.getEntryKey(entryIndex))
	voters := slices.DeleteFunc(slices.Clone(a.Nodes), func(member *nodetest.Member) bool { return !member.Options.Config.AlwaysOn })
	slices.SortFunc(voters, func(first, second *nodetest.Member) int {
		return routing.CompareDistance(target, first.Key.Public().ID(), second.Key.Public().ID())
	})
	a.stopNodes(voters[:count])
	return voters[:count]
}

func (a archive) startNodes(members []*nodetest.Member) {
	for _, member := range members {
		a.Start(member)
	}
	time.Sleep(70 * time.Second)
}

func TestOfflineTablesAreReportedByTablesThatWereDown(t *testing.T) {
	runWithHomeTables(t, routing.NeighborhoodSize, func(a archive, entryIndex int, homeNodes []*nodetest.Member) {
		voters := a.stopClosestVoters(entryIndex, 14)
		a.stopNodes(homeNodes)
		a.startNodes(voters)
		a.assertOfflineTables()
		a.startNodes(homeNodes[:3])
		a.requireListing(wire.CatalogFilter{})
	})
}

func TestOfflineTablesAreReportedByTablesThatJoinedLater(t *testing.T) {
	runWithHomeTables(t, routing.NeighborhoodSize, func(a archive, _ int, homeNodes []*nodetest.Member) {
		a.stopNodes(homeNodes)
		a.addAdjacentNodes(homeNodes)
		a.assertOfflineTables()
	})
}

// addAdjacentNodes starts 20 nodes in the sibling of the smallest subtree that has all of members.
func (a archive) addAdjacentNodes(members []*nodetest.Member) {
	countCommonBits := func(member *nodetest.Member) int {
		return routing.CountCommonBits(members[0].Key.Public().ID(), member.Key.Public().ID())
	}
	var added []*nodetest.Member
	for len(added) < routing.NeighborhoodSize {
		if member := a.CreateMember(nodetest.Options{}); countCommonBits(member) == max(countCommonBits(members[len(members)-1])-1, 0) {
			member.Options.Config.DataDirectory = a.t.TempDir()
			added = append(added, member)
		}
	}
	a.startNodes(added)
}

func TestListingIsCompleteAfterTablesHaveJoinedBesideDrainedTables(t *testing.T) {
	testListingAfterDrain(t, func(a archive, homeNodes []*nodetest.Member) {
		a.stopNodes(homeNodes)
		a.addAdjacentNodes(homeNodes)
	})
}

func TestListingIsCompleteAfterTwoNeighborsMissedADrain(t *testing.T) {
	runWithHomeTables(t, routing.NeighborhoodSize, func(a archive, entryIndex int, homeNodes []*nodetest.Member) {
		entry := a.publish(a.addClient(), "", entryIndex)
		disconnected, observers := a.Nodes[18:20], a.Nodes[:18]
		setCutOff(disconnected, true)
		a.drainNodes(homeNodes)
		a.stopNodes(homeNodes)
		setCutOff(disconnected, false)
		time.Sleep(70 * time.Second)
		for _, member := range observers {
			_ = member.Close()
			a.Start(member)
			a.WaitUntilReady(member)
		}
		time.Sleep(2 * time.Minute)
		a.requireListing(wire.CatalogFilter{}, entry)
	})
}
