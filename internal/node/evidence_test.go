package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// offerRevokedChunk sends receiver a new chunk of the revoked publisher, from a peer that claims to hold it.
// It returns an error if receiver signs for it.
func offerRevokedChunk(t *testing.T, cluster *nodetest.Cluster, receiver *nodetest.Member) error {
	sender, _ := startScriptedPeer(t, cluster, func(endpoint *rpc.Endpoint) {
		rpc.Handle(endpoint, func(r *rpc.Request, _ *wire.Repair) { r.Reply(&wire.Holding{HasReplica: true, IsDamaged: true}) })
	})
	data := cluster.MakeData(1000)
	store := &wire.Store{Key: chunk.Sum(data), IsRepair: true}
	store.Authorization = cluster.Publisher.Authorize(cluster.Network.ID, store.Key)
	_, err := sender.CallWithBody(t.Context(), getContact(receiver), wire.EncodeWithBody(store, data, transport.ClassUpload), &wire.Receipt{}, 0)
	if err == nil {
		return errors.New("a node has signed for a new chunk of a revoked publisher")
	}
	if _, isRejected := errors.AsType[*wire.Reject](err); !isRejected {
		t.Fatal(err)
	}
	return nil
}

func TestNewChunkOfARevokedPublisherIsRefusedWithMostVotersDown(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 10, nil)
		time.Sleep(time.Minute)
		revokeAndAnnounce(t, cluster, new(*cluster.Network), cluster.Publisher)
		stopMembers(t, cluster.Nodes[2:]...)
		requireNoError(t, offerRevokedChunk(t, cluster, cluster.Nodes[0]))
	})
}

func TestNewChunkOfARevokedPublisherIsRefusedWithAllVotersDown(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		stopMembers(t, cluster.Nodes...)
		cluster.Network = new(*cluster.Network)
		requireNoError(t, cluster.Network.Revoke(cluster.Root, cluster.Publisher.Public()))
		knownbug.ExpectFailure(t, "K39", offerRevokedChunk(t, cluster, cluster.AddNode(nodetest.Options{})))
	})
}
