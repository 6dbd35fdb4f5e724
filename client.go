package lumen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"time"

	"github.com/lumen-archive/lumen/internal/backend"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/udp"
	"github.com/lumen-archive/lumen/internal/wsdial"
)

// DefaultTimeout applies when a Timeout option is zero.
const DefaultTimeout = download.DefaultTimeout

// The default and the minimum of [ClientOptions.MemoryLimit].
const (
	DefaultMemoryLimit = files.DefaultMemoryLimit
	MinMemoryLimit     = files.MinMemoryLimit
)

// ClientOptions configures a [Client]. The zero value is ready to use.
type ClientOptions struct {
	// Timeout is how long a fetch may go without progress before it fails with [ErrTimeout]. It
	// does not limit a transfer's duration; a context does that.
	Timeout time.Duration
	// UploadRate and DownloadRate are caps in bytes per second. Zero means none.
	UploadRate, DownloadRate int64
	// MemoryLimit is the budget in bytes that all transfers, open files and gateways of the client
	// share with its cache. Zero is [DefaultMemoryLimit], and the minimum is [MinMemoryLimit].
	MemoryLimit int
	// CacheLimit, if positive, bounds the part of MemoryLimit that keeps bytes for later reads. A program that reads
	// everything once then takes much memory only on a long, fast path.
	CacheLimit int
	// PeerDirectory, if set, is where the client remembers peers, so that a later one can join
	// although every bootstrap peer is gone, and the capacity of its downlink, so that a later one starts
	// faster. Clients and networks can share it.
	PeerDirectory string
	// Logger receives diagnostics. Nil discards them.
	Logger *slog.Logger
}

// Client stores and fetches files. It is safe for concurrent use, and is meant to be shared: it
// gets faster as it learns peers, and its readers share one cache.
type Client struct {
	network  *Network
	backend  backend.Backend
	timeout  time.Duration
	memory   *files.Memory
	resolver *files.Resolver
	// ownNode is the node that Close stops, or nil if the client uses another's.
	ownNode *node.Node
}

// NewClient joins network under a temporary identity, and needs no disk. It returns at
// once, and can be used while it joins.
func NewClient(network *Network, options ClientOptions) (*Client, error) {
	if len(network.Bootstrap) == 0 {
		return nil, errors.New("the network file lists no bootstrap peers")
	}
	conn, err := udp.Listen(netip.AddrPortFrom(chooseListenAddress(network), 0))
	if err != nil {
		return nil, fmt.Errorf("open a UDP socket: %w", err)
	}
	ownNode, err := node.Start(node.Config{
		MeasureRunQueue: rpc.NewRunQueueMeter().MeasureLength,

		Network: network, Conn: conn, Fallback: wsdial.NewPool(), UploadRate: options.UploadRate, DownloadRate: options.DownloadRate, Logger: options.Logger,
		PeerDirectory: options.PeerDirectory,
	})
	if err != nil {
		return nil, err
	}
	client := newClientWithOptions(network, backend.Diagnosing{Node: ownNode}, options)
	client.ownNode = ownNode
	return client, nil
}

func init() {
	backend.NewPublicClient = func(network *Network, backend backend.Backend, timeout time.Duration) any {
		return newClient(network, backend, timeout)
	}
}

func newClient(network *Network, backend backend.Backend, timeout time.Duration) *Client {
	return newClientWithOptions(network, backend, ClientOptions{Timeout: timeout})
}

func newClientWithOptions(network *Network, backend backend.Backend, options ClientOptions) *Client {
	memory := files.NewMemory(max(cmp.Or(options.MemoryLimit, DefaultMemoryLimit), MinMemoryLimit))
	if options.CacheLimit > 0 {
		memory.LimitCache(options.CacheLimit)
	}
	return &Client{network: network, backend: backend, timeout: options.Timeout, memory: memory, resolver: memory.NewResolver(backend, options.Timeout)}
}

// chooseListenAddress keeps a network that exists only on loopback off every other interface.
func chooseListenAddress(network *Network) netip.Addr {
	address := netip.IPv6Unspecified()
	for _, peer := range network.Bootstrap {
		parsed, err := netip.ParseAddrPort(peer.Address)
		if err != nil || !parsed.Addr().IsLoopback() {
			return netip.IPv6Unspecified()
		}
		if address = netip.IPv6Loopback(); parsed.Addr().Is4() {
			address = netip.AddrFrom4([4]byte{127, 0, 0, 1})
		}
	}
	return address
}

// PublishRevocations sends the network's signed revocation list to its nodes, which pass it on.
func (c *Client) PublishRevocations(ctx context.Context, network *Network) error {
	if len(network.Revocations) == 0 {
		return errors.New("the network has no revocation list")
	}
	return c.backend.PublishRevocations(ctx, network.Revocations)
}

// Close leaves the network, which fails the calls in progress. It does nothing for the client of
// a [Node] or a [NodeConnection].
func (c *Client) Close() error {
	if c.ownNode == nil {
		return nil
	}
	return c.ownNode.Close()
}
