package repair_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/upload"
)

var (
	runsFullMassLosses = flag.Bool("mass-losses", false, "run the successive mass losses on 40 nodes, with files and the default timers")
	riskSeed           = flag.Uint64("mass-loss-seed", 1, "selects the nodes that the mass losses destroy")
)

// mixedNetwork has the archive's shares: a fifth of its nodes are always-on, and 30% are behind strict NAT.
type mixedNetwork struct {
	*network
	config node.Config
	random *rand.Rand
}

func runMixedNetwork(t *testing.T, nodeCount int, config node.Config, test func(*mixedNetwork)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var err error
		config.FS, err = diskem.Open(diskem.Config{SkipHostSync: true})
		requireSuccess(t, err)
		n := &mixedNetwork{config: config, random: rand.New(rand.NewPCG(*riskSeed, 0))}
		cluster := nodetest.NewFiveReplicaCluster(t, nodeCount, func(index int) nodetest.Options {
			options := nodetest.Options{Config: config}
			options.Config.AlwaysOn = index%5 == 0
			if index%10%3 == 1 {
				options.NAT = netem.NATStrict
			}
			return options
		})
		n.network = &network{Cluster: cluster, t: t, client: cluster.AddClient(nodetest.Options{})}
		test(n)
	})
}

func (n *network) saveChunks(count, size int) (keys []chunk.Key) {
	for range count {
		saved, _ := n.Save(n.client, n.MakeData(size))
		keys = append(keys, saved.Key)
	}
	return keys
}

func (n *mixedNetwork) drawNodes(count int) (members []*nodetest.Member) {
	for _, index := range n.random.Perm(len(n.Nodes))[:count] {
		members = append(members, n.Nodes[index])
	}
	return members
}

// replaceNodes destroys count random nodes, and starts empty ones of the same kinds.
func (n *mixedNetwork) replaceNodes(count int) {
	lost := n.drawNodes(count)
	for _, member := range lost {
		n.destroyNode(member)
	}
	n.updateBootstrapPeers()
	for _, member := range lost {
		options := nodetest.Options{NAT: member.Options.NAT, Config: n.config}
		options.Config.AlwaysOn = member.Options.Config.AlwaysOn
		n.AddNode(options)
	}
}

// countByReplicas returns the number of keys that have each number of replicas. The last element includes higher ones.
func (n *network) countByReplicas(keys []chunk.Key) (counts [placement.ReplicaCount + 1]int) {
	for _, key := range keys {
		counts[min(len(n.listHolders(key)), placement.ReplicaCount)]++
	}
	return counts
}

func (n *network) sumCreatedReplicas() (count int64) {
	for _, member := range n.Nodes {
		count += member.GetStatus().Repair.CreatedReplicas
	}
	return count
}

func (n *network) putFile(data []byte) lumen.CID {
	result, err := archivetest.NewClient(n.Network, n.client.Node, 0).Put(n.t.Context(), bytes.NewReader(data), lumen.PutOptions{Publisher: n.Publisher})
	requireSuccess(n.t, errors.Join(err, result.ParityErr))
	return result.CID
}

func TestSuccessiveMassLossesDestroyNoMoreThanIndependentOnes(t *testing.T) {
	const lossCount, lossRatio = 3, 0.3
	// timeFactor divides both the time between the losses and the timers of repair.
	nodeCount, chunkCount, fileCount, timeFactor := 20, 60, 0, time.Duration(5)
	if *runsFullMassLosses {
		nodeCount, chunkCount, fileCount, timeFactor = 40, 560, 4, 1
	}
	config := node.Config{Repair: repair.Config{UrgentDelay: repair.DefaultUrgentDelay / timeFactor, Rate: repair.DefaultRate * int64(timeFactor)}}
	runMixedNetwork(t, nodeCount, config, func(n *mixedNetwork) {
		files := make(map[lumen.CID][]byte)
		for range fileCount {
			data := n.MakeData(20e6)
			files[n.putFile(data)] = data
		}
		keys := n.saveChunks(chunkCount, 1000)
		for range lossCount {
			n.replaceNodes(int(lossRatio * float64(nodeCount)))
			afterLoss := n.countByReplicas(keys)
			time.Sleep(16 * time.Minute / timeFactor)
			// Only with 5 replicas is the next loss an independent failure of 5.
			counts := n.countByReplicas(keys)
			n.t.Logf("chunks by replica count: %v after the loss, %v after repair; %d replicas", afterLoss, counts, countReplicas(n.Nodes))
			if counts[0] > afterLoss[0] || counts[0]+counts[placement.ReplicaCount] < chunkCount {
				n.t.Errorf("the chunks by replica count are %v, expected 5 replicas of each that had one", counts)
			}
		}
		expected := lossCount * float64(chunkCount) * math.Pow(lossRatio, placement.ReplicaCount)
		if count := n.countByReplicas(keys)[0]; float64(count) > expected+3*math.Sqrt(expected) {
			n.t.Errorf("%d chunks are lost, expected about %.1f", count, expected)
		}
		reader := archivetest.NewClient(n.Network, n.AddClient(nodetest.Options{}).Node, 0)
		for cid, data := range files {
			file, err := reader.Open(n.t.Context(), cid, "")
			requireSuccess(n.t, err)
			if actual, err := io.ReadAll(file); !bytes.Equal(actual, data) {
				n.t.Errorf("read %d of %d bytes of %s: %v", len(actual), len(data), cid, err)
			}
		}
	})
}

