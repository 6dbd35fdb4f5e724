package node_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

// hotCluster has a chunk that was saved on slow nodes, and fast always-on nodes that joined later.
type hotCluster struct {
	*nodetest.Cluster
	data               []byte
	key                chunk.Key
	signers, fastNodes []*nodetest.Member
}

func createHotCluster(t *testing.T, chunkSize, holderVersion int, holderUplink int64) hotCluster {
	c := hotCluster{Cluster: nodetest.NewCluster(t, 12, func(int) nodetest.Options {
		return nodetest.Options{Link: netem.NewLink(holderUplink, 50e6, 40*time.Millisecond, 0), Config: node.Config{Version: holderVersion}}
	})}
	c.data = c.MakeData(chunkSize)
	result, signers := c.Save(c.AddClient(nodetest.Options{Config: node.Config{Version: 1}}), c.data)
	c.key, c.signers = result.Key, signers
	for range 6 {
		c.fastNodes = append(c.fastNodes, c.AddNode(nodetest.Options{Config: node.Config{AlwaysOn: true, CacheSize: 4 * chunk.MaxSize}}))
	}
	c.WaitUntilReady(c.fastNodes...)
	return c
}

func (c hotCluster) addReaders(count, version int) (readers []*nodetest.Member) {
	for range count {
		readers = append(readers, c.AddClient(nodetest.Options{NAT: netem.NATStrict, Config: node.Config{Version: version}}))
	}
	time.Sleep(30 * time.Second) // Routing tables learn the nodes that joined late.
	return readers
}

func (c hotCluster) fetchTogether(t *testing.T, readers []*nodetest.Member) {
	t.Helper()
	results := make([]download.Result, len(readers))
	var fetches sync.WaitGroup
	for index, reader := range readers {
		fetches.Go(func() { results[index] = reader.Fetch(c.key) })
	}
	fetches.Wait()
	for _, result := range results {
		assertFetched(t, result, c.data)
	}
	time.Sleep(time.Second) // The last copies reach their caches.
}

func sumStatus(members []*nodetest.Member, getValue func(node.Status) int64) (total int64) {
	for _, member := range members {
		total += getValue(member.GetStatus())
	}
	return total
}

func getServedBytes(status node.Status) int64 { return status.ServedBytes }

func countCopies(status node.Status) int64 { return min(status.CacheBytes, 1) }

func TestCrowdOfOldReadersIsServedByCopiesThatExpire(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := createHotCluster(t, chunk.MaxSize/2, 3, 5e6)
		readers := c.addReaders(24, 1)
		c.fetchTogether(t, readers)
		if copyCount := sumStatus(c.fastNodes, countCopies); copyCount < 2 {
			t.Errorf("%d readers caused %d copies, expected at least 2", len(readers), copyCount)
		}
		if servedBytes, limit := sumStatus(c.signers, getServedBytes), int64(len(readers)*len(c.data)/3); servedBytes > limit {
			t.Errorf("the signers served %d bytes, expected at most %d", servedBytes, limit)
		}
		time.Sleep(4 * time.Minute)
		if remainder := sumStatus(c.Nodes, func(s node.Status) int64 { return s.CacheBytes + int64(s.CacheRecordCount) }); remainder != 0 {
			t.Errorf("%d cached bytes and cache records remain 4 minutes after the crowd, expected 0", remainder)
		}
	})
}

func TestCopyRequestsShareOnePullFromOldHolders(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := createHotCluster(t, chunk.MaxSize, 1, 1e6)
		readers := c.addReaders(4, 3)
		c.fetchTogether(t, readers)
		if copyCount := sumStatus(c.fastNodes, countCopies); copyCount != 1 {
			t.Errorf("%d copies were pulled, expected 1", copyCount)
		}
		// Without the partial copy, the holders would serve the readers until the pull has ended.
		if servedBytes, limit := sumStatus(c.signers, getServedBytes), int64(5*len(c.data)/2); servedBytes > limit {
			t.Errorf("the signers served %d bytes to %d readers and a copy, expected at most %d", servedBytes, len(readers), limit)
		}
	})
}

func TestCopiesAreFoundAfterAllSignersAreCutOff(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := createHotCluster(t, chunk.MaxSize/2, 3, 5e6)
		c.fetchTogether(t, c.addReaders(24, 3))
		for _, signer := range c.signers {
			signer.SetCutOff(true)
		}
		for version := 1; version <= 3; version++ {
			assertFetched(t, c.AddClient(nodetest.Options{Config: node.Config{Version: version}}).Fetch(c.key), c.data)
		}
	})
}

func TestSpilledCacheRecordsLeadReadersToCaches(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 12, nil)
		data := cluster.MakeData(8 << 10)
		result, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
		// Each gives its record to 2 of the first 4 nodes, which keep 48 each.
		caches := make([]*nodetest.Member, 130)
		for index := range caches {
			caches[index] = cluster.AddClient(nodetest.Options{Config: node.Config{CacheSize: chunk.MaxSize}})
		}
		time.Sleep(20 * time.Second) // The clients confirm that they are reachable.
		for _, cache := range caches {
			assertFetched(t, cache.Fetch(result.Key), data)
		}
		for _, cache := range caches {
			go cache.Announce(context.Background(), result.Key) //nolint:errcheck // The fetch below checks the outcome.
		}
		time.Sleep(2 * time.Second)
		otherNodes := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(m *nodetest.Member) bool { return slices.Contains(signers, m) })
		if recordCount := sumStatus(otherNodes, func(s node.Status) int64 { return int64(s.CacheRecordCount) }); recordCount == 0 {
			t.Fatal("no cache record spilled past the signers")
		}
		for _, signer := range signers {
			signer.SetCutOff(true)
		}
		reader := cluster.AddClient(nodetest.Options{})
		assertFetched(t, reader.Fetch(result.Key), data)
	})
}
