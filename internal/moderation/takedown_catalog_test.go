package moderation_test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/upload"
)

func TestTakenDownFileWithTheSizeOfAnEntryIsNoMissingEntry(t *testing.T) {
	const size = 1020
	archivetest.Run(t, 7, map[string]int{"a": 100}, func(t *testing.T, a *archivetest.Archive) {
		a.CID = must(a.NewClient().Put(t.Context(), bytes.NewReader(a.MakeData(size)), lumen.PutOptions{Publisher: a.Publisher, Name: "small"})).CID
		a.TakeDown("")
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
		var check lumen.CatalogCheck
		if err := a.NewClient().CheckCatalog(t.Context(), &check, lumen.CatalogCheckOptions{}); err != nil || check.EntryCount != 1 || check.UnavailableEntryCount > 0 {
			t.Errorf("the check has %+v and the error %v, expected 1 available entry", check.CatalogTotals, err)
		}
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
