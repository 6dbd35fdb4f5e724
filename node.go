package lumen

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"time"

	"github.com/lumen-archive/lumen/internal/carrier"
	"github.com/lumen-archive/lumen/internal/carrierserver"
	"github.com/lumen-archive/lumen/internal/control"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/traffic"
	"github.com/lumen-archive/lumen/internal/udp"
	"github.com/lumen-archive/lumen/internal/voter"
	"github.com/lumen-archive/lumen/internal/wsdial"
)

const (
	// DefaultPort is the UDP port of a node whose listen address is not set.
	DefaultPort = udp.DefaultPort
	// DefaultQuota applies when [NodeConfig.Quota] is zero.
	DefaultQuota = node.DefaultQuota

	readinessPollInterval = 20 * time.Millisecond
)

// NodeConfig configures a storage node. Only DataDirectory is required.
type NodeConfig struct {
	// DataDirectory holds the node's key, chunks and records. It is created if necessary.
	DataDirectory string
	// Listen is the UDP address. The zero value is DefaultPort on every interface, or any loopback
	// port if all bootstrap peers are on loopback.
	Listen netip.AddrPort
	// Advertise is the public address, if peers cannot observe it, as behind a forwarded port.
	Advertise netip.AddrPort
	// DisableCarriers stops the node from serving browsers and hosts without UDP. By default it accepts WebRTC on its UDP
	// port, and TCP on the port with the same number. A TCP port that is in use is a [Problem], and no error.
	DisableCarriers bool
	// HTTPSListen is an optional second TCP address, which the public port 443 leads to. Many proxies allow no other port.
	HTTPSListen netip.AddrPort
	// Quota is a hard cap on disk use, in bytes. CacheSize is the memory for popular chunks, of which
	// at most 64 MiB are used. Zero turns caching off.
	Quota, CacheSize int64
	// UploadRate and DownloadRate are hard caps in bytes per second. Zero means none.
	UploadRate, DownloadRate int64
	// MonthlyTraffic is a budget for the bytes sent and received, of at least 50 GB, which the node
	// spreads over the month. Zero means none. It starts again on TrafficResetDay, up to 28, or the first.
	MonthlyTraffic  int64
	TrafficResetDay int
	// RateSchedule has further caps for parts of the week. The lowest cap applies.
	RateSchedule []RateRule
	// RepairRate caps the replicas that the node sends to replace lost ones, in bytes per second.
	// Zero is 512 KiB/s or, for an AlwaysOn node, up to three quarters of its spare uplink if that is more.
	RepairRate int64
	// ProviderLimit bounds the provider records that the node keeps for others. Zero derives it
	// from a Quota of at least 1 MiB. Otherwise the records are outside the quota.
	ProviderLimit int
	// AlwaysOn declares that the node is rarely offline, so writers prefer it for some replicas.
	AlwaysOn bool
	// PortMapping lets an unreachable node ask its router for a port, with UPnP or NAT-PMP.
	PortMapping bool
	// Founder marks one of the first nodes of a new network. It has no effect once that is founded.
	Founder bool
	// ProtocolVersion is 1 to LatestProtocolVersion. Zero is the latest.
	ProtocolVersion int
	// Release is the program's version, as surveys of the network show it.
	Release string
	// Logger receives diagnostics. Nil discards them.
	Logger *slog.Logger
}

// Node is a storage node in this process. It is safe for concurrent use.
type Node struct {
	node    *node.Node
	network *Network
	client  *Client
	control *control.Server // nil if the socket could not be created.
}

