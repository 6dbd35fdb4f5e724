package catalog

import (
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
)

func TestRefusalsKeepOnlyTheLastPossibleEntries(t *testing.T) {
	var refusals Refusals
	makeKey := func(index int) chunk.Key { return chunk.Key{byte(index >> 8), byte(index)} }
	for index := range maxRefusalCount + 1 {
		for range 2 {
			refusals.AddGroup(provider.NewGroup(makeKey(index), nil, identity.Receipt{Key: makeKey(index), Size: baseChunkSize}))
		}
	}
	refusals.AddGroup(provider.NewGroup(makeKey(0), nil, identity.Receipt{Key: makeKey(0), Size: 1}))
	groups := refusals.findGroups(keyspace.All)
	if _, hasOldest := groups[makeKey(0)]; hasOldest || len(groups) != maxRefusalCount {
		t.Errorf("%d groups and hasOldest = %v, expected the last %d", len(groups), hasOldest, maxRefusalCount)
	}
}
