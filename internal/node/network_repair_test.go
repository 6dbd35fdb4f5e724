package node_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/voter"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestRepairWritesNoMarkForAMadeUpRecord(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 6, nil)
		contents := saveSmallChunks(cluster, cluster.AddClient(nodetest.Options{}), 3)
		peer, _ := startScriptedPeer(t, cluster, func(*rpc.Endpoint) {})
		key := chunk.Sum(cluster.MakeData(32))
		record := provider.Record{Receipt: peer.Self.KeyPair.SignReceipt(cluster.Network.ID, key, 32, 1, identity.Nonce{})}
		table := reconcile.Peer{Caller: peer, Contact: getContact(cluster.Nodes[0]), IsLegacy: true}
		_, err := table.PushGroups(t.Context(), []provider.Group{{Key: key, Records: []provider.Record{record}}})
		requireNoError(t, err)
		report, err := cluster.AddClient(nodetest.Options{}).RepairNetwork(t.Context(), voter.RepairOptions{Publisher: cluster.Publisher, All: true})
		if err != nil || report.MarkCount != len(contents) {
			t.Errorf("the repair wrote %d marks (error: %v), expected %d", report.MarkCount, err, len(contents))
		}
	})
}

func TestInventoryIsRejectedWhileTheDiskHangs(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const entrySize, stallDuration = 1012, 5 * time.Minute
		emulated, err := diskem.Open(diskem.Config{SkipHostSync: true})
		requireNoError(t, err)
		cluster := nodetest.NewCluster(t, 5, func(index int) (options nodetest.Options) {
			if index == 0 {
				options.Config.FS = emulated
			}
			return options
		})
		cluster.Save(cluster.AddClient(nodetest.Options{}), cluster.MakeData(entrySize))
		peer, _ := startScriptedPeer(t, cluster, func(*rpc.Endpoint) {})
		callerKey := peer.Self.KeyPair.Public()
		authorization := cluster.Publisher.Authorize(cluster.Network.ID, identity.DeriveStatementKey("repair-caller/1", callerKey[:]))
		emulated.Stall(stallDuration)
		startTime := time.Now()
		query := wire.Encode(&wire.VoterCall{RepairAuthorization: authorization, InventoryStart: new(uint64)})
		_, err = peer.CallWithBody(t.Context(), getContact(cluster.Nodes[0]), query, &wire.VoterReply{}, 1<<20)
		if elapsed := time.Since(startTime); !rpc.IsRejected(err, wire.ReasonBusy) || elapsed > 10*time.Second {
			t.Errorf("the inventory gave %v after %v, expected a rejection within 10s", err, elapsed)
		}
		time.Sleep(stallDuration)
	})
}

func TestSecondUpgradeNeedsARepairBeforeNotFound(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 6, nil)
		stopMembers(t, cluster.Nodes...)
		for _, member := range cluster.Nodes {
			// A run of the first release changes this file.
			requireNoError(t, os.WriteFile(filepath.Join(member.Options.Config.DataDirectory, node.ProvidersFileName), make([]byte, 4096), 0o600))
			cluster.Start(member)
		}
		cluster.WaitUntilReady(cluster.Nodes...)
		assertAbsentKeyError(t, cluster, download.ErrTimeout)
		assertVoterProblem(t, cluster.Nodes[0], "voters_no_read_quorum", true)
		repairNetwork(t, cluster, false)
		assertFullyAvailable(t, cluster)
	})
}

// pushLegacyRecords gives table the receipts of holders without an authorization, as the first release does, and returns their key.
func pushLegacyRecords(t *testing.T, cluster *nodetest.Cluster, table *nodetest.Member, holders []*nodetest.Member) chunk.Key {
	t.Helper()
	group := provider.Group{Key: chunk.Sum(cluster.MakeData(32))}
	peer, _ := startScriptedPeer(t, cluster, func(*rpc.Endpoint) {})
	for _, holder := range holders {
		group.Records = []provider.Record{{Receipt: holder.Key.SignReceipt(cluster.Network.ID, group.Key, 32, 1, identity.Nonce{})}}
		receiver := reconcile.Peer{Caller: peer, Contact: getContact(table), IsLegacy: true}
		_, err := receiver.PushGroups(t.Context(), []provider.Group{group})
		requireNoError(t, err)
	}
	return group.Key
}

func createOfflineMembers(cluster *nodetest.Cluster, count int) (members []*nodetest.Member) {
	for range count {
		members = append(members, cluster.CreateMember(nodetest.Options{}))
	}
	return members
}

// restartAsUpgraded deletes the voter journals of members, and the files with fileNames.
func restartAsUpgraded(t *testing.T, cluster *nodetest.Cluster, members []*nodetest.Member, fileNames ...string) {
	t.Helper()
	stopMembers(t, members...)
	for _, member := range members {
		for _, name := range append(fileNames, voter.FileName) {
			requireNoError(t, os.Remove(filepath.Join(member.Options.Config.DataDirectory, name)))
		}
		cluster.Start(member)
	}
	cluster.WaitUntilReady(members...)
}

