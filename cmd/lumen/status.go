package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/store"
)

type statusCommand struct{ dataDirectoryFlag }

func (cmd *statusCommand) Run(ctx context.Context, c *console) error {
	connection, err := cmd.connectNode(ctx)
	if err != nil {
		return err
	}
	status, err := connection.GetStatus(ctx)
	if err != nil {
		return err
	}
	peers, err := connection.ListPeers(ctx)
	if err != nil {
		return err
	}
	versionCounts := countVersions(peers)
	return c.printResult(struct {
		lumen.Status
		PeerVersions map[int]int `json:"peer_versions"`
	}{status, versionCounts}, "%s", formatRows(describeStatus(status, versionCounts)))
}

func formatRows(rows [][2]string) string {
	var text strings.Builder
	for _, row := range rows {
		fmt.Fprintf(&text, "%-10s %s\n", row[0], row[1])
	}
	return text.String()
}

// describeStatus returns the labels and texts of `lumen status` and of the status page.
func describeStatus(status lumen.Status, versionCounts map[int]int) [][2]string {
	rows := [][2]string{{"State", describeState(status)}}
	for _, problem := range status.Problems.List() {
		rows = append(rows, [2]string{"Problem", problem.Message})
	}
	if note := describeExcessQuota(status); note != "" {
		rows = append(rows, [2]string{"Note", note})
	}
	lifetime := status.Traffic.Lifetime
	return append(rows, [][2]string{
		{"Reachable", describeReachability(status)},
		{"Peers", describeVersions(versionCounts) + describeOutdatedPeers(status.OutdatedPeerCount)},
		{"Stored", fmt.Sprintf("%s chunks, %s of %s (and %s cached in memory)",
			humanize.Comma(int64(status.ChunkCount)), formatSize(status.UsedBytes), formatSize(status.Quota), formatSize(status.CacheBytes))},
		{"Records", humanize.Comma(int64(status.ProviderRecordCount)) + " provider records"},
		{"Repair", describeRepair(status)},
		{"Served", fmt.Sprintf("%s since the start; %s requests, %s of them rejected",
			formatSize(status.ServedBytes), humanize.Comma(status.RequestCount), humanize.Comma(status.RejectionCount))},
		{"Carriers", describeCarriers(status.Carriers)},
		{"Traffic", describeTraffic(status.Traffic)},
		{"Lifetime", fmt.Sprintf("%s served to readers and %s copied for repair; %s sent and %s received",
			formatSize(lifetime.ServedBytes), formatSize(lifetime.RepairedBytes), formatSize(lifetime.SentBytes), formatSize(lifetime.ReceivedBytes))},
		{"Node", fmt.Sprintf("%s, protocol version %d", status.ID, status.ProtocolVersion)},
	}...)
}

func describeOutdatedPeers(count int) string {
	if count == 0 {
		return ""
	}
	return fmt.Sprintf("; %d outdated, which are only read from", count)
}

func describeState(status lumen.Status) string {
	switch {
	case status.StorageError != "":
		return "Not storing or serving: the disk is unavailable."
	case status.Drained:
		return "Drained: it accepts no chunks, and can be switched off. `lumen drain --cancel` undoes that."
	case !status.Joined || status.PeerCount == 0:
		return "Not connected: no peer answers. Check the network file, and that outgoing UDP is allowed."
	case !status.CaughtUp:
		return "Connected and serving, but still catching up."
	case status.AcceptsChunks:
		return "Caught up, serving and accepting chunks."
	case status.UsedBytes+2*chunkfile.GetFootprint(lumen.MaxChunkSize) > store.ComputeUploadLimit(status.Quota):
		return "Caught up and serving. The quota is full but for the repair reserve, so it accepts no new chunks."
	}
	return "Caught up and serving, but it accepts no new chunks."
}

// describeExcessQuota returns "" unless the file system will be full before the quota is.
func describeExcessQuota(status lumen.Status) string {
	unusedQuota := status.Quota - status.UsedBytes
	if status.DiskBytes == 0 || status.Drained || unusedQuota <= status.DiskFreeBytes {
		return ""
	}
	return fmt.Sprintf("The quota allows %s more, but the disk has only %s free. Lower the quota, or the node will fill the disk.",
		formatSize(unusedQuota), formatSize(status.DiskFreeBytes))
}

func describeReachability(status lumen.Status) string {
	switch {
	case status.PeerCount == 0:
		return "Unknown, because no peer answers; listening on " + status.ListenAddress
	case status.UsesTCP:
		return fmt.Sprintf("Through %d relays over TCP, because UDP is blocked", status.RelayCount)
	case status.IsDirectlyReachable():
		return "Yes, directly at " + status.Address
	case status.Address != "":
		return "Not confirmed: too few peers could test " + status.Address
	case status.RelayCount > 0:
		return fmt.Sprintf("Through %d relays. Forwarding UDP to %s would make the node more useful.", status.RelayCount, status.ListenAddress)
	}
	return "Not yet; listening on " + status.ListenAddress
}

func describeCarriers(status lumen.CarrierStatus) string {
	if !status.Enabled {
		return "Off, so browsers and hosts without UDP need relays"
	}
	text := "WebRTC only"
	if status.TCPAddress != "" {
		text = "WebRTC, and TCP at " + status.TCPAddress
	}
	text += fmt.Sprintf("; %d browsers and %d WebSockets connected; %s sent", status.DataChannelCount, status.WebSocketCount, formatSize(status.SentBytes))
	switch {
	case status.UnreachableAddress != "":
		text += fmt.Sprintf(". Peers cannot reach TCP %s: opening or forwarding it would help readers without UDP.", status.UnreachableAddress)
	case status.TCPAddress != "" && status.CongestionControl != "" && status.CongestionControl != "bbr":
		text += fmt.Sprintf(". TCP uses %s: allowing BBR would be faster on lossy links.", status.CongestionControl)
	}
	return text
}

func describeRepair(status lumen.Status) string {
	if status.RepairQueueLength == 0 {
		return fmt.Sprintf("Nothing queued; %s copied since the start", formatSize(status.RepairedBytes))
	}
	return fmt.Sprintf("%s chunks (%s) queued, done in about %v; %s copied since the start", humanize.Comma(int64(status.RepairQueueLength)),
		formatSize(status.RepairQueueBytes), time.Duration(status.RepairRemainingSeconds)*time.Second, formatSize(status.RepairedBytes))
}

func describeTraffic(traffic lumen.TrafficStatus) string {
	text := formatSize(traffic.MonthBytes) + " this month"
	if traffic.MonthlyBudget > 0 {
		text += fmt.Sprintf(", of %s until %s", formatSize(traffic.MonthlyBudget), traffic.ResetTime.Format("2 January"))
	}
	var rateLimits []string
	if traffic.UploadRate > 0 {
		rateLimits = append(rateLimits, formatSize(traffic.UploadRate)+"/s out")
	}
	if traffic.DownloadRate > 0 {
		rateLimits = append(rateLimits, formatSize(traffic.DownloadRate)+"/s in")
	}
	if len(rateLimits) > 0 {
		text += "; its caps and budget now allow " + strings.Join(rateLimits, " and ")
	}
	return text
}
