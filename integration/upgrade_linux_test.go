package integration

import (
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen"
)

var (
	releasedBinaryPath = flag.String("released-binary", "", "absolute path of the lumen binary of a5fea08, for TestUpgradeUnderLoad")
	upgradeNodeCount   = flag.Int("upgrade-nodes", 36, "number of nodes of the upgrade test, of which every third is behind strict NAT")
)

type upgradePhase int

const (
	// In releasedPhase, every node runs the release.
	releasedPhase upgradePhase = iota
	upgradingPhase
	// upgradedPhase begins when every node runs this build, and names resolve.
	upgradedPhase
)

func (p upgradePhase) String() string {
	return fmt.Sprintf("%d (%s)", int(p), []string{"released", "upgrading", "upgraded"}[p])
}

// listAllowedExitCodes lets a replaced protocol refuse or time out, unless the client and all nodes run the
// same build. Reads by CID, and unnamed uploads of this build, have no exception.
func listAllowedExitCodes(o operation) []int {
	expectedCode := exitSuccess
	switch o.Kind {
	case absentOperation:
		expectedCode = exitNotFound
	case blockedOperation:
		expectedCode = exitBlocked
	}
	isUniform := o.IsReleased && o.EndPhase == releasedPhase || !o.IsReleased && o.StartPhase == upgradedPhase
	switch {
	case o.Kind == absentOperation && o.StartPhase != upgradedPhase: // Its timeout is only 5 s, and voters may be catching up.
		return []int{exitNotFound, exitTimeout}
	case isUniform, o.Kind == getOperation, o.Kind == blockedOperation, o.Kind == putOperation && !o.IsReleased:
		return []int{expectedCode}
	case o.Kind == putOperation, o.Kind == publishOperation:
		return []int{exitSuccess, exitTimeout, exitRefused}
	default:
		return []int{expectedCode, exitTimeout}
	}
}

// withBinary returns a machine that runs the commands of binaryPath, on the host and home directory of m.
func (m *machine) withBinary(binaryPath string) *machine {
	return &machine{host: m.host, network: m.network, home: m.home, binaryPath: binaryPath}
}

// replaceBinary restarts nodes one at a time. Until its restart, each serves the commands of the other binary.
func (w *workload) replaceBinary(nodes []*machine, binaryPath string) {
	for _, node := range nodes {
		w.getRandomFile(node.withBinary(binaryPath))
		if exitCode := node.stopNode(syscall.SIGTERM); exitCode != exitSuccess {
			w.t.Errorf("the node of %s at %s exited with %d", node.binaryPath, node.ipv4, exitCode)
		}
		node.binaryPath = binaryPath
		node.startNode()
		node.waitUntil(time.Minute, "the node is ready", lumen.Status.IsReady)
	}
}

func (w *workload) forEachFile(client *machine, runCommand func(*machine, acknowledgedFile)) {
	var commands errgroup.Group
	commands.SetLimit(16)
	for _, file := range w.listFiles() {
		commands.Go(func() error {
			runCommand(client, file)
			return nil
		})
	}
	_ = commands.Wait()
}

const (
	// steadyTime is the duration of each period without restarts.
	steadyTime = 10 * time.Second
	// importTimeout bounds the time in which the voters import the release's catalog.
	importTimeout = 3 * time.Minute
)

// startReleasedNetwork returns ready nodes of releasePath, and a reachable client and one behind NAT of each binary.
func startReleasedNetwork(t *testing.T, releasePath string) (n *network, releasedClients, newClients []*machine) {
	n = createNetworkWith(t, releasePath)
	n.startFounders(lumen.ReplicaCount, ipv4Only, getIPv4)
	for index := len(n.nodes); index < *upgradeNodeCount; index++ {
		if index%3 == 0 {
			n.addMachine(n.addHomeHost(strictNAT)).startNode()
		} else {
			n.addMachine(n.addHost(ipv4Only)).startNode()
		}
	}
	for _, node := range n.nodes {
		node.waitUntil(2*time.Minute, "the node is ready", lumen.Status.IsReady)
	}
	releasedClients = []*machine{n.addMachine(n.addHost(ipv4Only)), n.addMachine(n.addHomeHost(strictNAT))}
	n.binaryPath = *binaryPath
	return n, releasedClients, []*machine{n.addMachine(n.addHost(ipv4Only)), n.addMachine(n.addHomeHost(strictNAT))}
}

// takeDownNewFile returns the CID of a file that the moderator has taken down.
func (m *machine) takeDownNewFile() string {
	cid, keyPath := m.putFile(1000).cid, filepath.Join(m.t.TempDir(), "moderator.key")
	m.runLumen("publisher", "issue", "moderator", "--moderator", "--output", keyPath, "--root-key", filepath.Join(m.network.directory, "root.key"))
	m.runLumen("takedown", cid, "--yes", "--publisher-key", keyPath, "--preview-timeout", "2s")
	return cid
}

func TestUpgradeUnderLoad(t *testing.T) {
	if *releasedBinaryPath == "" {
		t.Skip("-released-binary is not set")
	}
	n, releasedClients, newClients := startReleasedNetwork(t, *releasedBinaryPath)
	clients := slices.Concat(releasedClients, newClients)
	w := &workload{t: t, blockedCID: releasedClients[0].takeDownNewFile()}
	t.Cleanup(w.checkHistory)
	w.publishEdition(releasedClients[0], "first")
	stopClients := w.startClients(clients)
	defer stopClients()
	time.Sleep(steadyTime)

	w.setPhase(upgradingPhase)
	w.replaceBinary(n.nodes[:len(n.nodes)/2], *binaryPath)
	time.Sleep(steadyTime)
	w.replaceBinary(n.nodes[len(n.nodes)/2:], *binaryPath)
	for startTime := time.Now(); newClients[0].buildLumenCommand(t.Context(), "catalog", "--timeout", "5s").Run() != nil; time.Sleep(time.Second) {
		if time.Since(startTime) > importTimeout {
			t.Fatalf("listings still fail %v after the upgrade of the last node", importTimeout)
		}
	}
	w.setPhase(upgradedPhase)
	time.Sleep(steadyTime)
	stopClients()

	w.forEachFile(releasedClients[0], w.getFile)
	w.forEachFile(newClients[1], w.getFile)
	w.forEachFile(newClients[0], w.checkFile)
	w.listCatalog(newClients[1])
	for _, name := range w.listNames() {
		w.resolveName(newClients[1], name)
		w.publishEdition(newClients[0], name)
		w.resolveName(newClients[1], name)
	}
	w.blockedCID = newClients[0].takeDownNewFile()
	for _, client := range clients {
		w.getBlockedFile(client)
	}
}
