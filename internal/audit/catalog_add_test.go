package audit_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/voter"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestAddToCatalogRefusesContentWhoseUploadWasRefused(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		data := a.MakeData(100_000)
		a.Nodes[4].SetCutOff(true)
		if _, err := a.NewClient().Put(t.Context(), bytes.NewReader(data), lumen.PutOptions{Publisher: a.Publisher}); !errors.Is(err, lumen.ErrRefused) {
			t.Fatalf("the upload to 4 nodes gave %v, expected %v", err, lumen.ErrRefused)
		}
		a.Nodes[4].SetCutOff(false)
		cid := lumen.CID{Key: chunk.Sum(data)}
		if _, err := a.NewClient().AddToCatalog(t.Context(), cid, "letters", a.Publisher); !errors.Is(err, lumen.ErrRefused) {
			t.Errorf("AddToCatalog gave %v, expected %v", err, lumen.ErrRefused)
		}
		must(a.NewClient().Put(t.Context(), bytes.NewReader(data), lumen.PutOptions{Publisher: a.Publisher}))
		must(a.NewClient().AddToCatalog(t.Context(), cid, "letters", a.Publisher))
		must(a.NewClient().AddToCatalog(t.Context(), a.CID, "maps", a.Publisher))
	})
}

// silentVotersBackend has voters that neither find nor write the marks of chunks.
type silentVotersBackend struct{ backend.Backend }

func (silentVotersBackend) FindMark(context.Context, chunk.Key) (bool, error) {
	return false, lumen.ErrTimeout
}

func (silentVotersBackend) WriteMark(context.Context, wire.SavedKey) error { return lumen.ErrRefused }

func TestAddToCatalogNeedsAMarkThatItHasFoundOrWritten(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		client := a.NewClient()
		client = archivetest.NewClient(a.Network, silentVotersBackend{client.Backend}, 0)
		if _, err := client.AddToCatalog(t.Context(), a.CID, "", a.Publisher); !errors.Is(err, lumen.ErrRefused) {
			t.Errorf("AddToCatalog gave %v, expected %v", err, lumen.ErrRefused)
		}
	})
}

func TestAddToCatalogRefusesARefusedUploadThatARepairHasMarked(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		data := a.MakeData(100_000)
		a.Nodes[4].Options.Config.Quota = 1 // Neither the upload nor a later repair can add a fifth replica.
		a.Start(a.Nodes[4])
		time.Sleep(time.Minute)
		if _, err := a.NewClient().Put(t.Context(), bytes.NewReader(data), lumen.PutOptions{Publisher: a.Publisher}); !errors.Is(err, lumen.ErrRefused) {
			t.Fatalf("the upload to 4 nodes gave %v, expected %v", err, lumen.ErrRefused)
		}
		must(a.AddClient(nodetest.Options{}).RepairNetwork(t.Context(), voter.RepairOptions{Publisher: a.Publisher, All: true}))
		cid := lumen.CID{Key: chunk.Sum(data)}
		_, err := a.NewClient().AddToCatalog(t.Context(), cid, "letters", a.Publisher)
		if refusal, isRefused := errors.AsType[*lumen.RefusedError](err); !isRefused || refusal.Key != cid.Key {
			t.Errorf("AddToCatalog gave %v, expected a refusal of %s", err, cid.Key)
		}
	})
}

func TestAddToCatalogNeedsNoParityList(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 20 << 20}, func(t *testing.T, a *archivetest.Archive) {
		isContent := make(map[lumen.ChunkKey]bool)
		must(a.NewClient().Check(t.Context(), a.CID, lumen.CheckOptions{OnChunk: func(health lumen.ChunkHealth) { isContent[health.Key] = true }}))
		timesOut := func(key lumen.ChunkKey) bool { return !isContent[key] }
		client := archivetest.NewClient(a.Network, timeoutBackend{Backend: a.NewClient().Backend, timesOut: timesOut, beforeCheck: func() {}}, 0)
		if _, err := client.AddToCatalog(t.Context(), a.CID, "", a.Publisher); err != nil {
			t.Error(err)
		}
	})
}

// unmarkedBackend finds no mark, as for an upload of the first release.
type unmarkedBackend struct{ backend.Backend }

func (unmarkedBackend) FindMark(context.Context, chunk.Key) (bool, error) {
	return false, lumen.ErrTimeout
}

func TestAddToCatalogWithoutANameNeedsOnlyFiveVoters(t *testing.T) {
	archivetest.Run(t, 12, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		time.Sleep(time.Minute)
		saved, signers := a.Save(a.AddClient(nodetest.Options{}), a.MakeData(100))
		client := archivetest.NewClient(a.Network, unmarkedBackend{signers[0].Node}, 0)
		others := slices.DeleteFunc(slices.Clone(a.Nodes), func(member *nodetest.Member) bool { return slices.Contains(signers, member) })
		for _, member := range others[:5] {
			member.SetCutOff(true)
		}
		if _, err := client.AddToCatalog(t.Context(), lumen.CID{Key: saved.Key}, "", a.Publisher); err != nil {
			t.Error(err)
		}
	})
}
