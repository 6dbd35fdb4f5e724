// Package nodetest runs whole nodes over an emulated in-memory network, inside a testing/synctest
// bubble.
package nodetest

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/udp"
	"github.com/lumen-archive/lumen/internal/upload"
	"github.com/lumen-archive/lumen/internal/voter"
)

// Options describe one member. The zero value is a reachable node on a 100 Mbit/s link.
type Options struct {
	// Address defaults to one in a subnet of its own.
	Address netip.Addr
	NAT     netem.NATType
	// Link defaults to 100 Mbit/s each way, 40 ms and no loss.
	Link netem.Link
	// Config has its Network, Conn, Key and DataDirectory filled in.
	Config node.Config
	// WrapConn, if set, returns the socket that the node uses in place of host.
	WrapConn func(host *netem.Host) udp.Conn
}

// Member is a node or a client, and its emulated host.
type Member struct {
	*node.Node
	Host    *netem.Host
	Key     identity.KeyPair
	Options Options
}

// Cluster is a network with one publisher. Everything in it stops when the test ends.
type Cluster struct {
	Network   *identity.Network
	Root      identity.KeyPair
	Publisher *identity.Publisher
	Links     *netem.TestNetwork
	// Nodes are the storage nodes. The first five reachable ones are the bootstrap peers.
	Nodes []*Member

	t      testing.TB
	random *rand.ChaCha8
	// maxReplicaCount is the default of each member's Repair.MaxReplicaCount. With 0, the product's applies.
	maxReplicaCount int
}

// NewCluster founds a network of nodeCount nodes, and waits until they are ready. getOptions may
// be nil. Keys and data are the same in every run. Founding needs five reachable nodes, so it adds
// any that are missing. Those have no space for a chunk, and are not in Nodes.
func NewCluster(t testing.TB, nodeCount int, getOptions func(index int) Options) *Cluster {
	t.Helper()
	return newCluster(t, nodeCount, 0, getOptions)
}

// NewFiveReplicaCluster is NewCluster for tests whose few chunks stand for the members of a large parity
// group: Repair.MaxReplicaCount defaults to 5 on every member, including later ones.
func NewFiveReplicaCluster(t testing.TB, nodeCount int, getOptions func(index int) Options) *Cluster {
	t.Helper()
	return newCluster(t, nodeCount, placement.ReplicaCount, getOptions)
}

func newCluster(t testing.TB, nodeCount, maxReplicaCount int, getOptions func(index int) Options) *Cluster {
	t.Helper()
	c := &Cluster{t: t, Links: netem.NewTestNetwork(t), random: rand.NewChaCha8([32]byte{}), maxReplicaCount: maxReplicaCount}
	c.Network, c.Root = identity.CreateNetwork(false)
	var err error
	if c.Publisher, err = identity.IssuePublisher(c.Network, c.Root, "test"); err != nil {
		t.Fatal(err)
	}
	var founders []*Member
	addFounder := func(options Options) {
		options.Config.Founder = true
		options.Config.DataDirectory = t.TempDir()
		member := c.CreateMember(options)
		founders = append(founders, member)
		if options.NAT == netem.NATNone && len(c.Network.Bootstrap) < voter.QuorumSize {
			c.Network.Bootstrap = append(c.Network.Bootstrap, identity.BootstrapPeer{Key: member.Key.Public(), Address: member.GetAddress().String()})
		}
	}
	for index := range nodeCount {
		var options Options
		if getOptions != nil {
			options = getOptions(index)
		}
		addFounder(options)
	}
	c.Nodes = slices.Clone(founders)
	for nodeCount > 0 && len(c.Network.Bootstrap) < voter.QuorumSize {
		addFounder(Options{Config: node.Config{Quota: 1}})
	}
	for _, member := range founders {
		c.Start(member)
	}
	time.Sleep(15 * time.Second)
	c.WaitUntilReady(founders...)
	return c
}

// GetAddress returns the public address of a member that is not behind NAT.
func (m *Member) GetAddress() netip.AddrPort {
	return netip.AddrPortFrom(m.Host.GetPublicAddress(), m.Host.LocalAddress().Port())
}

