package audit_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

// F502, F507.
func TestLostEntryChunkIsNoRiskAndIsSavedAgain(t *testing.T) {
	archivetest.Run(t, 8, map[string]int{"a": 100}, func(t *testing.T, a *archivetest.Archive) {
		client := a.NewClient()
		head := must(client.Backend.ReadCatalogHead(t.Context(), catalog.HeadRequest{Publisher: "test", Name: "site"}))
		listReplicas := func() (paths []string) {
			pattern := chunk.Sum(must(catalog.EncodeChunk(head.Statement))).String() + "-*"
			for _, member := range a.Nodes {
				paths = append(paths, must(filepath.Glob(filepath.Join(member.Options.Config.DataDirectory, "chunks", pattern)))...)
			}
			return paths
		}
		for _, path := range listReplicas() {
			must(0, os.Remove(path))
		}
		time.Sleep(30 * time.Second) // The stores close their descriptors.
		for _, step := range []struct {
			options                         lumen.CatalogCheckOptions
			unavailableCount, repairedCount int
		}{{unavailableCount: 1}, {options: lumen.CatalogCheckOptions{Repair: true, Publisher: a.Moderator}, repairedCount: 1}, {}} {
			var check lumen.CatalogCheck
			must(0, client.CheckCatalog(t.Context(), &check, step.options))
			if check.EntryCount != 1 || check.AtRiskCount > 0 || check.UnavailableEntryCount != step.unavailableCount || check.RepairedCount != step.repairedCount {
				t.Errorf("step %+v: the check has %+v", step, check.CatalogTotals)
			}
		}
		if count := len(listReplicas()); count < lumen.ReplicaCount {
			t.Errorf("the entry's chunk has %d replicas, expected %d", count, lumen.ReplicaCount)
		}
	})
}

// F552, F507. The voters lose their logs, and the holders of the only entry's chunk never return.
func TestUnavailableEntryFailsChecksAndListingsUntilItIsTakenDown(t *testing.T) {
	// Five voters remain without the 7 holders of the entry.
	archivetest.Run(t, 12, map[string]int{"a": 100}, func(t *testing.T, a *archivetest.Archive) {
		head := must(a.NewClient().Backend.ReadCatalogHead(t.Context(), catalog.HeadRequest{Publisher: "test", Name: "site"}))
		cid := lumen.CID{Key: chunk.Sum(must(catalog.EncodeChunk(head.Statement)))}
		time.Sleep(time.Minute)
		var survivors []*nodetest.Member
		network := *a.Network
		network.Bootstrap = nil
		for _, member := range a.Nodes {
			must(0, member.Close())
			directory := member.Options.Config.DataDirectory
			for _, path := range must(filepath.Glob(filepath.Join(directory, "statements-*.log"))) {
				must(0, os.Remove(path))
			}
			if len(must(filepath.Glob(filepath.Join(directory, "chunks", cid.Key.String()+"-*")))) == 0 {
				survivors = append(survivors, member)
				network.Bootstrap = append(network.Bootstrap, identity.BootstrapPeer{Key: member.Key.Public(), Address: member.GetAddress().String()})
			}
		}
		a.Network = &network
		for _, member := range survivors {
			a.Start(member)
		}
		time.Sleep(time.Minute)
		must(a.AddClient(nodetest.Options{}).RepairNetwork(t.Context(), lumen.NetworkRepairOptions{Publisher: a.Publisher, AssumeStopped: true}))
		requireOutcome := func(expected error) {
			t.Helper()
			time.Sleep(time.Minute)
			client := a.NewClient()
			for _, filter := range []lumen.CatalogFilter{{}, {Publisher: "test", Name: "site"}} {
				_, listErr := client.SumCatalog(t.Context(), filter)
				checkErr := client.CheckCatalog(t.Context(), new(lumen.CatalogCheck), lumen.CatalogCheckOptions{Filter: filter})
				if !errors.Is(listErr, expected) || !errors.Is(checkErr, expected) {
					t.Fatalf("filter %+v: the listing returned %v and the check %v, expected %v", filter, listErr, checkErr, expected)
				}
			}
			if entry, err := client.ResolveName(t.Context(), "test", "site"); !errors.Is(err, lumen.ErrTimeout) {
				t.Fatalf("resolved to %+v, %v; expected a timeout", entry, err)
			}
		}
		requireOutcome(lumen.ErrCatalogIncomplete)
		client := a.NewClient()
		plan := must(client.PlanTakedown(t.Context(), cid, ""))
		must(0, client.TakeDown(t.Context(), plan, a.Moderator))
		requireOutcome(nil)
		must(0, client.UndoTakedown(t.Context(), plan, a.Moderator))
		requireOutcome(lumen.ErrCatalogIncomplete)
	})
}

// partialCatalog times out for the shards below downCount.
type partialCatalog struct {
	backend.Backend
	downCount uint8
}

func (b partialCatalog) ReadCatalogPage(ctx context.Context, request catalog.PageRequest) (catalog.Page, error) {
	if request.Shard < b.downCount {
		return catalog.Page{}, download.ErrTimeout
	}
	return b.Backend.ReadCatalogPage(ctx, request)
}

func TestCatalogCheckCoversTheShardsThatAnswer(t *testing.T) {
	archivetest.Run(t, 7, map[string]int{"a": 100}, func(t *testing.T, a *archivetest.Archive) {
		client, expectedCount := a.NewClient(), 0
		for index := range 6 {
			must(client.Put(t.Context(), strings.NewReader(fmt.Sprint(index)), lumen.PutOptions{Publisher: a.Publisher}))
		}
		for entry, err := range client.ListCatalog(t.Context(), lumen.CatalogFilter{}) {
			if must(entry, err).GetKey()[0]>>4 >= 3 {
				expectedCount++
			}
		}
		var check lumen.CatalogCheck
		err := archivetest.NewClient(a.Network, partialCatalog{client.Backend, 16}, 0).CheckCatalog(t.Context(), &check, lumen.CatalogCheckOptions{})
		if !errors.Is(err, lumen.ErrTimeout) || check.IsComplete {
			t.Errorf("without any shard, the check is %+v with the error %v, expected a timeout that it can resume from", check, err)
		}
		err = archivetest.NewClient(a.Network, partialCatalog{client.Backend, 3}, 0).CheckCatalog(t.Context(), &check, lumen.CatalogCheckOptions{})
		if !errors.Is(err, lumen.ErrCatalogIncomplete) || !check.IsComplete || check.EntryCount != expectedCount || !slices.Equal(check.IncompleteShards, []int{0, 1, 2}) {
			t.Errorf("without 3 shards, the check is %+v with the error %v, expected %d entries", check, err, expectedCount)
		}
	})
}
