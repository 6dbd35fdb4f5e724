package records_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/routing"
)

var (
	currentBinary = flag.String("lumen", "", "absolute `path` of lumen; enables the tests on real processes, which need root, ip and nft")

	isInNamespace = flag.Bool("in-namespace", false, "set by a test that has started itself in a network namespace")
)

// Nodes listen on consecutive ports of publicHost or, behind a NAT with a new port for each destination,
// of privateHost.
const (
	firstPort   = 20000
	publicHost  = "10.0.0.1"
	privateHost = "192.168.0.2"
	natRules    = `table ip test {
		chain input { type filter hook input priority 0; ip daddr { 192.168.0.2, 10.0.0.2 } ct state new drop; }
		chain postrouting { type nat hook postrouting priority 100; ip saddr 192.168.0.2 snat to 10.0.0.2 fully-random; }
	}`
)

// processNetwork runs lumen processes on the loopback interface of a network namespace.
type processNetwork struct {
	t         *testing.T
	directory string
	nodes     []*nodeProcess
}

type nodeProcess struct {
	binary, directory string
	host              string
	port              int
	arguments         []string
	key               identity.PublicKey
	command           *exec.Cmd // Nil while the node is stopped.
}

type processStatus struct {
	Joined      bool `json:"joined"`
	CaughtUp    bool `json:"caught_up"`
	RecordCount int  `json:"provider_record_count"`
}

func runProcessNetwork(t *testing.T, test func(*processNetwork)) {
	if *currentBinary == "" {
		t.Skip("needs -lumen")
	}
	if !*isInNamespace {
		t.Parallel()
		child := exec.CommandContext(t.Context(), os.Args[0],
			"-test.v", "-test.run=^"+t.Name()+"$", "-in-namespace", "-lumen="+*currentBinary)
		// The end of a PID namespace's first process ends every node.
		child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWPID}
		output, err := child.CombinedOutput()
		t.Logf("%s", output)
		requireSuccess(t, err)
		return
	}
	if os.Getpid() != 1 {
		t.Fatal("-in-namespace is set outside a namespace of the test's own")
	}
	// The path of a control socket has at most 107 bytes, which t.TempDir can exceed.
	directory, err := os.MkdirTemp("", "lumen")
	requireSuccess(t, err)
	n := &processNetwork{t: t, directory: directory}
	defer os.RemoveAll(directory)
	defer func() { n.stopNodes(n.nodes...) }()
	n.mustRun("ip", "link", "set", "lo", "up")
	for _, address := range []string{publicHost, "10.0.0.2", privateHost} {
		n.mustRun("ip", "address", "add", address, "dev", "lo")
	}
	n.mustRun("nft", natRules)
	n.mustRun(*currentBinary, "network", "create", "--dir", directory)
	test(n)
}

func (n *processNetwork) buildCommand(binary string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(n.t.Context(), binary, arguments...)
	command.Env = []string{
		"HOME=" + n.directory, "GOMAXPROCS=1", "LUMEN_PORT_MAPPING=false",
		"LUMEN_NETWORK=" + filepath.Join(n.directory, "network.toml"), "LUMEN_PUBLISHER_KEY=" + filepath.Join(n.directory, "publisher.key"),
	}
	return command
}

func (n *processNetwork) runCommand(binary string, arguments ...string) ([]byte, error) {
	command, stderr := n.buildCommand(binary, arguments...), new(bytes.Buffer)
	command.Stderr = stderr
	output, err := command.Output()
	if err != nil {
		return output, fmt.Errorf("%s %v: %w: %s", binary, arguments, err, stderr)
	}
	return output, nil
}

func (n *processNetwork) mustRun(binary string, arguments ...string) []byte {
	n.t.Helper()
	output, err := n.runCommand(binary, arguments...)
	requireSuccess(n.t, err)
	return output
}

