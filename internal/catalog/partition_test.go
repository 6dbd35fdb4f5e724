package catalog_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestListingDuringAndAfterAPartition(t *testing.T) {
	runArchive(t, 16, node.Config{}, func(t *testing.T, a archive) {
		time.Sleep(time.Minute)
		minority := a.Nodes[2:7] // Both sides have bootstrap peers.
		setCutOff(a.Nodes, true)
		setCutOff(minority, false)
		var entries []catalog.Entry
		writer := a.addClient()
		for index := range 8 {
			entries = append(entries, a.publish(writer, "", index))
		}
		time.Sleep(time.Minute) // The writer's open requests end.
		setCutOff(a.Nodes, false)
		setCutOff(minority, true)
		time.Sleep(time.Minute)
		var listErr error
		for _, err := range a.addClient().List(t.Context(), wire.CatalogFilter{}) {
			listErr = err
		}
		if missing, isIncomplete := errors.AsType[*catalog.IncompleteError](listErr); !isIncomplete || missing.UnresponsiveVoterCount < len(minority) {
			t.Errorf("the listing ended with %v, expected %d unresponsive voters", listErr, len(minority))
		}
		setCutOff(minority, false)
		a.requireListing(wire.CatalogFilter{}, entries...)
	})
}
