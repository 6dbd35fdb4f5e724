package update

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/upload"
)

// chunkMap is a files.Fetcher and an ingest.Saver.
type chunkMap struct{ chunks sync.Map }

func (m *chunkMap) SaveChunk(_ context.Context, data []byte, _ *identity.Publisher) (upload.Result, error) {
	m.chunks.Store(chunk.Sum(data), slices.Clone(data))
	return upload.Result{}, nil
}

func (m *chunkMap) getChunk(key chunk.Key) []byte {
	stored, _ := m.chunks.Load(key)
	data, _ := stored.([]byte)
	return data
}

func (m *chunkMap) StartFetch(_ context.Context, request download.Request) <-chan download.Result {
	results := make(chan download.Result, 1)
	if data := m.getChunk(request.Key); data != nil {
		results <- download.Result{Data: append(request.Buffer[:0], data...)}
	} else {
		results <- download.Result{Err: download.ErrNotFound}
	}
	return results
}

func TestRegroupingKeepsEveryMemberAndMargin(t *testing.T) {
	const margin = 4
	store := new(chunkMap)
	root := &manifest.Manifest{Type: manifest.TypeDirectory}
	page, _ := manifest.Encode(root)
	builder := &parity.Builder{Authorize: func(chunk.Key) identity.Authorization { return nil }, Save: func([]byte) error { return nil }, Margin: margin}
	unprotected := make(map[chunk.Key]bool)
	for index := range minRegroupedCount {
		data := fmt.Append(nil, "pack ", index)
		if index == 0 {
			data = page
		}
		if index != 1 { // That one is lost.
			_, _ = store.SaveChunk(t.Context(), data, nil)
		}
		unprotected[chunk.Sum(data)] = true
		if err := cmp.Or(builder.Add(chunk.Sum(data), data), builder.CloseGroup()); err != nil {
			t.Fatal(err)
		}
	}
	inherited, _ := builder.FinishGroups()
	revision := ingest.Revision{Margin: margin, Inherited: inherited, SavePages: func(save manifest.SaveFunc) (manifest.Page, error) {
		link := manifest.Link{CID: manifest.CID{Key: chunk.Sum(page), IsManifest: true}, Size: len(page)}
		return manifest.Page{Link: link}, save(link.CID, page, nil)
	}}
	planRegrouping(t.Context(), files.NewResolver(store, 0), &revision)
	if _, err := ingest.SaveRevision(t.Context(), store, revision, ingest.PutOptions{}); err != nil {
		t.Fatal(err)
	}
	var list *parity.List
	for key := range store.chunks.Range {
		if data := store.getChunk(key.(chunk.Key)); parity.HasListHeader(data) {
			list, _ = parity.DecodeList(data)
		}
	}
	if list == nil || len(list.Groups) != 0 || len(list.Pages) != 1 {
		t.Fatalf("the list is %+v, expected only one page", list)
	}
	listPage, err := parity.DecodeList(store.getChunk(list.Pages[0][0].Key))
	if err != nil || len(listPage.Groups) != 3 {
		t.Fatalf("the page is %+v, %v; expected groups for the manifest, the lost pack and the other packs", listPage, err)
	}
	for _, group := range listPage.Groups {
		for _, member := range group.Members {
			if len(group.Parity) >= margin {
				delete(unprotected, member.Key)
			}
		}
	}
	if len(unprotected) > 0 {
		t.Errorf("%d chunks are in no group with %d parity chunks", len(unprotected), margin)
	}
}
