package integration

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
)

const (
	strictNAT = true
	coneNAT   = false
	// survivingFounderCount leaves 4 founders after the loss of a chunk's other holders.
	survivingFounderCount = 8
)

func hasProblem(status lumen.Status, code string) bool {
	return slices.ContainsFunc(status.Problems.List(), func(problem lumen.Problem) bool { return problem.Code == code })
}

func TestLastHolderBehindStrictNAT(t *testing.T) {
	n := createNetwork(t)
	n.startFounders(survivingFounderCount, ipv4Only, getIPv4)
	holder := n.joinNode(n.addHomeHost(strictNAT))
	n.addMachine(n.addHomeHost(strictNAT)).assertReadable(n.saveOnlyOn(holder))
}

func TestLostPortForward(t *testing.T) {
	n := createNetwork(t)
	n.startFounders(survivingFounderCount, ipv4Only, getIPv4)
	home := n.addHomeHost(coneNAT)
	home.addPortForward()
	holder, reader := n.joinNode(home), n.addMachine(n.addHomeHost(strictNAT))
	isDirect := func(status lumen.Status) bool {
		return status.Address != "" && status.RelayCount == 0 && !hasProblem(status, "address_unreachable")
	}
	holder.waitUntil(30*time.Second, "the node is directly reachable", isDirect)
	file := n.saveOnlyOn(holder)

	home.restartRouter()
	reader.assertReadable(file)
	holder.waitUntil(75*time.Second, "the node uses relays and reports why", func(status lumen.Status) bool {
		return status.Address == "" && status.RelayCount > 0 && hasProblem(status, "address_unreachable")
	})
	reader.assertReadable(file)

	home.addPortForward()
	holder.waitUntil(75*time.Second, "the node is directly reachable again", isDirect)
}

func TestNodesListedAtTheirSecondAddress(t *testing.T) {
	n := createNetwork(t)
	n.startFounders(lumen.ReplicaCount, ipv4Only, func(_ int, h *host) string {
		second := h.ipv4 + "0"
		h.runScript("ip address add %s/24 dev wan", second)
		return second
	})
	client := n.addMachine(n.addHomeHost(coneNAT))
	client.assertReadable(client.putFile(1_000_000))
}

func TestSingleStackReader(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ reader, holder stack }{
		"IPv4 from dual-stack": {ipv4Only, dualStack}, "IPv6 from dual-stack": {ipv6Only, dualStack},
		"IPv4 from IPv6": {ipv4Only, ipv6Only}, "IPv6 from IPv4": {ipv6Only, ipv4Only},
	} {
		t.Run(name, func(t *testing.T) {
			n := createNetwork(t)
			// Each family keeps a bootstrap peer after the loss of 4 holders.
			n.startFounders(2*lumen.ReplicaCount, dualStack, func(index int, h *host) string { return []string{h.ipv4, h.ipv6}[index%2] })
			holder := n.joinNode(n.addHost(test.holder))
			n.addMachine(n.addHost(test.reader)).assertReadable(n.saveOnlyOn(holder))
		})
	}
}

func TestOneLiveBootstrapPeerIn30(t *testing.T) {
	n := createNetwork(t)
	n.startFounders(lumen.ReplicaCount, ipv4Only, getIPv4)
	home := n.addHomeHost(strictNAT)
	writer := n.addMachine(home)
	for _, node := range n.nodes[1:] {
		writer.runLumen("network", "remove-peer", node.getStatus().PublicKey)
	}
	writer.listDeadPeers(29)
	file := writer.putFile(100_000)
	for range 5 {
		n.addMachine(home).assertReadable(file)
	}
	n.joinNode(n.addHost(ipv4Only))
}

func TestReaderRemembersPeers(t *testing.T) {
	n := createNetwork(t)
	n.startFounders(lumen.ReplicaCount, ipv4Only, getIPv4)
	reader := n.addMachine(n.addHomeHost(strictNAT))
	for _, node := range n.nodes[1:] {
		reader.runLumen("network", "remove-peer", node.getStatus().PublicKey)
	}
	file := n.addMachine(reader.host).putFile(10_000_000)
	reader.assertReadable(file)
	n.nodes[0].stopNode(os.Kill)
	reader.assertReadable(file)
}

func TestCopyOfADataDirectoryIsReportedWhileItRuns(t *testing.T) {
	n := createNetwork(t)
	n.startFounders(lumen.ReplicaCount, ipv4Only, getIPv4)
	original, copied := n.addMachine(n.addHomeHost(strictNAT)), n.addMachine(n.addHost(ipv4Only))
	original.runLumen("id")
	original.runScript("cd '%s'; cp --archive --parents .local/share '%s'", original.home, copied.home)
	original.startNode()
	copied.startNode()
	for _, node := range []*machine{original, copied} {
		node.waitUntil(75*time.Second, "the duplicate is reported", func(status lumen.Status) bool { return hasProblem(status, "duplicate_identity") })
	}
	copied.stopNode(os.Kill)
	original.waitUntil(100*time.Second, "the report has cleared", func(status lumen.Status) bool {
		return status.Joined && !hasProblem(status, "duplicate_identity")
	})
}
