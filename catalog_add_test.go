package lumen

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/voter"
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

func TestAddToCatalogRefusesARefusedUploadThatARepairHasMarked(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *emulatedArchive) {
		data := a.MakeData(100_000)
		a.Nodes[4].Options.Config.Quota = 1 // Neither the upload nor a later repair can add a fifth replica.
		a.Start(a.Nodes[4])
		time.Sleep(time.Minute)
		if _, err := a.addClient().Put(t.Context(), bytes.NewReader(data), PutOptions{Publisher: a.Publisher}); !errors.Is(err, ErrRefused) {
			t.Fatalf("the upload to 4 nodes gave %v, expected %v", err, ErrRefused)
		}
		must(a.AddClient(nodetest.Options{}).RepairNetwork(t.Context(), voter.RepairOptions{Publisher: a.Publisher, All: true}))
		cid := CID{Key: chunk.Sum(data)}
		_, err := a.addClient().AddToCatalog(t.Context(), cid, "letters", a.Publisher)
		if refusal, isRefused := errors.AsType[*RefusedError](err); !isRefused || refusal.Key != cid.Key {
			t.Errorf("AddToCatalog gave %v, expected a refusal of %s", err, cid.Key)
		}
	})
}

func TestAddToCatalogNeedsNoParityList(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 20 << 20}, func(t *testing.T, a *emulatedArchive) {
		isContent := make(map[ChunkKey]bool)
		must(a.addClient().Check(t.Context(), a.cid, CheckOptions{OnChunk: func(health ChunkHealth) { isContent[health.Key] = true }}))
		timesOut := func(key ChunkKey) bool { return !isContent[key] }
		client := newClient(a.Network, timeoutBackend{backend: a.addClient().backend, timesOut: timesOut, beforeCheck: func() {}}, 0)
		if _, err := client.AddToCatalog(t.Context(), a.cid, "", a.Publisher); err != nil {
			t.Error(err)
		}
	})
}

// unmarkedBackend finds no mark, as for an upload of the first release.
type unmarkedBackend struct{ backend }

func (unmarkedBackend) FindCatalogMarks(context.Context, catalog.MarkPair) (bool, error) {
	return false, ErrTimeout
}

func TestAddToCatalogWithoutANameNeedsOnlyFiveVoters(t *testing.T) {
	runEmulatedArchive(t, 12, map[string]int{"a": 10}, func(t *testing.T, a *emulatedArchive) {
		time.Sleep(time.Minute)
		saved, signers := a.Save(a.AddClient(nodetest.Options{}), a.MakeData(100))
		client := newClient(a.Network, unmarkedBackend{signers[0].Node}, 0)
		others := slices.DeleteFunc(slices.Clone(a.Nodes), func(member *nodetest.Member) bool { return slices.Contains(signers, member) })
		for _, member := range others[:5] {
			member.SetCutOff(true)
		}
		if _, err := client.AddToCatalog(t.Context(), CID{Key: saved.Key}, "", a.Publisher); err != nil {
			t.Error(err)
		}
	})
}
