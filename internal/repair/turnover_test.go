package repair_test

import (
	"bytes"
	"flag"
	"math"
	"os"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/routing"
)

var (
	runsFullTurnover = flag.Bool("turnover", false, "run TestTurnover with 30 nodes for ten turnovers")
	tableFillRatio   = flag.Float64("turnover-table-fill", 1.0/3, "how full the provider tables are at the start")
)

// turnoverSize describes a run. timeFactor divides every maintenance timer, down to minDuration.
type turnoverSize struct {
	nodeCount, chunkCount, turnoverCount, timeFactor int
	minDuration                                      time.Duration
}

var (
	shortTurnover = turnoverSize{nodeCount: 11, chunkCount: 20, turnoverCount: 3, timeFactor: 1440, minDuration: 12 * time.Second}
	fullTurnover  = turnoverSize{nodeCount: 30, chunkCount: 120, turnoverCount: 10, timeFactor: 600}
)

func (s turnoverSize) scaleTime(duration time.Duration) time.Duration {
	return max(duration/time.Duration(s.timeFactor), s.minDuration)
}

// turnover is a network whose oldest node is replaced every 12 hours, without a drain.
type turnover struct {
	*network
	turnoverSize
	config   node.Config
	contents [][]byte
	// destroyedSentBytes were sent by the nodes that are gone.
	destroyedSentBytes int64
}

// turnoverSample is the state after a turnover. recordCount is the mean over its replacements.
type turnoverSample struct {
	recordCount, heapBytes, sentBytes float64
}

// getOptions puts 30% of the nodes behind strict NAT, and gives 40% an old version.
func (r *turnover) getOptions(index int) nodetest.Options {
	options := nodetest.Options{Config: r.config}
	options.Config.Version = []int{3, 1, 3, 2, 3}[(index+index/10)%5]
	if index%10%3 == 2 {
		options.NAT = netem.NATStrict
	}
	return options
}

// startMember is Cluster.Start without the cleanup, which would keep every closed node in memory.
func (r *turnover) startMember(options nodetest.Options) *nodetest.Member {
	member := r.CreateMember(options)
	config := options.Config
	config.Network = r.Network
	config.Conn = member.Host
	config.Key = &member.Key
	var err error
	member.Node, err = node.Start(config)
	requireSuccess(r.t, err)
	return member
}

func (r *turnover) replaceOldestNode(index int) {
	oldest := r.Nodes[0]
	r.destroyedSentBytes += oldest.GetStatus().Transport.SentBytes
	r.destroyNode(oldest)
	r.updateBootstrapPeers()
	options := r.getOptions(index)
	options.Config.DataDirectory = oldest.Options.Config.DataDirectory
	requireSuccess(r.t, os.RemoveAll(options.Config.DataDirectory))
	r.Nodes = append(r.Nodes, r.startMember(options))
}

func (r *turnover) sumCounters() (sentBytes int64, recordCount int) {
	for _, member := range r.Nodes {
		status := member.GetStatus()
		sentBytes += status.Transport.SentBytes
		recordCount += status.ProviderRecordCount
	}
	return sentBytes + r.destroyedSentBytes, recordCount
}