// CreateMember returns a member with a key and a host, which has not been started.
func (c *Cluster) CreateMember(options Options) *Member {
	if options.Link.Up.Rate == 0 {
		options.Link = netem.NewLink(100e6, 100e6, 40*time.Millisecond, 0)
	}
	options.Config.Repair.MaxReplicaCount = cmp.Or(options.Config.Repair.MaxReplicaCount, c.maxReplicaCount)
	host := c.Links.MustAddHost(netem.HostConfig{Address: options.Address, Link: options.Link, NAT: netem.NAT{Type: options.NAT}})
	return &Member{Host: host, Key: identity.NewKeyPair([32]byte(c.MakeData(32))), Options: options}
}

// Start starts a member. One that has run before is closed first, and keeps its address and disk.
func (c *Cluster) Start(member *Member) {
	c.t.Helper()
	options := member.Options
	if member.Node != nil {
		address := member.Host.GetPublicAddress()
		_ = member.Close() // The cleanup of the earlier start reports the error.
		member.Host = c.Links.MustAddHost(netem.HostConfig{Address: address, Link: options.Link, NAT: netem.NAT{Type: options.NAT}})
	}
	options.Config.Network, options.Config.Conn, options.Config.Key = c.Network, member.Host, &member.Key
	if options.WrapConn != nil {
		options.Config.Conn = options.WrapConn(member.Host)
	}
	started, err := node.Start(options.Config)
	if err != nil {
		c.t.Fatal(err)
	}
	member.Node = started
	c.t.Cleanup(func() {
		if err := started.Close(); err != nil {
			c.t.Error(err)
		}
	})
}

// AddNode starts a storage node that joins the running network.
func (c *Cluster) AddNode(options Options) *Member {
	c.t.Helper()
	options.Config.DataDirectory = c.t.TempDir()
	member := c.AddClient(options)
	c.Nodes = append(c.Nodes, member)
	return member
}

// AddClient starts a client with no state.
func (c *Cluster) AddClient(options Options) *Member {
	c.t.Helper()
	member := c.CreateMember(options)
	c.Start(member)
	return member
}

// WaitUntilReady fails the test unless members have joined and caught up within two minutes.
func (c *Cluster) WaitUntilReady(members ...*Member) {
	c.t.Helper()
	deadline := time.Now().Add(2 * time.Minute)
	for _, member := range members {
		for status := member.GetStatus(); !status.Joined || !status.CaughtUp; status = member.GetStatus() {
			if time.Now().After(deadline) {
				c.t.Fatalf("node is not ready: %+v", status)
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// MakeData returns size new pseudorandom bytes.
func (c *Cluster) MakeData(size int) []byte {
	data := make([]byte, size)
	_, _ = c.random.Read(data) // ChaCha8.Read never fails.
	return data
}

// Save saves data through writer, and returns the result and the signers.
func (c *Cluster) Save(writer *Member, data []byte) (upload.Result, []*Member) {
	c.t.Helper()
	result, err := writer.SaveChunk(context.Background(), data, c.Publisher)
	if err != nil {
		c.t.Fatalf("save %d bytes: %v", len(data), err)
	}
	var signers []*Member
	for _, receipt := range result.Receipts {
		if index := slices.IndexFunc(c.Nodes, func(m *Member) bool { return m.Key.Public() == receipt.Signer }); index >= 0 {
			signers = append(signers, c.Nodes[index])
		}
	}
	return result, signers
}

// Fetch fetches a whole chunk of unknown size.
func (m *Member) Fetch(key chunk.Key) download.Result {
	return <-m.StartFetch(context.Background(), download.Request{Key: key, Size: download.UnknownSize})
}

// SetCutOff drops, or stops dropping, every packet to and from the member.
func (m *Member) SetCutOff(isCutOff bool) {
	m.Host.SetPartition(netem.Partition{Inbound: isCutOff, Outbound: isCutOff})
}
