package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

// createBootstrapPeers returns founders that have run `lumen id`, and have not started.
func createBootstrapPeers(t *testing.T, cluster *nodetest.Cluster, count int) (founders []*nodetest.Member) {
	t.Helper()
	for range count {
		member := cluster.CreateMember(nodetest.Options{Config: node.Config{DataDirectory: t.TempDir(), Founder: true}})
		key, err := node.CreateKey(member.Options.Config.DataDirectory)
		if err != nil {
			t.Fatal(err)
		}
		member.Key = key
		cluster.Network.Bootstrap = append(cluster.Network.Bootstrap, identity.BootstrapPeer{Key: key.Public(), Address: member.GetAddress().String()})
		founders = append(founders, member)
	}
	return founders
}

func startWithOtherNodes(cluster *nodetest.Cluster, founders []*nodetest.Member) {
	for _, member := range founders {
		cluster.Start(member)
	}
	for range 5 {
		cluster.AddNode(nodetest.Options{})
	}
	time.Sleep(30 * time.Second)
}

func TestBootstrapPeersInTheirFirstRunFoundWithAnyNodes(t *testing.T) {
	for name, founderCount := range map[string]int{"1 founder": 1, "2 founders": 2, "4 founders": 4} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster := nodetest.NewCluster(t, 0, nil)
				startWithOtherNodes(cluster, createBootstrapPeers(t, cluster, founderCount))
				assertFullyAvailable(t, cluster)
			})
		})
	}
}

// Such a peer may have had a list, so the others may be a part of a network in use that is cut off.
func TestBootstrapPeerWithUsedKeyNeedsFiveFounders(t *testing.T) {
	for name, replaceDirectory := range map[string]func(used, empty string) error{
		"empty directory": func(_, _ string) error { return nil },
		"restored key": func(used, empty string) error {
			return os.Rename(filepath.Join(used, node.KeyFileName), filepath.Join(empty, node.KeyFileName))
		},
		"key restored over a new key": func(_, empty string) error {
			_, err := node.CreateKey(empty)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster := nodetest.NewCluster(t, 0, nil)
				founders := createBootstrapPeers(t, cluster, 4)
				cluster.Start(founders[0])
				config, emptyDirectory := &founders[0].Options.Config, t.TempDir()
				if err := replaceDirectory(config.DataDirectory, emptyDirectory); err != nil {
					t.Fatal(err)
				}
				config.DataDirectory = emptyDirectory
				startWithOtherNodes(cluster, founders)
				assertAbsentKeyError(t, cluster, download.ErrTimeout)
			})
		})
	}
}
