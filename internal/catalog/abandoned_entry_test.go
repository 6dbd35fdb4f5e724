package catalog_test

import (
	"fmt"
	"testing"

	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node"
)

// The second release reserves no edition, so only provider records reveal an entry that it has abandoned.
func TestAbandonedEntryWithoutAReservationDoesNotReplaceARepublishedCID(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		a.publish(a.addClient(), "letters", 1)
		a.saveWithoutMarks(a.makeEntry("letters", 2, 2))
		expected := a.publish(a.addStaleClient(1), "letters", 1)
		var violation error
		if actual := must(a.addClient().Resolve(t.Context(), "test", "letters")); actual.CID != expected.CID {
			violation = fmt.Errorf("resolved to the abandoned edition %d, expected the CID of edition %d", actual.Edition, expected.Edition)
		}
		knownbug.ExpectFailure(t, "F15", violation)
		a.requireCurrent(a.publish(a.addClient(), "letters", 1))
	})
}
