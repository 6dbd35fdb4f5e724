package catalog_test

import (
	"testing"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node"
)

func TestForeignMarksDoNotMakeANameTimeOut(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		client, other := a.addClient(), must(identity.IssuePublisher(a.Network, a.Root, "other"))
		a.publish(client, "letters", 1)
		marks := client.BuildWrite(a.Publisher, catalog.Entry{Name: "letters", Edition: 2}).Marks
		for index, mark := range marks {
			marks[index].Authorization = other.Authorize(a.Network.ID, mark.Key)
		}
		_ = client.Backend.WriteCatalog(t.Context(), catalog.Write{Marks: marks}) // A refusal would keep the promise too.
		_, err := client.Resolve(t.Context(), "test", "letters")
		knownbug.ExpectFailure(t, "K33", err)
	})
}
