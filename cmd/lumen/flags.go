package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime/debug"
	"time"

	"github.com/lumen-archive/lumen"
)

const (
	// runtimeMemory is what the garbage collector allows beyond the client's memory limit.
	runtimeMemory = 48 << 20
	// streamMemoryLimit is the memory limit of a command that writes one stream, in order.
	streamMemoryLimit = 96 << 20
	// catMemoryLimit holds the read-ahead for 10 Gbit/s at 50 ms, which slower paths do not use. catCacheLimit keeps
	// the chunks that a reconstruction would otherwise fetch again.
	catMemoryLimit, catCacheLimit = 384 << 20, 32 << 20
	// getMemoryLimit holds the window for 12 Gbit/s at 50 ms. Up to about 4 Gbit/s a download uses DefaultMemoryLimit of it.
	getMemoryLimit = 576 << 20
	// minPeersForLocalUpload applies because a node never signs for its own upload, and a small
	// network needs it as a signer.
	minPeersForLocalUpload = 20
)

type networkFlag struct {
	NetworkPath string `name:"network" type:"path" default:"${default_network}" placeholder:"FILE|URL" help:"Network file, or the URL at which a gateway serves it (default: ${default})."`
	// fetched is the result of fetchNetworkURL.
	fetched *lumen.Network
}

func (f networkFlag) loadNetwork() (*lumen.Network, error) {
	if f.fetched != nil {
		return f.fetched, nil
	}
	network, err := lumen.LoadNetwork(f.NetworkPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w (name the archive's network file with --network)", err)
	}
	return network, err
}

type dataDirectoryFlag struct {
	DataDirectory string `name:"data-dir" type:"path" default:"${default_data_dir}" placeholder:"DIR" help:"Data directory of the local node (default: ${default})."`
}

func (f dataDirectoryFlag) connectNode(ctx context.Context) (*lumen.NodeConnection, error) {
	connection, err := lumen.ConnectNode(ctx, f.DataDirectory)
	if errors.Is(err, lumen.ErrNoNode) {
		return nil, fmt.Errorf("%w (name the node's directory with --data-dir, and run as its user)", err)
	}
	return connection, err
}

type publisherKeyFlag struct {
	PublisherKey string `type:"path" default:"${default_publisher_key}" placeholder:"FILE" help:"Publisher key; an open network needs none (default: ${default})."`
}

// loadPublisher returns nil if no key was named and the default one does not exist.
func (f publisherKeyFlag) loadPublisher() (*lumen.Publisher, error) {
	publisher, err := lumen.LoadPublisher(f.PublisherKey)
	if errors.Is(err, fs.ErrNotExist) && f.PublisherKey == getDefaultPaths()["default_publisher_key"] {
		return nil, nil
	}
	return publisher, err
}

type rateFlags struct {
	UploadRate   byteRate `placeholder:"RATE" help:"Cap on outgoing traffic, such as 10Mbit/s (default: none)."`
	DownloadRate byteRate `placeholder:"RATE" help:"Cap on incoming traffic (default: none)."`
}

// minRate covers the requests and acknowledgements that keep a node in the network.
const minRate = 16_000

func (f rateFlags) Validate() error {
	for name, rate := range map[string]byteRate{"--upload-rate": f.UploadRate, "--download-rate": f.DownloadRate} {
		if rate != 0 && rate < minRate {
			return fmt.Errorf("%s is %d bytes per second, minimum is %d", name, rate, minRate)
		}
	}
	return nil
}

// clientFlags are the flags of every command that uses the network.
type clientFlags struct {
	networkFlag
	dataDirectoryFlag
	rateFlags
	PeerDirectory string `name:"peer-dir" type:"path" default:"${default_peer_dir}" placeholder:"DIR" help:"Where peers are remembered, in case the bootstrap peers are gone (default: ${default})."`
	LocalNode     bool   `negatable:"" default:"true" help:"Use the node in --data-dir if it is running (default: true)."`
	LogLevel      string `enum:"debug,info,warn,error" default:"error" placeholder:"LEVEL" help:"debug, info, warn or error (default: ${default})."`
	// memoryLimit and cacheLimit are those of the command's lumen.ClientOptions.
	memoryLimit, cacheLimit int
}

// fetchFlags are the flags of every command that fetches.
type fetchFlags struct {
	clientFlags
	Timeout time.Duration `default:"30s" help:"Fail after this long without progress."`
}

func (f fetchFlags) openClient(ctx context.Context, c *console) (*lumen.Client, error) {
	if f.Timeout <= 0 {
		return nil, newUsageError("--timeout is %v, expected a positive duration such as 30s", f.Timeout)
	}
	client, _, err := f.connect(ctx, c, f.Timeout, 0)
	return client, err
}

// connect uses the local node if it is in the same network, knows its revocations and has minPeerCount peers, and joins
// as a new client otherwise. Without a network file, it takes the local node's network.
func (f clientFlags) connect(ctx context.Context, c *console, timeout time.Duration, minPeerCount int) (*lumen.Client, *lumen.Network, error) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(cmp.Or(f.memoryLimit, lumen.DefaultMemoryLimit)) + runtimeMemory)
	}
	options := lumen.ClientOptions{
		Timeout: timeout, UploadRate: int64(f.UploadRate), DownloadRate: int64(f.DownloadRate), MemoryLimit: f.memoryLimit, CacheLimit: f.cacheLimit,
		PeerDirectory: f.PeerDirectory, Logger: c.newLogger(f.LogLevel),
	}
	network, err := f.loadNetwork()
	isDefaultMissing := errors.Is(err, fs.ErrNotExist) && f.NetworkPath == getDefaultPaths()["default_network"]
	if f.LocalNode && (err == nil || isDefaultMissing) {
		if connection, connectErr := lumen.ConnectNode(ctx, f.DataDirectory); connectErr == nil {
			if isDefaultMissing {
				network, err = connection.Network(), nil
			}
			// The node applies its own caps, not this command's.
			if connection.Network().ID == network.ID && f.rateFlags == (rateFlags{}) && isUsable(ctx, connection, minPeerCount) &&
				connection.HasRevocations(ctx, network) {
				return connection.NewClientWithOptions(options), network, nil
			}
		}
	}
	if err != nil {
		return nil, nil, err
	}
	client, err := lumen.NewClient(network, options)
	return client, network, err
}

func isUsable(ctx context.Context, connection *lumen.NodeConnection, minPeerCount int) bool {
	status, err := connection.GetStatus(ctx)
	return err == nil && status.Joined && status.PeerCount >= minPeerCount && connection.HasCatalog(ctx)
}
