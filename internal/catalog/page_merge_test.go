package catalog

import (
	"math"
	"testing"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestPageWithoutCompleteTablesEndsAmongTheAskedNodes(t *testing.T) {
	// Dead nodes shorten a lookup.
	for _, askedCount := range []int{lookup.MaxWidth, lookup.MaxWidth - 6, 40} {
		search := pageSearch{isAsked: make(map[identity.NodeID]bool), answers: []tableAnswer{{CatalogPage: wire.CatalogPage{Last: math.MaxUint64}}}}
		for index := range askedCount {
			search.isAsked[identity.NodeID{byte(index)}] = true
		}
		if last, limit := search.chooseLast(), keyspace.GetPosition(identity.NodeID{byte(askedCount)}); last >= limit {
			t.Errorf("with %d nodes asked, the page ends at %#x, expected less than %#x", askedCount, last, limit)
		}
	}
}
