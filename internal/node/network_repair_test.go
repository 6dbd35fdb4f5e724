package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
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
		table := reconcile.Peer{Caller: peer, Contact: getContact(cluster.Nodes[0])}
		_, err := table.PushGroups(t.Context(), []provider.Group{{Key: key, Records: []provider.Record{record}}})
		requireNoError(t, err)
		report, err := cluster.AddClient(nodetest.Options{}).RepairNetwork(t.Context(), voter.RepairOptions{Publisher: cluster.Publisher, All: true})
		if err != nil || report.MarkCount != len(contents) {
			t.Errorf("the repair wrote %d marks (error: %v), expected %d", report.MarkCount, err, len(contents))
		}
	})
}

func TestInventoryIsAnsweredWhileTheDiskHangs(t *testing.T) {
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
		if elapsed := time.Since(startTime); err != nil || elapsed > time.Second {
			t.Errorf("the inventory gave %v after %v, expected its keys within 1s", err, elapsed)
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
		repairNetwork(t, cluster, true)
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
		receiver := reconcile.Peer{Caller: peer, Contact: getContact(table)}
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

func TestUpgradeRepairReachesHoldersBehindNAT(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		restartAsUpgraded(t, cluster, cluster.Nodes)
		holder := cluster.AddNode(nodetest.Options{NAT: netem.NATStrict})
		cluster.WaitUntilReady(holder)
		time.Sleep(time.Minute) // The holder's first audit would withdraw the record.
		pushLegacyRecords(t, cluster, cluster.Nodes[0], []*nodetest.Member{holder})
		if report := repairNetwork(t, cluster, true); report.MarkCount != 1 {
			t.Errorf("report %+v, expected 1 mark", report)
		}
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
		_, err := cluster.AddClient(nodetest.Options{}).RepairNetwork(t.Context(), voter.RepairOptions{Publisher: cluster.Publisher})
		if !errors.Is(err, voter.ErrVotersMayBeRunning) {
			t.Fatalf("the unconfirmed repair gave %v, expected %v", err, voter.ErrVotersMayBeRunning)
		}
		assertNeverDenied(t, cluster.AddClient(nodetest.Options{}), [][]byte{data})
	})
}

func TestRepairMarksAFirstReleaseRecordWithFewHolders(t *testing.T) {
	for _, isUpgraded := range []bool{true, false} {
		t.Run(map[bool]string{true: "upgraded network", false: "lost voters"}[isUpgraded], func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster := nodetest.NewCluster(t, 10, nil)
				if isUpgraded {
					restartAsUpgraded(t, cluster, cluster.Nodes)
					repairNetwork(t, cluster, true)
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

func TestRepairCanBeDividedByShards(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 6, nil)
		contents := saveSmallChunks(cluster, cluster.AddClient(nodetest.Options{}), 12)
		restartAsUpgraded(t, cluster, cluster.Nodes)
		var markCount int
		for _, shards := range [][]int{{0, 1, 2, 5, 7, 8, 9, 15}, {3, 4, 6, 10, 11, 12, 13, 14}} {
			options := voter.RepairOptions{Publisher: cluster.Publisher, AssumeStopped: true, Shards: shards}
			report, err := cluster.AddClient(nodetest.Options{}).RepairNetwork(t.Context(), options)
			if err != nil || !slices.Equal(report.Shards, shards) {
				t.Fatalf("the repair of the shards %v gave %+v and error %v", shards, report, err)
			}
			markCount += report.MarkCount
		}
		if markCount != len(contents) {
			t.Errorf("the repairs wrote %d marks, expected %d", markCount, len(contents))
		}
		assertFullyAvailable(t, cluster)
	})
}
