package integration

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
)

// readAbsentKey returns an error unless m gets not-found.
func (m *machine) readAbsentKey() error {
	command := m.buildLumenCommand(m.t.Context(), "cat", lumen.CID{}.String())
	if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != 3 {
		return fmt.Errorf("cat of an absent key, expected exit code 3: %w: %s", err, output)
	}
	return nil
}

func TestIPv4ReaderGetsNotFoundBesideIPv6OnlyNodes(t *testing.T) {
	n := createNetwork(t)
	n.startFounders(lumen.ReplicaCount, dualStack, func(index int, h *host) string { return []string{h.ipv4, h.ipv6}[index%2] })
	for range lumen.ReplicaCount {
		n.joinNode(n.addHost(ipv6Only))
	}
	time.Sleep(20 * time.Second) // The leaders recruit meanwhile.
	if err := n.addMachine(n.addHost(ipv4Only)).readAbsentKey(); err != nil {
		t.Error(err)
	}
	n.nodes[0].stopNode(os.Kill) // The upload then needs an IPv6-only voter.
	n.addMachine(n.addHost(dualStack)).putFile(100)
}

func TestIPv6ReaderGetsNotFoundBesideIPv4OnlyVoters(t *testing.T) {
	n := createNetwork(t)
	n.startFounders(lumen.ReplicaCount, ipv4Only, getIPv4)
	bootstrapPeer := n.joinNode(n.addHost(dualStack))
	bootstrapPeer.listAt(bootstrapPeer.ipv6)
	knownbug.ExpectFailure(t, "F275", n.addMachine(n.addHost(ipv6Only)).readAbsentKey())
}

func TestIPv6CheckReadsTheTablesOfIPv4OnlyNodes(t *testing.T) {
	n := createNetwork(t)
	n.startFounders(lumen.ReplicaCount, ipv4Only, getIPv4)
	// Its table is full after one chunk, so only IPv4-only nodes have the records of the others.
	bootstrapPeer := n.addMachine(n.addHost(dualStack))
	bootstrapPeer.listAt(bootstrapPeer.ipv6)
	bootstrapPeer.startNode("--provider-limit", "5")
	bootstrapPeer.waitUntil(time.Minute, "the node is ready", func(status lumen.Status) bool { return status.IsReadyAmong(lumen.ReplicaCount + 1) })
	writer, checker := n.addMachine(n.addHost(ipv4Only)), n.addMachine(n.addHost(ipv6Only))
	for checkCount := 0; checkCount < 5; {
		const size = 100_000
		usedBytes := bootstrapPeer.getStatus().UsedBytes
		// Without records, the checker can read only the replicas of bootstrapPeer.
		if file := writer.putFile(size); bootstrapPeer.getStatus().UsedBytes >= usedBytes+size {
			checker.runLumen("check", file.cid)
			checkCount++
		}
	}
}
