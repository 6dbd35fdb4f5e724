package repair_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const legacyReplicaSize = 40*chunk.BlockSize + 100

// legacyHolder emulates a holder of an earlier release that reads its replica for no query, and shortens ranges to 3 blocks.
type legacyHolder struct {
	release    int
	queryDelay time.Duration
	// isOverloaded makes it reject a STORE, for which it would read its replica.
	isOverloaded bool
	// confirmsRead makes it dishonest.
	confirmsRead bool
	// forwardsGets makes it serve the blocks of another holder, in place of its own.
	forwardsGets bool
	// filterGet, if set, returns the rejection of a request for the blocks from firstBlock up to endBlock, or nil.
	filterGet func(firstBlock, endBlock int) wire.Message
	// corruptOffset, if not 0, is the offset of a byte that it serves inverted.
	corruptOffset int
	servedBytes   atomic.Int64
	isAskedToCopy atomic.Bool

	key             chunk.Key
	id              identity.NodeID
	member, checker *nodetest.Member
}

// startLegacyHolder saves a chunk, and replaces one of its signers with h.
func (n *network) startLegacyHolder(h *legacyHolder) {
	data := n.MakeData(legacyReplicaSize)
	_, signers := n.Save(n.client, data)
	n.replaceSigner(h, data, signers[0], signers[1])
}

