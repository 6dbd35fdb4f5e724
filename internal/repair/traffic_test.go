package repair_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/traffic"
)

func TestOnlyTheRepairingHolderSendsCopies(t *testing.T) {
	const size = 2 << 20
	runNetwork(t, 10, 0, repair.Config{}, func(n *network) {
		saved, signers := n.Save(n.client, n.MakeData(size))
		for _, signer := range signers[1:] {
			n.destroyNode(signer)
		}
		_, err := signers[0].RepairChunk(n.t.Context(), saved.Key)
		requireSuccess(n.t, err)
		for _, member := range n.Nodes {
			if sentBytes := member.GetStatus().Transport.SentBytes; member != signers[0] && sentBytes >= size {
				n.t.Errorf("a new holder sent %d bytes, which no repair rate has admitted", sentBytes)
			}
		}
	})
}

func TestNodeWithALowTrafficBudgetKeepsItsReplicas(t *testing.T) {
	runNetwork(t, 5, 0, fastSettings, func(n *network) {
		const chunkCount = 20
		for range chunkCount {
			n.Save(n.client, n.MakeData(30_000))
		}
		founders := slices.Clone(n.Nodes)
		for _, founder := range founders {
			config := &founder.Options.Config
			config.Quota, config.ProviderLimit = founder.GetStatus().UsedBytes, 1000
			requireSuccess(n.t, founder.Close())
			var ledger traffic.Ledger
			ledger.Record(time.Now(), traffic.Totals{SentBytes: traffic.MinMonthlyBytes})
			encoded, _ := ledger.Encode()
			requireSuccess(n.t, os.WriteFile(filepath.Join(config.DataDirectory, "traffic.json"), encoded, 0o600))
			config.Traffic.MonthlyBytes = traffic.MinMonthlyBytes
			n.Start(founder)
		}
		n.AddNode(nodetest.Options{})
		time.Sleep(5 * time.Minute)
		if count := countReplicas(founders); count != 5*chunkCount {
			n.t.Errorf("the paused nodes have %d replicas, expected %d", count, 5*chunkCount)
		}
	})
}
