package repair_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const scriptedReplicaSize = 40*chunk.BlockSize + 100

// holderBuild is the release whose answers a scriptedHolder gives.
type holderBuild string

const (
	// previousBuild answers queries, and sends no digest.
	previousBuild holderBuild = ""
	outdatedBuild holderBuild = "outdated"
	// These are outdated holders behind a relay that does not recognize them.
	ignoresQueries holderBuild = "ignores queries"
	confirmsNoRead holderBuild = "confirms no read"
)

// scriptedHolder takes the identity and address of a signer, and serves one chunk.
type scriptedHolder struct {
	build holderBuild
	// forwardsGets makes it serve the blocks of another holder, in place of its own.
	forwardsGets    bool
	withholdsBlocks bool
	// corruptOffset, if not 0, is the offset of a byte that it serves inverted.
	corruptOffset int
	// lostKey is the only chunk that it denies.
	lostKey atomic.Pointer[chunk.Key]
	// replicaUseCount counts the requests for a block, a copy or a receipt.
	replicaUseCount atomic.Int64

	key     chunk.Key
	id      identity.NodeID
	checker *nodetest.Member
}

// startScriptedHolder saves a chunk, and replaces one of its signers with h.
func (n *network) startScriptedHolder(h *scriptedHolder) {
	data := n.MakeData(scriptedReplicaSize)
	_, signers := n.Save(n.client, data)
	n.replaceSigner(h, data, signers[0], signers[1])
}

func (n *network) replaceSigner(h *scriptedHolder, data []byte, signer, checkingNode *nodetest.Member) {
	key, hashes := chunk.HashBlocks(data)
	if data = slices.Clone(data); h.corruptOffset > 0 {
		data[h.corruptOffset] ^= 0xff
	}
	address := signer.GetAddress()
	requireSuccess(n.t, signer.Close())
	n.Nodes = slices.DeleteFunc(n.Nodes, func(other *nodetest.Member) bool { return other == signer })
	h.key, h.id, h.checker = key, signer.Key.Public().ID(), checkingNode
	types := wire.GetTypes(wire.LatestVersion)
	if h.build == outdatedBuild {
		types &^= 1 << wire.TypeDepartures
	}
	self := rpc.NewSelf(n.Network.ID, signer.Key, identity.Record{Capabilities: uint64(types), Weight: 1, Address: address}, time.Now().Add(time.Minute))
	host := n.Links.MustAddHost(netem.HostConfig{Address: address.Addr(), Link: signer.Options.Link})
	endpoint, err := rpc.NewEndpoint(self, routing.NewTable(self.ID, routing.NeighborhoodSize), wire.LatestVersion, transport.Config{Conn: host})
	requireSuccess(n.t, err)
	n.t.Cleanup(func() { _ = endpoint.Close() })
	rpc.Handle(endpoint, func(request *rpc.Request, ping *wire.Ping) { endpoint.AnswerPing(request, ping, wire.Pong{}) })
	rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.FindNode) { request.Reply(&wire.Peers{}) })
	rpc.Handle(endpoint, h.handleRepair)
	rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.Store) {
		h.replicaUseCount.Add(1)
		request.Reply(&wire.Reject{Reason: wire.ReasonFull})
	})
	checker := wire.Contact{ID: h.checker.Key.Public().ID(), Key: h.checker.Key.Public(), Address: h.checker.GetAddress()}
	rpc.Handle(endpoint, func(request *rpc.Request, get *wire.Get) {
		if !h.forwardsGets {
			h.handleGet(request, get, data, hashes)
			return
		}
		request.Go(func() {
			var header wire.Data
			response, _ := endpoint.CallWithBody(request.Context(), checker, wire.Encode(get), &header, get.GetMaxBodySize())
			request.Send(wire.EncodeWithBody(&header, response.Body, transport.ClassRead))
		})
	})
	endpoint.Serve()
	requireSuccess(n.t, endpoint.Call(n.t.Context(), checker, &wire.Ping{}, new(wire.Pong)))
}