// StartNode opens the data directory and joins network in the background. Other processes of the
// same user can then reach the node with [ConnectNode].
func StartNode(network *Network, config NodeConfig) (*Node, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	// The lock file cannot tell this for a disk that was mounted again under a running node.
	if control.NewClient(config.DataDirectory).Ping(context.Background()) == nil {
		return nil, fmt.Errorf("data directory %s: %w", config.DataDirectory, disk.ErrLocked)
	}
	if !config.Listen.IsValid() {
		config.Listen = netip.AddrPortFrom(chooseListenAddress(network), DefaultPort)
		if config.Listen.Addr().IsLoopback() {
			config.Listen = netip.AddrPortFrom(config.Listen.Addr(), 0)
		}
	}
	conn, carriers, err := config.listen()
	if err != nil {
		return nil, err
	}
	inner, err := node.Start(node.Config{
		MeasureRunQueue: rpc.NewRunQueueMeter().MeasureLength, CheckpointDirectory: voter.CreateCheckpointDirectory(),

		Network: network, Conn: conn, Carriers: carriers, Fallback: wsdial.NewPool(), DataDirectory: config.DataDirectory, Advertise: config.Advertise,
		Quota: config.Quota, CacheSize: config.CacheSize, ProviderLimit: config.ProviderLimit,
		UploadRate: config.UploadRate, DownloadRate: config.DownloadRate, AlwaysOn: config.AlwaysOn,
		PortMapping: config.PortMapping && !config.Listen.Addr().IsLoopback(),
		Founder:     config.Founder, Version: config.ProtocolVersion, Logger: config.Logger,
		Repair: repair.Config{Rate: config.RepairRate}, Release: config.Release,
		Traffic: traffic.Limits{MonthlyBytes: config.MonthlyTraffic, ResetDay: config.TrafficResetDay, Schedule: config.RateSchedule},
	})
	if err != nil {
		return nil, err
	}
	n := &Node{node: inner, network: network, client: newClient(network, inner, 0)}
	// A full disk, or a file system without sockets, must not keep the node from serving.
	if n.control, err = control.Listen(config.DataDirectory, inner, n.buildHandlers()); err != nil && config.Logger != nil {
		config.Logger.Warn("commands cannot reach this node: no control socket", "error", err)
	}
	return n, nil
}

func (config NodeConfig) listen() (udp.Conn, carrier.Server, error) {
	if config.DisableCarriers {
		conn, err := udp.Listen(config.Listen)
		return conn, nil, err
	}
	server, err := carrierserver.Listen(carrierserver.Config{Address: config.Listen, HTTPSAddress: config.HTTPSListen, Logger: config.Logger})
	if err != nil {
		return nil, nil, err
	}
	return server.Conn(), server, nil
}

func (config NodeConfig) validate() error {
	switch {
	case config.DataDirectory == "":
		return errors.New("the node has no data directory")
	case config.DisableCarriers && config.HTTPSListen.IsValid():
		return errors.New("an HTTPS listen address requires carriers, which are turned off")
	case min(config.Quota, config.CacheSize, config.UploadRate, config.DownloadRate, config.RepairRate, int64(config.ProviderLimit)) < 0:
		return errors.New("the quota, cache size, rates and provider limit must not be negative")
	}
	return nil
}

// Client returns a client that uses this node's peers and cache. It is valid until the node closes.
func (n *Node) Client() *Client { return n.client }

// WaitUntilReady returns once the node has joined and caught up. It serves chunks before that.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	for !n.GetStatus().IsReady() {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(readinessPollInterval):
		}
	}
	return nil
}

// RestartRequired is closed once the node's disk is back after a disconnection, or has become
// writable since the start. The node serves its chunks, but stores none until the caller closes it and
// calls [StartNode] again.
func (n *Node) RestartRequired() <-chan struct{} { return n.node.RestartRequired() }

// Drain hands chunks to other nodes until at most keptBytes remain, and accepts none beyond that
// until the node restarts. It deletes a chunk only after [ReplicaCount] other nodes have signed for
// it. After a drain to 0, the node can be switched off for good: it accepts no chunks, also after a
// restart unless its disk is read-only, until [Node.CancelDrain].
func (n *Node) Drain(ctx context.Context, keptBytes int64) error { return n.node.Drain(ctx, keptBytes) }

// CancelDrain lets a drained node accept chunks again.
func (n *Node) CancelDrain(ctx context.Context) error { return n.node.CancelDrain(ctx) }

// Close stops the node. Its chunks stay on disk. It can be called repeatedly.
func (n *Node) Close() error {
	var err error
	if n.control != nil {
		err = n.control.Close()
	}
	return errors.Join(err, n.node.Close())
}