// replacePopulation runs one turnover.
func (r *turnover) replacePopulation() (sample turnoverSample) {
	nodeCount, minReplicaCount, startTime := len(r.Nodes), math.MaxInt, time.Now()
	initialSentBytes, _ := r.sumCounters()
	for index := range nodeCount {
		r.replaceOldestNode(index)
		time.Sleep(r.scaleTime(12 * time.Hour))
		sentBytes, recordCount := r.sumCounters()
		sample.sentBytes = float64(sentBytes - initialSentBytes)
		sample.recordCount += float64(recordCount) / float64(nodeCount)
		for _, data := range r.contents {
			minReplicaCount = min(minReplicaCount, len(r.listHolders(chunk.Sum(data))))
		}
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle empties the buffer pools.
	runtime.ReadMemStats(&memory)
	sample.heapBytes = float64(memory.HeapAlloc)
	natNodes := slices.DeleteFunc(slices.Clone(r.Nodes), func(member *nodetest.Member) bool { return member.Options.NAT == netem.NATNone })
	r.t.Logf("%.0f records, %.1f MB of heap, %.0f B/s per node; %d replicas, %d behind NAT, at least %d of each chunk",
		sample.recordCount, sample.heapBytes/1e6, sample.sentBytes/time.Since(startTime).Seconds()/float64(nodeCount),
		countReplicas(r.Nodes), countReplicas(natNodes), minReplicaCount)
	return sample
}

func (r *turnover) assertAllFetchable(version int) {
	reader := r.startMember(nodetest.Options{Config: node.Config{Version: version}})
	defer reader.Close()
	var group errgroup.Group
	group.SetLimit(8)
	for _, data := range r.contents {
		group.Go(func() error {
			if result := reader.Fetch(chunk.Sum(data)); !bytes.Equal(result.Data, data) {
				r.t.Errorf("chunk with %d replicas: %v", len(r.listHolders(chunk.Sum(data))), result.Err)
			}
			return nil
		})
	}
	_ = group.Wait()
}

func (r *turnover) saveChunks(count int) {
	for range count {
		r.contents = append(r.contents, r.MakeData(3000))
		r.Save(r.client, r.contents[len(r.contents)-1])
	}
}

func TestTurnover(t *testing.T) {
	size := shortTurnover
	if *runsFullTurnover {
		size = fullTurnover
	} else {
		t.Parallel()
	}
	synctest.Test(t, func(t *testing.T) {
		fileSystem, err := diskem.Open(diskem.Config{SkipHostSync: true})
		requireSuccess(t, err)
		recordsPerTable := float64(size.chunkCount*placement.ReplicaCount) * min(routing.NeighborhoodSize/(0.7*float64(size.nodeCount)), 1)
		r := &turnover{turnoverSize: size, config: node.Config{
			FS: fileSystem, ProviderLimit: int(recordsPerTable / *tableFillRatio), VoterExpiry: size.scaleTime(24 * time.Hour),
			Repair: repair.Config{
				MaxReplicaCount: placement.ReplicaCount,
				AbsenceTimeout:  size.scaleTime(repair.DefaultAbsenceTimeout), UrgentDelay: size.scaleTime(repair.DefaultUrgentDelay),
				ScrubInterval: size.scaleTime(repair.DefaultScrubInterval), AuditInterval: size.scaleTime(repair.DefaultAuditInterval),
			},
		}}
		cluster := nodetest.NewFiveReplicaCluster(t, size.nodeCount, r.getOptions)
		r.network = &network{Cluster: cluster, t: t, client: cluster.AddClient(nodetest.Options{})}
		defer func() {
			for _, member := range slices.Clone(r.Nodes) {
				r.destroyNode(member)
			}
		}()
		r.saveChunks(size.chunkCount / 2)
		r.revokePublisher()
		r.Publisher, err = identity.IssuePublisher(r.Network, r.Root, "second")
		requireSuccess(t, err)
		r.saveChunks(size.chunkCount / 2)
		requireSuccess(t, r.client.Close())

		var samples []turnoverSample
		for index := range size.turnoverCount {
			samples = append(samples, r.replacePopulation())
			r.assertAllFetchable(1 + index%3)
		}
		r.client = r.startMember(nodetest.Options{})
		defer r.client.Close()
		r.saveChunks(1)

		second, last := samples[1], samples[size.turnoverCount-1]
		hasGrown := last.recordCount > 1.1*second.recordCount
		// The heap is shared with parallel tests, and a small network's traffic depends on its few IDs.
		if *runsFullTurnover {
			hasGrown = hasGrown || last.heapBytes > 1.1*second.heapBytes || last.sentBytes > 1.1*second.sentBytes
		}
		if hasGrown {
			t.Errorf("the last turnover has %+v, expected at most 10%% more than the second's %+v", last, second)
		}
	})
}
