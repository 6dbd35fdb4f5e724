// Package netem emulates access links, NATs and wide-area delay inside the processes under test,
// with no central process and no privileges.
//
// Each process has one Network, with any number of hosts; a Host is a udp.Conn. The sender
// applies its NAT and uplink, and at once passes the surviving datagrams, each with its remaining
// delay, to the destination's process in one real datagram. The receiver holds them until they
// are due and applies its downlink and NAT. A Network without an Underlay uses no socket and
// runs under testing/synctest:
//
//	network := netem.NewTestNetwork(t)
//	conn := network.MustAddHost(netem.HostConfig{Link: netem.NewLink(20*netem.Mbit, 50*netem.Mbit, 100*time.Millisecond, 0.03)})
package netem

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	defaultTick = time.Millisecond
	maxRegions  = 256
)

// Config describes one process's part of an emulated network.
type Config struct {
	// Seed, with a host's address, determines that host's loss, jitter and NAT ports.
	Seed uint64
	// RegionDelays[a][b] is the one-way delay from region a to region b. Every process must have
	// the same square matrix. The default is one region with no delay.
	RegionDelays [][]time.Duration
	// Tick is the shortest interval between deliveries, 1 ms by default. An isolated datagram is
	// delivered on time, and a stream is up to one Tick late. An Underlay adds up to 1 ms to both.
	Tick time.Duration
	// MinLinkDelay promises that no host of another process has a shorter Link.Delay. It prolongs
	// the time for which this process can leave its socket unread.
	MinLinkDelay time.Duration
	// Underlay connects this process to others. With nil, all hosts are in this Network.
	Underlay *Underlay
}

// Underlay describes the real IPv4 UDP socket of a process.
type Underlay struct {
	// Process is this process's index, as in MakeAddress.
	Process int
	// Listen is the address to bind.
	Listen netip.AddrPort
	// Locate returns the Listen address of a process, or false if there is no such process.
	// Real datagrams go to no other address. It must be cheap and safe for concurrent use.
	Locate func(process int) (netip.AddrPort, bool)
	// RunID must be equal in all processes. Frames of other runs are dropped.
	RunID uint32
	// MaxDatagramSize bounds real UDP payloads, from 1,496 to the default of 65,507.
	MaxDatagramSize int
	// Fabric, if set, carries the frames in place of a socket.
	Fabric *Fabric
}

// Network owns the hosts of one process. All methods of it and its hosts are safe for
// concurrent use.
type Network struct {
	config Config
	epoch  time.Time
	driver driver
	// frameHandler is acceptFrame, bound once so that a wakeup allocates nothing.
	frameHandler func([]byte, time.Time)

	mutex       sync.Mutex // guards the fields below and all state of the hosts
	hosts       map[netip.Addr]*Host
	activeHosts []*Host // those with an alarm, or with datagrams that are not yet delivered
	nextSubnet  int
	wakeups     wakeupState
	stats       Stats
	isClosed    bool
}

// NewNetwork binds the underlay, if any, and starts delivering.
func NewNetwork(config Config) (*Network, error) {
	config.Tick = cmp.Or(config.Tick, defaultTick)
	if len(config.RegionDelays) == 0 {
		config.RegionDelays = [][]time.Duration{{0}}
	}
	if config.Underlay != nil {
		underlay := *config.Underlay
		underlay.MaxDatagramSize = cmp.Or(underlay.MaxDatagramSize, maxFrameSize)
		config.Underlay = &underlay
	}
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("netem: %w", err)
	}
	n := &Network{
		config: config, epoch: time.Now(), hosts: map[netip.Addr]*Host{},
		wakeups: newWakeupState(),
	}
	n.frameHandler = n.acceptFrame
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if config.Underlay == nil {
		n.driver = startTimerDriver(n.advance)
		return n, nil
	}
	n.nextSubnet = config.Underlay.Process // consecutive processes get different subnets
	if fabric := config.Underlay.Fabric; fabric != nil {
		n.driver = startMemoryDriver(fabric, config.Underlay.Listen, n.advance)
		return n, nil
	}
	var err error
	if n.driver, err = startSocketDriver(config.Underlay.Listen, n.advance); err != nil {
		return nil, fmt.Errorf("netem: open underlay socket %v: %w", config.Underlay.Listen, err)
	}
	return n, nil
}

