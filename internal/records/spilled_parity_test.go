package records_test

import (
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/parity"
)

func TestParityListIsFoundBeyondManyFullTables(t *testing.T) {
	runNetwork(t, 76, nil, func(n *network) {
		manifestKey := chunk.Sum(n.MakeData(100))
		list := parity.AppendAddressTrailer(n.MakeData(100), manifestKey)
		n.restartWithFullTables(n.listTables(manifestKey)[:64])
		n.saveChunk(list)
		found, err := n.AddClient(nodetest.Options{}).FindParityLists(n.t.Context(), parity.Query{Manifest: manifestKey, IsExhaustive: true})
		if err != nil || len(found) != 1 || found[0].Key != chunk.Sum(list) {
			n.t.Errorf("found %v, %v; expected the saved list", found, err)
		}
	})
}
