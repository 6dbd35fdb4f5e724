package node_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/wire"
)

// saveWithheldChunk saves size bytes, which every node of cluster then has on its denylist.
func saveWithheldChunk(cluster *nodetest.Cluster, size int) (key chunk.Key, data []byte, signers []*nodetest.Member) {
	data = cluster.MakeData(size)
	saved, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
	for _, member := range cluster.Nodes {
		member.SetDenylist(func() takedown.Ranges { return takedown.Ranges{takedown.NewRange(saved.Key, 0, size)} })
	}
	return saved.Key, data, signers
}

func TestTruncatedReplicaOfAWithheldChunkIsRewrittenBehindNAT(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 7, func(index int) (options nodetest.Options) {
			if index == 6 {
				options.NAT = netem.NATStrict
			}
			return options
		})
		key, data, signers := saveWithheldChunk(cluster, 1000)
		// The last remaining source is behind NAT, and so sees a relay as the caller.
		var paths []string
		for _, signer := range signers {
			if signer.Options.NAT == netem.NATNone {
				paths = append(paths, filepath.Join(signer.Options.Config.DataDirectory, "chunks", fmt.Sprintf("%s-%d", key, len(data))))
				requireNoError(t, os.Truncate(paths[len(paths)-1], 0))
			}
		}
		_, err := cluster.AddClient(nodetest.Options{}).CheckChunk(t.Context(), key)
		requireNoError(t, err)
		time.Sleep(20 * time.Second)
		for _, path := range paths {
			if image, err := os.ReadFile(path); !bytes.HasPrefix(image, data) || len(paths) != 4 {
				t.Errorf("%s, one of %d damaged replicas, was not rewritten: %v", path, len(paths), err)
			}
		}
	})
}

func TestFalseHolderGetsNoWithheldBlock(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 6, nil)
		key, data, signers := saveWithheldChunk(cluster, 200_000)
		receivedBytes := 0
		peer, contact := startScriptedPeerOfVersion(t, cluster, 3, func(endpoint *rpc.Endpoint) {
			rpc.Handle(endpoint, func(r *rpc.Request, _ *wire.Repair) { r.Reply(&wire.Holding{HasReplica: true, IsDamaged: true}) })
			rpc.Handle(endpoint, func(r *rpc.Request, _ *wire.Store) {
				receivedBytes += r.BodySize
				r.Reply(&wire.Reject{Reason: wire.ReasonFull})
			})
		})
		keyPair, network, holder := peer.Self.KeyPair, cluster.Network.ID, getContact(signers[0])
		store := wire.Store{Key: key, Authorization: cluster.Publisher.Authorize(network, key)}
		receipts := []identity.Receipt{keyPair.SignReceipt(network, key, uint32(len(data)), 1, identity.Nonce{})}
		for _, member := range cluster.Nodes {
			requireNoError(t, peer.Call(t.Context(), getContact(member), &wire.AddProvider{Key: key, Receipts: receipts, Authorization: store.Authorization}, &wire.Accept{}))
		}
		requireRejection := func(request *identity.RewriteRequest, reason wire.Reason) {
			t.Helper()
			get := wire.Encode(&wire.Get{Key: key, BlockCount: 1, Rewrite: request})
			if _, err := peer.CallWithBody(t.Context(), holder, get, &wire.Data{}, chunk.BlockSize); !rpc.IsRejected(err, reason) {
				t.Fatalf("GET: %v, expected the rejection %v", err, reason)
			}
		}
		for range 30 {
			requireRejection(keyPair.SignRewriteRequest(network, key, holder.Key), wire.ReasonBusy)
			time.Sleep(10 * time.Second)
		}
		requireRejection(signers[1].Key.SignRewriteRequest(network, key, contact.Key), wire.ReasonBlocked)
		requireRejection(nil, wire.ReasonBlocked)

		record, _ := peer.Self.GetRecord()
		err := peer.Call(t.Context(), holder, &wire.Forward{Store: store, Route: wire.Contacts{wire.NewContact(record)}}, &wire.Receipt{})
		if receivedBytes > 0 {
			t.Errorf("FORWARD sent %d bytes of a withheld chunk: %v", receivedBytes, err)
		}
	})
}

func TestAuthorizationOfAWithheldChunkIsServed(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		for _, size := range []int{1000, 200_000} {
			key, _, _ := saveWithheldChunk(cluster, size)
			link := manifest.Link{Size: size}
			link.CID.Key = key
			authorization, err := cluster.AddClient(nodetest.Options{}).FetchAuthorization(t.Context(), link)
			if !authorization.IsSignedFor(cluster.Network.ID, key) {
				t.Errorf("no authorization of a chunk of %d bytes: %v", size, err)
			}
		}
	})
}
