package catalog

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/routing"
)

func TestTablePrefixesIncludeOnlyRecentDepartures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker := newTrackerAfterOutage()
		for _, expected := range []int{routing.NeighborhoodSize, 0} {
			time.Sleep(departureWindow - time.Minute)
			if actual := len(tracker.listTablePrefixes(keyspace.All)); actual != expected {
				t.Errorf("got %d prefixes, expected %d", actual, expected)
			}
		}
	})
}

func TestPageEndsBeforeKeysWithoutAnsweredTables(t *testing.T) {
	const firstTablePrefix, requestedLast = 64, 128<<prefixShift - 1
	var tablePrefixes []uint32
	for index := range uint32(routing.NeighborhoodSize) {
		tablePrefixes = append(tablePrefixes, firstTablePrefix+index)
	}
	makeID := func(prefix uint32) (id identity.NodeID) {
		binary.BigEndian.PutUint32(id[:], prefix)
		return id
	}
	for name, testCase := range map[string]struct {
		first uint64
		// reporterCount of the 3 senders list tablePrefixes. The first legacyCount of those tables have no catalog.
		reporterCount, legacyCount uint32
		// expectedLast is 0 for an error.
		expectedLast uint64
	}{
		"within the page":   {reporterCount: 2, expectedLast: firstTablePrefix<<prefixShift - 1},
		"at its start":      {first: firstTablePrefix << prefixShift, reporterCount: 2},
		"minority report":   {reporterCount: 1, expectedLast: requestedLast},
		"2 tables answered": {first: firstTablePrefix << prefixShift, reporterCount: 3, legacyCount: 2},
		"3 tables answered": {reporterCount: 3, legacyCount: 3, expectedLast: requestedLast},
	} {
		var search pageSearch
		search.First = testCase.first
		for index := range uint32(tableCount) {
			answer := tableAnswer{sender: makeID(index)}
			answer.TablePrefixes = []uint32{0, 1, 2}
			if index < testCase.reporterCount {
				answer.TablePrefixes = append(answer.TablePrefixes, tablePrefixes...)
			}
			search.answers = append(search.answers, answer)
		}
		for _, prefix := range tablePrefixes[:testCase.legacyCount] {
			search.legacyIDs = append(search.legacyIDs, makeID(prefix))
		}
		page := Page{Last: requestedLast}
		if err := search.limitToAnsweredKeys(&page); err != nil {
			page.Last = 0
		}
		if page.Last != testCase.expectedLast {
			t.Errorf("%s: the page ends at %#x, expected %#x", name, page.Last, testCase.expectedLast)
		}
	}
}