func (c Config) validate() error {
	if c.Tick < 0 {
		return fmt.Errorf("negative Tick %v", c.Tick)
	}
	if len(c.RegionDelays) > maxRegions {
		return fmt.Errorf("RegionDelays has %d regions, above the limit of %d", len(c.RegionDelays), maxRegions)
	}
	for region, row := range c.RegionDelays {
		if len(row) != len(c.RegionDelays) || slices.Min(row) < 0 {
			return fmt.Errorf("RegionDelays[%d] is %v, expected %d non-negative delays", region, row, len(c.RegionDelays))
		}
	}
	switch u := c.Underlay; {
	case u == nil:
	case u.Process < 0 || u.Process >= MaxProcesses:
		return fmt.Errorf("underlay Process %d is outside [0, %d)", u.Process, MaxProcesses)
	case !u.Listen.Addr().Is4() || u.Locate == nil:
		return fmt.Errorf("underlay needs Locate and an IPv4 Listen address, has %v", u.Listen)
	case u.MaxDatagramSize < minFrameSize || u.MaxDatagramSize > maxFrameSize:
		return fmt.Errorf("underlay MaxDatagramSize %d is outside [%d, %d]", u.MaxDatagramSize, minFrameSize, maxFrameSize)
	}
	return nil
}

// GetUnderlayAddress returns the bound address of the real socket, if there is one.
func (n *Network) GetUnderlayAddress() netip.AddrPort { return n.driver.getAddress() }

// GetStats returns a snapshot of the counters.
func (n *Network) GetStats() Stats {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	stats := n.stats
	stats.Lateness = slices.Clone(stats.Lateness)
	if !n.isClosed {
		stats.UnderlayDrops += n.driver.countDrops()
	}
	return stats
}

// Close closes every host and the underlay.
func (n *Network) Close() error {
	n.mutex.Lock()
	if n.isClosed {
		n.mutex.Unlock()
		return nil
	}
	n.isClosed = true
	n.stats.UnderlayDrops += n.driver.countDrops()
	for _, host := range slices.Collect(maps.Values(n.hosts)) {
		host.closeLocked()
	}
	n.mutex.Unlock()
	return n.driver.close()
}

func (n *Network) getTime() instant { return time.Since(n.epoch) }

// claimAddress registers host under address, or under an unused one if address is zero.
func (n *Network) claimAddress(host *Host, address netip.Addr) error {
	process := 0
	if n.config.Underlay != nil {
		process = n.config.Underlay.Process
	}
	if !address.IsValid() {
		for range MaxSubnets {
			n.nextSubnet++
			if address = MakeAddress(process, n.nextSubnet%MaxSubnets); n.hosts[address] == nil {
				break
			}
		}
	}
	owner, isEmulated := GetProcess(address)
	switch {
	case !address.Is4():
		return fmt.Errorf("netem: address %v is not IPv4", address)
	case n.config.Underlay != nil && (!isEmulated || owner != process):
		return fmt.Errorf("netem: address %v is not from MakeAddress for process %d", address, process)
	case n.hosts[address] != nil && n.hosts[address] != host:
		return fmt.Errorf("netem: address %v is in use", address)
	}
	delete(n.hosts, host.address)
	n.hosts[address], host.address = host, address
	return nil
}

func (n *Network) acceptFrame(frame []byte, arrival time.Time) {
	elapsed := arrival.Sub(n.epoch)
	n.wakeups.arrivals = [2]instant{n.wakeups.arrivals[1], elapsed}
	if !parseFrame(frame, n.config.Underlay.RunID, func(r record) { n.acceptRecord(elapsed, r) }) {
		n.stats.UnderlayDrops++
	}
}

// acceptRecord holds a copy of r until it reaches its host's downlink.
func (n *Network) acceptRecord(now instant, r record) {
	host := n.hosts[r.destination.Addr()]
	if host == nil || int(r.region) >= len(n.config.RegionDelays) {
		n.stats.UnroutablePackets++
		return
	}
	arrivesAt := now + r.delay + n.config.RegionDelays[r.region][host.link.Region] + host.link.Delay
	if !r.isReordered {
		// r.delay is relative, so the varying transit time of frames would reorder a sender's datagrams.
		arrivesAt = max(arrivesAt, host.lastArrivals[r.source])
		host.lastArrivals[r.source] = arrivesAt
	}
	host.inTransit.push(newPacket(r), arrivesAt)
	host.activate()
}
