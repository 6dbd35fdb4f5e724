package lumen

import (
	"cmp"
	"encoding/json"
	"net/netip"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/traffic"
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
	// Reachability is "direct" or "nat" after a recent conclusive test, and otherwise "unknown".
	Reachability string `json:"reachability"`
	// RelayCount is the number of peers that carry requests to a node behind NAT.
	RelayCount int `json:"relay_count"`
	// UsesTCP means that UDP is blocked, so the node connects to its peers by WebSockets.
	UsesTCP bool `json:"uses_tcp"`
	// Joined means that the node is in contact with the network.
	Joined bool `json:"joined"`
	// CaughtUp means that the node has the provider records that it is responsible for.
	CaughtUp  bool `json:"caught_up"`
	PeerCount int  `json:"peer_count"`
	// OutdatedPeerCount is the part of PeerCount that runs a release before a5fea08, and is only read from.
	OutdatedPeerCount int `json:"outdated_peer_count"`
	// NeighborhoodSize is the number of nodes, this one included and at most 20, that it knows to
	// share its provider records.
	NeighborhoodSize int `json:"neighborhood_size"`

	ChunkCount            int   `json:"chunk_count"`
	UsedBytes             int64 `json:"used_bytes"`
	CacheBytes            int64 `json:"cache_bytes"`
	Quota                 int64 `json:"quota"`
	ProviderRecordCount   int   `json:"provider_record_count"`
	RevokedPublisherCount int   `json:"revoked_publisher_count"`
	// StorageError says why the data directory is unusable, and is empty otherwise.
	StorageError string `json:"storage_error"`
	// AcceptsChunks means that the node would store a chunk of [MaxChunkSize] bytes now.
	AcceptsChunks bool `json:"accepts_chunks"`
	// Drained means that the node has handed off all its chunks, and takes none until that is canceled.
	Drained bool `json:"drained"`
	// DiskBytes and DiskFreeBytes describe the chunks' file system. Both are 0 if it reports no size.
	DiskBytes     int64    `json:"disk_bytes"`
	DiskFreeBytes int64    `json:"disk_free_bytes"`
	Problems      Problems `json:"problems"`

	Traffic  TrafficStatus `json:"traffic"`
	Carriers CarrierStatus `json:"carriers"`

	RequestCount   int64 `json:"request_count"`
	RejectionCount int64 `json:"rejection_count"`
	ServedBytes    int64 `json:"served_bytes"`

	// SentBytes and ReceivedBytes count IP bytes, headers and retransmissions included.
	SentBytes          int64 `json:"sent_bytes"`
	ReceivedBytes      int64 `json:"received_bytes"`
	RetransmittedBytes int64 `json:"retransmitted_bytes"`
	SessionCount       int   `json:"session_count"`

	// DamagedChunkCount is the number of replicas that wait to be rewritten from other holders.
	DamagedChunkCount int `json:"damaged_chunk_count"`
	// SetAsideChunkCount is the number of chunks that a drain could give to no node, and whose files remain.
	SetAsideChunkCount int `json:"set_aside_chunk_count"`
	// CorruptChunkCount counts the replicas that were found damaged or deleted.
	CorruptChunkCount  int64 `json:"corrupt_chunk_count"`
	ScrubbedChunkCount int64 `json:"scrubbed_chunk_count"`
	// RepairQueueLength is the number of chunks for which this node still has to make replicas.
	RepairQueueLength int   `json:"repair_queue_length"`
	RepairQueueBytes  int64 `json:"repair_queue_bytes"`
	// RepairRemainingSeconds estimates when that queue will be empty.
	RepairRemainingSeconds int64 `json:"repair_remaining_seconds"`
	RepairedBytes          int64 `json:"repaired_bytes"`
	// RebuildQueueLength chunks that the node's parity lists name have no live replica, and wait to be rebuilt from parity.
	RebuildQueueLength int   `json:"rebuild_queue_length"`
	RebuiltChunkCount  int64 `json:"rebuilt_chunk_count"`
}

// IsReady reports whether the node is a full member of the network.
func (s Status) IsReady() bool { return s.Joined && s.CaughtUp }

// IsDirectlyReachable reports whether a recent test has shown that peers need no relay.
func (s Status) IsDirectlyReachable() bool { return s.Reachability == "direct" }

// IsHealthy reports whether the node is ready and has no critical problem.
func (s Status) IsHealthy() bool {
	return s.IsReady() && s.StorageError == "" && !slices.ContainsFunc(s.Problems.List(), func(p Problem) bool { return p.Critical })
}

