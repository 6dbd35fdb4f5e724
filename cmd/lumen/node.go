package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/coreos/go-systemd/v22/daemon"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/traffic"
)

var errRestartRequired = errors.New("the node has to restart")

type nodeCommand struct {
	networkFlag
	dataDirectoryFlag
	stateFlags
	Listen      socketAddress `placeholder:"ADDRESS" help:"UDP and TCP address, as IP:PORT or :PORT (default: port 4747 on every interface)."`
	Advertise   socketAddress `placeholder:"ADDRESS" help:"Public IP:PORT, if peers cannot observe it."`
	Carriers    bool          `negatable:"" default:"true" help:"Serve browsers and hosts without UDP, by WebRTC and TCP (default: true)."`
	HTTPSListen socketAddress `name:"https-listen" placeholder:"ADDRESS" help:"Second TCP address for them, which the public port 443 leads to, such as :443 (default: none)."`
	AdminListen socketAddress `placeholder:"ADDRESS" help:"Loopback TCP address of the status page, metrics and profiles, such as localhost:4748 (default: none)."`
	Quota       byteSize      `default:"64GiB" help:"Hard cap on disk use."`
	CacheSize   byteSize      `default:"64MiB" help:"Memory for popular chunks, at most 64MiB; 0 turns caching off."`
	rateFlags
	denylistFlag
	MonthlyTraffic  byteSize   `placeholder:"SIZE" help:"Budget for all traffic in a month, such as 500GB, which the node spreads evenly (default: none)."`
	TrafficResetDay int        `default:"1" help:"Day of the month, 1 to 28, on which that budget starts again."`
	RateSchedule    []rateRule `sep:";" placeholder:"RULE" help:"Lower cap for a part of the week, such as 'mon-fri 08:00-18:00 1Mbit/s'. A second rate caps incoming traffic. Repeatable."`
	RepairRate      byteRate   `placeholder:"RATE" help:"Cap on the traffic that replaces lost replicas (default: 512KiB/s; an always-on node uses up to three quarters of its spare uplink if that is more)."`
	ProviderLimit   uint32     `placeholder:"COUNT" help:"Most provider records to keep for other nodes (default: derived from the quota). If set, they are outside the quota."`
	AlwaysOn        bool       `help:"Declare that this node is rarely offline."`
	PortMapping     bool       `negatable:"" default:"true" help:"Ask the router for a port with UPnP or NAT-PMP if unreachable (default: true)."`
	Create          bool       `negatable:"" default:"true" help:"Start as a new node if the data directory has no key and no node has run in it (default: true)."`
	Founder         bool       `help:"Found a new network, if the network file names this node as its founder. It has no effect otherwise."`
	FoundingKey     string     `hidden:"" help:"Founding key with which devnet lets this process found its network."`
	ProtocolVersion int        `enum:"1,2,3" default:"3" help:"Protocol version to speak: 1, 2 or 3."`
	LogLevel        string     `enum:"debug,info,warn,error" default:"info" placeholder:"LEVEL" help:"debug, info, warn or error (default: ${default})."`
}

func (cmd *nodeCommand) Run(ctx context.Context, c *console) error {
	if cmd.Quota < 1<<20 {
		return newUsageError("--quota is %d bytes, expected at least 1MiB: add a unit, as in 500GB", cmd.Quota)
	}
	if cmd.Advertise.IsValid() && (cmd.Advertise.Addr().IsUnspecified() || cmd.Advertise.Port() == 0) {
		return newUsageError("--advertise is %s, expected the IP address and port at which peers reach this node", cmd.Advertise)
	}
	if err := (traffic.Limits{MonthlyBytes: int64(cmd.MonthlyTraffic), ResetDay: cmd.TrafficResetDay}).Validate(); err != nil {
		return newUsageError("%w", err)
	}
	go node.TuneGarbageCollector(ctx)
	for {
		if err := cmd.runNode(ctx, c); !errors.Is(err, errRestartRequired) {
			return err
		}
		cmd.Recreate = false
	}
}

