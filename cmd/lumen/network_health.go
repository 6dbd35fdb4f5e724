package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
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
	health, fault := lumen.SurveyNetwork(ctx, network, lumen.ClientOptions{PeerDirectory: cmd.PeerDirectory})
	if fault != nil && health.CatalogError == "" {
		return fault
	}
	c.errorFields = health
	if len(health.LostFiles) > 0 {
		fault = fmt.Errorf("%w: %d sampled files are destroyed; `lumen catalog check` lists all", lumen.ErrLost, len(health.LostFiles))
	}
	if fault != nil && c.isJSON {
		return fault
	}
	return cmp.Or(c.printResult(health, "%s", formatRows(describeNetworkHealth(health))), fault)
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
	if health.OutdatedNodeCount > 0 {
		addRow("Outdated", "%d nodes of a release before a5fea08: only read from; upgrade them", health.OutdatedNodeCount)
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
	return slices.Concat(rows, describeReplicaCounts(health), describeLostFiles(health))
}

func describeLostFiles(health lumen.NetworkHealth) (rows [][2]string) {
	switch {
	case health.CatalogError != "" && len(health.LostFiles) == 0:
		rows = append(rows, [2]string{"Lost files", "Unknown, because the listing of the catalog failed: " + escapeControls(health.CatalogError)})
	case len(health.LostFiles) == 0:
		rows = append(rows, [2]string{"Lost files", "None in the sample"})
	default:
		rows = append(rows, [2]string{"Lost files", fmt.Sprintf("%d in the sample", len(health.LostFiles))})
	}
	for _, file := range health.LostFiles {
		rows = append(rows, [2]string{"", quoteName(path.Join(file.CID.String(), file.Path))})
	}
	return rows
}

func describeReplicaCounts(health lumen.NetworkHealth) [][2]string {
	sampleSize := health.UncheckedChunkCount
	for _, chunkCount := range health.ChunksByLiveReplicas {
		sampleSize += chunkCount
	}
	for _, chunkCount := range health.UnverifiedChunksByReplicas {
		sampleSize += chunkCount
	}
	source := "provider records, which omit destroyed chunks"
	if health.SampledEntryCount > 0 {
		source = fmt.Sprintf("%d catalog entries", health.SampledEntryCount)
	}
	rows := [][2]string{{"Chunks", fmt.Sprintf("%d sampled from %s", sampleSize, source)}}
	addShare := func(description string, chunkCount int) {
		rows = append(rows, [2]string{"", fmt.Sprintf("%s: %d (%.1f%%)", description, chunkCount, 100*float64(chunkCount)/float64(sampleSize))})
	}
	for _, replicaCount := range slices.Sorted(maps.Keys(health.ChunksByLiveReplicas)) {
		addShare(fmt.Sprintf("With %d live replicas", replicaCount), health.ChunksByLiveReplicas[replicaCount])
	}
	for _, replicaCount := range slices.Sorted(maps.Keys(health.UnverifiedChunksByReplicas)) {
		addShare(fmt.Sprintf("With at most %d, some unverified on an earlier release", replicaCount), health.UnverifiedChunksByReplicas[replicaCount])
	}
	if unavailableCount := health.ChunksByLiveReplicas[0]; unavailableCount > 0 {
		addShare("With none, because every replica is gone", health.LostChunkCount)
		addShare("With none, while holders are offline", unavailableCount-health.LostChunkCount)
	}
	if health.UncheckedChunkCount > 0 {
		addShare("Not checked in time", health.UncheckedChunkCount)
	}
	return rows
}
