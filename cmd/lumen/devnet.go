package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/disk"
)

const (
	nodeListFileName = "nodes.json"
	// devnetBootstrapCount leaves bootstrap peers after any 4 signers, twice over, are killed.
	devnetBootstrapCount = 10
	maxDevnetNodeCount   = 2000
	// Ports below the ephemeral range of every supported system are not handed to other sockets
	// between their reservation and the node's start.
	minDevnetPort, maxDevnetPort = 15000, 32000
	devnetPollInterval           = 20 * time.Millisecond
)

type devnetCommand struct {
	NodeCount        int           `name:"nodes" default:"10" help:"Number of node processes."`
	Directory        string        `name:"dir" required:"" type:"path" placeholder:"DIR" help:"Directory for the network's files, data and logs. An earlier devnet in it is restarted."`
	ProtocolVersions []int         `default:"3" placeholder:"VERSION" help:"Protocol versions that the nodes take in turn, such as 1,2,3,3,3."`
	StartTimeout     time.Duration `default:"2m" help:"Fail if the nodes are not ready by then."`
	NodeArguments    []string      `arg:"" optional:"" name:"node-flags" help:"Flags for every node, after --."`
}

func (cmd *devnetCommand) Run(ctx context.Context, c *console) error {
	if cmd.NodeCount < 1 || cmd.NodeCount > maxDevnetNodeCount || len(cmd.ProtocolVersions) == 0 {
		return newUsageError("--nodes is %d with %d protocol versions, expected 1 to %d nodes and at least one version",
			cmd.NodeCount, len(cmd.ProtocolVersions), maxDevnetNodeCount)
	}
	if err := os.MkdirAll(filepath.Join(cmd.Directory, "logs"), 0o755); err != nil {
		return err
	}
	lock, err := disk.OS.Lock(filepath.Join(cmd.Directory, "devnet.lock"))
	if err != nil {
		return fmt.Errorf("devnet directory %s: %w", cmd.Directory, err)
	}
	defer lock.Close()
	// The list's presence means that the devnet is ready.
	listPath := filepath.Join(cmd.Directory, nodeListFileName)
	if err := disk.RemoveIfExists(disk.OS, listPath); err != nil {
		return err
	}

	ports := make([]net.Listener, cmd.NodeCount)
	for index := range ports {
		if ports[index], err = reservePort(); err != nil {
			return fmt.Errorf("reserve a loopback port for node %d: %w", index, err)
		}
		defer ports[index].Close()
	}
	nodes, err := cmd.startNodes(ports)
	defer stopNodes(nodes)
	if err != nil {
		return err
	}
	if err := cmd.waitUntilReady(ctx, nodes); err != nil {
		return err
	}
	if err := disk.RemoveIfExists(disk.OS, cmd.getFoundingKeyPath()); err != nil {
		return err
	}
	list, err := json.MarshalIndent(nodes, "", "  ")
	if err != nil {
		return err
	}
	if err := disk.ReplaceFile(disk.OS, listPath, disk.WriteOptions{Mode: 0o644}, list, []byte("\n")); err != nil {
		return err
	}
	networkPath, publisherPath := filepath.Join(cmd.Directory, networkFileName), filepath.Join(cmd.Directory, publisherFileName)
	err = c.printResult(map[string]any{"network": networkPath, "publisher_key": publisherPath, "nodes": nodes},
		"%d nodes are ready. Press Ctrl-C to stop them. In another terminal:\n  export LUMEN_NETWORK=%q LUMEN_PUBLISHER_KEY=%q\n  lumen put PATH\n",
		len(nodes), networkPath, publisherPath)
	if err != nil {
		return err
	}
	reportExits(ctx, c, nodes)
	return nil
}

// getFoundingKeyPath returns the path of a file that exists until the devnet is first ready.
func (cmd *devnetCommand) getFoundingKeyPath() string {
	return filepath.Join(cmd.Directory, foundingKeyFileName)
}

