package lumen

import (
	"context"
	"testing"

	"github.com/lumen-archive/lumen/internal/repair"
)

// busyBackend reports every holder as busy, although fetches succeed.
type busyBackend struct{ backend }

func (b busyBackend) CheckChunk(ctx context.Context, key ChunkKey) (repair.Health, error) {
	health, err := b.backend.CheckChunk(ctx, key)
	for index := range health.Holders {
		health.Holders[index].Status = repair.Busy
	}
	return health, err
}

func TestCheckReadsAChunkWhoseHoldersAreBusy(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 100_000}, func(t *testing.T, a *emulatedArchive) {
		client := a.addClient()
		client.backend = busyBackend{client.backend}
		if result := must(client.Check(t.Context(), a.cid, CheckOptions{})); result.UnreadableFileCount > 0 || result.MinLiveReplicas > 0 {
			t.Errorf("got %+v, expected a readable file without a proved replica", result)
		}
	})
}
