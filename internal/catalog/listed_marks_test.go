package catalog_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/voter"
)

// One node's inventory lists the marks of a revoked key's entry, as a holder of the second release does.
func TestRepairIgnoresAListedAcceptanceMark(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		client := a.addClient()
		expected, injected := a.publish(client, "letters", 1), a.makeEntry("letters", 2, 2)
		expected.IsRevoked = true
		a.saveWithoutMarks(injected)
		a.revoke(a.Publisher.Public())
		a.requireCurrent(expected)

		holder := a.Nodes[5]
		must(0, holder.Close())
		for _, mark := range client.BuildWrite(a.Publisher, injected).Marks {
			must(0, os.WriteFile(filepath.Join(holder.Options.Config.DataDirectory, "chunks", mark.Key.String()+"-1"), []byte{0}, 0o600))
		}
		a.Start(holder)
		a.WaitUntilReady(holder)

		options := voter.RepairOptions{Publisher: must(identity.IssuePublisher(a.Network, a.Root, "test")), All: true}
		must(a.AddClient(nodetest.Options{}).RepairNetwork(t.Context(), options))
		actual, err := a.addClient().Resolve(t.Context(), "test", "letters")
		if actual != expected {
			err = errors.Join(err, fmt.Errorf("resolved to edition %d, expected 1", actual.Edition))
		}
		knownbug.ExpectFailure(t, "F39", err)
	})
}