func runUnconfirmedRepair(t *testing.T, cluster *nodetest.Cluster) error {
	_, err := cluster.AddClient(nodetest.Options{}).RepairNetwork(t.Context(), voter.RepairOptions{Publisher: cluster.Publisher})
	return err
}

func assertRepairNeedsConfirmation(t *testing.T, cluster *nodetest.Cluster) {
	t.Helper()
	if err := runUnconfirmedRepair(t, cluster); !errors.Is(err, voter.ErrVotersMayBeRunning) {
		t.Fatalf("the unconfirmed repair gave %v, expected %v", err, voter.ErrVotersMayBeRunning)
	}
	assertAbsentKeyError(t, cluster, download.ErrTimeout)
	if report := repairNetwork(t, cluster, true); !report.MayBePartitioned {
		t.Errorf("report %+v, expected MayBePartitioned", report)
	}
}

func TestUpgradeRepairNeedsMostRecordedHolders(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		pushLegacyRecords(t, cluster, cluster.Nodes[0], createOfflineMembers(cluster, 5))
		restartAsUpgraded(t, cluster, cluster.Nodes)
		assertRepairNeedsConfirmation(t, cluster)
	})
}

func TestUpgradeRepairNeedsMostRememberedPeers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 11, nil)
		stopMembers(t, cluster.Nodes[5:]...)
		restartAsUpgraded(t, cluster, cluster.Nodes[:5])
		assertRepairNeedsConfirmation(t, cluster)
	})
}

func TestUpgradeRepairNeedsAllButFourKnownNodes(t *testing.T) {
	for _, stoppedCount := range []int{4, 5} {
		t.Run(fmt.Sprint(stoppedCount, " stopped"), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster := nodetest.NewCluster(t, 8+stoppedCount, nil)
				stopMembers(t, cluster.Nodes[8:]...)
				restartAsUpgraded(t, cluster, cluster.Nodes[:8])
				if stoppedCount == 5 {
					assertRepairNeedsConfirmation(t, cluster)
				} else {
					requireNoError(t, runUnconfirmedRepair(t, cluster))
				}
				assertAbsentKeyError(t, cluster, download.ErrNotFound)
			})
		})
	}
}

func TestUpgradeRepairReachesHoldersBehindNAT(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		restartAsUpgraded(t, cluster, cluster.Nodes)
		holder := cluster.AddNode(nodetest.Options{NAT: netem.NATStrict})
		cluster.WaitUntilReady(holder)
		time.Sleep(time.Minute) // The holder's first audit would withdraw the record.
		pushLegacyRecords(t, cluster, cluster.Nodes[0], []*nodetest.Member{holder})
		if report := repairNetwork(t, cluster, false); report.MarkCount != 1 {
			t.Errorf("report %+v, expected 1 mark", report)
		}
	})
}

// startScriptedRelay adds a bootstrap peer that lists tables in its answers to GET, 2 at a time, and attached in
// those to FIND_NODE. It accepts every relayed request. With isCongested, it answers GET with busy rejections.
func startScriptedRelay(t *testing.T, cluster *nodetest.Cluster, tables, attached []*nodetest.Member, isCongested bool) {
	listContacts := func(members []*nodetest.Member) (contacts wire.Contacts) {
		for _, member := range members {
			contacts = append(contacts, wire.Contact{Key: member.Key.Public(), ID: member.Key.Public().ID(), Weight: 1, Attached: true})
		}
		return contacts
	}
	_, relay := startScriptedPeer(t, cluster, func(endpoint *rpc.Endpoint) {
		rpc.Handle(endpoint, func(request *rpc.Request, ping *wire.Ping) { endpoint.AnswerPing(request, ping, wire.Pong{}) })
		rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.Repair) { request.Reply(&wire.Accept{}) })
		rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.Relay) { request.Reply(&wire.Accept{}) })
		rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.FindNode) {
			request.Reply(&wire.Peers{Contacts: listContacts(attached)})
		})
		rpc.Handle(endpoint, func(request *rpc.Request, get *wire.Get) {
			target := identity.NodeID(get.Key)
			contacts := slices.DeleteFunc(append(listContacts(tables), getContact(cluster.Nodes[0])), func(contact wire.Contact) bool {
				return get.After != nil && routing.CompareDistance(target, contact.ID, *get.After) <= 0
			})
			slices.SortFunc(contacts, func(a, b wire.Contact) int { return routing.CompareDistance(target, a.ID, b.ID) })
			if contacts = contacts[:min(len(contacts), 2)]; isCongested {
				request.Reply(&wire.Reject{Reason: wire.ReasonBusy, Closer: contacts})
			} else {
				request.Reply(&wire.Peers{Contacts: contacts})
			}
		})
	})
	cluster.Network.Bootstrap = []identity.BootstrapPeer{relay, cluster.Network.Bootstrap[0]}
}

