package netem

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"

	"github.com/lumen-archive/lumen/internal/udp"
)

// DefaultPort is the port of a host whose HostConfig.Port is 0.
const DefaultPort = 4000

// privateAddress is the local address of every host behind a NAT.
var privateAddress = netip.AddrFrom4([4]byte{192, 168, 1, 2})

// HostConfig describes a host. The zero value is a reachable host on a perfect link.
type HostConfig struct {
	// Address is the public address. With an Underlay it must come from MakeAddress for this
	// process. The default is an unused address in a subnet of its own.
	Address netip.Addr
	Port    uint16
	Link    Link
	NAT     NAT
}

// Partition cuts a host off from some peers. It takes effect on this host alone, so a two-way
// partition needs only one of its sides. The zero value blocks nothing.
type Partition struct {
	// Contains selects the peers by public address; nil selects all. It must not call the Network.
	Contains          func(peer netip.Addr) bool
	Inbound, Outbound bool
}

func (p Partition) contains(peer netip.Addr) bool { return p.Contains == nil || p.Contains(peer) }

// DropHook sees each datagram that a host sends, in order, and returns true to drop it. It must
// not call the Network or retain payload.
type DropHook func(destination netip.AddrPort, payload []byte) bool

// Host is one UDP socket on an emulated machine. It has no goroutine or timer of its own.
type Host struct {
	network  *Network
	port     uint16
	readable chan struct{}

	// Guarded by network.mutex.
	address   netip.Addr
	link      Link
	up, down  shaper
	nat       *natTable // nil without NAT
	partition Partition
	dropHook  DropHook
	random    *rand.Rand
	stats     HostStats
	// jitterFloor is the latest exit from the uplink, which jitter may not overtake.
	jitterFloor instant
	inTransit   arrivalHeap // before the downlink
	// lastArrivals has the latest time in inTransit of each source.
	lastArrivals              map[netip.AddrPort]instant
	queued                    []*packet // in the downlink queue
	unread                    []*packet // in the socket buffer
	unreadBytes               int
	alarm                     instant // of AlarmHost
	hasAlarm, hasAlarmExpired bool
	isActive, isClosed        bool

	// Owned by the caller of Read.
	lastRead []*packet
	trains   []udp.Train
}

var _ udp.Conn = (*Host)(nil)

// AddHost creates a host. Closing it frees its address.
func (n *Network) AddHost(config HostConfig) (*Host, error) {
	if err := cmp.Or(config.Link.validate(len(n.config.RegionDelays)), config.NAT.validate()); err != nil {
		return nil, fmt.Errorf("netem: %w", err)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isClosed {
		return nil, net.ErrClosed
	}
	h := &Host{network: n, port: cmp.Or(config.Port, DefaultPort), readable: make(chan struct{}, 1), alarm: never}
	h.lastArrivals = make(map[netip.AddrPort]instant)
	if err := n.claimAddress(h, config.Address); err != nil {
		return nil, err
	}
	newRandom := func(stream uint64) *rand.Rand {
		return rand.New(rand.NewPCG(n.config.Seed, stream<<32|uint64(binary.BigEndian.Uint32(h.address.AsSlice()))))
	}
	h.random, h.up.burstRandom, h.down.burstRandom = newRandom(0), newRandom(1), newRandom(2)
	h.up.random, h.down.random = h.random, h.random
	h.nat = newNATTable(config.NAT, h.random)
	h.setLinkLocked(config.Link)
	n.resumeScheduling()
	return h, nil
}

// LocalAddress returns the address that the host itself sees: a private one behind a NAT.
func (h *Host) LocalAddress() netip.AddrPort {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	if h.nat != nil {
		return netip.AddrPortFrom(privateAddress, h.port)
	}
	return netip.AddrPortFrom(h.address, h.port)
}

// GetPublicAddress returns the address that peers see.
func (h *Host) GetPublicAddress() netip.Addr {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	return h.address
}

// SetAddress moves the host to another public address, chosen as for HostConfig.Address, and
// rebinds its NAT.
func (h *Host) SetAddress(address netip.Addr) error {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	if h.isClosed {
		return net.ErrClosed
	}
	if err := h.network.claimAddress(h, address); err != nil {
		return err
	}
	h.rebindLocked()
	return nil
}

// GetLink returns the link as it was last set.
func (h *Host) GetLink() Link {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	return h.link
}

// SetLink replaces the link. Datagrams that are already queued keep their departure times.
func (h *Host) SetLink(link Link) error {
	if err := link.validate(len(h.network.config.RegionDelays)); err != nil {
		return fmt.Errorf("netem: %w", err)
	}
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.setLinkLocked(link)
	return nil
}

func (h *Host) setLinkLocked(link Link) {
	n := h.network
	now := n.getTime()
	h.admitArrivals(now)
	h.link = link
	h.up.configure(now, link.Up)
	h.down.configure(now, link.Down)
	for _, row := range n.config.RegionDelays {
		n.wakeups.lookahead = min(n.wakeups.lookahead, row[link.Region]+link.Delay+n.config.MinLinkDelay)
	}
}

// Rebind makes the NAT forget every mapping and choose new ports, as a router restart does.
func (h *Host) Rebind() {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.rebindLocked()
}

func (h *Host) rebindLocked() {
	if h.nat != nil {
		h.nat = newNATTable(h.nat.config, h.random)
	}
}

// SetPartition replaces the host's partition.
func (h *Host) SetPartition(partition Partition) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.partition = partition
}

// SetDropHook replaces the host's drop hook; nil removes it.
func (h *Host) SetDropHook(hook DropHook) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.dropHook = hook
}

// GetStats returns a snapshot of the counters. It also works after Close.
func (h *Host) GetStats() HostStats {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	now := h.network.getTime()
	h.admitArrivals(now)
	stats := h.stats
	stats.Up, stats.Down = h.up.getStats(now), h.down.getStats(now)
	return stats
}

// Close removes the host from the network and unblocks Read.
func (h *Host) Close() error {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.closeLocked()
	return nil
}

func (h *Host) closeLocked() {
	if h.isClosed {
		return
	}
	h.isClosed = true
	h.inTransit, h.queued, h.unread = arrivalHeap{}, nil, nil
	h.alarm, h.hasAlarmExpired = never, false
	delete(h.network.hosts, h.address)
	close(h.readable)
}
