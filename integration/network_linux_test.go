package integration

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
)

const (
	nodePort       = "4747"
	commandTimeout = 200 * time.Second
)

var (
	usesNamespaces    = flag.Bool("namespaces", false, "run the tests, which need root")
	binaryPath        = flag.String("binary", "", "absolute path of the lumen binary to test (default: build this tree)")
	founderBinaryPath = flag.String("founder-binary", "", "absolute path of another binary for the founders, such as an earlier release")
)

func TestMain(m *testing.M) {
	flag.Parse()
	if *usesNamespaces && *binaryPath == "" {
		directory, err := os.MkdirTemp("", "lumen-integration")
		if err != nil {
			log.Fatal(err)
		}
		defer os.RemoveAll(directory)
		*binaryPath = filepath.Join(directory, "lumen")
		if output, err := exec.Command("go", "build", "-o", *binaryPath, "../cmd/lumen").CombinedOutput(); err != nil {
			log.Panicf("build lumen: %v\n%s", err, output)
		}
	}
	m.Run()
}

// network is a Lumen network on an internet of its own.
type network struct {
	*internet
	t         *testing.T
	directory string
	nodes     []*machine
	// binaryPath is that of the machines that are added next.
	binaryPath string
}

// machine is a host with a home directory, on which lumen runs with its default paths.
type machine struct {
	*host
	network    *network
	home       string
	binaryPath string
	// environment has further variables for its commands.
	environment []string
	stopNode    func(os.Signal) (exitCode int)
}

func createNetwork(t *testing.T) *network { return createNetworkWith(t, *binaryPath, "--open") }

func createNetworkWith(t *testing.T, binaryPath string, flags ...string) *network {
	if !*usesNamespaces {
		t.Skip("run as root with -namespaces")
	}
	t.Parallel()
	n := &network{internet: createInternet(t), t: t, directory: filepath.Join(t.TempDir(), "archive"), binaryPath: binaryPath}
	n.addMachine(n.core).runLumen(append([]string{"network", "create", "--dir", n.directory}, flags...)...)
	return n
}

func (n *network) addMachine(h *host) *machine {
	return &machine{host: h, network: n, home: n.t.TempDir(), binaryPath: n.binaryPath}
}

func (m *machine) buildLumenCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := m.buildCommand(ctx, append([]string{m.binaryPath}, arguments...)...)
	command.Env = []string{
		"HOME=" + m.home, "LUMEN_NETWORK=" + filepath.Join(m.network.directory, "network.toml"),
		"LUMEN_PUBLISHER_KEY=" + filepath.Join(m.network.directory, "publisher.key"),
	}
	command.Env = append(command.Env, m.environment...)
	return command
}

// runLumen returns the standard output of a command that has to succeed.
func (m *machine) runLumen(arguments ...string) string {
	m.t.Helper()
	ctx, cancel := context.WithTimeout(m.t.Context(), commandTimeout)
	defer cancel()
	var diagnostics bytes.Buffer
	command, startTime := m.buildLumenCommand(ctx, arguments...), time.Now()
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		m.t.Fatalf("lumen %s: %v after %v\n%s", strings.Join(arguments, " "), err, time.Since(startTime), &diagnostics)
	}
	return strings.TrimSpace(string(output))
}

// listAt adds the machine's node to the network file, at ip.
func (m *machine) listAt(ip string) {
	m.runLumen("network", "add-peer", m.runLumen("id", "--advertise", net.JoinHostPort(ip, nodePort)))
}

func (m *machine) startNode(arguments ...string) {
	var diagnostics bytes.Buffer
	m.t.Cleanup(func() {
		if m.t.Failed() {
			m.t.Logf("log of the node at %s %s:\n%s", m.ipv4, m.ipv6, &diagnostics)
		}
	})
	process := m.buildLumenCommand(context.Background(), append([]string{"node", "--no-port-mapping", "--cache-size=0"}, arguments...)...)
	process.Stderr = &diagnostics
	m.stopNode = startProcess(m.t, process)
	if !slices.Contains(m.network.nodes, m) {
		m.network.nodes = append(m.network.nodes, m)
	}
}

