package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/lumen-archive/lumen"
)

type peersCommand struct{ dataDirectoryFlag }

func (cmd *peersCommand) Run(ctx context.Context, c *console) error {
	connection, err := cmd.connectNode(ctx)
	if err != nil {
		return err
	}
	peers, err := connection.ListPeers(ctx)
	if err != nil {
		return err
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tADDRESS\tVERSION\tROUND TRIP\tSTATE")
	for _, peer := range peers {
		roundTrip, state := "-", "live"
		if peer.RoundTrip > 0 {
			roundTrip = peer.RoundTrip.Round(10 * time.Microsecond).String()
		}
		if !peer.Live {
			state = "not answering"
		}
		if peer.AlwaysOn {
			state += ", always on"
		}
		fmt.Fprintf(table, "%.16s\t%s\t%d\t%s\t%s\n", peer.ID, peer.Address, peer.ProtocolVersion, roundTrip, state)
	}
	table.Flush()
	versionCounts := countVersions(peers)
	return c.printResult(map[string]any{"peers": peers, "peer_versions": versionCounts}, "%s\n%s\n", text.String(), describeVersions(versionCounts))
}

// countVersions counts the live peers by protocol version.
func countVersions(peers []lumen.Peer) map[int]int {
	counts := make(map[int]int)
	for _, peer := range peers {
		if peer.Live {
			counts[peer.ProtocolVersion]++
		}
	}
	return counts
}

func describeVersions(counts map[int]int) string {
	total, shares := 0, ""
	for _, version := range slices.Sorted(maps.Keys(counts)) {
		total += counts[version]
		shares += fmt.Sprintf(", %d on version %d", counts[version], version)
	}
	return fmt.Sprintf("%d live%s", total, shares)
}
