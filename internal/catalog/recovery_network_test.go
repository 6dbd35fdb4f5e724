package catalog_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/voter"
	"github.com/lumen-archive/lumen/internal/wire"
)

func listFiles(member *nodetest.Member, pattern string) []string {
	return must(filepath.Glob(filepath.Join(member.Options.Config.DataDirectory, pattern)))
}

// listIncomplete returns the entries of a listing that has to fail for its placeholders.
func (a archive) listIncomplete(filter wire.CatalogFilter, progress *catalog.Progress) []catalog.Entry {
	a.t.Helper()
	listed, err := a.list(a.addClient(), filter, progress)
	if incomplete, isIncomplete := errors.AsType[*catalog.IncompleteError](err); !isIncomplete || !errors.Is(incomplete.Cause, catalog.ErrUnavailableEntries) {
		a.t.Fatalf("the listing of %+v ended with %v, expected unavailable entries", filter, err)
	}
	return listed
}

// F552. The holders return only after every voter of the rebuild has restarted.
func TestEntryIsRecoveredWhenItsHoldersReturnAfterARebuild(t *testing.T) {
	runArchive(t, 11, node.Config{}, func(t *testing.T, a archive) {
		client := a.addClient()
		first, last := a.publish(client, "letters", 1), a.publish(client, "letters", 2)
		pattern := filepath.Join("chunks", chunk.Sum(client.BuildWrite(a.Publisher, last).Chunk).String()+"-*")
		var holders, others []*nodetest.Member
		for _, member := range a.Nodes {
			must(0, member.Close())
		}
		for _, member := range a.Nodes {
			for _, path := range listFiles(member, "statements-*.log") {
				must(0, os.Remove(path))
			}
			if len(listFiles(member, pattern)) > 0 {
				holders = append(holders, member)
			} else {
				others = append(others, member)
			}
		}
		a.setBootstrapPeers(others)
		startNodes := func(members []*nodetest.Member) {
			for _, member := range members {
				a.Start(member)
			}
			time.Sleep(time.Minute)
		}
		startNodes(others)
		must(a.AddClient(nodetest.Options{}).RepairNetwork(t.Context(), voter.RepairOptions{Publisher: a.Publisher, AssumeStopped: true}))
		var before, after catalog.Progress
		listed := a.listIncomplete(wire.CatalogFilter{}, &before)
		if slices.Contains(listed, last) || before.LostCount != 2-len(listed) {
			t.Fatalf("listed %+v and %d unavailable chunks, expected the last edition to be unavailable", listed, before.LostCount)
		}
		a.listIncomplete(wire.CatalogFilter{}, &before)
		a.listIncomplete(wire.CatalogFilter{Search: "letters"}, nil)
		a.listIncomplete(wire.CatalogFilter{Publisher: "TEST", Name: "Letters"}, nil)
		a.requireListing(wire.CatalogFilter{Publisher: "test", Name: "diaries"})
		for _, member := range others {
			must(0, member.Close())
		}
		startNodes(others)
		a.requireResolutionError("letters", download.ErrTimeout)

		startNodes(holders)
		time.Sleep(3 * time.Minute)
		a.requireCurrent(last)
		client = a.addClient()
		a.requireEqualEntries(must(a.list(client, wire.CatalogFilter{}, &after)), []catalog.Entry{first, last})
		if after.LostCount != 0 {
			t.Errorf("the listing reports %d unavailable chunks, expected 0", after.LostCount)
		}
		if added := must(a.list(client, wire.CatalogFilter{}, &before)); !slices.Contains(added, last) {
			t.Errorf("the listing after the cursor has %+v, expected %+v", added, last)
		}
		a.requireCurrent(a.publish(client, "letters", 3))
	})
}
