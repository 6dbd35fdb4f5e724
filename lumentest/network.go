// Package lumentest starts a real Lumen network inside a test: storage nodes with their own data
// directories and loopback UDP sockets. Nothing leaves the machine.
package lumentest

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
)

const (
	// DefaultNodeCount leaves enough nodes to accept an upload when a few are stopped.
	DefaultNodeCount = 8

	startTimeout = time.Minute
	pollInterval = 10 * time.Millisecond
)

// Options configures a test network. The zero value is ready to use.
type Options struct {
	// NodeCount is the number of storage nodes. An upload needs lumen.ReplicaCount.
	NodeCount int
	// Configure, if set, adjusts each node's configuration, such as its quota or protocol version.
	Configure func(index int, config *lumen.NodeConfig)
}

// Network is a running test network.
type Network struct {
	// Network lists every node as a bootstrap peer.
	Network   *lumen.Network
	RootKey   lumen.RootKey
	Publisher *lumen.Publisher
	// Client is connected to the network, and is closed with it.
	Client *lumen.Client
	// Nodes can be closed one by one, to test failures.
	Nodes []*lumen.Node

	directory string
}

// Start returns a network that is ready for uploads, and that is closed when the test ends.
func Start(t testing.TB, options Options) *Network {
	t.Helper()
	network, err := New(t.Context(), options)
	if err != nil {
		t.Fatalf("start test network: %v", err)
	}
	t.Cleanup(func() {
		if err := network.Close(); err != nil {
			t.Errorf("close test network: %v", err)
		}
	})
	return network
}

// New is like Start, for examples and TestMain. The caller closes the network.
func New(ctx context.Context, options Options) (*Network, error) {
	directory, err := os.MkdirTemp("", "lumentest")
	if err != nil {
		return nil, err
	}
	n := &Network{directory: directory}
	if err := n.start(ctx, options); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

func (n *Network) start(ctx context.Context, options Options) (err error) {
	if options.NodeCount == 0 {
		options.NodeCount = DefaultNodeCount
	}
	n.Network, n.RootKey = lumen.CreateNetwork(false)
	if n.Publisher, err = lumen.IssuePublisher(n.Network, n.RootKey, "test"); err != nil {
		return err
	}
	for index := range options.NodeCount {
		config := lumen.NodeConfig{
			DataDirectory: n.GetDataDirectory(index), Listen: netip.MustParseAddrPort("127.0.0.1:0"), Founder: true,
		}
		if options.Configure != nil {
			options.Configure(index, &config)
		}
		// Each node joins through the ones before it, whose ports are known by now.
		known := *n.Network
		node, err := lumen.StartNode(&known, config)
		if err != nil {
			return err
		}
		n.Nodes = append(n.Nodes, node)
		status := node.GetStatus()
		peer, err := lumen.ParseBootstrapPeer(status.PublicKey + "@" + status.ListenAddress)
		if err != nil {
			return err
		}
		n.Network.Bootstrap = append(n.Network.Bootstrap, peer)
	}

	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for index, node := range n.Nodes {
		for !node.GetStatus().IsReadyAmong(len(n.Nodes)) {
			select {
			case <-ctx.Done():
				return fmt.Errorf("node %d is not ready: %w", index, context.Cause(ctx))
			case <-time.After(pollInterval):
			}
		}
	}
	n.Client, err = lumen.NewClient(n.Network, lumen.ClientOptions{})
	return err
}

// GetDataDirectory returns the data directory of Nodes[index].
func (n *Network) GetDataDirectory(index int) string {
	return filepath.Join(n.directory, strconv.Itoa(index))
}

// Close stops the client and the nodes, and deletes their data.
func (n *Network) Close() error {
	var errs []error
	if n.Client != nil {
		errs = append(errs, n.Client.Close())
	}
	for _, node := range n.Nodes {
		errs = append(errs, node.Close())
	}
	return errors.Join(append(errs, os.RemoveAll(n.directory))...)
}
