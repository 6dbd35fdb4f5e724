package catalog

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

func newEmptyTracker(saved []byte) *departureTracker {
	return newDepartureTracker(routing.NewTable(identity.NodeID{}, routing.WideBucketWidth), identity.NodeID{}, saved)
}

func addLiveNodes(table *routing.Table, random *rand.ChaCha8, count int) (ids []identity.NodeID) {
	for range count {
		record := identity.Record{Sequence: 1, Weight: 1, Address: netip.MustParseAddrPort("192.0.2.1:1")}
		_, _ = random.Read(record.Key[:])
		table.ReportAlive(record, nil, 0)
		ids = append(ids, record.Key.ID())
	}
	return ids
}

// newTrackerAfterOutage returns the tracker of a node whose 20 peers have gone offline at once.
func newTrackerAfterOutage() *departureTracker {
	tracker := newEmptyTracker(nil)
	for _, id := range addLiveNodes(tracker.table, rand.NewChaCha8([32]byte{}), routing.NeighborhoodSize) {
		tracker.table.ReportUnresponsive(id)
	}
	return tracker
}

// Each node departs permanently after an hour on average, and a new one joins.
func TestAccumulatedDeparturesAreNotOfflineTables(t *testing.T) {
	for _, liveCount := range []int{5, 8, 20, 60} {
		synctest.Test(t, func(t *testing.T) {
			tracker, random := newEmptyTracker(nil), rand.NewChaCha8([32]byte{})
			ids := addLiveNodes(tracker.table, random, liveCount)
			for step := range 200 {
				time.Sleep(time.Hour / time.Duration(liveCount))
				index := rand.New(random).IntN(liveCount)
				tracker.table.ReportUnresponsive(ids[index])
				ids[index] = addLiveNodes(tracker.table, random, 1)[0]
				tracker.table.Prune()
				if count := tracker.countOfflineTables(keyspace.All); count != 0 {
					t.Fatalf("%d offline tables after %d departures among %d live nodes, expected 0", count, step+1, liveCount)
				}
			}
		})
	}
}

func TestRestoredDeparturesExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker := newTrackerAfterOutage()
		for restartIndex, expected := range []int{20, 20, 0} {
			tracker = newEmptyTracker(tracker.encodeMassDepartures())
			time.Sleep(3 * 24 * time.Hour)
			if count := tracker.countOfflineTables(keyspace.All); count != expected {
				t.Errorf("%d offline tables after restart %d, expected %d", count, restartIndex, expected)
			}
		}
	})
}

func TestSendersWithoutOfflineTableCountDoNotVote(t *testing.T) {
	offline, online := new(uint8(20)), new(uint8(0))
	for caseIndex, testCase := range []struct {
		counts   []*uint8
		expected int
	}{{[]*uint8{nil, nil, offline}, 20}, {[]*uint8{online, online, offline}, 0}, {[]*uint8{nil}, 0}} {
		var search pageSearch
		for index, count := range testCase.counts {
			answer := tableAnswer{sender: identity.NodeID{byte(index)}}
			if err := pageDecoder.Unmarshal(wire.Encode(&wire.CatalogPage{OfflineTableCount: count}).Header, &answer.CatalogPage); err != nil {
				t.Fatal(err)
			}
			search.answers = append(search.answers, answer)
		}
		if actual := search.getOfflineTableCount(); actual != testCase.expected {
			t.Errorf("case %d has %d offline tables, expected %d", caseIndex, actual, testCase.expected)
		}
	}
}

// A node of an earlier release does not announce its handover, so its neighbors see only that it stops.
func TestUnannouncedDrainsAreNotOfflineTables(t *testing.T) {
	var violation error
	if count := newTrackerAfterOutage().countOfflineTables(keyspace.All); count != 0 {
		violation = fmt.Errorf("%d drained tables count as offline", count)
	}
	knownbug.ExpectFailure(t, "F184", violation)
}

func TestReportedDeparturesNeedTwoNeighbors(t *testing.T) {
	observer := newTrackerAfterOutage()
	outage := decodeDepartures(observer.encodeReport(observer.self))
	expired := make(departureTimes)
	for id, record := range outage {
		observer.table.SetHandoverSequence(id, 1)
		expired[id] = departureRecord{departedAt: record.departedAt.Add(-departureTTL - time.Minute)}
	}
	drain := decodeDepartures(observer.encodeReport(observer.self))
	for name, testCase := range map[string]struct {
		reports             []departureTimes
		liveCount, expected int
	}{
		"one report":       {[]departureTimes{outage, {}}, 0, 0},
		"two reports":      {[]departureTimes{outage, outage, {}, {}, {}}, 0, 20},
		"three returned":   {[]departureTimes{outage, outage}, 3, 0},
		"expired":          {[]departureTimes{expired, expired}, 0, 0},
		"one false drain":  {[]departureTimes{outage, outage, drain}, 0, 20},
		"missed handovers": {[]departureTimes{outage, outage, drain, drain, drain}, 0, 0},
	} {
		tracker := newEmptyTracker(nil)
		addLiveNodes(tracker.table, rand.NewChaCha8([32]byte{}), testCase.liveCount)
		if vote := tracker.getOfflineTableVote(keyspace.All); vote != nil {
			t.Errorf("%s: the vote is %d before any report, expected nil", name, *vote)
		}
		tracker.mergeReports(testCase.reports)
		if count := int(*tracker.getOfflineTableVote(keyspace.All)); count != testCase.expected {
			t.Errorf("%s: %d offline tables, expected %d", name, count, testCase.expected)
		}
	}
}

