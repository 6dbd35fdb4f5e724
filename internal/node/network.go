package node

import (
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/membership"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// networkServices connect the node to its peers.
type networkServices struct {
	endpoint   *rpc.Endpoint
	membership *membership.Service
}

func (n *Node) openEndpoint(key identity.KeyPair) (err error) {
	config := &n.config
	record := identity.Record{Capabilities: uint64(wire.GetTypes(config.Version))}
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
		Conn: config.Conn, UploadRate: config.UploadRate, DownloadRate: config.DownloadRate, IsDedicated: config.AlwaysOn,
		Observer: config.Observer, Controls: config.Controls.Transport, Logger: config.Logger,
	})
	if err == nil {
		n.closers = append(n.closers, n.endpoint.Close)
	}
	return err
}

func (n *Node) createMembership() {
	config := &n.config
	n.membership = membership.New(membership.Config{
		Endpoint: n.endpoint, Finder: n.finder, Network: config.Network,
		Listen: config.Conn.LocalAddress(), Advertise: config.Advertise, PortMapping: config.PortMapping,
		FS: config.FS, Directory: config.DataDirectory,
		IsIdle: n.downloader.IsIdle, OnPong: n.compareRevocations, Random: config.newRandom("membership"), Logger: config.Logger,
	})
	n.addWorker(n.membership.Run)
}
