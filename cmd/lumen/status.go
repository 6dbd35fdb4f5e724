package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/lumen-archive/lumen"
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
	var text strings.Builder
	for _, row := range describeStatus(status, versionCounts) {
		fmt.Fprintf(&text, "%-10s %s\n", row[0], row[1])
	}
	return c.printResult(struct {
		lumen.Status
		PeerVersions map[int]int `json:"peer_versions"`
	}{status, versionCounts}, "%s", text.String())
}

// describeStatus returns the labels and texts of `lumen status` and of the status page.
func describeStatus(status lumen.Status, versionCounts map[int]int) [][2]string {
	return [][2]string{
		{"State", describeState(status)},
		{"Reachable", describeReachability(status)},
		{"Peers", describeVersions(versionCounts)},
		{"Stored", fmt.Sprintf("%s chunks, %s of %s (and %s of cache)",
			humanize.Comma(int64(status.ChunkCount)), formatSize(status.UsedBytes), formatSize(status.Quota), formatSize(status.CacheBytes))},
		{"Records", humanize.Comma(int64(status.ProviderRecordCount)) + " provider records"},
		{"Served", fmt.Sprintf("%s since the start; %s requests, %s of them rejected",
			formatSize(status.ServedBytes), humanize.Comma(status.RequestCount), humanize.Comma(status.RejectionCount))},
		{"Node", fmt.Sprintf("%s, protocol version %d", status.ID, status.ProtocolVersion)},
	}
}

func describeState(status lumen.Status) string {
	switch {
	case status.StorageError != "":
		return "Not storing or serving: " + status.StorageError
	case !status.Joined:
		return "Not connected: no peer answers. Check the network file, and that outgoing UDP is allowed."
	case !status.CaughtUp:
		return "Connected and serving, but still catching up."
	case status.Quota-status.UsedBytes < lumen.MaxChunkSize:
		return "Caught up and serving. The quota is full, so it accepts no new chunks."
	}
	return "Caught up, serving and accepting chunks."
}

func describeReachability(status lumen.Status) string {
	switch {
	case status.Address != "":
		return "Yes, directly at " + status.Address
	case status.RelayCount > 0:
		return fmt.Sprintf("Through %d relays. Forwarding UDP to %s would make the node more useful.", status.RelayCount, status.ListenAddress)
	}
	return "Not yet; listening on " + status.ListenAddress
}
