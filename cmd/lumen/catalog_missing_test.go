package main

import (
	"strings"
	"testing"

	"github.com/lumen-archive/lumen"
)

func TestListingNamesLostChunksEvenIfQuiet(t *testing.T) {
	var stderr strings.Builder
	c, cid := &console{stderr: &stderr, isQuiet: true}, lumen.CID{Key: lumen.ChunkKey{1}}
	reportUnavailableEntries(c, lumen.CatalogProgress{LostCount: 1, LostChunks: []lumen.ChunkKey{cid.Key}})
	if summary := c.errorFields.(unavailableEntries); summary.LostCount != 1 || !strings.Contains(stderr.String(), cid.String()) {
		t.Errorf("returned %+v and printed %q, expected %s", summary, &stderr, cid)
	}
}