// IsReadyAmong is IsReady for a member of a network of nodeCount reachable nodes that started
// together: it has also met the others. Fewer than [ReplicaCount] nodes never catch up.
func (s Status) IsReadyAmong(nodeCount int) bool {
	hasMetOthers := s.PeerCount+1 >= min(nodeCount, routing.NeighborhoodSize)
	return s.Joined && hasMetOthers && (s.CaughtUp || nodeCount < ReplicaCount)
}

// GetStatus returns the node's state.
func (n *Node) GetStatus() Status {
	s, rebuilds := n.node.GetStatus(), n.node.GetRebuildStats()
	status := Status{
		ID: s.ID.String(), PublicKey: s.PublicKey.String(), ProtocolVersion: s.Version,
		ListenAddress: formatAddress(s.Listen), Address: formatAddress(s.Address), RelayCount: s.RelayCount, UsesTCP: s.UsesCarriers,
		Joined: s.Joined, CaughtUp: s.CaughtUp, PeerCount: s.PeerCount, OutdatedPeerCount: s.OutdatedPeerCount, NeighborhoodSize: s.MemberCount,
		ChunkCount: s.ChunkCount, UsedBytes: s.UsedBytes, CacheBytes: s.CacheBytes, Quota: s.Quota, ProviderRecordCount: s.ProviderRecordCount,
		RequestCount: s.RequestCount, RejectionCount: s.RejectionCount, ServedBytes: s.ServedBytes,
		SentBytes: s.Transport.SentBytes, ReceivedBytes: s.Transport.ReceivedBytes,
		RetransmittedBytes: s.Transport.RetransmittedBytes, SessionCount: s.Transport.Sessions,
		CorruptChunkCount: s.CorruptChunkCount, ScrubbedChunkCount: s.Repair.ScrubbedChunks,
		Reachability: s.Reachability.String(), RevokedPublisherCount: s.RevokedPublisherCount,
		RepairQueueBytes: s.Repair.QueuedBytes, RepairRemainingSeconds: int64(s.Repair.ExpectedDuration.Seconds()),
		Traffic: TrafficStatus{
			Lifetime: s.Traffic.Lifetime, MonthBytes: s.Traffic.PeriodBytes, ResetTime: s.Traffic.PeriodEnd, MonthlyBudget: s.Traffic.Budget,
			UploadRate: s.Traffic.Rates.Upload, DownloadRate: s.Traffic.Rates.Download,
		},
		AcceptsChunks: s.AcceptsChunks, Drained: s.Drained, DamagedChunkCount: s.DamagedChunkCount, SetAsideChunkCount: s.SetAsideChunkCount,
		DiskBytes: s.DiskSpace.Total, DiskFreeBytes: s.DiskSpace.Available, Problems: exportProblems(s.Problems),
		RepairQueueLength: s.Repair.QueuedChunks, RepairedBytes: s.Repair.CreatedBytes,
		RebuildQueueLength: rebuilds.WaitingChunks, RebuiltChunkCount: rebuilds.RebuiltChunks,
	}
	status.Carriers = exportCarrierStatus(n.node.GetCarrierStatus(), s.Address)
	if s.StorageError != nil {
		status.StorageError = s.StorageError.Error()
	}
	return status
}

// CarrierStatus describes how the node serves browsers and hosts without UDP.
type CarrierStatus struct {
	Enabled bool `json:"enabled"`
	// TCPAddress is the public address that the node advertises, and UnreachableAddress one that peers have failed to
	// connect to. Either may be empty.
	TCPAddress         string `json:"tcp_address"`
	UnreachableAddress string `json:"unreachable_address"`
	// CongestionControl is that of TCP, such as "bbr", or empty if the system does not report it.
	CongestionControl string `json:"congestion_control"`
	// DataChannelCount and WebSocketCount are the open carriers. RefusedCount were refused or ended by a limit.
	DataChannelCount int   `json:"data_channel_count"`
	WebSocketCount   int   `json:"websocket_count"`
	AcceptedCount    int64 `json:"accepted_count"`
	RefusedCount     int64 `json:"refused_count"`
	// SentBytes and ReceivedBytes are those of the carried datagrams, which the totals of [Status] include.
	// DropCount datagrams did not fit a send queue.
	SentBytes     int64 `json:"sent_bytes"`
	ReceivedBytes int64 `json:"received_bytes"`
	DropCount     int64 `json:"drop_count"`
}

func exportCarrierStatus(s node.CarrierStatus, address netip.AddrPort) CarrierStatus {
	tcpAddress, _ := s.Advertised.GetTCPAddress(address)
	return CarrierStatus{
		Enabled: s.Advertised.HasWebRTC(), TCPAddress: formatAddress(tcpAddress), UnreachableAddress: formatAddress(s.Unreachable),
		CongestionControl: s.CongestionControl, DataChannelCount: s.DataChannelCount, WebSocketCount: s.WebSocketCount,
		AcceptedCount: s.AcceptedCount, RefusedCount: s.RefusedCount, SentBytes: s.SentBytes, ReceivedBytes: s.ReceivedBytes, DropCount: s.DropCount,
	}
}