// A relay lists the nodes of another address family as attached, and only it knows them.
func TestUpgradeRepairCountsUnsampledTablesOfAnotherAddressFamily(t *testing.T) {
	for _, test := range []struct {
		tableCount  int
		isCongested bool
		expected    error
	}{{4, false, nil}, {5, false, voter.ErrVotersMayBeRunning}, {4, true, nil}, {5, true, voter.ErrVotersMayBeRunning}} {
		t.Run(fmt.Sprintf("%d tables, congested %t", test.tableCount, test.isCongested), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster := nodetest.NewCluster(t, 6, nil)
				restartAsUpgraded(t, cluster, cluster.Nodes)
				startScriptedRelay(t, cluster, createOfflineMembers(cluster, test.tableCount), nil, test.isCongested)
				if err := runUnconfirmedRepair(t, cluster); !errors.Is(err, test.expected) {
					t.Errorf("the unconfirmed repair gave %v, expected %v", err, test.expected)
				}
			})
		})
	}
}

func TestUpgradeRepairReachesHoldersBehindACongestedRelay(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		holders := createOfflineMembers(cluster, 5)
		pushLegacyRecords(t, cluster, cluster.Nodes[0], holders)
		restartAsUpgraded(t, cluster, cluster.Nodes)
		startScriptedRelay(t, cluster, nil, holders, true)
		requireNoError(t, runUnconfirmedRepair(t, cluster))
	})
}

// The bootstrap peers are upgraded in a partition, with no record and no remembered peer of the other side.
func TestNoDenialAfterTheRepairOfAnUpgradeThatKnowsNoOtherNode(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 11, nil)
		side, writer := cluster.Nodes[:5], cluster.Nodes[10]
		cutLinks(cluster.Nodes[5:], side)
		data := saveSmallChunks(cluster, writer, 1)[0]
		restartAsUpgraded(t, cluster, side, "peers.bin")
		if err := runUnconfirmedRepair(t, cluster); !errors.Is(err, voter.ErrVotersMayBeRunning) {
			requireNoError(t, err)
		}
		var violation error
		if err := cluster.AddClient(nodetest.Options{}).Fetch(chunk.Sum(data)).Err; errors.Is(err, download.ErrNotFound) {
			violation = fmt.Errorf("the fetch of a saved chunk gave: %w", err)
		}
		knownbug.ExpectFailure(t, "F155", violation)
	})
}

func TestRepairMarksAFirstReleaseRecordWithFewHolders(t *testing.T) {
	for _, isUpgraded := range []bool{true, false} {
		t.Run(map[bool]string{true: "upgraded network", false: "lost voters"}[isUpgraded], func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster := nodetest.NewCluster(t, 10, nil)
				if isUpgraded {
					restartAsUpgraded(t, cluster, cluster.Nodes)
					repairNetwork(t, cluster, false)
				} else {
					stopMembers(t, cluster.Nodes[5:]...)
				}
				pushLegacyRecords(t, cluster, cluster.Nodes[0], createOfflineMembers(cluster, 4))
				options := voter.RepairOptions{Publisher: cluster.Publisher, All: true, AssumeStopped: true}
				if report, err := cluster.AddClient(nodetest.Options{}).RepairNetwork(t.Context(), options); err != nil || report.MarkCount != 1 {
					t.Errorf("the repair wrote %d marks (error: %v), expected 1", report.MarkCount, err)
				}
			})
		})
	}
}

func TestUpgradeRepairSamplesTheHoldersOfTheWholeTable(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		restartAsUpgraded(t, cluster, cluster.Nodes)
		time.Sleep(time.Minute) // The first audits would withdraw the records.
		peer, _ := startScriptedPeer(t, cluster, func(*rpc.Endpoint) {})
		var groups []provider.Group
		for index, holder := range append(slices.Repeat(cluster.Nodes, 220), createOfflineMembers(cluster, 10)...) {
			key := chunk.Key{byte(index >> 8), byte(index), 1}
			receipt := holder.Key.SignReceipt(cluster.Network.ID, key, 32, 1, identity.Nonce{})
			groups = append(groups, provider.NewGroup(key, nil, receipt))
		}
		for batch := range slices.Chunk(groups, 50) {
			receiver := reconcile.Peer{Caller: peer, Contact: getContact(cluster.Nodes[0]), IsLegacy: true}
			_, err := receiver.PushGroups(t.Context(), batch)
			requireNoError(t, err)
		}
		assertRepairNeedsConfirmation(t, cluster)
	})
}
