package node_test

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/voter"
)

// conditionDelay is enough for a probe by the voters, and for its result to reach a small network.
const conditionDelay = 80 * time.Second

func stopMembers(t *testing.T, members ...*nodetest.Member) {
	t.Helper()
	for _, member := range members {
		member.SetCutOff(true)
		if err := member.Close(); err != nil {
			t.Fatal(err)
		}
	}
}

func saveSmallChunks(cluster *nodetest.Cluster, writer *nodetest.Member, count int) (contents [][]byte) {
	for range count {
		contents = append(contents, cluster.MakeData(100))
		cluster.Save(writer, contents[len(contents)-1])
	}
	return contents
}

func assertAbsentKeyError(t *testing.T, cluster *nodetest.Cluster, expected error) {
	t.Helper()
	if err := cluster.AddClient(nodetest.Options{}).Fetch(chunk.Sum(cluster.MakeData(32))).Err; !errors.Is(err, expected) {
		t.Fatalf("the fetch of an absent key gave %v, expected %v", err, expected)
	}
}

// assertNeverDenied accepts timeouts, and returns their number.
func assertNeverDenied(t *testing.T, reader *nodetest.Member, contents [][]byte) (timeoutCount int) {
	t.Helper()
	var fetches []<-chan download.Result
	for _, data := range contents {
		fetches = append(fetches, reader.StartFetch(t.Context(), download.Request{Key: chunk.Sum(data), Size: download.UnknownSize}))
	}
	for index, fetch := range fetches {
		if result := <-fetch; errors.Is(result.Err, download.ErrTimeout) {
			timeoutCount++
		} else {
			assertFetched(t, result, contents[index])
		}
	}
	return timeoutCount
}

func assertVoterProblem(t *testing.T, member *nodetest.Member, code string, isExpected bool) {
	t.Helper()
	problems := member.ListProblems()
	if slices.ContainsFunc(problems, func(problem node.Problem) bool { return problem.Code == code }) != isExpected {
		t.Fatalf("the problems are %v, expected the presence of %s to be %t", problems, code, isExpected)
	}
}

func assertFullyAvailable(t *testing.T, cluster *nodetest.Cluster) {
	t.Helper()
	client := cluster.AddClient(nodetest.Options{})
	for _, data := range saveSmallChunks(cluster, client, 4) {
		assertFetched(t, client.Fetch(chunk.Sum(data)), data)
		assertAbsentKeyError(t, cluster, download.ErrNotFound)
	}
}

func repairNetwork(t *testing.T, cluster *nodetest.Cluster, assumesStopped bool) voter.RepairReport {
	t.Helper()
	report, err := cluster.AddClient(nodetest.Options{}).RepairNetwork(t.Context(), voter.RepairOptions{Publisher: cluster.Publisher, AssumeStopped: assumesStopped})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func cutLinks(members, others []*nodetest.Member) {
	var addresses []netip.Addr
	for _, other := range others {
		addresses = append(addresses, other.Host.GetPublicAddress())
	}
	for _, member := range members {
		member.Host.SetPartition(netem.Partition{Contains: func(peer netip.Addr) bool { return slices.Contains(addresses, peer) }, Inbound: true, Outbound: true})
	}
}

func TestHalvesOfATwoStepPartitionNeverDenyEachOthersChunks(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 30, nil)
		var halves [2][]*nodetest.Member
		for index, member := range cluster.Nodes {
			halves[index%2] = append(halves[index%2], member)
		}
		clients := [2]*nodetest.Member{cluster.AddClient(nodetest.Options{}), cluster.AddClient(nodetest.Options{})}
		cutLinks(halves[0][:10], halves[1][:11])
		time.Sleep(35 * time.Second)
		cutLinks(append(halves[0], clients[0]), append(halves[1], clients[1]))
		time.Sleep(time.Minute)

		contents := [2][][]byte{saveSmallChunks(cluster, clients[0], 4), saveSmallChunks(cluster, clients[1], 4)}
		for side, client := range clients {
			if count := assertNeverDenied(t, client, contents[1-side]); count != 4 {
				t.Errorf("%d of the other half's 4 chunks timed out, expected all", count)
			}
		}
		cutLinks(append(halves[0], clients[0]), nil)
		for side, client := range clients {
			assertNeverDenied(t, client, contents[1-side])
		}
		assertFullyAvailable(t, cluster)
	})
}

