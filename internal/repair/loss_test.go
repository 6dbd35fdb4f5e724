package repair_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

func (n *network) restartWithoutChunks(holder *nodetest.Member) {
	directory := holder.Options.Config.DataDirectory
	requireSuccess(n.t, holder.Close())
	requireSuccess(n.t, os.RemoveAll(filepath.Join(directory, "chunks")))
	requireSuccess(n.t, os.Remove(filepath.Join(directory, "store.toml")))
	n.Start(holder)
}

func TestRepairOutrunsTheLossOfOneDiskEvery5Seconds(t *testing.T) {
	runNetwork(t, 14, 1, repair.Config{}, func(n *network) {
		saved, signers := n.Save(n.client, n.MakeData(1000))
		for _, signer := range signers {
			n.restartWithoutChunks(signer)
			time.Sleep(5 * time.Second)
		}
		var violation error
		if len(n.listHolders(saved.Key)) == 0 {
			violation = errors.New("the chunk has no replica left")
		}
		knownbug.ExpectFailure(n.t, "K5", violation)
	})
}

func TestRepairOutrunsTheLossOfTwoDisksEvery45Seconds(t *testing.T) {
	runNetwork(t, 14, 1, repair.Config{}, func(n *network) {
		saved, _ := n.Save(n.client, n.MakeData(1000))
		for range 4 {
			for _, holder := range n.listHolders(saved.Key)[:2] {
				n.restartWithoutChunks(holder)
			}
			time.Sleep(45 * time.Second)
			n.waitForReplicas(saved.Key, 5, 0)
		}
	})
}

// replaceByFirstRelease stops holder, and answers in its place as the first release does. Its disk is hung
// if isHung is set.
func (n *network) replaceByFirstRelease(holder *nodetest.Member, data []byte, isHung bool) {
	address := holder.GetAddress()
	requireSuccess(n.t, holder.Close())
	host := n.Links.MustAddHost(netem.HostConfig{Address: address.Addr(), Link: holder.Options.Link})
	self := rpc.NewSelf(n.Network.ID, holder.Key, identity.Record{Capabilities: uint64(wire.GetTypes(1)), Weight: 1, Address: address}, time.Now())
	endpoint, err := rpc.NewEndpoint(self, routing.NewTable(self.ID, routing.NeighborhoodSize), 1, transport.Config{Conn: host})
	requireSuccess(n.t, err)
	n.t.Cleanup(func() { _ = endpoint.Close() })
	rpc.Handle(endpoint, func(r *rpc.Request, ping *wire.Ping) { endpoint.AnswerPing(r, ping, wire.Pong{}) })
	rpc.Handle(endpoint, func(r *rpc.Request, _ *wire.FindNode) { r.Reply(&wire.Peers{Full: true}) })
	rpc.Handle(endpoint, func(r *rpc.Request, _ *wire.Repair) { r.Reply(&wire.Accept{}) })
	rpc.Handle(endpoint, func(r *rpc.Request, get *wire.Get) {
		blockBytes, _ := get.GetBodyLayout(len(data))
		switch {
		case get.Key != chunk.Sum(data):
			r.Reply(&wire.Peers{})
		case isHung && blockBytes > 0:
			r.Reply(wire.NewBusy(400 * time.Millisecond))
		default:
			r.Send(wire.EncodeWithBody(&wire.Data{Size: uint32(len(data))}, data[:blockBytes], transport.ClassRead))
		}
	})
	endpoint.Serve()
}

func TestFirstReleaseHolderIsReplacedOnlyIfItsDiskHangs(t *testing.T) {
	for name, expectedCount := range map[string]int{"working": 5, "hung": 6} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 8, 0, testSettings, func(n *network) {
				data := n.MakeData(1000)
				saved, signers := n.Save(n.client, data)
				n.replaceByFirstRelease(signers[0], data, name == "hung")
				time.Sleep(3 * testSettings.AbsenceTimeout)
				if count := len(n.listHolders(saved.Key)); count != expectedCount {
					n.t.Errorf("%d replicas, expected %d", count, expectedCount)
				}
			})
		})
	}
}

func TestCommandsEndWhileTheLocalDiskHangs(t *testing.T) {
	for name, run := range map[string]func(context.Context, *nodetest.Member, chunk.Key) (isExpected bool){
		"check": func(ctx context.Context, local *nodetest.Member, key chunk.Key) bool {
			health, err := local.CheckChunk(ctx, key)
			return err == nil && health.CountHolders(repair.Verified) == 4
		},
		"repair": func(ctx context.Context, local *nodetest.Member, key chunk.Key) bool {
			_, err := local.RepairChunk(ctx, key)
			return err == nil
		},
		"drain": func(ctx context.Context, local *nodetest.Member, _ chunk.Key) bool {
			return errors.Is(local.Drain(ctx, 0), store.ErrUnavailable)
		},
		"cancel drain": func(ctx context.Context, local *nodetest.Member, _ chunk.Key) bool {
			return errors.Is(local.CancelDrain(ctx), store.ErrUnavailable)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 7, 0, repair.Config{}, func(n *network) {
				saved, signers := n.Save(n.client, n.MakeData(1000))
				getFaultFS(signers[0]).isHung.Store(true)
				results := make(chan bool, 1)
				go func() { results <- run(n.t.Context(), signers[0], saved.Key) }()
				time.Sleep(50 * time.Second)
				if len(results) == 0 || !<-results {
					n.t.Error("the command has not ended with the expected result after 50 s")
				}
				getFaultFS(signers[0]).isHung.Store(false)
				time.Sleep(5 * time.Minute)
				if path := findChunkPath(signers[0], saved.Key); !signers[0].GetStatus().AcceptsChunks || filepath.Ext(path) == ".retired" {
					n.t.Errorf("after its disk has recovered, the node accepts no chunks or has not restored %s", path)
				}
			})
		})
	}
}
