package integration

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen"
)

var (
	releasedBinaryPath = flag.String("released-binary", "", "absolute path of the first release's lumen binary, for TestUpgradeUnderLoad")
	secondReleasePath  = flag.String("second-release", "", "absolute path of the second release's lumen binary, for TestUpgradeFromSecondReleaseUnderLoad")
	upgradeNodeCount   = flag.Int("upgrade-nodes", 36, "number of nodes of each upgrade test, of which every third is behind strict NAT")
)

type upgradePhase int

const (
	releasedPhase upgradePhase = iota
	// In bootstrapUpgradePhase, fewer than 5 nodes have been upgraded.
	bootstrapUpgradePhase
	upgradingPhase
	// repairedPhase begins when `lumen network repair` has ended, or an upgrade that needs no repair.
	repairedPhase
	rollbackPhase
	secondUpgradePhase
	finalPhase
)

func (p upgradePhase) String() string {
	return fmt.Sprintf("%d (%s)", int(p), []string{"released", "bootstrap upgrade", "upgrade", "repaired", "rollback", "second upgrade", "final"}[p])
}

// listAllowedExitCodes states the exceptions that docs/not-found.md makes for an upgrade. Reads have none.
func listAllowedExitCodes(o operation) []int {
	hasReadQuorum := o.StartPhase == o.EndPhase && (o.StartPhase == repairedPhase || o.StartPhase == finalPhase)
	mayBeRefused := o.StartPhase < upgradingPhase
	if o.IsReleased {
		mayBeRefused = o.EndPhase > releasedPhase
	}
	switch {
	case o.Kind == absentOperation && hasReadQuorum && !o.IsReleased:
		return []int{exitNotFound}
	case o.Kind == absentOperation:
		return []int{exitNotFound, exitTimeout}
	case o.Kind == putOperation && mayBeRefused:
		return []int{exitSuccess, exitRefused}
	default:
		return []int{exitSuccess}
	}
}

