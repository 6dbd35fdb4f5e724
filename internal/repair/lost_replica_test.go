package repair_test

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// noticeTimeout is the promised time from the loss of a replica to its replacement.
const noticeTimeout = 5 * time.Minute

// grownNetwork has chunks that were saved before the nodes closest to their keys joined.
type grownNetwork struct {
	*network
	keys []chunk.Key
	// holders are the nodes that were there first. The first two are behind NAT.
	holders []*nodetest.Member
	// backups has a copy of each holder's directory that lacks half of the chunks.
	backups map[*nodetest.Member]string
}

// addNodeInHalf starts a node whose ID has the given first bit.
func (n *network) addNodeInHalf(firstBit byte, options nodetest.Options) *nodetest.Member {
	member := n.CreateMember(options)
	for member.Key.Public().ID()[0]>>7 != firstBit {
		member.Key = identity.NewKeyPair([32]byte(n.MakeData(32)))
	}
	member.Options.Config.DataDirectory = n.t.TempDir()
	n.Start(member)
	n.Nodes = append(n.Nodes, member)
	return member
}

// runGrownNetwork saves chunks whose keys start with the bit 1 on 6 holders whose IDs start with 0. It then
// adds nearCount nodes with config to the half of the holders, and farCount to that of the keys.
func runGrownNetwork(t *testing.T, nearCount, farCount int, config node.Config, test func(*grownNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.NewFiveReplicaCluster(t, 5, func(int) nodetest.Options { return nodetest.Options{Config: node.Config{Quota: 1}} })
		n := &grownNetwork{network: &network{Cluster: cluster, t: t, client: cluster.AddClient(nodetest.Options{})}, backups: make(map[*nodetest.Member]string)}
		for _, natType := range []netem.NATType{netem.NATStrict, netem.NATStrict, netem.NATNone, netem.NATNone, netem.NATNone, netem.NATNone} {
			n.holders = append(n.holders, n.addNodeInHalf(0, nodetest.Options{NAT: natType, Config: node.Config{Version: config.Version}}))
		}
		n.WaitUntilReady(n.holders...)
		n.saveChunks(6)
		for _, holder := range n.holders {
			n.backups[holder] = t.TempDir()
			requireSuccess(t, errors.Join(holder.Close(), os.CopyFS(n.backups[holder], os.DirFS(holder.Options.Config.DataDirectory))))
			n.Start(holder)
			n.WaitUntilReady(holder)
		}
		n.saveChunks(6)
		for index := range nearCount + farCount {
			firstBit := byte(1)
			if index < nearCount {
				firstBit = 0
			}
			n.addNodeInHalf(firstBit, nodetest.Options{Config: config})
			time.Sleep(300 * time.Millisecond)
		}
		n.WaitUntilReady(n.Nodes...)
		time.Sleep(time.Minute)
		test(n)
	})
}

func (n *grownNetwork) saveChunks(count int) {
	for total := len(n.keys) + count; len(n.keys) < total; {
		if data := n.MakeData(1000); chunk.Sum(data)[0]>>7 == 1 {
			saved, _ := n.Save(n.client, data)
			n.keys = append(n.keys, saved.Key)
		}
	}
}

// restartOn starts holder with its key on another data directory.
func (n *grownNetwork) restartOn(holder *nodetest.Member, directory string) {
	requireSuccess(n.t, holder.Close())
	holder.Options.Config.DataDirectory = directory
	// A node takes the key file as the sign that tables can have its receipts.
	requireSuccess(n.t, holder.Key.Save(filepath.Join(directory, node.KeyFileName)))
	n.Start(holder)
}

// measureRepair calls inject, and then waits up to timeout until each chunk has 5 replicas, or as many as before.
func (n *grownNetwork) measureRepair(inject func(*grownNetwork), timeout time.Duration) (elapsed time.Duration, shortCount int) {
	expectedCounts := make(map[chunk.Key]int)
	for _, key := range n.keys {
		expectedCounts[key] = min(len(n.listHolders(key)), 5)
	}
	countShortChunks := func() (count int) {
		for key, expectedCount := range expectedCounts {
			if len(n.listHolders(key)) < expectedCount {
				count++
			}
		}
		return count
	}
	inject(n)
	if countShortChunks() == 0 {
		n.t.Fatal("the fault has left no chunk short")
	}
	startTime := time.Now()
	for countShortChunks() > 0 && time.Since(startTime) < timeout {
		time.Sleep(5 * time.Second)
	}
	return time.Since(startTime), countShortChunks()
}

func (n *grownNetwork) assertRepair(fault replicaFault) {
	n.t.Helper()
	if _, shortCount := n.measureRepair(fault.inject, noticeTimeout); shortCount > 0 {
		n.t.Fatalf("%s: %d chunks lack a replica after %v", fault.name, shortCount, noticeTimeout)
	}
}

