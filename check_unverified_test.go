package lumen

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/repair"
)

// unverifiedBackend reports one unverified holder for every chunk.
type unverifiedBackend struct{ backend }

func (unverifiedBackend) RepairChunk(context.Context, ChunkKey) (repair.Health, error) {
	return repair.Health{Holders: []repair.Holder{{Status: repair.Unverified}}}, nil
}

// A fetch would make a holder of the first release delete a damaged replica.
func TestUnverifiedChunkIsNeitherLiveNorFetched(t *testing.T) {
	k := &checker{client: &Client{backend: unverifiedBackend{}}, options: CheckOptions{Repair: true}}
	state, err := k.checkChunk(t.Context(), files.AuditedChunk{Rebuild: func(context.Context) ([]byte, identity.Authorization, error) {
		t.Error("the chunk is rebuilt as if it were lost")
		return nil, nil, errors.ErrUnsupported
	}})
	if err != nil || !state.IsAvailable {
		t.Errorf("got %+v, %v; expected a state for which the audit fetches nothing", state, err)
	}
	if result := k.result; result.MinLiveReplicas != 0 || result.ShortCount != 1 || result.UnverifiedCount != 1 {
		t.Errorf("got %+v, expected one unverified chunk without a live replica", result)
	}
}

// uniformHoldersBackend reports 5 holders of one status for every chunk, and no mark. Unreachable ones have a denylist.
type uniformHoldersBackend struct {
	unmarkedBackend
	status repair.HolderStatus
}

func (b uniformHoldersBackend) CheckChunk(context.Context, ChunkKey) (repair.Health, error) {
	return repair.Health{Holders: slices.Repeat([]repair.Holder{{Status: b.status}}, ReplicaCount), HasDenylistedReplica: b.status == repair.Unreachable}, nil
}

func (uniformHoldersBackend) WriteCatalog(context.Context, catalog.Write) error { return nil }

func TestChunkWithUnverifiedHoldersIsSaved(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 100}, func(t *testing.T, a *emulatedArchive) {
		for status, expectedErr := range map[repair.HolderStatus]error{repair.Unverified: nil, repair.Unreachable: nil, repair.Missing: ErrRefused} {
			client := &Client{network: a.Network, backend: uniformHoldersBackend{status: status}}
			if err := client.confirmSaved(t.Context(), a.cid.Key, a.Publisher); !errors.Is(err, expectedErr) {
				t.Errorf("status %s: got %v, expected %v", status, err, expectedErr)
			}
		}
	})
}