func (h *scriptedHolder) handleRepair(request *rpc.Request, message *wire.Repair) {
	h.replicaUseCount.Add(int64(len(message.Keys)))
	if h.build == ignoresQueries || message.Query == nil {
		request.Reply(&wire.Accept{})
		return
	}
	holding := &wire.Holding{HasReplica: true, Size: scriptedReplicaSize, IsRead: message.Verify && h.build != confirmsNoRead}
	if lostKey := h.lostKey.Load(); lostKey != nil {
		holding.HasReplica = *lostKey != *message.Query
		holding.FreeBytes = scriptedReplicaSize
	}
	request.Reply(holding)
}

func (h *scriptedHolder) handleGet(request *rpc.Request, get *wire.Get, data, hashes []byte) {
	if get.BlockCount > 0 {
		h.replicaUseCount.Add(1)
	}
	if h.withholdsBlocks {
		request.Reply(&wire.Reject{Reason: wire.ReasonBlocked})
		return
	}
	blockBytes, hashBytes := get.GetBodyLayout(len(data))
	body := slices.Concat(data[int(get.FirstBlock)*chunk.BlockSize:][:blockBytes], hashes[:hashBytes])
	request.Send(wire.EncodeWithBody(&wire.Data{Size: uint32(len(data)), BlockCount: get.BlockCount}, body, transport.ClassRead))
}

// assertHolderStatus retries after a failed lookup, as Client.Check does.
func (n *network) assertHolderStatus(h *scriptedHolder, expected repair.HolderStatus) {
	n.t.Helper()
	health, err := h.checker.CheckChunk(n.t.Context(), h.key)
	for deadline := time.Now().Add(download.DefaultTimeout); errors.Is(err, download.ErrTimeout) && time.Now().Before(deadline); {
		time.Sleep(time.Second)
		health, err = h.checker.CheckChunk(n.t.Context(), h.key)
	}
	requireSuccess(n.t, err)
	index := slices.IndexFunc(health.Holders, func(holder repair.Holder) bool { return holder.ID == h.id })
	if actual := health.Holders[index].Status; actual != expected {
		n.t.Fatalf("the scripted holder is %s, expected %s", actual, expected)
	}
}

func TestOutdatedHolderIsUnverifiedAndAskedForNoBlockOrCopy(t *testing.T) {
	for _, build := range []holderBuild{outdatedBuild, ignoresQueries, confirmsNoRead} {
		t.Run(string(build), func(t *testing.T) {
			runNetwork(t, 7, 0, repair.Config{}, func(n *network) {
				holder := &scriptedHolder{build: build}
				n.startScriptedHolder(holder)
				n.assertHolderStatus(holder, repair.Unverified)
				report, err := holder.checker.SurveyNetwork(n.t.Context())
				if err != nil || len(report.ChunksByLiveReplicas) > 0 || !maps.Equal(report.UnverifiedChunksByReplicas, map[int]int{5: 1}) {
					n.t.Errorf("got %+v, %v; expected one unverified chunk with 5 replicas", report, err)
				}
				_, err = holder.checker.RepairChunk(n.t.Context(), holder.key)
				requireSuccess(n.t, err)
				n.waitForReplicas(holder.key, 5, 0)
				if count := holder.replicaUseCount.Load(); count > 0 {
					n.t.Errorf("the holder got %d requests for a block, a copy or a receipt, expected 0", count)
				}
			})
		})
	}
}

func TestOutdatedHolderCountsInNoHandoff(t *testing.T) {
	runNetwork(t, 8, 0, repair.Config{}, func(n *network) {
		holder := &scriptedHolder{build: outdatedBuild}
		n.startScriptedHolder(holder)
		requireSuccess(n.t, holder.checker.Drain(n.t.Context(), 0))
		n.waitForReplicas(holder.key, 5, 0)
		if count := holder.replicaUseCount.Load(); count > 0 {
			n.t.Errorf("the holder got %d requests for a block, a copy or a receipt, expected 0", count)
		}
	})
}

func TestOutdatedHolderIsReplacedAndStaysOnRecord(t *testing.T) {
	runNetwork(t, 7, 0, testSettings, func(n *network) {
		holder := &scriptedHolder{build: outdatedBuild}
		n.startScriptedHolder(holder)
		time.Sleep(4 * testSettings.AbsenceTimeout)
		n.waitForReplicas(holder.key, 5, 0)
		n.assertHolders(holder.key, 5, 6)
	})
}

