package node

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/lumen-archive/lumen/internal/carrier"
	"github.com/lumen-archive/lumen/internal/carrierpool"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/traffic"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/udp"
	"github.com/lumen-archive/lumen/internal/wire"
)

// DefaultQuota applies when Config.Quota is zero.
const DefaultQuota = 64 << 30

// Config holds the parameters of Start. Only Network and Conn are required.
type Config struct {
	Network *identity.Network
	// Conn belongs to the node, which closes it, also if Start fails.
	Conn udp.Conn
	// Carriers, if set, accepts carriers for Conn, and ends with it.
	Carriers carrier.Server
	// Fallback, if set, takes the place of Conn while UDP is blocked. It belongs to the node too.
	Fallback *carrierpool.Pool
	// DataDirectory makes the node a storage node. Without one it is a client.
	DataDirectory string
	// PeerDirectory is where a client remembers the peers that it has used. Networks and processes may share it.
	PeerDirectory string
	// CheckpointDirectory is the result of voter.CreateCheckpointDirectory. Without one, each start counts as a reboot.
	CheckpointDirectory string
	// Key defaults to the one in DataDirectory, which the first start creates, or for a client
	// to a random one.
	Key *identity.KeyPair
	FS  disk.FS
	// Version is the protocol version to run. It defaults to the latest.
	Version int
	// Release is the version of the program, which the node reports to surveys.
	Release string
	// Founder marks one of the first nodes of a new network.
	Founder bool

	// Quota bounds the data directory (see divideQuota), and CacheSize the cache, in bytes. A
	// CacheSize of 0 turns caching off.
	Quota, CacheSize int64
	// ProviderLimit is the largest number of provider records. 0 derives it from Quota.
	ProviderLimit int
	// UploadRate and DownloadRate are caps in bytes per second, or 0.
	UploadRate, DownloadRate int64
	// Traffic has the monthly budget and the schedule of rate caps.
	Traffic     traffic.Limits
	AlwaysOn    bool
	PortMapping bool
	// Advertise is the node's public address, if the operator states it.
	Advertise netip.AddrPort
	Repair    repair.Config
	// VoterExpiry is how long a voter may be unresponsive before its seat expires. 0 selects 24 hours.
	VoterExpiry time.Duration

	Logger   *slog.Logger
	Observer transport.Observer
	// Now is the wall clock for values that are stored or signed.
	Now func() time.Time
	// MeasureRunQueue is rpc.RunQueueMeter.MeasureLength. In virtual time it is nil.
	MeasureRunQueue func() float64
	// Seed makes the random choices of the node reproducible. 0 selects a random seed. Keys never derive from it.
	Seed     uint64
	Controls Controls
}

// Controls serve only the testbed. The zero value is the product.
type Controls struct {
	Transport transport.Controls
	Download  download.Controls
	// DisableSpreading and DisableSpillover gain nothing. The control run of a viral key sets them, to
	// show that its scenario overloads a network without the remedy (journal/hot-keys.md).
	DisableSpreading, DisableSpillover bool
	// BypassOwnCache makes every fetch use the network. That costs users time, so only measured
	// readers set it (journal/testbed-design.md).
	BypassOwnCache bool
	// DisableForwarding makes a writer send all five copies itself. That saves a hop but takes five times
	// the uplink, so only the testbed's seeders, which have no limit, set it (journal/upload-pipeline.md).
	DisableForwarding bool
	// DisableRebuild leaves lost chunks to readers and to `check --repair`. It gains nothing, so only their
	// tests set it (journal/rebuild.md).
	DisableRebuild bool
	// EmulatedCarriers are advertised untested, for a Conn that emulates them in virtual time.
	EmulatedCarriers identity.Carriers
}

func (c *Config) applyDefaults() error {
	if c.Network == nil {
		return errors.New("node: Config.Network is required")
	}
	if c.Version < 0 || c.Version > wire.LatestVersion {
		return fmt.Errorf("protocol version %d is outside 1 to %d", c.Version, wire.LatestVersion)
	}
	c.Version, c.Quota = cmp.Or(c.Version, wire.LatestVersion), cmp.Or(c.Quota, DefaultQuota)
	c.FS, c.Logger = cmp.Or(c.FS, disk.OS), cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.Now == nil {
		c.Now = time.Now
	}
	c.Seed = cmp.Or(c.Seed, rand.Uint64())
	return c.Repair.Validate()
}

// newRandom returns an independent generator for the named service, which must serialize its use.
func (c *Config) newRandom(service string) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, c.Seed, service))))
}

func (c *Config) getBucketWidth() int {
	if c.Version < 3 {
		return routing.NeighborhoodSize
	}
	return routing.WideBucketWidth
}