// createNodes returns count nodes that have not been started, closest to key first.
func (n *processNetwork) createNodes(key chunk.Key, count int, binary, host string, arguments ...string) (created []*nodeProcess) {
	for range count {
		port := firstPort + len(n.nodes)
		p := &nodeProcess{binary: binary, directory: filepath.Join(n.directory, fmt.Sprint(port)), host: host, port: port, arguments: slices.Clone(arguments)}
		n.mustRun(binary, "id", "--data-dir", p.directory)
		keyPair, err := identity.LoadKeyPair(filepath.Join(p.directory, node.KeyFileName))
		requireSuccess(n.t, err)
		p.key = keyPair.Public()
		n.nodes = append(n.nodes, p)
		created = append(created, p)
	}
	slices.SortFunc(created, func(a, b *nodeProcess) int {
		return routing.CompareDistance(identity.NodeID(key), a.key.ID(), b.key.ID())
	})
	return created
}

func (p *nodeProcess) getAddress() string { return fmt.Sprintf("%s:%d", p.host, p.port) }

func (n *processNetwork) addBootstrapPeers(peers []*nodeProcess) {
	for _, p := range peers {
		n.mustRun(*currentBinary, "network", "add-peer", fmt.Sprintf("%s@%s", p.key, p.getAddress()))
	}
}

func (n *processNetwork) startNodes(nodes ...*nodeProcess) {
	for _, p := range nodes {
		p.command = n.buildCommand(p.binary, append([]string{"node", "--data-dir", p.directory, "--listen", p.getAddress()}, p.arguments...)...)
		requireSuccess(n.t, p.command.Start())
	}
	n.waitForStatus(nodes, time.Minute, "joined", func(status processStatus) bool { return status.Joined })
}

// foundNetwork starts all nodes.
func (n *processNetwork) foundNetwork(bootstrapPeers []*nodeProcess) {
	n.addBootstrapPeers(bootstrapPeers)
	n.startNodes(n.nodes...)
	n.waitForStatus(n.nodes, 2*time.Minute, "caught up", func(status processStatus) bool { return status.CaughtUp })
	time.Sleep(10 * time.Second) // NAT nodes attach to all their relays.
}

func (n *processNetwork) stopNodes(nodes ...*nodeProcess) {
	for _, p := range nodes {
		if p.command != nil {
			_ = p.command.Process.Kill() // It may have exited.
			_ = p.command.Wait()
			p.command = nil
		}
	}
}

func (n *processNetwork) getStatus(p *nodeProcess) (status processStatus) {
	output, _ := n.runCommand(p.binary, "status", "--json", "--data-dir", p.directory)
	_ = json.Unmarshal(output, &status)
	return status
}

func (n *processNetwork) selectNodes(nodes []*nodeProcess, isSelected func(processStatus) bool) []*nodeProcess {
	return slices.DeleteFunc(slices.Clone(nodes), func(p *nodeProcess) bool { return !isSelected(n.getStatus(p)) })
}

func (n *processNetwork) waitForStatus(nodes []*nodeProcess, timeout time.Duration, description string, isExpected func(processStatus) bool) {
	n.t.Helper()
	deadline := time.Now().Add(timeout)
	for _, p := range nodes {
		for status := n.getStatus(p); !isExpected(status); status = n.getStatus(p) {
			if time.Now().After(deadline) {
				n.t.Fatalf("after %v, node %d has the status %+v, expected: %s", timeout, p.port, status, description)
			}
			time.Sleep(200 * time.Millisecond)
		}
	}
}

// putFile returns the CID of data, which is one chunk.
func (n *processNetwork) putFile(binary string, data []byte, flags ...string) string {
	n.t.Helper()
	path := filepath.Join(n.directory, "upload")
	requireSuccess(n.t, os.WriteFile(path, data, 0o644))
	return strings.TrimSpace(string(n.mustRun(binary, append([]string{"put", path}, flags...)...)))
}

// assertFetchable runs a new reader.
func (n *processNetwork) assertFetchable(binary, cid string, expected []byte, timeout time.Duration) {
	n.t.Helper()
	startTime := time.Now()
	if data := n.mustRun(binary, "cat", cid, "--timeout", timeout.String()); !bytes.Equal(data, expected) {
		n.t.Fatalf("fetched %q, expected %q", data, expected)
	}
	n.t.Logf("%s fetched %q in %v", binary, expected, time.Since(startTime).Round(time.Millisecond))
}

func hasRecords(status processStatus) bool { return status.RecordCount > 0 }