func (n *network) replaceSigner(h *legacyHolder, data []byte, signer, checkingNode *nodetest.Member) {
	key, hashes := chunk.HashBlocks(data)
	if data = slices.Clone(data); h.corruptOffset > 0 {
		data[h.corruptOffset] ^= 0xff
	}
	requireSuccess(n.t, signer.Close())
	h.key, h.id, h.member, h.checker = key, signer.Key.Public().ID(), n.CreateMember(nodetest.Options{}), checkingNode
	record := identity.Record{Capabilities: uint64(wire.GetTypes(wire.LatestVersion)), Weight: 1, Address: h.member.GetAddress()}
	self := rpc.NewSelf(n.Network.ID, signer.Key, record, time.Now())
	endpoint, err := rpc.NewEndpoint(self, routing.NewTable(self.ID, routing.NeighborhoodSize), wire.LatestVersion, transport.Config{Conn: h.member.Host})
	requireSuccess(n.t, err)
	n.t.Cleanup(func() { _ = endpoint.Close() })
	rpc.Handle(endpoint, func(request *rpc.Request, ping *wire.Ping) { endpoint.AnswerPing(request, ping, wire.Pong{}) })
	rpc.Handle(endpoint, h.handleRepair)
	rpc.Handle(endpoint, func(request *rpc.Request, message *wire.Store) {
		h.handleStore(request, signer.Key.SignReceipt(n.Network.ID, key, uint32(len(data)), 0, message.Nonce))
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

func (h *legacyHolder) handleRepair(request *rpc.Request, message *wire.Repair) {
	if len(message.Keys) > 0 {
		h.isAskedToCopy.Store(true)
	}
	if h.release == 1 || message.Query == nil {
		request.Reply(&wire.Accept{})
		return
	}
	request.Go(func() {
		time.Sleep(h.queryDelay)
		request.Reply(&wire.Holding{HasReplica: true, Size: legacyReplicaSize, IsRead: h.confirmsRead})
	})
}

func (h *legacyHolder) handleStore(request *rpc.Request, receipt identity.Receipt) {
	switch {
	case h.isOverloaded:
		request.Reply(wire.NewBusy(time.Second))
	case h.corruptOffset > 0 && !h.confirmsRead:
		request.Reply(&wire.Reject{Reason: wire.ReasonInvalid})
	default:
		request.Reply(&wire.Receipt{Receipt: receipt})
	}
}

func (h *legacyHolder) handleGet(request *rpc.Request, get *wire.Get, data, hashes []byte) {
	if h.filterGet != nil && get.BlockCount > 0 {
		if rejection := h.filterGet(int(get.FirstBlock), int(get.FirstBlock+get.BlockCount)); rejection != nil {
			request.Reply(rejection)
			return
		}
	}
	get.BlockCount = min(get.BlockCount, 3)
	blockBytes, hashBytes := get.GetBodyLayout(len(data))
	h.servedBytes.Add(int64(blockBytes))
	body := slices.Concat(data[int(get.FirstBlock)*chunk.BlockSize:][:blockBytes], hashes[:hashBytes])
	request.Send(wire.EncodeWithBody(&wire.Data{Size: uint32(len(data)), BlockCount: get.BlockCount}, body, transport.ClassRead))
}

// assertHolderStatus retries after a failed lookup, as Client.Check does.
func (n *network) assertHolderStatus(h *legacyHolder, expected repair.HolderStatus) {
	n.t.Helper()
	health, err := h.checker.CheckChunk(n.t.Context(), h.key)
	for deadline := time.Now().Add(download.DefaultTimeout); errors.Is(err, download.ErrTimeout) && time.Now().Before(deadline); {
		time.Sleep(time.Second)
		health, err = h.checker.CheckChunk(n.t.Context(), h.key)
	}
	requireSuccess(n.t, err)
	index := slices.IndexFunc(health.Holders, func(holder repair.Holder) bool { return holder.ID == h.id })
	if actual := health.Holders[index].Status; actual != expected {
		n.t.Fatalf("the holder of release %d is %s, expected %s", h.release, actual, expected)
	}
}

func TestEarlierReleaseHolderIsVerifiedOnlyWithAnIntactReplica(t *testing.T) {
	for release := 1; release <= 2; release++ {
		for _, corruptOffset := range []int{1, legacyReplicaSize - 1} {
			t.Run(fmt.Sprintf("release=%d/offset=%d", release, corruptOffset), func(t *testing.T) {
				runNetwork(t, 6, 0, repair.Config{}, func(n *network) {
					holder := &legacyHolder{release: release, corruptOffset: corruptOffset}
					n.startLegacyHolder(holder)
					for range 60 {
						n.assertHolderStatus(holder, repair.Missing)
					}
				})
			})
		}
	}
}

// The first release deletes a replica when a read meets damage.
func TestCheckDoesNotReadAllOfALastReplicaOfTheFirstRelease(t *testing.T) {
	runNetwork(t, 8, 0, repair.Config{}, func(n *network) {
		holder := &legacyHolder{release: 1}
		n.startLegacyHolder(holder)
		for _, member := range n.Nodes {
			requireSuccess(n.t, os.RemoveAll(findChunkPath(member, holder.key)))
		}
		n.assertHolderStatus(holder, repair.Unverified)
		if byteCount := holder.servedBytes.Load(); byteCount > chunk.BlockSize {
			n.t.Errorf("the holder served %d bytes, expected one block", byteCount)
		}
		var violation error
		if _, _ = holder.checker.RepairChunk(n.t.Context(), holder.key); holder.isAskedToCopy.Load() {
			violation = errors.New("a repair makes the holder read its whole replica")
		}
		knownbug.ExpectFailure(n.t, "F259", violation)
	})
}

func TestNetworkSurveyCountsNoUnreadReplicaAsLive(t *testing.T) {
	for release := 1; release <= 2; release++ {
		t.Run(fmt.Sprint("release=", release), func(t *testing.T) {
			runNetwork(t, 6, 0, repair.Config{}, func(n *network) {
				holder := &legacyHolder{release: release}
				n.startLegacyHolder(holder)
				report, err := holder.checker.SurveyNetwork(n.t.Context())
				if err != nil || len(report.ChunksByLiveReplicas) > 0 || !maps.Equal(report.UnverifiedChunksByReplicas, map[int]int{5: 1}) {
					n.t.Errorf("got %+v, %v; expected one unverified chunk with 5 replicas", report, err)
				}
			})
		})
	}
}

func TestFalseConfirmationOfAReadIsDetected(t *testing.T) {
	for _, forwardsGets := range []bool{false, true} {
		t.Run(fmt.Sprint("forwardsGets=", forwardsGets), func(t *testing.T) {
			runNetwork(t, 6, 0, repair.Config{}, func(n *network) {
				holder := &legacyHolder{confirmsRead: true, corruptOffset: 1, forwardsGets: forwardsGets}
				n.startLegacyHolder(holder)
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

func TestCheckTransfersOnlyUnconfirmedReplicas(t *testing.T) {
	runNetwork(t, 6, 0, repair.Config{}, func(n *network) {
		holder := &legacyHolder{release: 2}
		n.startLegacyHolder(holder)
		n.assertHolderStatus(holder, repair.Verified)
		if byteCount := holder.servedBytes.Load(); byteCount <= legacyReplicaSize || byteCount > legacyReplicaSize+chunk.BlockSize {
			n.t.Errorf("the holder of release 2 served %d bytes, expected %d and one block", byteCount, legacyReplicaSize)
		}
		for index, member := range n.Nodes {
			if member.Key.Public().ID() != holder.id && member.GetStatus().ServedBytes > chunk.BlockSize {
				n.t.Errorf("node %d served %d bytes, expected at most one block", index, member.GetStatus().ServedBytes)
			}
		}
	})
}

func TestInterruptedTransferIsNoEvidenceOfDamage(t *testing.T) {
	for _, test := range []struct {
		fault    string
		duration time.Duration
		expected repair.HolderStatus
	}{
		{"busy", 5 * time.Second, repair.Verified},
		{"busy", time.Hour, repair.Busy},
		{"checker outage", 7 * time.Second, repair.Verified},
		{"holder outage", time.Hour, repair.Unreachable},
	} {
		t.Run(fmt.Sprint(test.fault, "/", test.duration), func(t *testing.T) {
			runNetwork(t, 6, 0, repair.Config{}, func(n *network) {
				holder := &legacyHolder{release: 1}
				var hasStarted, isBusy atomic.Bool
				holder.filterGet = func(int, int) wire.Message {
					if holder.servedBytes.Load() > legacyReplicaSize/2 && !hasStarted.Swap(true) {
						setFault := map[string]func(bool){"busy": isBusy.Store, "checker outage": holder.checker.SetCutOff, "holder outage": holder.member.SetCutOff}[test.fault]
						setFault(true)
						time.AfterFunc(test.duration, func() { setFault(false) })
					}
					if isBusy.Load() {
						return wire.NewBusy(time.Second)
					}
					return nil
				}
				n.startLegacyHolder(holder)
				n.assertHolderStatus(holder, test.expected)
				if test.expected == repair.Verified && holder.servedBytes.Load() < legacyReplicaSize {
					n.t.Errorf("the holder is verified after %d of %d bytes", holder.servedBytes.Load(), legacyReplicaSize)
				}
			})
		})
	}
}

func TestTransferCoversTheBlocksAroundATakedown(t *testing.T) {
	const firstWithheld, endWithheld = 10, 30
	for name, test := range map[string]struct {
		corruptOffset int
		queryDelay    time.Duration
		isOverloaded  bool
		expected      repair.HolderStatus
	}{
		"intact":         {expected: repair.Verified},
		"overloaded":     {isOverloaded: true, expected: repair.Unverified},
		"corrupt within": {corruptOffset: firstWithheld * chunk.BlockSize, expected: repair.Unverified},
		"corrupt before": {corruptOffset: firstWithheld*chunk.BlockSize - 1, expected: repair.Missing},
		"corrupt after":  {corruptOffset: endWithheld * chunk.BlockSize, expected: repair.Missing},
		// A late answer proves no read, so only a receipt covers the withheld blocks.
		"late answer":                 {queryDelay: 3 * time.Second, expected: repair.Verified},
		"late answer, overloaded":     {queryDelay: 3 * time.Second, isOverloaded: true, expected: repair.Unverified},
		"late answer, corrupt within": {queryDelay: 3 * time.Second, corruptOffset: firstWithheld * chunk.BlockSize, expected: repair.Unverified},
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 6, 0, repair.Config{}, func(n *network) {
				holder := &legacyHolder{release: 2, corruptOffset: test.corruptOffset, queryDelay: test.queryDelay, isOverloaded: test.isOverloaded}
				holder.filterGet = func(firstBlock, endBlock int) wire.Message {
					if firstBlock < endWithheld && endBlock > firstWithheld {
						return &wire.Reject{Reason: wire.ReasonBlocked}
					}
					return nil
				}
				n.startLegacyHolder(holder)
				n.takeDownRange(holder.checker, takedown.NewRange(holder.key, firstWithheld*chunk.BlockSize, endWithheld*chunk.BlockSize))
				n.assertHolderStatus(holder, test.expected)
			})
		})
	}
}

func TestTakedownDoesNotHideTheDenylistOfAnEarlierRelease(t *testing.T) {
	const denylistedIndex = 20
	runNetwork(t, 6, 0, repair.Config{}, func(n *network) {
		holder := &legacyHolder{release: 2, filterGet: func(firstBlock, endBlock int) wire.Message {
			if firstBlock == 0 || firstBlock <= denylistedIndex && endBlock > denylistedIndex {
				return &wire.Reject{Reason: wire.ReasonBlocked}
			}
			return nil
		}}
		n.startLegacyHolder(holder)
		n.takeDownRange(holder.checker, takedown.NewRange(holder.key, 0, chunk.BlockSize))
		n.assertHolderStatus(holder, repair.Unreachable)
	})
}

func TestDrainCountsNoDenylistedReplicaOfTheSecondRelease(t *testing.T) {
	runNetwork(t, 8, 0, repair.Config{}, func(n *network) {
		holder := &legacyHolder{release: 2, filterGet: func(int, int) wire.Message { return &wire.Reject{Reason: wire.ReasonBlocked} }}
		n.startLegacyHolder(holder)
		requireSuccess(n.t, holder.checker.Drain(n.t.Context(), 1))
		health, err := n.client.CheckChunk(n.t.Context(), holder.key)
		requireSuccess(n.t, err)
		var violation error
		if count := health.CountHolders(repair.Verified); count < 5 {
			violation = fmt.Errorf("the drain left %d served replicas", count)
		}
		knownbug.ExpectFailure(n.t, "F315", violation)
	})
}

func TestCheckLearnsATakedownFromTheHolderThatEnforcesIt(t *testing.T) {
	runNetwork(t, 6, 0, repair.Config{}, func(n *network) {
		saved, signers := n.Save(n.client, n.MakeData(legacyReplicaSize))
		time.Sleep(63 * time.Second) // The client has joined, and is between two polls.
		n.takeDownRange(signers[0], takedown.NewRange(saved.Key, 0, legacyReplicaSize))
		if health, err := n.client.CheckChunk(n.t.Context(), saved.Key); err != nil || !health.IsHealthy() {
			n.t.Errorf("got %+v, %v; expected a healthy chunk", health.Holders, err)
		}
	})
}

func TestCheckLearnsASecondTakedownOfAChunk(t *testing.T) {
	runNetwork(t, 6, 0, repair.Config{}, func(n *network) {
		holder := &legacyHolder{release: 2, filterGet: func(int, int) wire.Message { return &wire.Reject{Reason: wire.ReasonBlocked} }}
		n.startLegacyHolder(holder)
		time.Sleep(63 * time.Second)
		n.takeDownRange(n.client, takedown.NewRange(holder.key, 0, chunk.BlockSize))
		n.takeDownRange(holder.checker, takedown.NewRange(holder.key, chunk.BlockSize, legacyReplicaSize))
		holder.checker = n.client
		n.assertHolderStatus(holder, repair.Verified)
	})
}

// The pongs of the emulated holder have no digest, like those of a first-release relay.
func TestCheckLearnsATakedownFromOtherPeers(t *testing.T) {
	runNetwork(t, 6, 0, repair.Config{}, func(n *network) {
		holder := &legacyHolder{release: 2, filterGet: func(firstBlock, _ int) wire.Message {
			if firstBlock == 0 {
				return &wire.Reject{Reason: wire.ReasonBlocked}
			}
			return nil
		}}
		n.startLegacyHolder(holder)
		time.Sleep(63 * time.Second)
		n.takeDownRange(holder.checker, takedown.NewRange(holder.key, 0, chunk.BlockSize))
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

func TestCheckCountsNoDamagedReplicaAmongSixOfTheFirstRelease(t *testing.T) {
	runNetwork(t, 12, 0, repair.Config{}, func(n *network) {
		data := n.MakeData(legacyReplicaSize)
		saved, signers := n.Save(n.client, data)
		signers[0].SetCutOff(true)
		n.Save(n.client, data)
		signers[0].SetCutOff(false)
		holders := n.listHolders(saved.Key)
		checkingNode := n.Nodes[slices.IndexFunc(n.Nodes, func(member *nodetest.Member) bool { return !slices.Contains(holders, member) })]
		for _, holder := range holders {
			n.replaceSigner(&legacyHolder{release: 1, corruptOffset: 1}, data, holder, checkingNode)
		}
		for range 5 {
			if health, err := checkingNode.CheckChunk(n.t.Context(), saved.Key); err != nil || health.IsHealthy() || len(holders) < 6 {
				n.t.Fatalf("got %+v, %v; expected a short chunk with at least 6 holders", health.Holders, err)
			}
		}
	})
}