// loadOrCreateNetwork refuses a network with real peers, whose bootstrap list would be replaced.
func (cmd *devnetCommand) loadOrCreateNetwork(path string) (*lumen.Network, error) {
	network, err := lumen.LoadNetwork(path)
	if errors.Is(err, fs.ErrNotExist) {
		return createNetwork(cmd.Directory, false)
	}
	if err != nil {
		return nil, err
	}
	for _, peer := range network.Bootstrap {
		if address, err := netip.ParseAddrPort(peer.Address); err != nil || !address.Addr().IsLoopback() {
			return nil, fmt.Errorf("%s is not a devnet: it lists the peer %s", path, peer.Address)
		}
	}
	return network, nil
}

// startNodes also returns the nodes that it started before an error.
func (cmd *devnetCommand) startNodes(ports []net.Listener) ([]*devnetNode, error) {
	networkPath := filepath.Join(cmd.Directory, networkFileName)
	network, err := cmd.loadOrCreateNetwork(networkPath)
	if err != nil {
		return nil, err
	}

	nodes := make([]*devnetNode, cmd.NodeCount)
	network.Bootstrap = nil
	for index := range nodes {
		name := fmt.Sprintf("%03d", index)
		node := &devnetNode{DataDirectory: filepath.Join(cmd.Directory, "nodes", name), logPath: filepath.Join(cmd.Directory, "logs", name+".log")}
		key, err := loadOrCreateNodeKey(node.DataDirectory)
		if err != nil {
			return nil, err
		}
		node.ID, node.Address, nodes[index] = key.ID().String(), ports[index].Addr().String(), node
		if index < devnetBootstrapCount {
			network.Bootstrap = append(network.Bootstrap, lumen.BootstrapPeer{Key: key, Address: node.Address})
		}
	}
	if err := network.Save(networkPath); err != nil {
		return nil, err
	}

	for index, node := range nodes {
		arguments := append([]string{
			"node", "--network", networkPath, "--data-dir", node.DataDirectory, "--listen", node.Address,
			"--config", os.DevNull, "--no-port-mapping", "--founder",
			"--state-dir", filepath.Join(cmd.Directory, "state"), "--recreate",
			"--protocol-version", fmt.Sprint(cmd.ProtocolVersions[index%len(cmd.ProtocolVersions)]),
		}, cmd.NodeArguments...)
		if _, err := os.Stat(cmd.getFoundingKeyPath()); err == nil && index == 0 {
			arguments = slices.Insert(arguments, 1, "--founding-key", cmd.getFoundingKeyPath())
		}
		if err := node.start(arguments, len(nodes)); err != nil {
			return nodes[:index], err
		}
	}
	return nodes, nil
}

// reservePort finds a free UDP port, and returns a listener on the TCP port of the same number. The
// listener serves nothing. It keeps other devnets off the UDP port while the node is starting or down.
func reservePort() (listener net.Listener, err error) {
	for range 100 {
		address := fmt.Sprintf("127.0.0.1:%d", minDevnetPort+rand.IntN(maxDevnetPort-minDevnetPort))
		if listener, err = net.Listen("tcp4", address); err != nil {
			continue
		}
		var probe net.PacketConn
		if probe, err = net.ListenPacket("udp4", address); err == nil {
			return listener, probe.Close()
		}
		listener.Close()
	}
	return nil, err
}

func (cmd *devnetCommand) waitUntilReady(ctx context.Context, nodes []*devnetNode) error {
	deadline := time.Now().Add(cmd.StartTimeout)
	for index := 0; index < len(nodes); {
		err := nodes[index].checkReady(ctx, len(nodes))
		if err == nil {
			index++
			continue
		}
		for _, node := range nodes {
			if node.hasExited() {
				return fmt.Errorf("%s: %s", node.describeExit(), node.readLastLogLine())
			}
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%w: node %d is not ready after %v (%w); see %s", lumen.ErrTimeout, index, cmd.StartTimeout, err, nodes[index].logPath)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(devnetPollInterval):
		}
	}
	return nil
}

// reportExits returns when ctx ends. Nodes that die are not restarted.
func reportExits(ctx context.Context, c *console, nodes []*devnetNode) {
	exits := make(chan *devnetNode, len(nodes))
	for _, node := range nodes {
		go func() {
			<-node.exited
			exits <- node
		}()
	}
	for {
		select {
		case <-ctx.Done():
			return
		case node := <-exits:
			if ctx.Err() == nil {
				c.printNote("%s", node.describeExit())
			}
		}
	}
}