func TestReportedDeparturesAreBoundedAndKeepTheirTime(t *testing.T) {
	tracker, report, departedAt := newEmptyTracker(nil), make(departureTimes), time.Now().Add(-time.Hour)
	for index := range 255 {
		report[identity.NodeID{byte(index)}] = departureRecord{departedAt: departedAt}
	}
	tracker.mergeReports([]departureTimes{report, report})
	departures := tracker.listDepartures()
	if actual := departures[identity.NodeID{1}].departedAt; len(departures) != lookup.MaxWidth || !actual.Equal(departedAt) {
		t.Errorf("%d departures, the closest at %v, expected %d at %v", len(departures), actual, lookup.MaxWidth, departedAt)
	}
}

// newTrackerAfterDrain returns a tracker that restarted after 20 peers drained and stopped, and the report of a
// neighbor that missed the handovers.
func newTrackerAfterDrain() (restarted *departureTracker, outage departureTimes) {
	observer := newTrackerAfterOutage()
	outage = decodeDepartures(observer.encodeReport(observer.self))
	for id := range outage {
		observer.table.SetHandoverSequence(id, 1)
	}
	return newEmptyTracker(observer.encodeMassDepartures()), outage
}

func TestRestoredHandoversDoNotCoverLaterFailures(t *testing.T) {
	for name, testCase := range map[string]struct {
		sequence     uint64
		contactDelay time.Duration
		expected     int
	}{
		"missed handovers":   {1, 0, 0},
		"restart and outage": {2, 0, 20},
		"unknown sequence":   {0, 0, 20},
		"canceled drain":     {1, time.Minute, 20},
	} {
		observer, outage := newTrackerAfterDrain()
		for id, record := range outage {
			record.sequence, record.lastSeenAt = testCase.sequence, record.lastSeenAt.Add(testCase.contactDelay)
			outage[id] = record
		}
		outage = decodeDepartures(outage.encodeRecords(observer.self))
		drain, joined := decodeDepartures(observer.encodeReport(observer.self)), newEmptyTracker(nil)
		joined.mergeReports([]departureTimes{outage, outage, drain, drain, drain})
		observer.mergeReports([]departureTimes{outage, outage})
		for role, tracker := range map[string]*departureTracker{"observer": observer, "new node": joined} {
			if count := tracker.countOfflineTables(keyspace.All); count != testCase.expected {
				t.Errorf("%s: the %s has %d offline tables, expected %d", name, role, count, testCase.expected)
			}
		}
	}
}

// Handovers are not copied, so a node that has replaced their observers accepts the 2 remaining reports.
func TestMissedDrainsAreNotOfflineTablesWithoutObservers(t *testing.T) {
	observer, outage := newTrackerAfterDrain()
	drain, joined := decodeDepartures(observer.encodeReport(observer.self)), newEmptyTracker(nil)
	joined.mergeReports([]departureTimes{outage, outage, drain, drain, drain})
	joined.mergeReports([]departureTimes{outage, outage})
	var violation error
	if count := joined.countOfflineTables(keyspace.All); count != 0 {
		violation = fmt.Errorf("%d drained tables count as offline", count)
	}
	knownbug.ExpectFailure(t, "F209", violation)
}

func TestReportedOutageReplacesOnlyTheTimeOfAReturnedNode(t *testing.T) {
	id, firstTime, secondTime := identity.NodeID{1}, time.Now().Add(-time.Hour).Truncate(time.Second), time.Now()
	for sequence, expected := range map[uint64]time.Time{1: firstTime, 2: secondTime} {
		saved, report := departureTimes{id: {departedAt: firstTime, sequence: 1}}, departureTimes{id: {departedAt: secondTime, sequence: sequence}}
		tracker := newEmptyTracker(saved.encodeRecords(id))
		tracker.mergeReports([]departureTimes{saved, saved, saved, report, report})
		if actual := tracker.listDepartures()[id].departedAt; !actual.Equal(expected) {
			t.Errorf("sequence %d: departed at %v, expected %v", sequence, actual, expected)
		}
	}
}

func TestFirstRoundAsksEveryNeighborForDepartures(t *testing.T) {
	tracker := newEmptyTracker(nil)
	addLiveNodes(tracker.table, rand.NewChaCha8([32]byte{}), 100)
	for roundIndex, expected := range []int{100, 2 * routing.NeighborhoodSize} {
		if actual := len(tracker.selectReporters(roundIndex)); actual != expected {
			t.Errorf("round %d has %d reporters, expected %d", roundIndex, actual, expected)
		}
	}
}
