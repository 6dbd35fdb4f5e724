package lumen

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
)

func TestAddToCatalogRefusesContentWhoseUploadWasRefused(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *emulatedArchive) {
		data := a.MakeData(100_000)
		a.Nodes[4].SetCutOff(true)
		if _, err := a.addClient().Put(t.Context(), bytes.NewReader(data), PutOptions{Publisher: a.Publisher}); !errors.Is(err, ErrRefused) {
			t.Fatalf("the upload to 4 nodes gave %v, expected %v", err, ErrRefused)
		}
		a.Nodes[4].SetCutOff(false)
		cid := CID{Key: chunk.Sum(data)}
		if _, err := a.addClient().AddToCatalog(t.Context(), cid, "letters", a.Publisher); !errors.Is(err, ErrRefused) {
			t.Errorf("AddToCatalog gave %v, expected %v", err, ErrRefused)
		}
		must(a.addClient().Put(t.Context(), bytes.NewReader(data), PutOptions{Publisher: a.Publisher}))
		must(a.addClient().AddToCatalog(t.Context(), cid, "letters", a.Publisher))
		must(a.addClient().AddToCatalog(t.Context(), a.cid, "maps", a.Publisher))
	})
}

// silentVotersBackend has voters that neither find nor write the marks of chunks.
type silentVotersBackend struct{ backend }

func (silentVotersBackend) FindCatalogMarks(context.Context, catalog.MarkPair) (bool, error) {
	return false, ErrTimeout
}

func (b silentVotersBackend) WriteCatalog(ctx context.Context, write catalog.Write) error {
	if write.Chunk == nil {
		return ErrRefused
	}
	return b.backend.WriteCatalog(ctx, write)
}

func TestAddToCatalogNeedsAMarkThatItHasFoundOrWritten(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *emulatedArchive) {
		client := a.addClient()
		client.backend = silentVotersBackend{client.backend}
		if _, err := client.AddToCatalog(t.Context(), a.cid, "", a.Publisher); !errors.Is(err, ErrRefused) {
			t.Errorf("AddToCatalog gave %v, expected %v", err, ErrRefused)
		}
	})
}
