package node

import (
	"math"
	"net/netip"
	"time"

	"github.com/lumen-archive/lumen/internal/carrierpool"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/membership"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/transport"
)

// Status is a snapshot of a node. Counters run from its start.
type Status struct {
	ID        identity.NodeID
	PublicKey identity.PublicKey
	// Address is the public address of a directly reachable node, and Listen that of the socket.
	Address, Listen netip.AddrPort
	Version         int
	Reachability    membership.Reachability
	RelayCount      int
	// UsesCarriers means that the node sends on carriers instead of UDP. DialedCarriers also counts the attempts to.
	UsesCarriers   bool
	DialedCarriers carrierpool.Stats
	// Joined means that the node is in contact with the network, or is the first node of it.
	Joined bool
	// CaughtUp means that the node has all provider records that it should have. Clients and
	// nodes behind NAT keep none, so for them it follows from being usable.
	CaughtUp  bool
	PeerCount int
	// OutdatedPeerCount is the part of PeerCount that runs an outdated release.
	OutdatedPeerCount int
	// MemberCount is the size of the neighborhood that shares its records, this node included, at most 20.
	MemberCount int

	ChunkCount            int
	CorruptChunkCount     int64
	UsedBytes, Quota      int64
	CacheBytes            int64
	ProviderRecordCount   int
	RevokedPublisherCount int
	CacheRecordCount      int
	// StorageError is set while the disk is missing, unreadable or hung.
	StorageError error
	// AcceptsChunks means that the node would store a chunk of the largest size now.
	AcceptsChunks      bool
	Drained            bool
	DamagedChunkCount  int
	SetAsideChunkCount int
	DiskSpace          disk.Space
	Problems           []Problem
	Repair             repair.Stats
	// RepairReplyBytes counts the replies to the lookups and spot checks of repair.
	RepairReplyBytes int64

	Traffic                      TrafficStatus
	RequestCount, RejectionCount int64
	ServedBytes                  int64
	Load                         transport.Load
	Transport                    transport.Stats
}

// GetStatus returns the node's state. It does no I/O.
func (n *Node) GetStatus() Status {
	record, _ := n.endpoint.Self.GetRecord()
	status := Status{
		ID: n.endpoint.Self.ID, PublicKey: record.Key, Address: record.Address, Listen: n.config.Conn.LocalAddress(),
		Version: n.config.Version, Reachability: n.membership.GetReachability(), RelayCount: n.membership.CountRelays(),
		Joined: n.membership.IsJoined(), PeerCount: n.endpoint.Table.CountLive(), OutdatedPeerCount: n.endpoint.Table.CountOutdated(),
		ServedBytes: n.server.GetServedBytes(), Load: n.endpoint.Transport.GetLoad(), Transport: n.endpoint.Transport.GetStats(),
	}
	status.UsesCarriers, status.DialedCarriers = n.endpoint.UsesCarriers(), getDialedCarriers(n.endpoint, n.config.Fallback)
	status.RequestCount, status.RejectionCount = n.endpoint.GetCounts()
	_, status.CacheBytes = n.cache.GetUsage()
	status.CacheRecordCount = n.server.CacheRecords.Count()
	status.RevokedPublisherCount = n.authorizer.GetRevocationSet().Len()
	status.Problems = n.ListProblems()
	status.CaughtUp = status.Joined
	if n.store != nil {
		usage := n.store.GetUsage()
		status.ChunkCount, status.UsedBytes, status.Quota = usage.ChunkCount, usage.UsedBytes, usage.Quota
		status.ProviderRecordCount, status.StorageError = n.providers.CountRecords(), n.store.GetDiskError()
		status.CorruptChunkCount = usage.CorruptCount
		status.DamagedChunkCount = usage.DamagedCount
		status.SetAsideChunkCount = n.store.CountSetAside()
		status.AcceptsChunks = n.store.AcceptsUploads()
		status.Drained = n.store.IsDrained()
		status.DiskSpace = n.store.GetDiskSpace()
		status.Traffic = n.traffic.getStatus()
		status.Repair = n.repair.GetStats()
		status.RepairReplyBytes = n.repairReplyBytes.Load()
		status.CaughtUp = status.RelayCount > 0
		if record.Address.IsValid() {
			status.CaughtUp = n.records.IsCaughtUp()
			status.MemberCount = min(status.PeerCount+1, routing.NeighborhoodSize)
		}
		status.CaughtUp = status.CaughtUp && n.voters.IsCaughtUp() && n.store.GetIndexError() == nil
	}
	return status
}

// PeerStatus describes an entry of the routing table.
type PeerStatus struct {
	ID       identity.NodeID
	Key      identity.PublicKey
	Address  netip.AddrPort
	Version  int
	AlwaysOn bool
	// Live is false for a peer that has stopped answering.
	Live bool
	// RoundTrip and LastHeard are zero for a peer that this node has never contacted.
	RoundTrip time.Duration
	LastHeard time.Time
}

// ListPeers returns the routing table, in no particular order.
func (n *Node) ListPeers() []PeerStatus {
	var peers []PeerStatus
	for _, peer := range n.endpoint.Table.Sample(math.MaxInt, func(routing.Peer) bool { return true }) {
		peers = append(peers, PeerStatus{
			ID: peer.ID, Key: peer.Key, Address: peer.Address, Version: int(peer.Version), AlwaysOn: peer.AlwaysOn,
			Live: peer.IsLive(), RoundTrip: peer.RoundTrip, LastHeard: peer.LastSeenAt,
		})
	}
	return peers
}

// DropSessions forgets every session, so that the testbed can measure requests that need a handshake.
func (n *Node) DropSessions() { n.endpoint.Transport.DropSessions() }

// ForgetPeers makes every peer as new as it is in a network much larger than the testbed's.
func (n *Node) ForgetPeers() {
	n.DropSessions()
	n.endpoint.Transport.ForgetDestinations()
	n.downloader.ForgetPaths()
}

// CountTimeouts returns the number of fetches that have timed out, for every cause.
func (n *Node) CountTimeouts() map[download.TimeoutCause]int64 { return n.downloader.CountTimeouts() }
