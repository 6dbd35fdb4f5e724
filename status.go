package lumen

import (
	"net/netip"

	"github.com/lumen-archive/lumen/internal/routing"
)

// Status is a snapshot of a node. Its counters run from the node's start.
type Status struct {
	// ID and PublicKey are in hexadecimal.
	ID              string `json:"id"`
	PublicKey       string `json:"public_key"`
	ProtocolVersion int    `json:"protocol_version"`
	ListenAddress   string `json:"listen_address"`
	// Address is the public address of a node that peers can reach directly, and empty otherwise.
	Address string `json:"address"`
	// RelayCount is the number of peers that carry requests to a node behind NAT.
	RelayCount int `json:"relay_count"`
	// Joined means that the node is in contact with the network.
	Joined bool `json:"joined"`
	// CaughtUp means that the node has the provider records that it is responsible for.
	CaughtUp  bool `json:"caught_up"`
	PeerCount int  `json:"peer_count"`
	// NeighborhoodSize is the number of nodes, this one included and at most 20, that it knows to
	// share its provider records.
	NeighborhoodSize int `json:"neighborhood_size"`

	ChunkCount          int   `json:"chunk_count"`
	UsedBytes           int64 `json:"used_bytes"`
	CacheBytes          int64 `json:"cache_bytes"`
	Quota               int64 `json:"quota"`
	ProviderRecordCount int   `json:"provider_record_count"`
	// StorageError says why the data directory is unusable, and is empty otherwise.
	StorageError string `json:"storage_error"`

	RequestCount   int64 `json:"request_count"`
	RejectionCount int64 `json:"rejection_count"`
	ServedBytes    int64 `json:"served_bytes"`

	// SentBytes and ReceivedBytes count IP bytes, headers and retransmissions included.
	SentBytes          int64 `json:"sent_bytes"`
	ReceivedBytes      int64 `json:"received_bytes"`
	RetransmittedBytes int64 `json:"retransmitted_bytes"`
	SessionCount       int   `json:"session_count"`

	// CorruptChunkCount counts the replicas that failed verification and were dropped.
	CorruptChunkCount  int64 `json:"corrupt_chunk_count"`
	ScrubbedChunkCount int64 `json:"scrubbed_chunk_count"`
	// RepairQueueLength is the number of chunks for which this node still has to make replicas.
	RepairQueueLength int   `json:"repair_queue_length"`
	RepairedBytes     int64 `json:"repaired_bytes"`
}

// IsReady reports whether the node is a full member of the network.
func (s Status) IsReady() bool { return s.Joined && s.CaughtUp }

// IsReadyAmong is IsReady for a member of a network of nodeCount reachable nodes that started
// together. A founder is caught up before it has met the others, and an upload in that interval
// makes it start over, which delays the upload by 20 s.
func (s Status) IsReadyAmong(nodeCount int) bool {
	return s.IsReady() && s.NeighborhoodSize >= min(nodeCount, routing.NeighborhoodSize)
}

// GetStatus returns the node's state.
func (n *Node) GetStatus() Status {
	s := n.node.GetStatus()
	status := Status{
		ID: s.ID.String(), PublicKey: s.PublicKey.String(), ProtocolVersion: s.Version,
		ListenAddress: formatAddress(s.Listen), Address: formatAddress(s.Address), RelayCount: s.RelayCount,
		Joined: s.Joined, CaughtUp: s.CaughtUp, PeerCount: s.PeerCount, NeighborhoodSize: s.MemberCount,
		ChunkCount: s.ChunkCount, UsedBytes: s.UsedBytes, CacheBytes: s.CacheBytes, Quota: s.Quota, ProviderRecordCount: s.ProviderRecordCount,
		RequestCount: s.RequestCount, RejectionCount: s.RejectionCount, ServedBytes: s.ServedBytes,
		SentBytes: s.Transport.SentBytes, ReceivedBytes: s.Transport.ReceivedBytes,
		RetransmittedBytes: s.Transport.RetransmittedBytes, SessionCount: s.Transport.Sessions,
		CorruptChunkCount: s.CorruptChunkCount, ScrubbedChunkCount: s.Repair.ScrubbedChunks,
		RepairQueueLength: s.Repair.QueuedChunks, RepairedBytes: s.Repair.CreatedBytes,
	}
	if s.StorageError != nil {
		status.StorageError = s.StorageError.Error()
	}
	return status
}

func formatAddress(address netip.AddrPort) string {
	if !address.IsValid() {
		return ""
	}
	return address.String()
}
