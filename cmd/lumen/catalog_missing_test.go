package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen"
)

func TestOnlyUnavailableEntriesLeaveAListingSuccessful(t *testing.T) {
	var stderr strings.Builder
	c, cid := &console{stderr: &stderr, isQuiet: true}, lumen.CID{Key: lumen.ChunkKey{1}}
	missing, err := reportMissingEntries(c, &lumen.CatalogIncompleteError{Count: 1, Keys: []lumen.ChunkKey{cid.Key}})
	if err != nil || missing.Count != 1 || !strings.Contains(stderr.String(), cid.String()) {
		t.Errorf("returned %+v, %v and printed %q; expected success and %s", missing, err, &stderr, cid)
	}
	for _, partition := range []*lumen.CatalogIncompleteError{{UnresponsiveVoterCount: 5}, {Count: 1, UnresponsiveVoterCount: 17}, {Count: 1, OfflineTableCount: 20}} {
		if _, err := reportMissingEntries(c, partition); !errors.Is(err, lumen.ErrTimeout) {
			t.Errorf("%#v gave %v, expected %v", partition, err, lumen.ErrTimeout)
		}
	}
	if _, err := reportMissingEntries(c, lumen.ErrTimeout); !errors.Is(err, lumen.ErrTimeout) {
		t.Errorf("a failed page gave %v, expected %v", err, lumen.ErrTimeout)
	}
}
