package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

func copyReleasedDirectory(t *testing.T) (string, *identity.Network) {
	t.Helper()
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS("testdata/released/node")))
	network, err := identity.LoadNetwork("testdata/released/network.toml")
	requireNoError(t, err)
	return directory, network
}

func startIsolatedNode(t *testing.T, directory string, network *identity.Network) (*node.Node, error) {
	host := netem.NewTestNetwork(t).MustAddHost(netem.HostConfig{Link: netem.NewLink(100e6, 100e6, time.Millisecond, 0)})
	return node.Start(node.Config{Network: network, Conn: host, DataDirectory: directory})
}

func TestDirectoryOfTheFirstReleaseOpensWhole(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		directory, network := copyReleasedDirectory(t)
		started, err := startIsolatedNode(t, directory, network)
		requireNoError(t, err)
		defer started.Close()
		time.Sleep(time.Second)
		if s := started.GetStatus(); s.ChunkCount != 2 || s.ProviderRecordCount != 10 || s.RevokedPublisherCount != 1 || s.PublicKey != network.Bootstrap[0].Key {
			t.Errorf("status %+v, expected the first bootstrap peer with 2 chunks, 10 records and 1 revocation", s)
		}
		var numbers []byte
		for number := range 5000 {
			numbers = fmt.Appendln(numbers, number+1)
		}
		for _, data := range [][]byte{numbers, []byte("A chunk of a publisher that was revoked later.\n")} {
			assertFetched(t, (&nodetest.Member{Node: started}).Fetch(chunk.Sum(data)), data)
		}
	})
}

func TestDirectoryOfAnotherNetworkIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		hasRunBefore    bool
		removedPatterns []string
		isRefused       bool
	}{
		"by its binding":        {true, []string{"chunks/*-*", "providers.db"}, true},
		"by its authorizations": {false, []string{"providers.db"}, true},
		"by its receipts":       {false, []string{"chunks/*-*"}, true},
		"without signatures":    {false, []string{"chunks/*-*", "providers.db", "revocations.bin"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				directory, network := copyReleasedDirectory(t)
				runNode := func(network *identity.Network) error {
					started, err := startIsolatedNode(t, directory, network)
					if err != nil {
						return err
					}
					return started.Close()
				}
				if test.hasRunBefore {
					requireNoError(t, runNode(network))
				}
				for _, pattern := range test.removedPatterns {
					paths, _ := filepath.Glob(filepath.Join(directory, pattern))
					for _, path := range paths {
						requireNoError(t, os.Remove(path))
					}
				}
				other, _ := identity.CreateNetwork(false)
				if err := runNode(other); !test.isRefused {
					requireNoError(t, err)
				} else if err == nil || !strings.Contains(err.Error(), "belongs to") {
					t.Fatalf("start in another network: %v, expected a refusal", err)
				} else {
					requireNoError(t, runNode(network))
				}
			})
		})
	}
}

func TestTwoCopiesOfANodeSignNothingUntilOneStops(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 6, nil)
		writer, original := cluster.AddClient(nodetest.Options{}), cluster.Nodes[5]
		duplicate := cluster.CreateMember(nodetest.Options{Config: node.Config{DataDirectory: t.TempDir()}})
		duplicate.Key = original.Key
		requireNoError(t, os.CopyFS(duplicate.Options.Config.DataDirectory, os.DirFS(original.Options.Config.DataDirectory)))
		cluster.Start(duplicate)
		expectSuspension := func(member *nodetest.Member, expected bool) {
			t.Helper()
			status := member.GetStatus()
			isReported := slices.ContainsFunc(status.Problems, func(p node.Problem) bool { return p.Code == "duplicate_identity" })
			if isReported != expected || status.AcceptsChunks == expected {
				t.Errorf("problems %v, accepts chunks %t; expected suspension %t", status.Problems, status.AcceptsChunks, expected)
			}
		}
		time.Sleep(time.Minute)
		expectSuspension(original, true)
		expectSuspension(duplicate, true)
		for range 4 {
			cluster.Save(writer, cluster.MakeData(1000))
		}
		if count := countStoredChunks(original, duplicate); count > 0 {
			t.Errorf("the copies stored %d chunks, expected none", count)
		}
		requireNoError(t, duplicate.Close())
		time.Sleep(2 * time.Minute)
		expectSuspension(original, false)
	})
}
