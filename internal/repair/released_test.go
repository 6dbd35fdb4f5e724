package repair_test

import (
	"crypto/rand"
	"flag"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/udp"
)

var releasedBinary = flag.String("released", "", "the lumen command of the previous release")

func waitUntil(t *testing.T, description string, isTrue func() bool) {
	t.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !isTrue(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// startLoopbackFounders starts the 5 bootstrap peers of network in this process.
func startLoopbackFounders(t *testing.T, network *identity.Network, settings repair.Config) (founders []*node.Node) {
	var configs []node.Config
	for range 5 {
		conn, err := udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
		requireSuccess(t, err)
		key := identity.GenerateKeyPair()
		network.Bootstrap = append(network.Bootstrap, identity.BootstrapPeer{Key: key.Public(), Address: conn.LocalAddress().String()})
		configs = append(configs, node.Config{Network: network, Conn: conn, Key: &key, DataDirectory: t.TempDir(), Founder: true, Repair: settings})
	}
	for _, config := range configs {
		founder, err := node.Start(config)
		requireSuccess(t, err)
		t.Cleanup(func() { requireSuccess(t, founder.Close()) })
		founders = append(founders, founder)
	}
	return founders
}

func startReleasedNode(t *testing.T, network *identity.Network) *os.Process {
	home := t.TempDir()
	networkPath := filepath.Join(home, "network.toml")
	requireSuccess(t, os.WriteFile(networkPath, network.Format(), 0o600))
	command := exec.CommandContext(t.Context(), *releasedBinary, "node", "--network", networkPath, "--listen", "127.0.0.1:0", "--no-port-mapping")
	command.Env = []string{"HOME=" + home}
	requireSuccess(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return command.Process
}

func TestChunkWhoseHoldersAllRunTheReleasedBuildIsRepaired(t *testing.T) {
	if *releasedBinary == "" {
		t.Skip("run with -released PATH")
	}
	network, root := identity.CreateNetwork(false)
	publisher, err := identity.IssuePublisher(network, root, "test")
	requireSuccess(t, err)
	founders := startLoopbackFounders(t, network, repair.Config{AbsenceTimeout: 10 * time.Second, UrgentDelay: 4 * time.Second})
	var holders []*os.Process
	for range 5 {
		holders = append(holders, startReleasedNode(t, network))
	}
	waitUntil(t, "all nodes have joined", func() bool {
		return !slices.ContainsFunc(founders, func(founder *node.Node) bool {
			status := founder.GetStatus()
			return !status.CaughtUp || status.PeerCount < 9
		})
	})
	countNewReplicas := func() (count int) {
		for _, founder := range founders {
			count += founder.GetStatus().ChunkCount
		}
		return count
	}
	for _, founder := range founders {
		requireSuccess(t, founder.Drain(t.Context(), 1))
	}
	data := make([]byte, 300_000)
	_, _ = rand.Read(data)
	_, err = founders[0].SaveChunk(t.Context(), data, publisher)
	requireSuccess(t, err)
	for _, founder := range founders {
		requireSuccess(t, founder.CancelDrain(t.Context()))
	}
	saved, err := founders[0].SaveChunk(t.Context(), data, publisher)
	if err != nil || countNewReplicas() != 0 {
		t.Fatalf("saving the chunk again gave error %v and %d further replicas", err, countNewReplicas())
	}

	requireSuccess(t, holders[0].Kill())
	requireSuccess(t, holders[1].Kill())
	waitUntil(t, "the chunk is healthy again", func() bool {
		if countNewReplicas() < 2 {
			return false
		}
		health, _ := founders[0].CheckChunk(t.Context(), saved.Key)
		return health.IsHealthy() && health.Size == len(data)
	})
}
