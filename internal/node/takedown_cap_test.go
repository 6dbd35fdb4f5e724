package node_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// startUnpagedTakedownPeers makes the bootstrap peers ignore the page size, and answer with every
// statement that the caller lacks. It returns the size of their statements, about 1.5 MB.
func startUnpagedTakedownPeers(t *testing.T, cluster *nodetest.Cluster) (setSize int64) {
	moderator, err := identity.IssueModerator(cluster.Network, cluster.Root, "moderator")
	requireNoError(t, err)
	var ranges takedown.Ranges
	for index := range uint32(800) {
		ranges = append(ranges, takedown.Range{Start: 2 * index, End: 2*index + 1})
	}
	var digest uint64
	statements := make(map[takedown.Hash]takedown.Signed)
	for index := range byte(80) {
		signed := takedown.Statement{Nonce: identity.Nonce{index}, Ranges: ranges}.Sign(cluster.Network.ID, moderator)
		id := identity.DeriveStatementKey("takedown-id/1", slices.Concat(signed.Payload, signed.Moderation))
		statements[takedown.Hash(id[:])] = signed
		digest += binary.BigEndian.Uint64(id[:])
		setSize += int64(len(signed.Payload) + len(signed.Moderation))
	}
	ids := slices.SortedFunc(maps.Keys(statements), func(a, b takedown.Hash) int { return bytes.Compare(a[:], b[:]) })
	sendStatements := func(r *rpc.Request) {
		body, _ := r.ReadBody(r.Context())
		var absent []takedown.Signed
		for _, id := range ids {
			if !bytes.Contains(body, id[:]) {
				absent = append(absent, statements[id])
			}
		}
		bundle, _ := cbor.Marshal(map[int]any{2: absent})
		r.Send(wire.EncodeWithBody(&wire.TakedownQuery{}, append([]byte{1}, bundle...), transport.ClassUpload))
	}
	for range 5 {
		_, peer := startScriptedPeerOfVersion(t, cluster, wire.LatestVersion, func(endpoint *rpc.Endpoint) {
			endpoint.Self.UpdateRecord(func(record *identity.Record) { record.HasTakedowns = true })
			rpc.Handle(endpoint, func(r *rpc.Request, _ *wire.Get) { r.Reply(&wire.Peers{}) })
			rpc.Handle(endpoint, func(r *rpc.Request, ping *wire.Ping) {
				endpoint.AnswerPing(r, ping, wire.Pong{TakedownDigest: &digest})
			})
			rpc.Handle(endpoint, func(r *rpc.Request, _ *wire.TakedownQuery) { r.Go(func() { sendStatements(r) }) })
		})
		cluster.Network.Bootstrap = append(cluster.Network.Bootstrap, peer)
	}
	return setSize
}

// startCappedReader returns a client that is dialing the bootstrap peers.
func startCappedReader(cluster *nodetest.Cluster) *nodetest.Member {
	reader := cluster.AddClient(nodetest.Options{Config: node.Config{DownloadRate: testDownloadCap}})
	go reader.Fetch(chunk.Key{1})
	return reader
}

func TestCappedReaderReceivesUnpagedTakedownsOnce(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 0, nil)
		setSize := startUnpagedTakedownPeers(t, cluster)
		reader := startCappedReader(cluster)
		time.Sleep(5 * time.Minute)
		blocked, err := reader.GetBlocked(t.Context())
		if receivedBytes := reader.GetStatus().Transport.ReceivedBytes; len(blocked) == 0 || receivedBytes > setSize*5/4 {
			t.Errorf("%d blocklists (error %v) after %d bytes, expected 1 after about %d", len(blocked), err, receivedBytes, setSize)
		}
	})
}

func TestUnpagedTakedownsArriveWithinTheDownloadCap(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const seconds, burstBytes = 15, 100_000
		cluster := nodetest.NewCluster(t, 0, nil)
		startUnpagedTakedownPeers(t, cluster)
		reader := startCappedReader(cluster)
		time.Sleep(seconds * time.Second)
		var violation error
		if receivedBytes := reader.GetStatus().Transport.ReceivedBytes; receivedBytes > 1.1*testDownloadCap*seconds+burstBytes {
			violation = fmt.Errorf("received %d bytes in %d s with a cap of %d bytes per second", receivedBytes, seconds, testDownloadCap)
		}
		knownbug.ExpectFailure(t, "F82", violation)
	})
}