func TestBriefOutageAndOneAbsentNodeCauseNoCopies(t *testing.T) {
	runMixedNetwork(t, 12, node.Config{}, func(n *mixedNetwork) {
		n.saveChunks(20, 1000)
		n.Nodes[3].SetCutOff(true)
		// Each outage begins at another phase of the nodes' timers.
		for range 2 {
			time.Sleep(5 * time.Minute)
			for _, member := range n.Nodes[7:12] {
				member.SetCutOff(true)
			}
			time.Sleep(2 * time.Minute)
			for _, member := range n.Nodes[7:12] {
				member.SetCutOff(false)
			}
		}
		time.Sleep(5 * time.Minute)
		if count := n.sumCreatedReplicas(); count > 0 {
			n.t.Errorf("repair has made %d copies, expected none", count)
		}
	})
}

// fillNetwork saves chunks until several in a row are refused.
func (n *network) fillNetwork(size int) (keys []chunk.Key) {
	for refusalCount := 0; refusalCount < 3; {
		saved, err := n.client.SaveChunk(context.Background(), n.MakeData(size), n.Publisher)
		if refused, _ := errors.AsType[*upload.RefusedError](err); refused != nil && refused.Cause == upload.CauseFull {
			refusalCount++
			continue
		}
		requireSuccess(n.t, err)
		keys = append(keys, saved.Key)
	}
	return keys
}

func TestUploadsLeaveSpaceForUrgentRepair(t *testing.T) {
	const nodeCount, chunksPerNode, footprint = 15, 30, 4352
	config := node.Config{Quota: chunksPerNode * footprint, Repair: repair.Config{UrgentDelay: 2 * time.Minute}}
	runMixedNetwork(t, nodeCount, config, func(n *mixedNetwork) {
		keys := n.fillNetwork(1000)
		if count := countReplicas(n.Nodes); count < nodeCount*chunksPerNode*9/10 || count > nodeCount*chunksPerNode*97/100 {
			n.t.Errorf("uploads have stored %d replicas, expected 90%% to 97%% of %d", count, nodeCount*chunksPerNode)
		}
		founders := slices.Clone(n.Nodes)
		n.replaceNodes(nodeCount * 2 / 5)
		afterLoss := n.countByReplicas(keys)
		time.Sleep(15 * time.Second)
		laterCount := len(n.fillNetwork(1000))
		time.Sleep(2 * config.Repair.UrgentDelay)
		counts := n.countByReplicas(keys)
		n.t.Logf("chunks by replica count: %v after the loss, %v after %d more uploads and repair", afterLoss, counts, laterCount)
		if afterLoss[1]+afterLoss[2] == 0 || laterCount == 0 || counts[1]+counts[2] > 0 {
			n.t.Error("expected chunks with 1 or 2 replicas after the loss, later uploads, and no such chunks after repair")
		}
		reserveCount := 0
		for _, member := range n.Nodes {
			uploadLimit := chunksPerNode * 80 / 100
			if slices.Contains(founders, member) {
				uploadLimit = chunksPerNode * 97 / 100
			}
			reserveCount += max(member.GetStatus().ChunkCount-uploadLimit, 0)
		}
		// A holder that seems absent can make another repair urgent.
		if urgentCount := 2*afterLoss[1] + afterLoss[2]; reserveCount > urgentCount*5/4 {
			n.t.Errorf("the reserves hold %d replicas, expected about the %d urgent ones", reserveCount, urgentCount)
		}
	})
}