// getStatus returns the zero value while the node is starting.
func (m *machine) getStatus() (status lumen.Status) {
	output, _ := m.buildLumenCommand(m.t.Context(), "status", "--json").Output()
	_ = json.Unmarshal(output, &status)
	return status
}

func (m *machine) waitUntil(timeout time.Duration, description string, condition func(lumen.Status) bool) {
	m.t.Helper()
	startTime := time.Now()
	for status := m.getStatus(); !condition(status); status = m.getStatus() {
		if time.Since(startTime) > timeout {
			m.t.Fatalf("expected within %v: %s; status %+v", timeout, description, status)
		}
		time.Sleep(500 * time.Millisecond)
	}
}

// startFounders follows docs/publishing.md. prepare returns the address at which to list a node.
func (n *network) startFounders(count int, families stack, prepare func(index int, h *host) string) {
	var founders []*machine
	for index := range count {
		founder := n.addMachine(n.addHost(families))
		founder.binaryPath = cmp.Or(*founderBinaryPath, n.binaryPath)
		founder.listAt(prepare(index, founder.host))
		founders = append(founders, founder)
	}
	for _, founder := range founders {
		founder.startNode("--founder")
	}
	for _, founder := range founders {
		founder.waitUntil(time.Minute, "the founder is ready", func(status lumen.Status) bool { return status.IsReadyAmong(count) })
	}
}

func getIPv4(_ int, h *host) string { return h.ipv4 }

func (n *network) joinNode(h *host) *machine {
	m := n.addMachine(h)
	m.startNode()
	m.waitUntil(time.Minute, "the node is ready", lumen.Status.IsReady)
	return m
}

type savedFile struct {
	cid  string
	data []byte
}

func (m *machine) putFile(size int) savedFile {
	m.t.Helper()
	data, path := make([]byte, size), filepath.Join(m.t.TempDir(), "input")
	_, _ = rand.Read(data)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		m.t.Fatal(err)
	}
	return savedFile{m.runLumen("put", path), data}
}

func (m *machine) assertReadable(file savedFile) {
	m.t.Helper()
	path, startTime := filepath.Join(m.t.TempDir(), "output"), time.Now()
	m.runLumen("get", file.cid, "--output", path)
	if data, err := os.ReadFile(path); err != nil || !bytes.Equal(data, file.data) {
		m.t.Fatalf("get wrote %d bytes (error %v), expected the %d that were saved", len(data), err, len(file.data))
	}
	m.t.Logf("get of %d bytes took %v", len(file.data), time.Since(startTime))
}

// saveOnlyOn returns a file of one chunk that survivor holds, and kills its other holders.
func (n *network) saveOnlyOn(survivor *machine) savedFile {
	// The size tells the file's chunk from that of its catalog entry.
	const maxAttemptCount, size = 30, 200_000
	writer := n.addMachine(n.addHost(dualStack))
	for range maxAttemptCount {
		usedBytes := make(map[*machine]int64)
		for _, node := range n.nodes {
			usedBytes[node] = node.getStatus().UsedBytes
		}
		file := writer.putFile(size)
		holders := slices.DeleteFunc(slices.Clone(n.nodes), func(node *machine) bool { return node.getStatus().UsedBytes < usedBytes[node]+size })
		if index := slices.Index(holders, survivor); index >= 0 && len(holders) == lumen.ReplicaCount {
			for _, holder := range slices.Delete(holders, index, index+1) {
				holder.stopNode(os.Kill)
			}
			return file
		}
	}
	n.t.Fatalf("the node holds none of %d files", maxAttemptCount)
	return savedFile{}
}

// listDeadPeers adds count peers that never answer to the network file.
func (m *machine) listDeadPeers(count int) {
	for index := range count {
		m.network.addMachine(m.host).listAt(fmt.Sprint(blackholePrefix, index+1))
	}
}
