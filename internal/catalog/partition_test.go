package catalog_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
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

// Each side of a partition has saved edition 1 for a writer of the second release, which writes its marks afterwards.
func TestEqualEditionsResolveToTheGreaterAfterAPartition(t *testing.T) {
	runArchive(t, 16, node.Config{}, func(t *testing.T, a archive) {
		time.Sleep(time.Minute)
		minority, indexes := a.Nodes[2:7], listIndexesByCID()
		saveEntries := func(cidIndex int) (entries []catalog.Entry) {
			for nameIndex := range 8 {
				entries = append(entries, a.makeEntry(fmt.Sprint("name ", nameIndex), 1, cidIndex))
				a.saveWithoutMarks(entries[nameIndex])
			}
			time.Sleep(time.Minute) // The writers' open requests end.
			return entries
		}
		setCutOff(a.Nodes, true)
		setCutOff(minority, false)
		greaterEntries := saveEntries(indexes[1])
		setCutOff(a.Nodes, false)
		setCutOff(minority, true)
		time.Sleep(time.Minute)
		lesserEntries := saveEntries(indexes[0])
		setCutOff(minority, false)
		var readers sync.WaitGroup
		for index, expected := range greaterEntries {
			client := a.addClient()
			readers.Go(func() {
				a.writeMarks(client, expected)
				a.writeMarks(client, lesserEntries[index])
				if actual, err := client.Resolve(t.Context(), "test", expected.Name); actual != expected {
					t.Errorf("%q resolved to %s, %v; expected %s", expected.Name, actual.CID, err, expected.CID)
				}
			})
		}
		readers.Wait()
	})
}

func TestListingIgnoresVotersThatHaveLeft(t *testing.T) {
	runArchive(t, 16, node.Config{}, func(t *testing.T, a archive) {
		time.Sleep(time.Minute)
		entry := a.publish(a.addClient(), "letters", 1)
		a.Nodes[11].SetCutOff(true)
		for _, member := range a.Nodes[12:] {
			must(0, member.Drain(t.Context(), 0))
			member.SetCutOff(true)
		}
		time.Sleep(time.Minute)
		a.requireListing(wire.CatalogFilter{}, entry)
	})
}

// The only tables that have an entry wait for their disks after a partition, while their voters answer from memory.
func TestListingFailsWhileFiveTablesDoNotAnswer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var disks []*diskem.Disk
		a := archive{nodetest.NewCluster(t, 12, func(int) nodetest.Options {
			disks = append(disks, must(diskem.Open(diskem.Config{SkipHostSync: true})))
			return nodetest.Options{Config: node.Config{FS: disks[len(disks)-1]}}
		}), t}
		time.Sleep(time.Minute)
		setCutOff(a.Nodes, true)
		setCutOff(a.Nodes[2:7], false)
		a.publish(a.addClient(), "", 1)
		time.Sleep(time.Minute) // The writer's open requests end.
		for _, stalled := range disks[2:7] {
			stalled.Stall(10 * time.Minute)
		}
		setCutOff(a.Nodes, false)
		time.Sleep(time.Minute)
		var listErr error
		for _, err := range a.addClient().List(t.Context(), wire.CatalogFilter{}) {
			listErr = err
		}
		if !errors.Is(listErr, download.ErrTimeout) {
			t.Errorf("the listing ended with %v, expected a timeout", listErr)
		}
		time.Sleep(10 * time.Minute)
	})
}
