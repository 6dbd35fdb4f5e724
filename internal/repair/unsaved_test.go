package repair_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/upload"
	"github.com/lumen-archive/lumen/internal/voter"
	"github.com/lumen-archive/lumen/internal/wire"
)

// addUnsavedChunk gives holder a replica without a mark, as an interrupted upload does.
func (n *network) addUnsavedChunk(holder *nodetest.Member, data []byte) chunk.Key {
	key := n.restartWithUnsavedChunk(holder, data)
	n.WaitUntilReady(holder)
	return key
}

func (n *network) restartWithUnsavedChunk(holder *nodetest.Member, data []byte) chunk.Key {
	key := chunk.Sum(data)
	requireSuccess(n.t, holder.Close())
	chunks, err := store.Open(store.Config{Directory: holder.Options.Config.DataDirectory, Quota: 1 << 20})
	requireSuccess(n.t, err)
	reservation, err := chunks.Reserve(len(data))
	requireSuccess(n.t, err)
	requireSuccess(n.t, errors.Join(reservation.Commit(key, data, n.Publisher.Authorize(n.Network.ID, key)), chunks.Close()))
	n.Start(holder)
	return key
}

func TestDrainSetsAnUnsavedChunkOfARevokedPublisherAside(t *testing.T) {
	runNetwork(t, 8, 0, repair.Config{}, func(n *network) {
		saved, signers := n.Save(n.client, n.MakeData(1000))
		holder := signers[0]
		key := n.addUnsavedChunk(holder, n.MakeData(1000))
		n.revokePublisher()
		requireSuccess(n.t, holder.Drain(n.t.Context(), 0))
		n.assertHolders(saved.Key, 5, 5)
		n.Start(holder)
		time.Sleep(time.Minute)
		if status := holder.GetStatus(); !status.Drained || status.ChunkCount != 0 || status.SetAsideChunkCount != 1 || findChunkPath(holder, key) == "" {
			n.t.Errorf("drained %t with %d chunks and the file %q, expected a drained node that keeps the file", status.Drained, status.ChunkCount, findChunkPath(holder, key))
		}
		requireSuccess(n.t, holder.CancelDrain(n.t.Context()))
		time.Sleep(2 * time.Minute)
		n.assertHolders(key, 1, 1)
	})
}

// The first release writes no marks, so the voters deny a chunk that it has saved during a rollback.
func TestDrainKeepsAnUnmarkedChunkThatAWriterHasAnnounced(t *testing.T) {
	runNetwork(t, 8, 0, repair.Config{}, func(n *network) {
		holder := n.Nodes[0]
		key := n.addUnsavedChunk(holder, n.MakeData(1000))
		writer := n.CreateMember(nodetest.Options{})
		self := rpc.NewSelf(n.Network.ID, writer.Key, identity.Record{Capabilities: uint64(wire.GetTypes(1))}, time.Now())
		endpoint, err := rpc.NewEndpoint(self, routing.NewTable(self.ID, routing.NeighborhoodSize), 1, transport.Config{Conn: writer.Host})
		requireSuccess(n.t, err)
		defer endpoint.Close()
		endpoint.Serve()
		// Only the receipt of one departed signer is left of the writer's announcement.
		receipt := identity.NewKeyPair([32]byte{1}).SignReceipt(n.Network.ID, key, 1000, 1, identity.Nonce(n.MakeData(len(identity.Nonce{}))))
		request := &wire.AddProvider{Key: key, Receipts: []identity.Receipt{receipt}, Authorization: n.Publisher.Authorize(n.Network.ID, key)}
		for _, member := range n.Nodes {
			table := wire.Contact{Key: member.Key.Public(), ID: member.Key.Public().ID(), Address: member.GetAddress()}
			requireSuccess(n.t, endpoint.Call(n.t.Context(), table, request, &wire.Accept{}))
		}
		n.revokePublisher()
		if err := holder.Drain(n.t.Context(), 0); !errors.Is(err, upload.ErrRefused) || n.check(key).CountHolders(repair.Verified) != 1 {
			n.t.Errorf("Drain = %v, expected a refusal that keeps the replica", err)
		}
	})
}

func TestDrainPassesAnUnsavedChunkThatWasRepairedBeforeTheRevocation(t *testing.T) {
	runNetwork(t, 8, 0, repair.Config{}, func(n *network) {
		key := n.addUnsavedChunk(n.Nodes[0], n.MakeData(1000))
		_, err := n.Nodes[0].RepairChunk(n.t.Context(), key)
		requireSuccess(n.t, err)
		n.revokePublisher()
		requireSuccess(n.t, n.Nodes[0].Drain(n.t.Context(), 0))
		n.assertHolders(key, 5, 5)
	})
}

func TestDrainPassesAnUnsavedChunkThatWasHandedOffBeforeTheRevocation(t *testing.T) {
	runNetwork(t, 8, 0, repair.Config{}, func(n *network) {
		key := n.addUnsavedChunk(n.Nodes[0], n.MakeData(1000))
		requireSuccess(n.t, n.Nodes[0].Drain(n.t.Context(), 0))
		n.revokePublisher()
		index := slices.IndexFunc(n.Nodes, func(member *nodetest.Member) bool { return findChunkPath(member, key) != "" })
		requireSuccess(n.t, n.Nodes[index].Drain(n.t.Context(), 0))
		n.assertHolders(key, 5, 5)
	})
}

func TestDrainPassesAChunkWhoseUploadStoppedJustBeforeItsMark(t *testing.T) {
	runNetwork(t, 8, 0, repair.Config{}, func(n *network) {
		data := n.MakeData(1000)
		for _, holder := range n.Nodes[:5] {
			n.addUnsavedChunk(holder, data)
		}
		time.Sleep(time.Minute) // The holders' audits publish their records.
		n.revokePublisher()
		knownbug.ExpectFailure(n.t, "F75", n.Nodes[0].Drain(n.t.Context(), 0))

		publisher, err := identity.IssuePublisher(n.Network, n.Root, "test")
		requireSuccess(n.t, err)
		_, err = n.client.RepairNetwork(n.t.Context(), voter.RepairOptions{Publisher: publisher, All: true})
		requireSuccess(n.t, errors.Join(err, n.Nodes[0].Drain(n.t.Context(), 0)))
	})
}