// listSecondReleaseExitCodes makes no exception for an upgrade from a release with voters. The timeout
// of an absent key is only 5 s, so it may expire while nodes restart.
func listSecondReleaseExitCodes(o operation) []int {
	isSteady := o.StartPhase == o.EndPhase && slices.Contains([]upgradePhase{repairedPhase, finalPhase}, o.StartPhase)
	switch {
	case o.Kind != absentOperation:
		return []int{exitSuccess}
	case isSteady:
		return []int{exitNotFound}
	default:
		return []int{exitNotFound, exitTimeout}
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
		// The first release catches up only from a quorum of its own kind. Until then it serves, but denies no key.
		node.waitUntil(time.Minute, "the node is ready", func(status lumen.Status) bool {
			return status.IsReady() || binaryPath == *releasedBinaryPath && status.Address != ""
		})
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

func (m *machine) assertNameResolves(cid string) {
	m.t.Helper()
	if resolved := m.runLumen("resolve", "default/upgrade"); resolved != cid {
		m.t.Errorf("the name resolves to %s, expected %s", resolved, cid)
	}
	if catalog := m.runLumen("catalog"); !strings.Contains(catalog, cid) {
		m.t.Errorf("the catalog lacks %s", cid)
	}
}

// steadyTime is the duration of each phase without restarts.
const steadyTime = 10 * time.Second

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

// maxRolledBackVoterCount is the largest number of a shard's voters whose rollback to the first release
// and second upgrade need no `lumen network repair` (docs/not-found.md).
const maxRolledBackVoterCount = 4

// countReachableNodes counts the nodes that are not behind NAT. Only those can be voters.
func countReachableNodes(nodes []*machine) (count int) {
	for _, node := range nodes {
		if node.router == nil {
			count++
		}
	}
	return count
}

func TestUpgradeUnderLoad(t *testing.T) {
	if *releasedBinaryPath == "" {
		t.Skip("-released-binary is not set")
	}
	n, releasedClients, newClients := startReleasedNetwork(t, *releasedBinaryPath)
	coordinator := newClients[0]

	w := &workload{t: t, listAllowedExitCodes: listAllowedExitCodes}
	t.Cleanup(w.checkHistory)
	stopClients := w.startClients(slices.Concat(releasedClients, newClients))
	defer stopClients()
	time.Sleep(steadyTime)

	w.setPhase(bootstrapUpgradePhase)
	w.replaceBinary(n.nodes[:lumen.ReplicaCount], *binaryPath)
	w.setPhase(upgradingPhase)
	w.replaceBinary(n.nodes[lumen.ReplicaCount:], *binaryPath)
	t.Log(coordinator.runLumen("network", "repair"))

	w.setPhase(repairedPhase)
	files := w.listFiles()
	coordinator.runLumen("catalog", "add", files[0].cid, "--name", "upgrade")
	newClients[1].assertNameResolves(files[0].cid)
	time.Sleep(steadyTime)

	// These include two bootstrap peers, and nodes behind NAT.
	rolledBack := n.nodes[3:][:len(n.nodes)/3]
	w.setPhase(rollbackPhase)
	w.replaceBinary(rolledBack, *releasedBinaryPath)
	time.Sleep(steadyTime)
	w.forEachFile(coordinator, w.checkFile)
	w.setPhase(secondUpgradePhase)
	w.replaceBinary(rolledBack, *binaryPath)

	needsRepair := countReachableNodes(rolledBack) > maxRolledBackVoterCount
	if !needsRepair {
		w.setPhase(finalPhase)
	}
	// Names never depend on this repair.
	newClients[1].assertNameResolves(files[0].cid)
	coordinator.runLumen("catalog", "add", files[1].cid, "--name", "upgrade")
	newClients[1].assertNameResolves(files[1].cid)
	if needsRepair {
		t.Log(coordinator.runLumen("network", "repair"))
		w.setPhase(finalPhase)
		newClients[1].assertNameResolves(files[1].cid)
	}
	time.Sleep(steadyTime)
	stopClients()
	w.forEachFile(releasedClients[0], w.getFile)
	w.forEachFile(newClients[1], w.getFile)
	w.forEachFile(coordinator, w.checkFile)
}

// No step of this upgrade needs `lumen network repair`, and the rollback covers every node.
func TestUpgradeFromSecondReleaseUnderLoad(t *testing.T) {
	if *secondReleasePath == "" {
		t.Skip("-second-release is not set")
	}
	n, releasedClients, newClients := startReleasedNetwork(t, *secondReleasePath)
	w := &workload{t: t, listAllowedExitCodes: listSecondReleaseExitCodes}
	t.Cleanup(w.checkHistory)
	publishEdition := func(publisher *machine) (cid string) {
		cid = publisher.putFile(1000).cid
		publisher.runLumen("catalog", "add", cid, "--name", "upgrade")
		return cid
	}
	assertEdition := func(cid string) {
		releasedClients[1].assertNameResolves(cid)
		newClients[1].assertNameResolves(cid)
	}
	edition := publishEdition(releasedClients[0])
	stopClients := w.startClients(slices.Concat(releasedClients, newClients))
	defer stopClients()
	time.Sleep(steadyTime)

	w.setPhase(upgradingPhase)
	w.replaceBinary(n.nodes, *binaryPath)
	w.setPhase(repairedPhase)
	assertEdition(edition)
	edition = publishEdition(newClients[0])
	time.Sleep(steadyTime)

	w.setPhase(rollbackPhase)
	w.replaceBinary(n.nodes, *secondReleasePath)
	assertEdition(edition)
	edition = publishEdition(releasedClients[0])
	w.forEachFile(releasedClients[0], w.getFile)
	w.setPhase(secondUpgradePhase)
	w.replaceBinary(n.nodes, *binaryPath)

	w.setPhase(finalPhase)
	assertEdition(edition)
	time.Sleep(steadyTime)
	stopClients()
	w.forEachFile(newClients[1], w.getFile)
	w.forEachFile(newClients[0], w.checkFile)
}