var extraReplicaSettings = repair.Config{
	AbsenceTimeout: 90 * time.Second, UrgentDelay: 20 * time.Second, Rate: 8 << 20, MaxReplicaCount: placement.MaxReplicaCount,
}

func TestRepairAndDrainKeepTheReplicaCountOfContentWithoutParity(t *testing.T) {
	for name, size := range map[string]int{"small chunk": 1000, "large chunk": placement.MinLargeChunkSize} {
		t.Run(name, func(t *testing.T) {
			runMixedNetwork(t, 12, node.Config{Repair: extraReplicaSettings}, func(n *mixedNetwork) {
				data := n.MakeData(size)
				n.putFile(data)
				key := chunk.Sum(data)
				requireCount := func(step string) {
					if count := len(n.listHolders(key)); count != placement.MaxReplicaCount {
						n.t.Fatalf("%d replicas %s, expected %d", count, step, placement.MaxReplicaCount)
					}
				}
				signers := n.listHolders(key)
				time.Sleep(30 * time.Second)
				requireCount("after the upload")
				requireSuccess(n.t, signers[0].Drain(n.t.Context(), 0))
				requireCount("after a drain")
				// Only the holders that repair has added remain, and they have to read the count from their disks.
				for _, signer := range signers[1:] {
					n.destroyNode(signer)
				}
				n.updateBootstrapPeers()
				for _, holder := range n.listHolders(key) {
					n.Start(holder)
				}
				time.Sleep(2 * extraReplicaSettings.AbsenceTimeout)
				requireCount("after the loss of the first holders")
			})
		})
	}
}

func TestNetworkOfFewerThanSevenNodesStaysHealthyAndIdle(t *testing.T) {
	for name, nodeCount := range map[string]int{"five": 5, "six": 6} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, nodeCount, 0, extraReplicaSettings, func(n *network) {
				keys := n.saveChunks(10, 1000)
				time.Sleep(time.Minute)
				for range 60 {
					time.Sleep(time.Second)
					if slices.ContainsFunc(n.Nodes, func(member *nodetest.Member) bool { return member.GetStatus().Repair.QueuedChunks > 0 }) {
						n.t.Fatal("a node has a repair backlog")
					}
				}
				for _, key := range keys {
					if health := n.check(key); !health.IsHealthy() || len(health.Holders) != nodeCount {
						n.t.Errorf("health is %+v, expected %d verified holders", health, nodeCount)
					}
				}
			})
		})
	}
}

func TestChunkOnAlwaysOnNodesAloneGainsAHomeNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.NewFiveReplicaCluster(t, 6, func(int) nodetest.Options {
			return nodetest.Options{Config: node.Config{AlwaysOn: true, Repair: testSettings}}
		})
		n := &network{Cluster: cluster, t: t, client: cluster.AddClient(nodetest.Options{})}
		keys := n.saveChunks(5, 1000)
		for _, expectedCount := range []int{0, 0, len(keys)} {
			n.AddNode(nodetest.Options{Config: node.Config{Repair: testSettings}})
			time.Sleep(90 * time.Second)
			if count := countReplicas(n.Nodes[6:]); count != expectedCount || countReplicas(n.Nodes[:6]) != 5*len(keys) {
				t.Fatalf("%d home nodes have %d of %d replicas, expected %d", len(n.Nodes)-6, count, countReplicas(n.Nodes), expectedCount)
			}
		}
	})
}

func TestRemainsOfRefusedUploadsAreNotRepairedIntoTheReserve(t *testing.T) {
	const nodeCount, chunksPerNode, footprint = 7, 30, 4352
	config := node.Config{Quota: chunksPerNode * footprint, Repair: repair.Config{UrgentDelay: 20 * time.Second}}
	runMixedNetwork(t, nodeCount, config, func(n *mixedNetwork) {
		n.fillNetwork(1000)
		joiner := n.AddNode(nodetest.Options{Config: node.Config{Repair: config.Repair}})
		time.Sleep(10 * time.Second)
		if keys := n.fillNetwork(1000); joiner.GetStatus().ChunkCount <= len(keys) {
			n.t.Fatalf("%d uploads are saved, expected also refused ones with a replica on the joiner", len(keys))
		}
		time.Sleep(6 * config.Repair.UrgentDelay)
		for _, member := range n.Nodes[:nodeCount] {
			if count := member.GetStatus().ChunkCount; count > chunksPerNode*97/100 {
				n.t.Errorf("a node has %d chunks, expected at most 97%% of %d", count, chunksPerNode)
			}
		}
	})
}
