package integration

import (
	"fmt"
	"os"
	"strings"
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
	n.startFounders(2*lumen.ReplicaCount-1, dualStack, getIPv4)
	bootstrapPeer := n.joinNode(n.addHost(dualStack))
	bootstrapPeer.listAt(bootstrapPeer.ipv6)
	for range lumen.ReplicaCount {
		n.joinNode(n.addHost(ipv6Only))
	}
	time.Sleep(20 * time.Second) // The leaders recruit meanwhile.
	if err := n.addMachine(n.addHost(ipv4Only)).readAbsentKey(); err != nil {
		t.Error(err)
	}
}

func TestIPv4ReaderGetsNotFoundBesideIPv6OnlyVoters(t *testing.T) {
	n := createNetwork(t)
	n.startFounders(lumen.ReplicaCount, ipv6Only, func(_ int, h *host) string { return h.ipv6 })
	bootstrapPeer := n.joinNode(n.addHost(dualStack))
	bootstrapPeer.listAt(bootstrapPeer.ipv4)
	knownbug.ExpectFailure(t, "F274", n.addMachine(n.addHost(ipv4Only)).readAbsentKey())
}

func TestIPv6ReaderGetsNotFoundBesideIPv4OnlyVoters(t *testing.T) {
	n := createNetwork(t)
	n.startFounders(lumen.ReplicaCount, ipv4Only, getIPv4)
	bootstrapPeer := n.joinNode(n.addHost(dualStack))
	bootstrapPeer.listAt(bootstrapPeer.ipv6)
	knownbug.ExpectFailure(t, "F275", n.addMachine(n.addHost(ipv6Only)).readAbsentKey())
}

// saveBehindRelay returns a file whose records only IPv4-only nodes have. The one dual-stack node has a replica,
// without which an IPv6-only checker could not read it.
func (n *network) saveBehindRelay() savedFile {
	n.startFounders(lumen.ReplicaCount, ipv4Only, getIPv4)
	relay := n.addMachine(n.addHost(dualStack))
	relay.listAt(relay.ipv6)
	relay.startNode("--provider-limit", "5")
	relay.waitUntil(time.Minute, "the node is ready", func(status lumen.Status) bool { return status.IsReadyAmong(lumen.ReplicaCount + 1) })
	writer := n.addMachine(n.addHost(ipv4Only))
	writer.putFile(100) // This fills the relay's table.
	for {
		const size = 100_000
		usedBytes := relay.getStatus().UsedBytes
		if file := writer.putFile(size); relay.getStatus().UsedBytes >= usedBytes+size {
			return file
		}
	}
}

func TestIPv6CheckReadsTheTablesOfIPv4OnlyNodes(t *testing.T) {
	n := createNetwork(t)
	file := n.saveBehindRelay()
	n.addMachine(n.addHost(ipv6Only)).runLumen("check", file.cid)
}

func TestUnreadRelayedTablesAreNotEmpty(t *testing.T) {
	n := createNetwork(t)
	file := n.saveBehindRelay()
	for _, founder := range n.nodes[:lumen.ReplicaCount] {
		founder.stopNode(os.Kill)
	}
	command := n.addMachine(n.addHost(ipv6Only)).buildLumenCommand(t.Context(), "check", file.cid, "--timeout", "1s")
	if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != 4 {
		t.Errorf("%v, expected exit code 4: %s", command.ProcessState, output)
	}
}

func TestUpgradeRepairNeedsEveryAddressFamily(t *testing.T) {
	if *releasedBinaryPath == "" {
		t.Skip("-released-binary is not set")
	}
	n := createNetworkWith(t, *releasedBinaryPath)
	n.startFounders(2*lumen.ReplicaCount-1, ipv4Only, getIPv4)
	n.addMachine(n.addHost(ipv4Only)).putFile(100)
	n.binaryPath = *binaryPath
	(&workload{t: t}).replaceBinary(n.nodes, *binaryPath)
	relay := n.joinNode(n.addHost(dualStack))
	relay.listAt(relay.ipv6)
	for range lumen.ReplicaCount {
		node := n.joinNode(n.addHost(ipv6Only))
		node.listAt(node.ipv6) // A repair samples the bootstrap peers.
	}
	command := n.addMachine(n.addHost(ipv4Only)).buildLumenCommand(t.Context(), "network", "repair")
	if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), "unreached nodes") {
		t.Fatalf("%v, expected exit code 1 for unreached nodes: %s", command.ProcessState, output)
	}
	n.addMachine(n.addHost(dualStack)).runLumen("network", "repair")
}
