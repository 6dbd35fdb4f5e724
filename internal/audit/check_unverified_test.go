package audit

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/upload"
	"github.com/lumen-archive/lumen/internal/wire"
)

// unverifiedBackend reports one unverified holder for every chunk.
type unverifiedBackend struct{ Backend }

func (unverifiedBackend) RepairChunk(context.Context, chunk.Key) (repair.Health, error) {
	return repair.Health{Holders: []repair.Holder{{Status: repair.Unverified}}}, nil
}

// A fetch would make a holder of the first release delete a damaged replica.
func TestUnverifiedChunkIsNeitherLiveNorFetched(t *testing.T) {
	k := &contentCheck{checker: &Checker{Backend: unverifiedBackend{}}, options: CheckOptions{Repair: true}}
	state, err := k.checkChunk(t.Context(), AuditedChunk{Rebuild: func(context.Context) ([]byte, identity.Authorization, error) {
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

// uniformHoldersBackend reports 5 holders of one status for every chunk. Unreachable ones have a denylist.
type uniformHoldersBackend struct {
	Backend
	status repair.HolderStatus
}

func (b uniformHoldersBackend) CheckChunk(context.Context, chunk.Key) (repair.Health, error) {
	return repair.Health{Holders: slices.Repeat([]repair.Holder{{Status: b.status}}, placement.ReplicaCount), HasDenylistedReplica: b.status == repair.Unreachable}, nil
}

// unmarkedCatalog has no marks, and accepts every write.
type unmarkedCatalog struct{ catalog.Backend }

func (unmarkedCatalog) FindMark(context.Context, chunk.Key) (bool, error) {
	return false, nil
}

func (unmarkedCatalog) WriteMark(context.Context, wire.SavedKey) error { return nil }

func TestChunkWithUnverifiedHoldersIsSaved(t *testing.T) {
	network, root := identity.CreateNetwork(false)
	publisher, err := identity.IssuePublisher(network, root, "test")
	if err != nil {
		t.Fatal(err)
	}
	for status, expectedErr := range map[repair.HolderStatus]error{repair.Unverified: nil, repair.Unreachable: nil, repair.Missing: upload.ErrRefused} {
		checker := &Checker{Network: network, Backend: uniformHoldersBackend{status: status}, Catalog: catalog.Client{Backend: unmarkedCatalog{}}}
		if err := checker.confirmChunkSaved(t.Context(), chunk.Sum(nil), publisher); !errors.Is(err, expectedErr) {
			t.Errorf("status %s: got %v, expected %v", status, err, expectedErr)
		}
	}
}
