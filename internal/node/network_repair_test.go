package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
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