// replicaFault makes holders of a grownNetwork lose replicas. Each uses holders of its own.
type replicaFault struct {
	name   string
	inject func(n *grownNetwork)
}

var replicaFaults = []replicaFault{
	{"deleted file", func(n *grownNetwork) {
		index := slices.IndexFunc(n.keys, func(key chunk.Key) bool { return findChunkPath(n.holders[2], key) != "" })
		requireSuccess(n.t, os.Remove(findChunkPath(n.holders[2], n.keys[index])))
	}},
	{"two restored disks, one behind NAT", func(n *grownNetwork) {
		n.restartOn(n.holders[0], n.backups[n.holders[0]])
		n.restartOn(n.holders[2], n.backups[n.holders[2]])
	}},
	{"emptied disk while the co-holders are stopped", func(n *grownNetwork) {
		for _, holder := range n.holders {
			requireSuccess(n.t, holder.Close())
		}
		n.restartOn(n.holders[3], n.t.TempDir())
		time.Sleep(time.Minute)
		for _, holder := range slices.Delete(slices.Clone(n.holders), 3, 4) {
			n.Start(holder)
		}
	}},
	{"new key", func(n *grownNetwork) {
		requireSuccess(n.t, n.holders[4].Close())
		n.holders[4].Key = identity.NewKeyPair([32]byte(n.MakeData(32)))
		n.restartOn(n.holders[4], n.t.TempDir())
	}},
	{"emptied disk behind NAT, after an absence", func(n *grownNetwork) {
		requireSuccess(n.t, n.holders[1].Close())
		time.Sleep(4 * time.Minute)
		n.restartOn(n.holders[1], n.t.TempDir())
	}},
}

// With 42 closer nodes, no holder's own audit covers the keys.
func TestLostReplicasOfDistantKeysAreReplacedAndWithdrawn(t *testing.T) {
	t.Parallel()
	runGrownNetwork(t, 0, 42, node.Config{Version: 3}, func(n *grownNetwork) {
		for _, fault := range replicaFaults {
			n.assertRepair(fault)
		}
		time.Sleep(time.Minute)
		for _, key := range n.keys {
			if health := n.check(key); !health.IsHealthy() || health.CountHolders(repair.Missing) > 0 {
				n.t.Errorf("%d replicas and %d stale receipts, expected at least 5 and 0", health.CountHolders(repair.Verified), health.CountHolders(repair.Missing))
			}
		}
	})
}

func TestDeletedReplicasAreReplacedIfTheClosestTablesAreFull(t *testing.T) {
	t.Parallel()
	runGrownNetwork(t, 0, 14, node.Config{ProviderLimit: 1}, func(n *grownNetwork) {
		n.assertRepair(replicaFault{"two deleted files of each chunk", func(n *grownNetwork) {
			for _, key := range n.keys {
				for _, holder := range n.listHolders(key)[:2] {
					requireSuccess(n.t, os.Remove(findChunkPath(holder, key)))
				}
			}
		}})
	})
}

func TestLostSixthAndSeventhReplicasAreReplacedWithoutAScan(t *testing.T) {
	runNetwork(t, 12, 0, repair.Config{MaxReplicaCount: 7}, func(n *network) {
		var keys []chunk.Key
		for range 10 {
			saved, _ := n.Save(n.client, n.MakeData(1000))
			keys = append(keys, saved.Key)
		}
		for _, key := range keys {
			n.waitForReplicas(key, 7, 30*time.Minute)
		}
		time.Sleep(time.Minute) // The new holders are probed.
		n.restartWithoutChunks(n.listHolders(keys[0])[0])
		time.Sleep(70 * time.Second)
		for _, key := range keys {
			n.waitForReplicas(key, 7, 0)
		}
	})
}

// Holders behind NAT have no table, and so ask others for the records.
func TestHoldersRelearnALostIndex(t *testing.T) {
	runNetwork(t, 7, 7, repair.Config{}, func(n *network) {
		saved, signers := n.Save(n.client, n.MakeData(1000))
		assertCoholders := func(description string) {
			for _, signer := range signers {
				if count := n.countCoholders(signer, saved.Key); count != 4 {
					n.t.Fatalf("%s, a holder has %d co-holders, expected 4", description, count)
				}
			}
		}
		time.Sleep(time.Second)
		assertCoholders("after the upload")
		for _, step := range []struct {
			lostCount int
			timeout   time.Duration
		}{{1, 3 * time.Minute}, {5, 7 * time.Minute}} {
			for _, signer := range signers[:step.lostCount] {
				requireSuccess(n.t, errors.Join(signer.Close(), os.Remove(filepath.Join(signer.Options.Config.DataDirectory, "coholders.bin"))))
			}
			for _, signer := range signers[:step.lostCount] {
				n.Start(signer)
			}
			time.Sleep(step.timeout)
			assertCoholders(fmt.Sprintf("%v after %d lost their index", step.timeout, step.lostCount))
		}
	})
}

