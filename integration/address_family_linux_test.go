package integration

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
)

// readAbsentKey returns an error unless m gets not-found.
func (m *machine) readAbsentKey() error {
	command := m.buildLumenCommand(m.t.Context(), "cat", lumen.CID{}.String())
	if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != 3 {
		return fmt.Errorf("cat of an absent key, expected exit code 3: %w: %s", err, output)
	}
	return nil
}

// requireNamesAndNotFound publishes a name from a dual-stack host, and asks for it from one with the given families.
func (n *network) requireNamesAndNotFound(families stack) {
	writer, reader := n.addMachine(n.addHost(dualStack)), n.addMachine(n.addHost(families))
	cid := writer.putFile(100).cid
	writer.runLumen("catalog", "add", cid, "--name", "letters")
	for _, arguments := range [][]string{{"resolve", "default/letters"}, {"catalog"}} {
		if output := reader.runLumen(arguments...); !strings.Contains(output, cid) {
			n.t.Errorf("%v printed %q, expected %s", arguments, output, cid)
		}
	}
	if err := reader.readAbsentKey(); err != nil {
		n.t.Error(err)
	}
}

// readAbsentKeyBesideIPv6OnlyNodes adds 5 IPv6-only nodes, and returns the result of an IPv4-only reader.
// It then kills a founder, and requires an upload to succeed.
func (n *network) readAbsentKeyBesideIPv6OnlyNodes() error {
	for range lumen.ReplicaCount {
		n.joinNode(n.addHost(ipv6Only))
	}
	time.Sleep(20 * time.Second) // The leaders recruit meanwhile.
	err := n.addMachine(n.addHost(ipv4Only)).readAbsentKey()
	n.nodes[0].stopNode(os.Kill)
	n.addMachine(n.addHost(dualStack)).putFile(100)
	return err
}

func TestIPv4ReaderGetsNotFoundBesideIPv6OnlyNodes(t *testing.T) {
	n := createNetwork(t)
	n.startFounders(2*lumen.ReplicaCount-1, dualStack, getIPv4)
	bootstrapPeer := n.joinNode(n.addHost(dualStack))
	bootstrapPeer.listAt(bootstrapPeer.ipv6)
	if err := n.readAbsentKeyBesideIPv6OnlyNodes(); err != nil {
		t.Error(err)
	}
}

// With 4 remaining founders, the upload needs an IPv6-only voter.
func TestIPv4ReaderGetsNotFoundAfterIPv6OnlyNodesJoinFiveFounders(t *testing.T) {
	n := createNetwork(t)
	n.startFounders(lumen.ReplicaCount, dualStack, func(index int, h *host) string { return []string{h.ipv4, h.ipv6}[index%2] })
	if err := n.readAbsentKeyBesideIPv6OnlyNodes(); err != nil {
		t.Error(err)
	}
}

func TestIPv4ReaderGetsNotFoundBesideIPv6OnlyVoters(t *testing.T) {
	n := createNetwork(t)
	n.startFounders(lumen.ReplicaCount, ipv6Only, func(_ int, h *host) string { return h.ipv6 })
	bootstrapPeer := n.joinNode(n.addHost(dualStack))
	bootstrapPeer.listAt(bootstrapPeer.ipv4)
	n.requireNamesAndNotFound(ipv4Only)
	// No voter but the bootstrap peer can reach it, and it catches up only with a seat.
	node := n.addMachine(n.addHost(ipv4Only))
	node.startNode()
	node.waitUntil(90*time.Second, "the node has caught up", func(status lumen.Status) bool { return status.CaughtUp })
}

func TestIPv6ReaderGetsNotFoundBesideIPv4OnlyVoters(t *testing.T) {
	n := createNetwork(t)
	n.startFounders(lumen.ReplicaCount, ipv4Only, getIPv4)
	bootstrapPeer := n.joinNode(n.addHost(dualStack))
	bootstrapPeer.listAt(bootstrapPeer.ipv6)
	n.requireNamesAndNotFound(ipv6Only)
}

// saveBehindRelay calls onSave with fileCount files whose records only IPv4-only nodes have. The one dual-stack node has
// a replica of each, without which an IPv6-only checker could not read it.
func (n *network) saveBehindRelay(fileCount int, onSave func(savedFile)) {
	n.startFounders(lumen.ReplicaCount, ipv4Only, getIPv4)
	relay := n.addMachine(n.addHost(dualStack))
	relay.listAt(relay.ipv6)
	relay.startNode("--provider-limit", "5")
	relay.waitUntil(time.Minute, "the node is ready", func(status lumen.Status) bool { return status.IsReadyAmong(lumen.ReplicaCount + 1) })
	writer := n.addMachine(n.addHost(ipv4Only))
	writer.putFile(100) // This fills the relay's table.
	for savedCount := 0; savedCount < fileCount; {
		const size = 100_000
		usedBytes := relay.getStatus().UsedBytes
		if file := writer.putFile(size); relay.getStatus().UsedBytes >= usedBytes+size {
			onSave(file)
			savedCount++
		}
	}
}

func TestIPv6CheckReadsTheTablesOfIPv4OnlyNodes(t *testing.T) {
	n := createNetwork(t)
	checker := n.addMachine(n.addHost(ipv6Only))
	n.saveBehindRelay(5, func(file savedFile) { checker.runLumen("check", file.cid) })
}

func TestUnreadRelayedTablesAreNotEmpty(t *testing.T) {
	n := createNetwork(t)
	var file savedFile
	n.saveBehindRelay(1, func(saved savedFile) { file = saved })
	for _, founder := range n.nodes[:lumen.ReplicaCount] {
		founder.stopNode(os.Kill)
	}
	command := n.addMachine(n.addHost(ipv6Only)).buildLumenCommand(t.Context(), "check", file.cid, "--timeout", "1s")
	if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != 4 {
		t.Errorf("%v, expected exit code 4: %s", command.ProcessState, output)
	}
}