// Such a holder withdraws nothing here, as if its chunks were beyond its audit.
func TestLossOfAHolderWithoutDigestsIsRepaired(t *testing.T) {
	for name, lostIndex := range map[string]int{"oldest chunk": 0, "newest chunk": 2} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 5, 0, repair.Config{}, func(n *network) {
				chunks := [][]byte{n.MakeData(1000), n.MakeData(1000), n.MakeData(1000)}
				for _, data := range chunks {
					n.Save(n.client, data)
				}
				n.WaitUntilReady(n.AddNode(nodetest.Options{}))
				holder := new(scriptedHolder)
				n.replaceSigner(holder, chunks[0], n.Nodes[0], n.Nodes[1])
				time.Sleep(noticeTimeout)
				lostKey := chunk.Sum(chunks[lostIndex])
				holder.lostKey.Store(&lostKey)
				n.waitForReplicas(lostKey, 5, noticeTimeout)
				if count := countReplicas(n.Nodes); count != 4*len(chunks)+1 {
					n.t.Errorf("the other nodes have %d replicas, expected %d", count, 4*len(chunks)+1)
				}
			})
		})
	}
}

func TestFalseConfirmationOfAReadIsDetected(t *testing.T) {
	for _, forwardsGets := range []bool{false, true} {
		t.Run(fmt.Sprint("forwardsGets=", forwardsGets), func(t *testing.T) {
			runNetwork(t, 6, 0, repair.Config{}, func(n *network) {
				holder := &scriptedHolder{corruptOffset: 1, forwardsGets: forwardsGets}
				n.startScriptedHolder(holder)
				var violation error
				for attempt := 0; attempt < 60 && violation == nil; attempt++ {
					if health, _ := holder.checker.CheckChunk(n.t.Context(), holder.key); slices.Contains(health.Holders, repair.Holder{ID: holder.id, Status: repair.Verified}) {
						violation = errors.New("a damaged replica is verified")
					}
				}
				knownbug.ExpectFailure(n.t, "K16", violation)
			})
		})
	}
}

func TestCheckLearnsATakedownFromTheHolderThatEnforcesIt(t *testing.T) {
	runNetwork(t, 6, 0, repair.Config{}, func(n *network) {
		saved, signers := n.Save(n.client, n.MakeData(scriptedReplicaSize))
		time.Sleep(63 * time.Second) // The client has joined, and is between two polls.
		n.takeDownRange(signers[0], takedown.NewRange(saved.Key, 0, scriptedReplicaSize))
		if health, err := n.client.CheckChunk(n.t.Context(), saved.Key); err != nil || !health.IsHealthy() {
			n.t.Errorf("got %+v, %v; expected a healthy chunk", health.Holders, err)
		}
	})
}

func TestCheckLearnsASecondTakedownOfAChunk(t *testing.T) {
	runNetwork(t, 6, 0, repair.Config{}, func(n *network) {
		holder := &scriptedHolder{withholdsBlocks: true}
		n.startScriptedHolder(holder)
		time.Sleep(63 * time.Second)
		n.takeDownRange(n.client, takedown.NewRange(holder.key, 0, chunk.BlockSize))
		n.takeDownRange(holder.checker, takedown.NewRange(holder.key, chunk.BlockSize, scriptedReplicaSize))
		holder.checker = n.client
		n.assertHolderStatus(holder, repair.Verified)
	})
}

// The pongs of the scripted holder have no digest of takedowns.
func TestCheckLearnsATakedownFromOtherPeers(t *testing.T) {
	runNetwork(t, 6, 0, repair.Config{}, func(n *network) {
		holder := &scriptedHolder{withholdsBlocks: true}
		n.startScriptedHolder(holder)
		time.Sleep(63 * time.Second)
		n.takeDownRange(holder.checker, takedown.NewRange(holder.key, 0, scriptedReplicaSize))
		holder.checker = n.client
		n.assertHolderStatus(holder, repair.Verified)
	})
}

func (n *network) takeDownRange(sender *nodetest.Member, blocked takedown.Range) {
	moderator, err := identity.IssueModerator(n.Network, n.Root, "moderator")
	requireSuccess(n.t, err)
	statement := takedown.Statement{Ranges: takedown.Ranges{blocked}}
	_, err = sender.PublishTakedowns(n.t.Context(), statement.Subject, []takedown.Signed{statement.Sign(n.Network.ID, moderator)})
	requireSuccess(n.t, err)
}
