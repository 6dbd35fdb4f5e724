package node_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/voter"
)

// createFirstPeers returns bootstrap peers that have run `lumen id`, and have not started.
func createFirstPeers(t *testing.T, cluster *nodetest.Cluster) (peers []*nodetest.Member) {
	t.Helper()
	cluster.Network.Bootstrap = nil
	for range voter.QuorumSize {
		member := cluster.CreateMember(nodetest.Options{Config: node.Config{DataDirectory: t.TempDir(), Founder: true}})
		key, err := node.CreateKey(member.Options.Config.DataDirectory)
		requireNoError(t, err)
		member.Key = key
		cluster.Network.Bootstrap = append(cluster.Network.Bootstrap, identity.BootstrapPeer{Key: key.Public(), Address: member.GetAddress().String()})
		peers = append(peers, member)
	}
	return peers
}

// prepareNetwork follows docs/publishing.md up to the first start. The network comes from its file.
func prepareNetwork(t *testing.T) (*nodetest.Cluster, []*nodetest.Member) {
	t.Helper()
	cluster := nodetest.NewCluster(t, 0, nil)
	peers := createFirstPeers(t, cluster)
	foundingKey, err := identity.IssueFoundingKey(cluster.Network, cluster.Root)
	requireNoError(t, err)
	requireNoError(t, cluster.Network.NameFounder(foundingKey, peers[0].Key.Public()))
	cluster.Network, err = identity.ParseNetwork(cluster.Network.Format())
	requireNoError(t, err)
	return cluster, peers
}

func startMembers(cluster *nodetest.Cluster, members []*nodetest.Member) {
	for _, member := range members {
		cluster.Start(member)
	}
	time.Sleep(30 * time.Second)
}

func TestNamedFounderFoundsAfterARestart(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster, peers := prepareNetwork(t)
		startMembers(cluster, peers[:1])
		for _, member := range peers[1:] {
			member.Options.Config.Founder = false
		}
		startMembers(cluster, peers)
		assertFullyAvailable(t, cluster)
	})
}

// Each case leaves 5 bootstrap peers with --founder and no list, which know of no other node.
func TestNoSecondFounding(t *testing.T) {
	// keepKeyFile deletes all other files of member, and restores the token.
	keepKeyFile := func(t *testing.T, member *nodetest.Member, token []byte) {
		directory := member.Options.Config.DataDirectory
		entries, err := os.ReadDir(directory)
		requireNoError(t, err)
		for _, entry := range entries {
			if entry.Name() != node.KeyFileName {
				requireNoError(t, os.RemoveAll(filepath.Join(directory, entry.Name())))
			}
		}
		requireNoError(t, os.WriteFile(filepath.Join(directory, "founding-token"), token, 0o600))
	}
	for _, name := range []string{"copy from before the first start", "restoration that keeps the key file", "new machines"} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster, peers := prepareNetwork(t)
				var backups []string
				for _, member := range peers {
					backups = append(backups, t.TempDir())
					requireNoError(t, os.CopyFS(backups[len(backups)-1], os.DirFS(member.Options.Config.DataDirectory)))
				}
				startMembers(cluster, peers)
				assertFullyAvailable(t, cluster)
				stopMembers(t, peers...)

				for index, member := range peers {
					if name == "restoration that keeps the key file" {
						token, err := os.ReadFile(filepath.Join(backups[index], "founding-token"))
						requireNoError(t, err)
						keepKeyFile(t, member, token)
					} else {
						member.Options.Config.DataDirectory = backups[index]
					}
				}
				if name == "new machines" {
					peers = createFirstPeers(t, cluster)
				}
				startMembers(cluster, peers)
				assertAbsentKeyError(t, cluster, download.ErrTimeout)
				assertVoterProblem(t, peers[0], "voters_no_list", true)
			})
		})
	}
}

func TestRepairFoundsTheNetworkAfterARebootOfTheFounder(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster, peers := prepareNetwork(t)
		tokenPath := filepath.Join(peers[0].Options.Config.DataDirectory, "founding-token")
		token, err := os.ReadFile(tokenPath)
		requireNoError(t, err)
		_, fileVersion, _ := bytes.Cut(token, []byte("\n"))
		requireNoError(t, os.WriteFile(tokenPath, append([]byte("another boot ID\n"), fileVersion...), 0o600))
		startMembers(cluster, peers)
		assertVoterProblem(t, peers[0], "voters_no_list", true)
		repairNetwork(t, cluster, true)
		assertFullyAvailable(t, cluster)
	})
}
