package repair_test

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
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
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/store"
)

var (
	measuresScale = flag.Bool("measure", false, "print the cost of catch-up and of an idle node at full scale")
	idleDirectory = flag.String("idle-directory", "", "the data directory of the process that TestMeasureFootprint starts")
)

// One node's share of 60 million chunks in a network of 20,000.
const scaleChunkCount, scaleKeyCount = 15_000, 86_000

var homeLink = netem.NewLink(20*netem.Mbit, 50*netem.Mbit, 100*time.Millisecond, 0.03)

func requireMeasurement(t *testing.T) {
	if !*measuresScale {
		t.Skip("takes minutes; run with -measure")
	}
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func makeChunk(index int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(index)) }

// fillStore gives directory the first chunkCount chunks.
func fillStore(t *testing.T, directory string, chunkCount int, authorize func(chunk.Key) identity.Authorization) {
	fileSystem, err := diskem.Open(diskem.Config{SkipHostSync: true})
	requireSuccess(t, err)
	chunks, err := store.Open(store.Config{FS: fileSystem, Directory: directory, Quota: node.DefaultQuota})
	requireSuccess(t, err)
	for index := range chunkCount {
		data := makeChunk(index)
		reservation, err := chunks.Reserve(len(data))
		requireSuccess(t, err)
		requireSuccess(t, reservation.Commit(chunk.Sum(data), data, authorize(chunk.Sum(data))))
	}
	requireSuccess(t, chunks.Close())
}

// signGroups returns 5 receipts for each chunk from first to before end. holder signs for the
// chunks that fillStore gives it, and 40 nodes that do not exist for the rest.
func signGroups(network identity.NetworkID, holder identity.KeyPair, first, end int) []provider.Group {
	var others []identity.KeyPair
	for index := range 40 {
		others = append(others, identity.NewKeyPair([32]byte{byte(index)}))
	}
	groups := make([]provider.Group, end-first)
	var workers errgroup.Group
	workers.SetLimit(8)
	for index := first; index < end; index++ {
		workers.Go(func() error {
			group := &groups[index-first]
			group.Key = chunk.Sum(makeChunk(index))
			for replica := range 5 {
				signer := others[(index+replica)%len(others)]
				if replica == 0 && index < scaleChunkCount {
					signer = holder
				}
				group.Records = append(group.Records, provider.Record{Receipt: signer.SignReceipt(network, group.Key, 8, 1, identity.Nonce{})})
			}
			return nil
		})
	}
	_ = workers.Wait()
	return groups
}

func getTablePath(member *nodetest.Member) string {
	return filepath.Join(member.Options.Config.DataDirectory, node.RecordsDirectoryName)
}

func fillTable(t *testing.T, path string, groups []provider.Group) {
	table, err := provider.Open(provider.Config{Directory: path})
	requireSuccess(t, err)
	for batch := range slices.Chunk(groups, 8192) {
		_, err = table.Merge(batch)
		requireSuccess(t, err)
	}
	requireSuccess(t, table.Close())
}

func measureTraffic(members []*nodetest.Member, duration time.Duration) (meanRate, maxRate float64) {
	sentBytes := make([]int64, len(members))
	for index, member := range members {
		sentBytes[index] = member.Host.GetStats().SentBytes
	}
	time.Sleep(duration)
	for index, member := range members {
		rate := float64(member.Host.GetStats().SentBytes-sentBytes[index]) / duration.Seconds()
		meanRate, maxRate = meanRate+rate/float64(len(members)), max(maxRate, rate)
	}
	return meanRate, maxRate
}

