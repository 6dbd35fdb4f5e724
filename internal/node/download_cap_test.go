package node_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/traffic"
)

const testDownloadCap = 20_000

func requireWithinCap(t *testing.T, run func(), members ...*nodetest.Member) {
	t.Helper()
	if err := checkWithinCap(run, members...); err != nil {
		t.Error(err)
	}
}

// checkWithinCap returns an error for each member that receives more than testDownloadCap allows during run.
func checkWithinCap(run func(), members ...*nodetest.Member) (err error) {
	const burstBytes = 100_000
	startTime, startBytes := time.Now(), make([]int64, len(members))
	for index, member := range members {
		startBytes[index] = member.GetStatus().Transport.ReceivedBytes
	}
	run()
	for index, member := range members {
		receivedBytes, duration := member.GetStatus().Transport.ReceivedBytes-startBytes[index], time.Since(startTime)
		if float64(receivedBytes) > 1.1*testDownloadCap*duration.Seconds()+burstBytes {
			err = errors.Join(err, fmt.Errorf("received %d bytes in %v with a cap of %d bytes per second", receivedBytes, duration, testDownloadCap))
		}
	}
	return err
}

func TestDownloadCapCoversEveryRequest(t *testing.T) {
	fetchAll := func(t *testing.T, reader *nodetest.Member, chunks [][]byte) {
		for _, data := range chunks {
			assertFetched(t, reader.Fetch(chunk.Sum(data)), data)
		}
	}
	checkAll := func(t *testing.T, reader *nodetest.Member, chunks [][]byte) {
		var checks sync.WaitGroup
		for _, data := range chunks {
			checks.Go(func() {
				if health, err := reader.CheckChunk(t.Context(), chunk.Sum(data)); err != nil || health.CountHolders(repair.Verified) != 5 {
					t.Errorf("health %+v, error %v, expected 5 verified holders", health, err)
				}
			})
		}
		checks.Wait()
	}
	fetchAndCheck := func(t *testing.T, reader *nodetest.Member, chunks [][]byte) {
		var checks sync.WaitGroup
		checks.Go(func() { checkAll(t, reader, chunks) })
		fetchAll(t, reader, chunks)
		checks.Wait()
	}
	for name, test := range map[string]struct {
		count, size int
		run         func(*testing.T, *nodetest.Member, [][]byte)
	}{"small chunks": {40, 16_000, fetchAll}, "tiny chunks": {80, 1500, fetchAll}, "checks": {20, 50_000, checkAll}, "both": {10, 200_000, fetchAndCheck}} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster := nodetest.NewCluster(t, 5, nil)
				writer, chunks := cluster.AddClient(nodetest.Options{}), make([][]byte, test.count)
				for index := range chunks {
					chunks[index] = cluster.MakeData(test.size)
					cluster.Save(writer, chunks[index])
				}
				reader := cluster.AddClient(nodetest.Options{Config: node.Config{DownloadRate: testDownloadCap}})
				requireWithinCap(t, func() { test.run(t, reader, chunks) }, reader)
			})
		})
	}
}

func TestOnlyAScheduleSlowsOwnDownloads(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		data := cluster.MakeData(2_000_000)
		saved, _ := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
		addReader := func(limits traffic.Limits) *nodetest.Member {
			reader := cluster.AddNode(nodetest.Options{Config: node.Config{Traffic: limits}})
			time.Sleep(time.Minute) // Its uplink measurement ends.
			return reader
		}
		reader := addReader(traffic.Limits{Schedule: []traffic.Rule{{End: 24 * time.Hour, DownloadRate: testDownloadCap}}})
		requireWithinCap(t, func() { assertFetched(t, reader.Fetch(saved.Key), data) }, reader)
		if duration := addReader(traffic.Limits{MonthlyBytes: traffic.MinMonthlyBytes}).Fetch(saved.Key).Trace.Finish; duration > 3*time.Second {
			t.Errorf("with a monthly budget, the fetch took %v", duration)
		}
	})
}

func TestRelaysStayWithinTheirDownloadCap(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 4, nil)
		holder := cluster.AddNode(nodetest.Options{NAT: netem.NATStrict})
		cluster.WaitUntilReady(holder)
		relays := []*nodetest.Member{cluster.AddNode(nodetest.Options{})}
		data := cluster.MakeData(2_000_000)
		saved, _ := cluster.Save(relays[0], data)
		relays[0].Options.Config.DownloadRate = testDownloadCap
		cluster.Start(relays[0])
		time.Sleep(time.Minute)
		reader := cluster.AddClient(nodetest.Options{NAT: netem.NATStrict})
		for _, signer := range cluster.Nodes[:4] {
			requireNoError(t, signer.Close())
		}
		time.Sleep(2 * time.Minute)
		requireWithinCap(t, func() { assertFetched(t, reader.Fetch(saved.Key), data) }, relays...)
	})
}

func TestSmallUploadsStayWithinTheHoldersDownloadCap(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, func(int) nodetest.Options {
			return nodetest.Options{Config: node.Config{DownloadRate: testDownloadCap}}
		})
		writer := cluster.AddClient(nodetest.Options{})
		knownbug.ExpectFailure(t, "F306", checkWithinCap(func() {
			for range 20 {
				cluster.Save(writer, cluster.MakeData(16_000))
			}
		}, cluster.Nodes...))
	})
}