func TestLostDisksAndPausedHoldersCauseNoDenial(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 14, nil)
		data := cluster.MakeData(100)
		_, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
		for _, signer := range signers {
			signer.SetCutOff(true)
		}
		// Every node that a reader reaches has lost the mark and the records.
		emptied := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(m *nodetest.Member) bool { return slices.Contains(signers, m) })
		stopMembers(t, emptied...)
		for _, member := range emptied {
			member.Options.Config.DataDirectory = t.TempDir()
			member.Options.Config.Founder = false
			cluster.Start(member)
		}
		for range 3 {
			time.Sleep(time.Minute)
			assertNeverDenied(t, cluster.AddClient(nodetest.Options{}), [][]byte{data})
		}
		for _, signer := range signers {
			signer.SetCutOff(false)
		}
		cluster.WaitUntilReady(cluster.Nodes...)
		assertFetched(t, cluster.AddClient(nodetest.Options{}).Fetch(chunk.Sum(data)), data)
		assertFullyAvailable(t, cluster)
	})
}

func TestMarkOutlivesAllHoldersAndRecords(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		contents := saveSmallChunks(cluster, cluster.AddClient(nodetest.Options{}), 4)
		stopMembers(t, cluster.Nodes...)
		for index, member := range cluster.Nodes {
			config := &member.Options.Config
			journalPath := filepath.Join(config.DataDirectory, voter.FileName)
			config.DataDirectory = t.TempDir()
			if index == 4 {
				if err := os.Rename(journalPath, filepath.Join(config.DataDirectory, voter.FileName)); err != nil {
					t.Fatal(err)
				}
			}
			cluster.Start(member)
		}
		cluster.WaitUntilReady(cluster.Nodes...)
		assertFullyAvailable(t, cluster)
		assertNeverDenied(t, cluster.AddClient(nodetest.Options{}), contents)
	})
}

func TestFoundingAfterAStartWithoutTheFlag(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 0, nil)
		for range voter.QuorumSize {
			member := cluster.CreateMember(nodetest.Options{Config: node.Config{DataDirectory: t.TempDir()}})
			cluster.Nodes = append(cluster.Nodes, member)
			cluster.Network.Bootstrap = append(cluster.Network.Bootstrap, identity.BootstrapPeer{Key: member.Key.Public(), Address: member.GetAddress().String()})
		}
		for _, member := range cluster.Nodes {
			cluster.Start(member)
		}
		_, err := cluster.AddClient(nodetest.Options{}).SaveChunk(t.Context(), cluster.MakeData(100), cluster.Publisher)
		assertRefused(t, err, "--founder")
		assertVoterProblem(t, cluster.Nodes[0], "voters_no_list", true)
		// The flag is remembered.
		for _, isFounder := range []bool{true, false} {
			cluster.Nodes[0].Options.Config.Founder = isFounder
			cluster.Start(cluster.Nodes[0])
			time.Sleep(10 * time.Millisecond)
		}
		cluster.WaitUntilReady(cluster.Nodes...)
		assertVoterProblem(t, cluster.Nodes[0], "voters_no_list", false)
		assertFullyAvailable(t, cluster)
	})
}

func TestFiveNodesThatLoseOneAndGainOneNeedARepair(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		writer := cluster.AddClient(nodetest.Options{})
		contents := saveSmallChunks(cluster, writer, 8)
		if report := repairNetwork(t, cluster, false); len(report.Shards) != 0 {
			t.Fatalf("the repair of a healthy network changed shards %v", report.Shards)
		}
		stopMembers(t, cluster.Nodes[0])
		added := cluster.AddNode(nodetest.Options{})
		time.Sleep(conditionDelay)
		assertVoterProblem(t, added, "voters_no_write_quorum", true)
		_, err := writer.SaveChunk(t.Context(), contents[0], cluster.Publisher)
		assertRefused(t, err, "lumen network repair")

		report := repairNetwork(t, cluster, true)
		if len(report.Shards) != voter.ShardCount || len(report.UnresponsiveVoters) != 1 || report.MarkCount != len(contents) {
			t.Errorf("report %+v, expected all shards, 1 unresponsive voter and %d marks", report, len(contents))
		}
		cluster.Save(writer, contents[0])
		assertFullyAvailable(t, cluster)
		assertVoterProblem(t, added, "voters_no_write_quorum", false)
	})
}

