package audit_test

import (
	"context"
	"testing"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/repair"
)

// busyBackend reports every holder as busy, although fetches succeed.
type busyBackend struct{ backend.Backend }

func (b busyBackend) CheckChunk(ctx context.Context, key lumen.ChunkKey) (repair.Health, error) {
	health, err := b.Backend.CheckChunk(ctx, key)
	for index := range health.Holders {
		health.Holders[index].Status = repair.Busy
	}
	return health, err
}

func TestCheckReadsAChunkWhoseHoldersAreBusy(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 100_000}, func(t *testing.T, a *archivetest.Archive) {
		client := a.NewClient()
		client = archivetest.NewClient(a.Network, busyBackend{client.Backend}, 0)
		if result := must(client.Check(t.Context(), a.CID, lumen.CheckOptions{})); result.UnreadableFileCount > 0 || result.MinLiveReplicas > 0 {
			t.Errorf("got %+v, expected a readable file without a proved replica", result)
		}
	})
}
