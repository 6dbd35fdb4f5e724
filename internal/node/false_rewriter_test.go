package node_test

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/wire"
)

// detectWithheldBlockLeak starts a peer that has no byte of data, but announces a damaged replica. It returns an
// error if holder serves that peer the first block.
func detectWithheldBlockLeak(t *testing.T, cluster *nodetest.Cluster, data []byte, holder *nodetest.Member) error {
	peer, _ := startScriptedPeerOfVersion(t, cluster, wire.LatestVersion, func(endpoint *rpc.Endpoint) {
		rpc.Handle(endpoint, func(r *rpc.Request, ping *wire.Ping) { endpoint.AnswerPing(r, ping, wire.Pong{}) })
		rpc.Handle(endpoint, func(r *rpc.Request, _ *wire.Repair) { r.Reply(&wire.Holding{HasReplica: true, IsDamaged: true}) })
	})
	key, keyPair, network := chunk.Sum(data), peer.Self.KeyPair, cluster.Network.ID
	announcement := &wire.AddProvider{
		Key: key, Authorization: cluster.Publisher.Authorize(network, key),
		Receipts: []identity.Receipt{keyPair.SignReceipt(network, key, uint32(len(data)), 1, identity.Nonce{})},
	}
	for _, member := range cluster.Nodes {
		_, err := peer.Ping(t.Context(), getContact(member))
		requireNoError(t, errors.Join(err, peer.Call(t.Context(), getContact(member), announcement, &wire.Accept{})))
	}
	get := &wire.Get{Key: key, BlockCount: 1, Rewrite: keyPair.SignRewriteRequest(network, key, holder.Key.Public())}
	for range 12 {
		response, err := peer.CallWithBody(t.Context(), getContact(holder), wire.Encode(get), &wire.Data{}, chunk.BlockSize)
		if bytes.Equal(response.Body, data[:chunk.BlockSize]) {
			return errors.New("a peer without a replica has received a withheld block")
		}
		if !rpc.IsRejected(err, wire.ReasonBusy) {
			t.Fatalf("GET: %v, expected a rejection as busy", err)
		}
		time.Sleep(5 * time.Second)
	}
	return nil
}

func TestFalseHolderGetsNoWithheldBlockFromAReplacedDamagedReplica(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 6, nil)
		key, data, signers := saveTakenDownChunk(t, cluster, 200_000)
		client, damaged := cluster.AddClient(nodetest.Options{}), signers[0]
		requireNoError(t, damaged.Close())
		_, err := client.RepairChunk(t.Context(), key)
		requireNoError(t, err)
		image, err := os.ReadFile(getReplicaPath(damaged, data))
		requireNoError(t, err)
		image[len(data)-1] ^= 1
		requireNoError(t, os.WriteFile(getReplicaPath(damaged, data), image, 0o600))
		cluster.Start(damaged)
		time.Sleep(time.Minute)
		if health, err := client.CheckChunk(t.Context(), key); !health.IsHealthy() || health.CountHolders(repair.Damaged) != 1 {
			t.Fatalf("health %+v (error %v), expected 5 verified holders and a damaged one", health, err)
		}
		requireNoError(t, detectWithheldBlockLeak(t, cluster, data, damaged))
	})
}

func TestFalseHolderGetsNoWithheldBlockWhileARepairIsDue(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		_, data, signers := saveTakenDownChunk(t, cluster, 200_000)
		// No node has space for a fifth replica.
		requireNoError(t, errors.Join(signers[0].Close(), os.Remove(getReplicaPath(signers[0], data))))
		signers[0].Options.Config.Quota = 1
		cluster.Start(signers[0])
		cluster.WaitUntilReady(signers[0])
		knownbug.ExpectFailure(t, "F160", detectWithheldBlockLeak(t, cluster, data, signers[1]))
	})
}

// saveTakenDownChunk saves size bytes, and publishes their takedown.
func saveTakenDownChunk(t *testing.T, cluster *nodetest.Cluster, size int) (key chunk.Key, data []byte, signers []*nodetest.Member) {
	moderator, err := identity.IssueModerator(cluster.Network, cluster.Root, "moderator")
	requireNoError(t, err)
	client, data := cluster.AddClient(nodetest.Options{}), cluster.MakeData(size)
	saved, signers := cluster.Save(client, data)
	statement := takedown.Statement{Ranges: takedown.Ranges{takedown.NewRange(saved.Key, 0, size)}}
	_, err = client.PublishTakedowns(t.Context(), statement.Subject, []takedown.Signed{statement.Sign(cluster.Network.ID, moderator)})
	requireNoError(t, err)
	return saved.Key, data, signers
}
