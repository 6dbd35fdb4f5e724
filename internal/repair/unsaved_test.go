package repair_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/store"
)

// addUnsavedChunk gives holder a replica without a mark, as an interrupted upload does.
func (n *network) addUnsavedChunk(holder *nodetest.Member) chunk.Key {
	data := n.MakeData(1000)
	key := chunk.Sum(data)
	requireSuccess(n.t, holder.Close())
	chunks, err := store.Open(store.Config{Directory: holder.Options.Config.DataDirectory, Quota: 1 << 20})
	requireSuccess(n.t, err)
	reservation, err := chunks.Reserve(len(data))
	requireSuccess(n.t, err)
	requireSuccess(n.t, errors.Join(reservation.Commit(key, data, n.Publisher.Authorize(n.Network.ID, key)), chunks.Close()))
	n.Start(holder)
	n.WaitUntilReady(holder)
	return key
}

func TestDrainSetsAnUnsavedChunkOfARevokedPublisherAside(t *testing.T) {
	runNetwork(t, 8, 0, repair.Config{}, func(n *network) {
		saved, signers := n.Save(n.client, n.MakeData(1000))
		holder := signers[0]
		key := n.addUnsavedChunk(holder)
		n.revokePublisher()
		requireSuccess(n.t, holder.Drain(n.t.Context(), 0))
		n.assertHolders(saved.Key, 5, 5)
		n.Start(holder)
		time.Sleep(time.Minute)
		if status := holder.GetStatus(); !status.Drained || status.ChunkCount != 0 || findChunkPath(holder, key) == "" {
			n.t.Errorf("drained %t with %d chunks and the file %q, expected a drained node that keeps the file", status.Drained, status.ChunkCount, findChunkPath(holder, key))
		}
		requireSuccess(n.t, holder.CancelDrain(n.t.Context()))
		time.Sleep(2 * time.Minute)
		n.assertHolders(key, 1, 1)
	})
}
