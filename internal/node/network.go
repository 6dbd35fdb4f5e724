package node

import (
	"cmp"
	"fmt"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/membership"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/udp"
	"github.com/lumen-archive/lumen/internal/wire"
)

// networkServices connect the node to its peers.
type networkServices struct {
	endpoint   *rpc.Endpoint
	membership *membership.Service
}

func (n *Node) openEndpoint(key identity.KeyPair) (err error) {
	config := &n.config
	record := identity.Record{Capabilities: uint64(wire.GetTypes(config.Version)), Carriers: config.Controls.EmulatedCarriers}
	if config.Controls.Transport.IgnoreCapabilities {
		// Peers choose message types by the record too, so it must tell them nothing.
		record.Capabilities = uint64(wire.GetTypes(wire.LatestVersion))
	}
	if n.store != nil {
		record.Weight, record.AlwaysOn, record.Epoch = placement.GetWeight(config.Quota), config.AlwaysOn, n.store.Epoch()
	}
	self := rpc.NewSelf(config.Network.ID, key, record, config.Now())
	table := routing.NewTable(self.ID, config.getBucketWidth())
	table.SetRandom(config.newRandom("routing"))
	n.endpoint, err = rpc.NewEndpoint(self, table, config.Version, transport.Config{
		Carriers: config.Fallback, OnTimeout: n.createFallbackMonitor(),
		Conn: config.Conn, UploadRate: config.UploadRate, DownloadRate: config.DownloadRate, IsDedicated: config.AlwaysOn,
		Random: config.newRandom("transport"), Observer: config.Observer, Controls: config.Controls.Transport, Logger: config.Logger,
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.endpoint.Close)
	n.endpoint.Throttle.MeasureRunQueue = config.MeasureRunQueue
	return nil
}

func (n *Node) createMembership() {
	config := &n.config
	n.membership = membership.New(membership.Config{
		Endpoint: n.endpoint, Finder: n.finder, Network: config.Network,
		Conn: config.Conn, Advertise: config.Advertise, PortMapping: config.PortMapping, HasTCP: n.GetCarrierStatus().TCP.IsListening(),
		FS: config.FS, Directory: cmp.Or(config.DataDirectory, config.PeerDirectory),
		IsIdle: n.downloader.IsIdle, OnPong: n.observePong, Random: config.newRandom("membership"), Logger: config.Logger,
	})
	n.addWorker(n.membership.Run)
	n.addProblemSource(func() []Problem { return listNetworkProblems(n.endpoint, n.membership, config.Conn) })
}

func listNetworkProblems(endpoint *rpc.Endpoint, service *membership.Service, conn udp.Conn) (problems []Problem) {
	addProblem := func(code, format string, arguments ...any) {
		problems = append(problems, Problem{Code: code, Message: fmt.Sprintf(format, arguments...)})
	}
	state := service.GetAddressState()
	if state.Lost.IsValid() && !endpoint.UsesCarriers() {
		addProblem("address_unreachable", "peers cannot reach this node at %v, so it uses relays; check the firewall and the router's UDP port forward", state.Lost)
	}
	if mtu := service.GetInterfaceMTU(); mtu > 0 && mtu < udp.MinUnfragmentedMTU {
		addProblem("small_mtu", "the network interface has an MTU of %d, so packets are fragmented, which some routers and peers do not allow; raise it to at least %d", mtu, udp.MinUnfragmentedMTU)
	}
	if hostConn, isOnHost := conn.(udp.HostConn); isOnHost {
		// Links lose a few percent, so rarer overflows cost nothing.
		buffer := hostConn.GetBufferStats()
		if buffer.Size < udp.BufferSize && 100*buffer.DropCount > endpoint.Transport.GetStats().ReceivedPackets {
			addProblem("socket_buffer_overflow", "the system limits the UDP receive buffer to %d bytes, and %d packets did not fit; run `sysctl -w net.core.rmem_max=%d` and restart", buffer.Size, buffer.DropCount, udp.BufferSize)
		}
	}
	return problems
}
