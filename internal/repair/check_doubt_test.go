package repair_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestOwnOutageMakesNoChunkShort(t *testing.T) {
	runNetwork(t, 8, 0, repair.Config{}, func(n *network) {
		saved, _ := n.Save(n.client, n.MakeData(40_000))
		startTime := time.Now()
		n.assertHolders(saved.Key, 5, 5)
		checkTime := time.Since(startTime)
		for step := range 20 {
			delay := checkTime * time.Duration(step) / 20
			time.AfterFunc(delay, func() { n.client.SetCutOff(true) })
			time.AfterFunc(delay+7*time.Second, func() { n.client.SetCutOff(false) })
			for endTime := time.Now().Add(10 * time.Second); time.Now().Before(endTime); time.Sleep(time.Second) {
				if health, err := n.client.CheckChunk(n.t.Context(), saved.Key); err == nil && !health.IsHealthy() {
					n.t.Fatalf("outage at step %d: %d of %d holders are verified", step, health.CountHolders(repair.Verified), len(health.Holders))
				}
			}
			time.Sleep(2 * time.Minute)
		}
	})
}

// slowFS takes 200 ms to open a chunk.
type slowFS struct{ disk.FS }

func (f slowFS) OpenFile(path string, flag int, mode fs.FileMode) (disk.File, error) {
	if isChunkPath(path) {
		time.Sleep(200 * time.Millisecond)
	}
	return f.FS.OpenFile(path, flag, mode)
}

// saveDamagedChunks returns chunks of which the first node has a replica with one flipped bit.
func (n *network) saveDamagedChunks(count int) (chunks [][]byte) {
	for range count {
		data := n.MakeData(128 * chunk.BlockSize)
		saved, _ := n.Save(n.client, data)
		content, err := os.ReadFile(findChunkPath(n.Nodes[0], saved.Key))
		requireSuccess(n.t, err)
		content[0] ^= 1
		requireSuccess(n.t, os.WriteFile(findChunkPath(n.Nodes[0], saved.Key), content, 0o600))
		chunks = append(chunks, data)
	}
	return chunks
}

func TestOverloadedHolderIsVerifiedOnlyAfterReadingItsReplica(t *testing.T) {
	runNetwork(t, 5, 0, repair.Config{}, func(n *network) {
		chunks := n.saveDamagedChunks(12)
		n.Nodes[0].Options.Config.FS = slowFS{disk.OS}
		n.Start(n.Nodes[0])
		time.Sleep(time.Minute)
		var checks sync.WaitGroup
		for _, data := range chunks {
			checks.Go(func() {
				health, err := n.client.CheckChunk(n.t.Context(), chunk.Sum(data))
				content, _ := os.ReadFile(findChunkPath(n.Nodes[0], chunk.Sum(data)))
				if err != nil || health.CountHolders(repair.Busy) > 0 || (health.IsHealthy() && !bytes.HasPrefix(content, data)) {
					n.t.Errorf("%d replicas are verified and %d busy, although one is damaged: %v", health.CountHolders(repair.Verified), health.CountHolders(repair.Busy), err)
				}
			})
		}
		checks.Wait()
	})
}

func TestFirstReleaseHolderIsVerifiedOnlyWithAnIntactReplica(t *testing.T) {
	runNetwork(t, 6, 0, repair.Config{}, func(n *network) {
		data := n.MakeData(2 * chunk.BlockSize)
		saved, signers := n.Save(n.client, data)
		_, hashes := chunk.HashBlocks(data)
		data[0] ^= 1

		// The holder returns as one that ignores queries, with one of its two blocks damaged.
		requireSuccess(n.t, signers[0].Close())
		member := n.CreateMember(nodetest.Options{})
		record := identity.Record{Capabilities: uint64(wire.GetTypes(wire.LatestVersion)), Weight: 1, Address: member.GetAddress()}
		self := rpc.NewSelf(n.Network.ID, signers[0].Key, record, time.Now())
		endpoint, err := rpc.NewEndpoint(self, routing.NewTable(self.ID, routing.NeighborhoodSize), wire.LatestVersion, transport.Config{Conn: member.Host})
		requireSuccess(n.t, err)
		defer endpoint.Close()
		rpc.Handle(endpoint, func(request *rpc.Request, ping *wire.Ping) { endpoint.AnswerPing(request, ping, wire.Pong{}) })
		rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.Repair) { request.Reply(&wire.Accept{}) })
		rpc.Handle(endpoint, func(request *rpc.Request, get *wire.Get) {
			blockBytes, hashBytes := get.GetBodyLayout(len(data))
			body := slices.Concat(data[int(get.FirstBlock)*chunk.BlockSize:][:blockBytes], hashes[:hashBytes])
			request.Send(wire.EncodeWithBody(&wire.Data{Size: uint32(len(data))}, body, transport.ClassRead))
		})
		endpoint.Serve()
		checker := signers[1]
		_, err = endpoint.CallWithBody(n.t.Context(), wire.Contact{ID: checker.Key.Public().ID(), Key: checker.Key.Public(), Address: checker.GetAddress()}, wire.Encode(&wire.Ping{}), new(wire.Pong), 0)
		requireSuccess(n.t, err)

		var violation error
		for attempt := 0; attempt < 60 && violation == nil; attempt++ {
			if health, _ := checker.CheckChunk(n.t.Context(), saved.Key); slices.Contains(health.Holders, repair.Holder{ID: self.ID, Status: repair.Verified}) {
				violation = errors.New("a damaged replica is verified")
			}
		}
		knownbug.ExpectFailure(n.t, "K16", violation)
	})
}
