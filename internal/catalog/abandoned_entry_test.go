package catalog_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node"
)

// abandonSecondEdition publishes edition 1, and saves edition 2 as an interrupted writer of the second release does.
// That reserves no edition, so only provider records reveal the entry.
func (a archive) abandonSecondEdition(name string) (first, abandoned catalog.Entry) {
	first, abandoned = a.publish(a.addClient(), name, 1), a.makeEntry(name, 2, 2)
	a.saveWithoutMarks(abandoned)
	return first, abandoned
}

func TestAbandonedEntryWithoutAReservationDoesNotReplaceARepublishedCID(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		for name, publishNext := range map[string]func(abandoned catalog.Entry) catalog.Entry{
			"first CID":      func(abandoned catalog.Entry) catalog.Entry { return a.publish(a.addClient(), abandoned.Name, 1) },
			"second release": a.saveWithoutReservation,
			"interrupted":    func(abandoned catalog.Entry) catalog.Entry { return a.interruptPublication(abandoned.Name, 3, 3) },
			"only edition marks": func(abandoned catalog.Entry) catalog.Entry {
				client := a.addClient()
				must(0, client.Backend.WriteCatalog(t.Context(), client.BuildEditionMarksWrite(a.Publisher, abandoned)))
				if entry, err := client.Resolve(t.Context(), "test", abandoned.Name); !errors.Is(err, download.ErrTimeout) {
					t.Errorf("resolved to %+v, %v; expected a timeout", entry, err)
				}
				return a.publish(client, abandoned.Name, 1)
			},
		} {
			first, abandoned := a.abandonSecondEdition(name)
			if republished := a.publish(a.addStaleClient(1), name, 1); republished != first {
				t.Fatalf("unchanged content became %+v, expected %+v", republished, first)
			}
			a.requireCurrent(first)
			a.requireCurrent(publishNext(abandoned))
		}
	})
}

func TestAbandonedEntryDoesNotReplaceACIDThatTheSecondReleaseRepublished(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		expected, _ := a.abandonSecondEdition("letters")
		a.saveWithoutReservation(expected)
		var violation error
		if actual := must(a.addClient().Resolve(t.Context(), "test", "letters")); actual != expected {
			violation = fmt.Errorf("resolved to the abandoned edition %d, expected edition %d", actual.Edition, expected.Edition)
		}
		knownbug.ExpectFailure(t, "F15", violation)
		a.requireCurrent(a.publish(a.addClient(), "letters", 1))
	})
}

func TestEntryAbandonedAfterARepublicationDoesNotBlockItsName(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		client := a.addClient()
		a.publish(client, "letters", 1)
		_, abandoned := a.abandonSecondEdition("letters")
		must(0, client.Backend.WriteCatalog(t.Context(), client.BuildEditionMarksWrite(a.Publisher, abandoned)))
		_, err := client.Resolve(t.Context(), "test", "letters")
		knownbug.ExpectFailure(t, "F367", err)
	})
}
