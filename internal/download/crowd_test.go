package download_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

func newCrowdLink(upRate int64) netem.Link {
	return netem.NewLink(upRate, 100e6, 80*time.Millisecond, 0.03)
}

// runCrowd has readerCount new readers start to fetch data within arrivalTime, and leave once they have it.
// It returns the number of failed fetches, and the bytes that the readers have sent.
func runCrowd(t *testing.T, cluster *nodetest.Cluster, data []byte, readerCount int, arrivalTime time.Duration) (failureCount, sentBytes int64) {
	var readers sync.WaitGroup
	for range readerCount {
		reader := cluster.AddClient(nodetest.Options{NAT: netem.NATStrict, Link: newCrowdLink(20e6)})
		readers.Go(func() {
			result := reader.Fetch(chunk.Sum(data))
			if result.Err != nil || !bytes.Equal(result.Data, data) {
				t.Logf("%d bytes and error %v", len(result.Data), result.Err)
				atomic.AddInt64(&failureCount, 1)
			}
			host := reader.Host
			_ = reader.Close() // The cluster's cleanup reports the error.
			atomic.AddInt64(&sentBytes, host.GetStats().SentBytes)
		})
		time.Sleep(arrivalTime / time.Duration(readerCount))
	}
	readers.Wait()
	return failureCount, sentBytes
}

// countFailuresOnTheLastSigner gives a crowd one holder, which needs 0.3 s for each reader.
func countFailuresOnTheLastSigner(t *testing.T, readerCount int) int64 {
	cluster := nodetest.NewCluster(t, 12, func(int) nodetest.Options {
		return nodetest.Options{Link: newCrowdLink(20e6), Config: node.Config{}}
	})
	data := cluster.MakeData(10_000)
	_, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
	time.Sleep(5 * time.Second)
	for _, signer := range signers[1:] {
		signer.SetCutOff(true)
	}
	if err := signers[0].Host.SetLink(newCrowdLink(256e3)); err != nil {
		t.Fatal(err)
	}
	failureCount, _ := runCrowd(t, cluster, data, readerCount, 3*time.Second)
	return failureCount
}

func TestCrowdIsServedByTheLastSignerAfterItsUplinkFalls(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		if failureCount := countFailuresOnTheLastSigner(t, 54); failureCount > 0 {
			t.Errorf("%d of 54 fetches failed, expected 0", failureCount)
		}
	})
}

func TestCrowdThatOutlastsItsTimeoutIsServedByTheLastSigner(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		if failureCount := countFailuresOnTheLastSigner(t, 120); failureCount > 0 {
			t.Errorf("%d of 120 fetches failed, expected 0", failureCount)
		}
	})
}

func TestCrowdOnSlowHoldersKeepsTheSendRatio(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const readerCount, size = 60, 600_000
		cluster := nodetest.NewCluster(t, 12, func(int) nodetest.Options {
			return nodetest.Options{Link: newCrowdLink(20e6), Config: node.Config{CacheSize: 64 << 20}}
		})
		data := cluster.MakeData(size)
		_, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
		for _, signer := range signers {
			signer.Options.Link = newCrowdLink(1e6)
			signer.Options.Config.Founder = false
			if err := signer.Close(); err != nil {
				t.Fatal(err)
			}
			if err := os.RemoveAll(filepath.Join(signer.Options.Config.DataDirectory, "profile.json")); err != nil {
				t.Fatal(err)
			}
			cluster.Start(signer)
		}
		time.Sleep(30 * time.Second)
		countSentBytes := func() (total int64) {
			for _, member := range cluster.Nodes {
				total += member.Host.GetStats().SentBytes
			}
			return total
		}
		sentBefore := countSentBytes()
		failureCount, readerBytes := runCrowd(t, cluster, data, readerCount, 2*time.Second)
		sendRatio := float64(countSentBytes()-sentBefore+readerBytes) / (readerCount * size)
		t.Logf("send ratio %.2f", sendRatio)
		if failureCount > 0 || sendRatio > maxSendRatio {
			t.Errorf("%d fetches failed, expected 0 and a send ratio of at most %v", failureCount, maxSendRatio)
		}
	})
}

// This is the uplink phase of the overload scenario, without the larger downloads beside it.
func TestCrowdKeepsTheSendRatioWhenItsHoldersUplinksFall(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const readerCount, size = 50, 64 << 10
		cluster := nodetest.NewCluster(t, 12, func(int) nodetest.Options { return nodetest.Options{Link: newCrowdLink(20e6)} })
		data := cluster.MakeData(size)
		cluster.Save(cluster.AddClient(nodetest.Options{}), data)
		var nodeBytes int64
		for _, member := range cluster.Nodes {
			if err := member.Host.SetLink(newCrowdLink(1e6)); err != nil {
				t.Fatal(err)
			}
			nodeBytes -= member.Host.GetStats().SentBytes
		}
		failureCount, readerBytes := runCrowd(t, cluster, data, readerCount, time.Second/2)
		if failureCount > 0 {
			t.Errorf("%d of %d fetches failed, expected 0", failureCount, readerCount)
		}
		for _, member := range cluster.Nodes {
			nodeBytes += member.Host.GetStats().SentBytes
		}
		var violation error
		if sendRatio := float64(nodeBytes+readerBytes) / (readerCount * size); sendRatio > maxSendRatio {
			violation = fmt.Errorf("the send ratio is %.2f", sendRatio)
		}
		knownbug.ExpectFailure(t, "K51", violation)
	})
}