// CountTimeouts returns the number of the node's chunk fetches that have timed out, for every cause, such
// as "holders_busy". docs/reading.md lists the causes.
func (n *Node) CountTimeouts() map[string]int64 {
	counts := make(map[string]int64)
	for cause, count := range n.node.CountTimeouts() {
		counts[string(cause)] = count
	}
	return counts
}

func formatAddress(address netip.AddrPort) string {
	if !address.IsValid() {
		return ""
	}
	return address.String()
}

// Problem is a present fault that the node's operator should know of.
type Problem struct {
	// Code is a stable name, such as "disk_full". docs/monitoring.md lists them.
	Code string `json:"code"`
	// Message states the cause and the remedy.
	Message string `json:"message"`
	// Critical means that the node cannot do its job until the fault ends.
	Critical bool `json:"critical"`
}

// Problems is a list that keeps [Status] comparable. In JSON it is an array.
type Problems struct{ list *[]Problem }

// NewProblems returns a list of the given problems.
func NewProblems(problems ...Problem) Problems {
	if len(problems) == 0 {
		return Problems{}
	}
	return Problems{list: new(slices.Clone(problems))}
}

// List returns the problems.
func (p Problems) List() []Problem {
	if p.list == nil {
		return []Problem{}
	}
	return slices.Clone(*p.list)
}

// MarshalJSON implements json.Marshaler.
func (p Problems) MarshalJSON() ([]byte, error) { return json.Marshal(p.List()) }

// UnmarshalJSON implements json.Unmarshaler.
func (p *Problems) UnmarshalJSON(data []byte) error {
	var problems []Problem
	err := json.Unmarshal(data, &problems)
	*p = NewProblems(problems...)
	return err
}

func exportProblems(internal []node.Problem) Problems {
	var problems []Problem
	for _, problem := range internal {
		problems = append(problems, Problem{Code: problem.Code, Message: problem.Message, Critical: problem.IsCritical()})
	}
	return NewProblems(problems...)
}

// Peer is an entry of a node's routing table.
type Peer struct {
	// ID and PublicKey are in hexadecimal.
	ID              string `json:"id"`
	PublicKey       string `json:"public_key"`
	Address         string `json:"address"`
	ProtocolVersion int    `json:"protocol_version"`
	AlwaysOn        bool   `json:"always_on"`
	// Live is false for a peer that has stopped answering.
	Live bool `json:"live"`
	// RoundTrip and LastHeard are zero for a peer that the node has never contacted.
	RoundTrip time.Duration `json:"round_trip_ns"`
	LastHeard time.Time     `json:"last_heard,omitzero"`
}

// ListPeers returns the node's routing table, in order of ID.
func (n *Node) ListPeers() []Peer {
	peers := []Peer{}
	for _, p := range n.node.ListPeers() {
		peers = append(peers, Peer{
			ID: p.ID.String(), PublicKey: p.Key.String(), Address: formatAddress(p.Address), ProtocolVersion: p.Version,
			AlwaysOn: p.AlwaysOn, Live: p.Live, RoundTrip: p.RoundTrip, LastHeard: p.LastHeard,
		})
	}
	slices.SortFunc(peers, func(a, b Peer) int { return cmp.Compare(a.ID, b.ID) })
	return peers
}

// RateRule caps a node's UploadRate and DownloadRate between the local times of day Start and End,
// on the given Days or, without any, every day.
type RateRule = traffic.Rule

// TrafficTotals has SentBytes and ReceivedBytes as an ISP counts them, and the chunk bytes
// ServedBytes and RepairedBytes.
type TrafficTotals = traffic.Totals

// TrafficHistory has a node's Lifetime totals, and those of its last 48 Hours and 62 Days.
type TrafficHistory = traffic.History

// TrafficStatus is the part of a [Status] that survives restarts.
type TrafficStatus struct {
	Lifetime TrafficTotals `json:"lifetime"`
	// MonthBytes were sent and received in the budget's month, which lasts until ResetTime.
	MonthBytes int64     `json:"month_bytes"`
	ResetTime  time.Time `json:"reset_time"`
	// MonthlyBudget is [NodeConfig.MonthlyTraffic].
	MonthlyBudget int64 `json:"monthly_budget"`
	// UploadRate and DownloadRate are the caps that apply now, in bytes per second, or 0.
	UploadRate   int64 `json:"upload_rate"`
	DownloadRate int64 `json:"download_rate"`
}

// GetTrafficHistory returns the node's traffic, including that of earlier runs.
func (n *Node) GetTrafficHistory() TrafficHistory { return n.node.GetTrafficHistory() }