// TestMeasureNotice runs in virtual time, with the keys beyond the 160 closest nodes of their holders.
func TestMeasureNotice(t *testing.T) {
	requireMeasurement(t)
	const timeout = 10 * time.Minute
	for _, version := range []int{1, 3} {
		runGrownNetwork(t, 165, 42, node.Config{Version: version}, func(n *grownNetwork) {
			for _, fault := range replicaFaults {
				elapsed, shortCount := n.measureRepair(fault.inject, timeout)
				fmt.Printf("version %d, %s: %v, %d chunks short\n", version, fault.name, elapsed, shortCount)
			}
		})
	}
}

// TestMeasureWatchTraffic runs in virtual time. Its figures include routing, relay keepalives and records.
func TestMeasureWatchTraffic(t *testing.T) {
	requireMeasurement(t)
	runNetwork(t, 150, 45, repair.Config{}, func(n *network) {
		const chunkCount = 1500
		sentBytes := n.client.Host.GetStats().SentBytes
		startTime := time.Now()
		for range chunkCount {
			n.Save(n.client, n.MakeData(1000))
		}
		fmt.Printf("upload of a chunk: %d bytes sent, %v\n", (n.client.Host.GetStats().SentBytes-sentBytes)/chunkCount, time.Since(startTime)/chunkCount)
		time.Sleep(10 * time.Minute)
		meanRate, maxRate := measureTraffic(n.Nodes, 10*time.Minute)
		fmt.Printf("idle: mean %.0f B/s sent, highest %.0f\n", meanRate, maxRate)
		for index := 9; index < len(n.Nodes); index += 5 {
			n.Nodes[index].SetCutOff(true)
		}
		time.Sleep(40 * time.Minute)
		online := slices.DeleteFunc(slices.Clone(n.Nodes), func(member *nodetest.Member) bool { return slices.Index(n.Nodes, member)%5 == 4 })
		meanRate, maxRate = measureTraffic(online, 10*time.Minute)
		fmt.Printf("with a fifth absent: mean %.0f B/s sent, highest %.0f\n", meanRate, maxRate)
	})
}

// startInspector returns an endpoint that only sends requests.
func (n *network) startInspector(member *nodetest.Member) *rpc.Endpoint {
	self := rpc.NewSelf(n.Network.ID, member.Key, identity.Record{Capabilities: uint64(wire.GetTypes(wire.LatestVersion))}, time.Now())
	endpoint, err := rpc.NewEndpoint(self, routing.NewTable(self.ID, routing.NeighborhoodSize), wire.LatestVersion, transport.Config{Conn: member.Host})
	requireSuccess(n.t, err)
	n.t.Cleanup(func() { _ = endpoint.Close() })
	endpoint.Serve()
	return endpoint
}

// countCoholders queries holder through a relay.
func (n *network) countCoholders(holder *nodetest.Member, key chunk.Key) int {
	endpoint := n.startInspector(n.CreateMember(nodetest.Options{}))
	for _, relay := range n.Network.Bootstrap {
		route := wire.Contact{Key: holder.Key.Public(), Via: &wire.Contact{Key: relay.Key, Address: netip.MustParseAddrPort(relay.Address)}}
		var holding wire.Holding
		if endpoint.Call(n.t.Context(), route, &wire.Repair{Query: &key}, &holding) == nil {
			return len(holding.Coholders)
		}
	}
	n.t.Fatal("no relay reaches the holder")
	return 0
}

func TestMeasureProbeCost(t *testing.T) {
	requireMeasurement(t)
	runNetwork(t, 5, 0, repair.Config{}, func(n *network) {
		member := n.CreateMember(nodetest.Options{})
		endpoint := n.startInspector(member)
		target := wire.Contact{Key: n.Nodes[0].Key.Public(), Address: n.Nodes[0].GetAddress()}
		for _, name := range []string{"with a handshake", "in a session"} {
			before := member.Host.GetStats()
			probe := &wire.Repair{Query: new(chunk.Key), Sender: new(member.Key.Public()), SenderBootID: math.MaxUint64}
			requireSuccess(n.t, endpoint.Call(n.t.Context(), target, probe, new(wire.Holding)))
			time.Sleep(time.Minute)
			after := member.Host.GetStats()
			fmt.Printf("a probe %s: %d bytes sent, %d received\n", name, after.SentBytes-before.SentBytes, after.ReceivedBytes-before.ReceivedBytes)
		}
	})
}
