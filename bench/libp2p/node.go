package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/ipfs/boxo/bitswap"
	"github.com/ipfs/boxo/bitswap/client"
	"github.com/ipfs/boxo/bitswap/network/bsnet"
	"github.com/ipfs/boxo/blockstore"
	"github.com/ipfs/boxo/routing/providerquerymanager"
	"github.com/ipfs/go-datastore"
	datastoresync "github.com/ipfs/go-datastore/sync"
	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p-kad-dht/amino"
	"github.com/libp2p/go-libp2p-kad-dht/fullrt"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/libp2p/go-libp2p/core/routing"
	"github.com/libp2p/go-libp2p/p2p/net/connmgr"
	quic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/quicreuse"

	"github.com/lumen-archive/lumen/bench/internal/packetconn"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// Kubo's values.
const (
	connectionGracePeriod = 20 * time.Second
	maxProviders          = 10
)

type node struct {
	spec        trace.Node
	link        *netem.Host
	host        host.Host
	dht         *dht.IpfsDHT
	accelerated *fullrt.FullRT // nil unless it replaces dht for provider searches
	searches    *providerquerymanager.ProviderQueryManager
	blocks      blockstore.Blockstore
	bitswap     *bitswap.Bitswap
}

// sourceSelector keeps libp2p from consulting the machine's routing table.
type sourceSelector net.IP

func (s sourceSelector) PreferredSourceIPForDestination(*net.UDPAddr) (net.IP, error) {
	return net.IP(s), nil
}

// newHost returns a host whose only socket is link. It has no discovery, port mapping or relay.
func newHost(link *netem.Host, config settings) (host.Host, error) {
	manager, err := connmgr.NewConnManager(config.MaxConnections/3, config.MaxConnections, connmgr.WithGracePeriod(connectionGracePeriod))
	if err != nil {
		return nil, err
	}
	conn, address := &packetconn.Conn{Conn: link}, link.LocalAddress()
	return libp2p.New(
		libp2p.ListenAddrStrings(fmt.Sprintf("/ip4/%v/udp/%d/quic-v1", address.Addr(), address.Port())),
		libp2p.Transport(quic.NewTransport),
		libp2p.QUICReuse(quicreuse.NewConnManager,
			quicreuse.OverrideSourceIPSelector(func() (quicreuse.SourceIPSelector, error) { return sourceSelector(address.Addr().AsSlice()), nil }),
			quicreuse.OverrideListenUDP(func(_ string, local *net.UDPAddr) (net.PacketConn, error) {
				if local.Port != int(address.Port()) {
					return nil, fmt.Errorf("the emulated host %v has no socket at %v", address, local)
				}
				return conn, nil
			})),
		libp2p.ConnectionManager(manager),
		libp2p.ResourceManager(&network.NullResourceManager{}),
		libp2p.UDPBlackHoleSuccessCounter(nil),
		libp2p.DisableRelay(),
		libp2p.DisableMetrics(),
	)
}

func startNode(ctx context.Context, spec trace.Node, link *netem.Host, bootstrap []peer.AddrInfo, config settings) (_ *node, err error) {
	n := &node{spec: spec, link: link, blocks: blockstore.NewBlockstore(datastoresync.MutexWrap(datastore.NewMapDatastore()))}
	if n.host, err = newHost(link, config); err != nil {
		return nil, err
	}
	options := []dht.Option{dht.Mode(dht.ModeClient), dht.BootstrapPeers(bootstrap...)}
	if spec.Role == trace.RoleStorage {
		options = append(options, dht.Mode(dht.ModeServer))
	}
	if spec.Role == trace.RoleTransient { // filling a table would only compete with its one fetch
		options = append(options, dht.DisableAutoRefresh())
	}
	if n.dht, err = dht.New(n.host, options...); err != nil {
		return nil, err
	}
	// Seeding the table saves a new reader the identify and probe round trips before its first query.
	for _, info := range bootstrap {
		n.host.Peerstore().AddAddrs(info.ID, info.Addrs, peerstore.PermanentAddrTTL)
		if _, err := n.dht.RoutingTable().TryAddPeer(info.ID, true, true); err != nil {
			return nil, err
		}
	}
	var router routing.ContentDiscovery = n.dht
	if config.Accelerated && (spec.Role == trace.RoleClient || spec.Role == trace.RoleSpare) {
		n.accelerated, err = fullrt.NewFullRT(n.host, amino.ProtocolPrefix,
			fullrt.DHTOption(dht.Validator(n.dht.Validator), dht.BootstrapPeers(bootstrap...), dht.BucketSize(amino.DefaultBucketSize)))
		if err != nil {
			return nil, err
		}
		router = n.accelerated
	}
	exchange := bsnet.NewFromIpfsHost(n.host)
	n.searches, err = providerquerymanager.New(exchange, router,
		providerquerymanager.WithMaxInProcessRequests(config.WorkerCount), providerquerymanager.WithMaxProviders(maxProviders))
	if err != nil {
		return nil, err
	}
	n.bitswap = bitswap.New(ctx, exchange, n.searches, n.blocks,
		bitswap.WithClientOption(client.WithDefaultProviderQueryManager(false)),
		bitswap.WithClientOption(client.BroadcastControlEnable(true)),
		bitswap.ProviderSearchDelay(config.SearchDelay), bitswap.TaskWorkerCount(config.WorkerCount))
	return n, nil
}

func (n *node) getAddressInfo() peer.AddrInfo { return *host.InfoFromHost(n.host) }

// close ends a new reader, which never has the accelerated client.
func (n *node) close() error {
	n.searches.Close()
	return errors.Join(n.bitswap.Close(), n.dht.Close(), n.host.Close(), n.link.Close())
}
