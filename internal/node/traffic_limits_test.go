package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/traffic"
)

func TestLimitedNodeServesSlowlyAndRecovers(t *testing.T) {
	const size = 20 * traffic.MinRate
	for name, limits := range map[string]traffic.Limits{
		"schedule": {Schedule: []traffic.Rule{{Start: 23 * time.Hour, End: 24 * time.Hour, UploadRate: traffic.MinRate}}},
		"budget":   {MonthlyBytes: traffic.MinMonthlyBytes},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster := nodetest.NewCluster(t, 5, nil)
				data, holder := cluster.MakeData(size), cluster.Nodes[0]
				saved, _ := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
				for _, member := range cluster.Nodes {
					requireNoError(t, member.Close())
				}
				// Both limits end at midnight, in 3 minutes. The month's budget is spent.
				startTime := time.Date(2027, time.March, 31, 23, 57, 0, 0, time.UTC)
				clockOffset := time.Until(startTime)
				var ledger traffic.Ledger
				ledger.Record(startTime, traffic.Totals{SentBytes: traffic.MinMonthlyBytes})
				encoded, _ := ledger.Encode()
				config := &holder.Options.Config
				requireNoError(t, os.WriteFile(filepath.Join(config.DataDirectory, "traffic.json"), encoded, 0o600))
				config.Traffic = limits
				config.Now = func() time.Time { return time.Now().Add(clockOffset).UTC() }
				cluster.Start(holder)

				for _, isLimited := range []bool{true, false} {
					fetchTime := time.Now()
					assertFetched(t, cluster.AddClient(nodetest.Options{}).Fetch(saved.Key), data)
					if duration := time.Since(fetchTime); isLimited && duration < 19*time.Second || !isLimited && duration > 5*time.Second {
						t.Errorf("limited %t: the fetch took %v", isLimited, duration)
					}
					if accepts := holder.GetStatus().AcceptsChunks; accepts == (isLimited && limits.MonthlyBytes > 0) {
						t.Errorf("limited %t: AcceptsChunks is %t", isLimited, accepts)
					}
					time.Sleep(3 * time.Minute)
				}
				before := holder.GetStatus().Traffic.Lifetime
				cluster.Start(holder)
				if after := holder.GetStatus().Traffic.Lifetime; after.ServedBytes < 2*size || after.SentBytes < before.SentBytes {
					t.Errorf("totals %+v after a restart, expected at least %+v", after, before)
				}
			})
		})
	}
}