func TestUploadsContinueAfterElevenOfTwentyOneNodesStop(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 21, nil)
		for _, member := range cluster.Nodes[:11] {
			stopMembers(t, member)
			time.Sleep(25 * time.Second)
		}
		cluster.Start(cluster.Nodes[0])
		cluster.WaitUntilReady(cluster.Nodes[0])
		contents := saveSmallChunks(cluster, cluster.AddClient(nodetest.Options{}), 16)
		assertVoterProblem(t, cluster.Nodes[0], "voters_no_read_quorum", true)
		assertAbsentKeyError(t, cluster, download.ErrTimeout)

		if report := repairNetwork(t, cluster, true); report.NodeCount != 11 || report.MarkCount != len(contents) {
			t.Errorf("report %+v, expected 11 nodes and %d marks", report, len(contents))
		}
		assertFullyAvailable(t, cluster)
	})
}

func TestVotersAreReplacedWithoutARepair(t *testing.T) {
	for _, isDrained := range []bool{false, true} {
		t.Run(map[bool]string{false: "expiry", true: "drain"}[isDrained], func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				var options nodetest.Options
				if !isDrained {
					options.Config.VoterExpiry = 20 * time.Second
				}
				cluster := nodetest.NewCluster(t, 5, func(int) nodetest.Options { return options })
				for _, member := range cluster.Nodes {
					cluster.Start(member)
				}
				for index := 1; index <= 6; index++ {
					cluster.WaitUntilReady(cluster.AddNode(options))
					if isDrained {
						if err := cluster.Nodes[index].Drain(t.Context(), 0); err != nil {
							t.Fatal(err)
						}
					}
					stopMembers(t, cluster.Nodes[index])
					time.Sleep(conditionDelay)
				}
				assertFullyAvailable(t, cluster)
			})
		})
	}
}

func TestUpgradedNetworkDeniesOnlyAfterARepair(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 8, nil)
		contents := saveSmallChunks(cluster, cluster.AddClient(nodetest.Options{}), 8)
		stopMembers(t, cluster.Nodes...)
		for _, member := range cluster.Nodes {
			if err := os.Remove(filepath.Join(member.Options.Config.DataDirectory, voter.FileName)); err != nil {
				t.Fatal(err)
			}
			member.Options.Config.Founder = false
			cluster.Start(member)
		}
		cluster.WaitUntilReady(cluster.Nodes...)
		assertAbsentKeyError(t, cluster, download.ErrTimeout)
		assertVoterProblem(t, cluster.Nodes[0], "voters_no_list", true)

		// An interrupted repair leaves a state that the next one repairs.
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		interrupt := func(voter.RepairReport) error {
			time.AfterFunc(300*time.Millisecond, cancel)
			return nil
		}
		_, err := cluster.AddClient(nodetest.Options{}).RepairNetwork(ctx, voter.RepairOptions{Publisher: cluster.Publisher, AssumeStopped: true, Confirm: interrupt})
		if !errors.Is(err, context.Canceled) {
			t.Fatalf("the interrupted repair gave %v", err)
		}
		assertAbsentKeyError(t, cluster, download.ErrTimeout)
		if report := repairNetwork(t, cluster, true); !report.MayBePartitioned || report.MarkCount != len(contents) {
			t.Errorf("report %+v, expected MayBePartitioned and %d marks", report, len(contents))
		}
		assertFullyAvailable(t, cluster)
		assertVoterProblem(t, cluster.Nodes[0], "voters_incomplete", false)
	})
}

func TestRepairNeedsAPublisherOfTheNetwork(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		// The client's own network file accepts the key, so only the nodes can refuse it.
		original, forged, root := cluster.Network, *cluster.Network, identity.GenerateKeyPair()
		forged.RootKey = root.Public()
		foreign, err := identity.IssuePublisher(&forged, root, "foreign")
		if err != nil {
			t.Fatal(err)
		}
		cluster.Network = &forged
		for _, publisher := range []*identity.Publisher{nil, foreign} {
			_, err := cluster.AddClient(nodetest.Options{}).RepairNetwork(t.Context(), voter.RepairOptions{Publisher: publisher, All: true})
			if !errors.Is(err, identity.ErrUnauthorized) {
				t.Errorf("the repair gave %v, expected %v", err, identity.ErrUnauthorized)
			}
		}
		cluster.Network = original
		assertFullyAvailable(t, cluster)
	})
}