func (cmd *nodeCommand) runNode(ctx context.Context, c *console) error {
	network, err := cmd.loadNetwork()
	if err != nil {
		return err
	}
	if len(network.Bootstrap) == 0 && !cmd.Founder {
		return fmt.Errorf("%s lists no bootstrap peers: add some with `lumen network add-peer`, or start a first node with --founder", cmd.NetworkPath)
	}
	if err := cmd.permitFounding(network); err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(cmd.DataDirectory, nodeKeyFileName)); err != nil && !cmd.Create {
		return fmt.Errorf("%w (is the disk mounted? --create starts a new, empty node)", err)
	}
	if err := cmd.checkDataDirectory(cmd.DataDirectory); err != nil {
		return err
	}
	adminListener, err := listenAdmin(cmd.AdminListen)
	if err != nil {
		return err
	}
	if adminListener != nil {
		defer adminListener.Close()
	}
	logger := c.newLogger(cmd.LogLevel)
	var schedule []lumen.RateRule
	for _, rule := range cmd.RateSchedule {
		schedule = append(schedule, lumen.RateRule(rule))
	}
	node, err := lumen.StartNode(network, lumen.NodeConfig{
		MonthlyTraffic: int64(cmd.MonthlyTraffic), TrafficResetDay: cmd.TrafficResetDay, RateSchedule: schedule, Release: getVersion(),
		DataDirectory: cmd.DataDirectory, Listen: cmd.Listen.AddrPort, Advertise: cmd.Advertise.AddrPort,
		DisableCarriers: !cmd.Carriers, HTTPSListen: cmd.HTTPSListen.AddrPort,
		Quota: int64(cmd.Quota), CacheSize: int64(cmd.CacheSize), ProviderLimit: int(cmd.ProviderLimit),
		UploadRate: int64(cmd.UploadRate), DownloadRate: int64(cmd.DownloadRate), RepairRate: int64(cmd.RepairRate), AlwaysOn: cmd.AlwaysOn,
		PortMapping: cmd.PortMapping, Founder: cmd.Founder, ProtocolVersion: cmd.ProtocolVersion, Logger: logger,
	})
	if err != nil {
		return err
	}
	closeDenylist, err := cmd.applyDenylist(node.Client(), logger, node.SetDenylist)
	if err != nil {
		return errors.Join(err, node.Close())
	}
	defer closeDenylist()
	if adminListener != nil {
		hasTrafficLimit := cmd.UploadRate > 0 || cmd.DownloadRate > 0 || cmd.MonthlyTraffic > 0 || len(schedule) > 0
		defer startAdmin(ctx, adminListener, node, network, hasTrafficLimit, logger)()
	}
	status := node.GetStatus()
	if err := cmd.recordDataDirectory(cmd.DataDirectory); err != nil {
		logger.Warn("cannot record the data directory, so its absence at a later start may go unnoticed; set --state-dir", "error", err)
	}
	logger.Info("node started", "id", status.ID, "listen", status.ListenAddress, "data_dir", cmd.DataDirectory,
		"version", getVersion(), "protocol_version", status.ProtocolVersion, "chunk_count", status.ChunkCount)
	// The service is up once it serves. Joining can take as long as an outage lasts.
	notifySupervisor(logger, daemon.SdNotifyReady+"\nSTATUS=Joining the network")
	if note := describeExcessQuota(status); note != "" {
		logger.Warn(note)
	}
	if isRestartRequired := superviseNode(ctx, node, logger); isRestartRequired {
		// Closing files of a disconnected disk can fail, which loses nothing that was acknowledged.
		logger.Warn("restarting, because the disk of the data directory was mounted again", "close_error", node.Close())
		return errRestartRequired
	}
	notifySupervisor(logger, daemon.SdNotifyStopping)
	if err := node.Close(); err != nil {
		return err
	}
	logger.Info("node stopped")
	return nil
}

// permitFounding uses FoundingKey only for the first node of this process.
func (cmd *nodeCommand) permitFounding(network *lumen.Network) error {
	if cmd.FoundingKey == "" {
		return nil
	}
	key, err := identity.LoadFoundingKey(cmd.FoundingKey)
	if err != nil {
		return err
	}
	cmd.FoundingKey = ""
	return network.PermitFounding(key)
}
