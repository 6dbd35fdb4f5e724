package moderation_test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/upload"
)

func TestTakenDownFileWithTheSizeOfAnEntryIsNoMissingEntry(t *testing.T) {
	const size = 1020
	if !catalog.IsEntrySize(size) {
		t.Fatalf("%d is not the size of an entry", size)
	}
	archivetest.Run(t, 7, map[string]int{"a": 100}, func(t *testing.T, a *archivetest.Archive) {
		a.CID = must(a.NewClient().Put(t.Context(), bytes.NewReader(a.MakeData(size)), lumen.PutOptions{Publisher: a.Publisher, Name: "small"})).CID
		a.TakeDown("")
		time.Sleep(15 * time.Minute) // The tables' cached copies expire.
		client, isListed := a.NewClient(), false
		for entry, err := range client.ListCatalog(t.Context(), lumen.CatalogFilter{}) {
			if err != nil {
				t.Fatal(err)
			}
			isListed = isListed || entry.Name == "small"
		}
		if !isListed {
			t.Error("the entry of the taken-down file is not listed")
		}
	})
}

func TestDenylistedFileWithTheSizeOfAnEntryIsNoMissingEntry(t *testing.T) {
	archivetest.Run(t, 7, map[string]int{"a": 100}, func(t *testing.T, a *archivetest.Archive) {
		saved, signers := a.Save(a.AddClient(nodetest.Options{}), a.MakeData(1020))
		for _, signer := range signers {
			signer.SetDenylist(func() takedown.Ranges { return takedown.Ranges{takedown.NewRange(saved.Key, 0, saved.Size)} })
		}
		_, err := a.NewClient().SumCatalog(t.Context(), lumen.CatalogFilter{})
		knownbug.ExpectFailure(t, "F399", err)
	})
}

func TestCatalogRepairReportsAddedAndRefusedParity(t *testing.T) {
	archivetest.Run(t, 7, map[string]int{"a": 100}, func(t *testing.T, a *archivetest.Archive) {
		client := a.NewClient()
		cid := must(client.Put(t.Context(), bytes.NewReader(a.MakeData(5*lumen.MaxChunkSize)), lumen.PutOptions{Publisher: a.Publisher, OmitParity: true})).CID
		var refused, accepted lumen.CatalogCheck
		refusing := archivetest.NewClient(a.Network, refusingSaveBackend{client.Backend}, 0)
		must(0, refusing.CheckCatalog(t.Context(), &refused, lumen.CatalogCheckOptions{Repair: true, Publisher: a.Publisher}))
		if refused.ParityErrorCount != 1 || !strings.Contains(refused.ParityError, cid.String()) {
			t.Errorf("with refused saves: %+v", refused.CatalogTotals)
		}
		must(0, client.CheckCatalog(t.Context(), &accepted, lumen.CatalogCheckOptions{Repair: true, Publisher: a.Publisher}))
		if accepted.ParityErrorCount != 0 || accepted.AddedParitySize < lumen.MaxChunkSize {
			t.Errorf("with accepted saves: %+v", accepted.CatalogTotals)
		}
	})
}

type refusingSaveBackend struct{ backend.Backend }

func (refusingSaveBackend) SaveChunk(context.Context, []byte, *lumen.Publisher) (upload.Result, error) {
	return upload.Result{}, errors.New("the nodes are full")
}