// TestMeasureCatchUp runs in real time. With 20 nodes, each has all 430,000 records.
func TestMeasureCatchUp(t *testing.T) {
	requireMeasurement(t)
	// 400 keys are 30 minutes of a node's share of the uploads at peak.
	const missedKeyCount = 400
	cluster := nodetest.NewFiveReplicaCluster(t, 19, func(int) nodetest.Options { return nodetest.Options{Link: homeLink} })
	holder := cluster.Nodes[18]
	groups := signGroups(cluster.Network.ID, holder.Key, 0, scaleKeyCount)
	var workers errgroup.Group
	workers.SetLimit(6)
	for _, member := range cluster.Nodes {
		requireSuccess(t, member.Close())
		workers.Go(func() error {
			fillTable(t, getTablePath(member), groups)
			return nil
		})
	}
	_ = workers.Wait()
	fillStore(t, holder.Options.Config.DataDirectory, scaleChunkCount, func(key chunk.Key) identity.Authorization {
		return cluster.Publisher.Authorize(cluster.Network.ID, key)
	})
	startAll := func(members []*nodetest.Member) {
		for _, member := range members {
			cluster.Start(member)
		}
		cluster.WaitUntilReady(members...)
	}
	measureStart := func(name string, start func() *nodetest.Member) {
		startTime := time.Now()
		member := start()
		cluster.WaitUntilReady(member)
		stats := member.Host.GetStats()
		fmt.Printf("%s: caught up after %.1f s with %d records, %d kB received, %d kB sent\n",
			name, time.Since(startTime).Seconds(), member.GetStatus().ProviderRecordCount, stats.ReceivedBytes/1000, stats.SentBytes/1000)
	}
	restartHolder := func() *nodetest.Member {
		cluster.Start(holder)
		return holder
	}
	startAll(cluster.Nodes)
	measureStart("restart", restartHolder)

	missed := signGroups(cluster.Network.ID, holder.Key, scaleKeyCount, scaleKeyCount+missedKeyCount)
	for _, member := range cluster.Nodes {
		if requireSuccess(t, member.Close()); member != holder {
			fillTable(t, getTablePath(member), missed)
		}
	}
	startAll(cluster.Nodes[:18])
	measureStart("return after missing 2,000 records", restartHolder)
	measureStart("new node", func() *nodetest.Member { return cluster.AddNode(nodetest.Options{Link: homeLink}) })
	time.Sleep(10 * time.Second)
	rate, _ := measureTraffic([]*nodetest.Member{holder}, time.Minute)
	fmt.Printf("idle with %d chunks: %.0f B/s sent\n", holder.GetStatus().ChunkCount, rate)
}

// TestMeasureIdleTraffic runs in virtual time. Its figures include routing and relay keepalives.
func TestMeasureIdleTraffic(t *testing.T) {
	requireMeasurement(t)
	for _, nodeCount := range []int{20, 250} {
		synctest.Test(t, func(t *testing.T) {
			cluster := nodetest.NewFiveReplicaCluster(t, nodeCount, func(int) nodetest.Options { return nodetest.Options{Link: homeLink} })
			time.Sleep(3 * time.Minute)
			meanRate, maxRate := measureTraffic(cluster.Nodes, 3*time.Minute)
			fmt.Printf("%d idle nodes: mean %.0f B/s sent, highest %.0f\n", nodeCount, meanRate, maxRate)
		})
	}
}

// TestMeasureFootprint starts a node with no peers in a process of its own. It needs Linux.
func TestMeasureFootprint(t *testing.T) {
	if *idleDirectory != "" {
		runIdleNode(t)
		return
	}
	requireMeasurement(t)
	directory := t.TempDir()
	for _, size := range []struct{ chunkCount, keyCount int }{{0, 0}, {scaleChunkCount, scaleKeyCount}, {1_000_000, scaleKeyCount}} {
		fillStore(t, directory, size.chunkCount, func(chunk.Key) identity.Authorization { return nil })
		fillTable(t, filepath.Join(directory, node.RecordsDirectoryName), signGroups(identity.NetworkID{}, identity.NewKeyPair([32]byte{}), 0, size.keyCount))
		for range 3 {
			output, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run=TestMeasureFootprint", "-idle-directory="+directory).CombinedOutput()
			requireSuccess(t, err)
			line, _, _ := bytes.Cut(output, []byte("\n"))
			fmt.Printf("%s\n", line)
		}
	}
}

func runIdleNode(t *testing.T) {
	network, _ := identity.CreateNetwork(true)
	startTime := time.Now()
	started, err := node.Start(node.Config{
		Network: network, Conn: netem.NewTestNetwork(t).MustAddHost(netem.HostConfig{}), DataDirectory: *idleDirectory,
		Key: new(identity.NewKeyPair([32]byte{})),
	})
	requireSuccess(t, err)
	startDuration := time.Since(startTime)
	time.Sleep(10 * time.Second)
	processStatus, readErr := os.ReadFile("/proc/self/status")
	requireSuccess(t, readErr)
	status := started.GetStatus()
	fmt.Printf("%d chunks, %d records: started in %.2f s, anonymous memory %s kB\n",
		status.ChunkCount, status.ProviderRecordCount, startDuration.Seconds(), regexp.MustCompile(`RssAnon:\s*(\d+)`).FindSubmatch(processStatus)[1])
	requireSuccess(t, started.Close())
}
