package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/lumen-archive/lumen"
)

type networkHealthCommand struct {
	networkFlag
	PeerDirectory string `name:"peer-dir" type:"path" default:"${default_peer_dir}" placeholder:"DIR" help:"Where peers are remembered (default: ${default})."`
}

func (cmd *networkHealthCommand) Run(ctx context.Context, c *console) error {
	network, err := cmd.loadNetwork()
	if err != nil {
		return err
	}
	c.printNote("Sampling the network. This takes up to a minute.")
	health, err := lumen.SurveyNetwork(ctx, network, lumen.ClientOptions{PeerDirectory: cmd.PeerDirectory})
	if err != nil {
		return err
	}
	return c.printResult(health, "%s", formatRows(describeNetworkHealth(health)))
}

// describeNetworkHealth returns the labels and texts of `lumen network health` and of its page.
func describeNetworkHealth(health lumen.NetworkHealth) (rows [][2]string) {
	addRow := func(label, format string, arguments ...any) {
		rows = append(rows, [2]string{label, fmt.Sprintf(format, arguments...)})
	}
	nodeCount := 0
	for _, group := range health.Nodes {
		nodeCount += group.DirectCount + group.NATCount
	}
	if health.SampledFraction < 1 {
		addRow("Nodes", "About %d running, from a sample of %.1f%%", nodeCount, 100*health.SampledFraction)
	} else {
		addRow("Nodes", "%d running", nodeCount)
	}
	for _, group := range health.Nodes {
		release := "not reported"
		if group.Release != "" {
			release = strconv.Quote(group.Release)
		}
		addRow("", "%d directly reachable, %d behind NAT: release %s, protocol version %d", group.DirectCount, group.NATCount, release, group.ProtocolVersion)
	}
	if health.UsedBytes+health.FreeBytes == 0 {
		addRow("Space", "No node reported any")
	} else {
		addRow("Space", "%s used and %s free, which is room for up to %s of content",
			formatSize(health.UsedBytes), formatSize(health.FreeBytes), formatSize(health.CapacityBytes))
	}
	for _, publisher := range health.Publishers {
		if publisher.Name == "" {
			addRow("Publisher", "Unknown: about %s of the used space", formatSize(publisher.UsedBytes))
		} else {
			addRow("Publisher", "%q (%.16s): about %s of the used space", publisher.Name, publisher.PublicKey, formatSize(publisher.UsedBytes))
		}
	}
	return append(rows, describeReplicaCounts(health)...)
}

func describeReplicaCounts(health lumen.NetworkHealth) [][2]string {
	sampleSize := health.UncheckedChunkCount
	for _, chunkCount := range health.ChunksByLiveReplicas {
		sampleSize += chunkCount
	}
	for _, chunkCount := range health.UnverifiedChunksByReplicas {
		sampleSize += chunkCount
	}
	rows := [][2]string{{"Chunks", fmt.Sprintf("%d sampled", sampleSize)}}
	addShare := func(description string, chunkCount int) {
		rows = append(rows, [2]string{"", fmt.Sprintf("%s: %d (%.1f%%)", description, chunkCount, 100*float64(chunkCount)/float64(sampleSize))})
	}
	for _, replicaCount := range slices.Sorted(maps.Keys(health.ChunksByLiveReplicas)) {
		addShare(fmt.Sprintf("With %d live replicas", replicaCount), health.ChunksByLiveReplicas[replicaCount])
	}
	for _, replicaCount := range slices.Sorted(maps.Keys(health.UnverifiedChunksByReplicas)) {
		addShare(fmt.Sprintf("With at most %d, some unverified on an earlier release", replicaCount), health.UnverifiedChunksByReplicas[replicaCount])
	}
	if health.UncheckedChunkCount > 0 {
		addShare("Not checked in time", health.UncheckedChunkCount)
	}
	return rows
}
