package node_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/survey"
)

func TestSurveyCountsNodesSpacePublishersAndLostChunks(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const chunkCount, size = 12, 50_000
		cluster := nodetest.NewCluster(t, 14, func(index int) (options nodetest.Options) {
			options.Config.Release = "2.0"
			options.Config.Version = 3 - 2*(index%2)
			if index >= 12 {
				options.NAT = netem.NATStrict
			}
			return options
		})
		client := cluster.AddClient(nodetest.Options{})
		var signerLists [][]*nodetest.Member
		for index := range chunkCount {
			if index == chunkCount/4 {
				cluster.Publisher = issuePublisher(t, cluster, "second")
			}
			_, signers := cluster.Save(client, cluster.MakeData(size))
			signerLists = append(signerLists, signers)
		}
		runSurvey := func(expectedReplicas map[int]int) survey.Report {
			t.Helper()
			startTime := time.Now()
			report, err := client.SurveyNetwork(t.Context())
			if err != nil || time.Since(startTime) > time.Minute || !maps.Equal(report.ChunksByLiveReplicas, expectedReplicas) {
				t.Fatalf("report %+v after %v, %v; expected the replica counts %v", report, time.Since(startTime), err, expectedReplicas)
			}
			return report
		}
		report := runSurvey(map[int]int{5: chunkCount})
		expectedNodes := []survey.NodeGroup{
			{Release: "2.0", ProtocolVersion: 3, DirectCount: 6, NATCount: 1}, {Release: "2.0", ProtocolVersion: 1, DirectCount: 6, NATCount: 1},
		}
		usedBytes := 5 * chunkCount * chunkfile.GetFootprint(size)
		if !slices.Equal(report.Nodes, expectedNodes) || report.UsedBytes != usedBytes {
			t.Errorf("report %+v, expected %+v with %d bytes", report, expectedNodes, usedBytes)
		}
		if largest := report.Publishers[0]; largest.Name != "second" || largest.UsedBytes != usedBytes*3/4 {
			t.Errorf("publishers %+v, expected the second with %d bytes", report.Publishers, usedBytes*3/4)
		}

		for _, signer := range signerLists[0] {
			signer.SetCutOff(true)
		}
		expectedReplicas := make(map[int]int)
		for _, signers := range signerLists {
			live := slices.DeleteFunc(slices.Clone(signers), func(m *nodetest.Member) bool { return slices.Contains(signerLists[0], m) })
			expectedReplicas[len(live)]++
		}
		runSurvey(expectedReplicas)
	})
}

func TestSurveyReportsTheVersionOfMovedBootstrapPeers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 8, nil)
		outdated := *cluster.Network
		outdated.Bootstrap = slices.Clone(outdated.Bootstrap)
		for index := range 4 {
			outdated.Bootstrap[index].Address = cluster.CreateMember(nodetest.Options{}).GetAddress().String()
		}
		cluster.Network = &outdated
		client := cluster.AddClient(nodetest.Options{})
		for range 3 {
			report, err := client.SurveyNetwork(t.Context())
			if err != nil || len(report.Nodes) != 1 || report.Nodes[0].ProtocolVersion != 3 {
				t.Fatalf("nodes %+v, %v; expected only version 3", report.Nodes, err)
			}
		}
	})
}
