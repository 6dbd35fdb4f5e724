package trace

import (
	"cmp"
	"encoding/json"
	"math/bits"

	"github.com/lumen-archive/lumen/internal/keyspace"
)

// Format is the version of the trace format.
const Format = 1

// Trace is one run. Nodes[i].ID and Files[i].ID are i. Operations[i].ID and Faults[i].ID are i+1,
// so that 0 can mean none.
type Trace struct {
	Header     Header
	Nodes      []Node
	Files      []File
	Operations []Operation
	Faults     []Fault
}

// Header holds the settings of the whole run.
type Header struct {
	Format      int    `json:"format"`
	Name        string `json:"name"`
	Description string `json:"description,omitzero"`
	Seed        uint64 `json:"seed"`
	// Scale is the factor already applied to link rates and file sizes. It is only reported.
	Scale   float64 `json:"scale,omitzero"`
	Timing  Timing  `json:"timing"`
	Density Density `json:"density,omitzero"`
	Disk    Disk    `json:"disk,omitzero"`
	// ClientBinary is the lumen-lab executable that runs readers and uploaders, but not seeders. The
	// default is the runner's own.
	ClientBinary string `json:"client_binary,omitzero"`
	// RegionDelays[a][b] is the one-way delay between two regions.
	RegionDelays [][]Seconds `json:"region_delays,omitzero"`
	// Controls is a node.Controls, for every node.
	Controls json.RawMessage `json:"controls,omitzero"`
	// Injection names a violation that the workers commit on purpose, to prove that it is detected.
	Injection string `json:"plant,omitzero"`
	// Goals maps a report key to a bound such as "<= 1.5".
	Goals map[string]string `json:"goals,omitzero"`
}

// Disk is the device of every storage node during the workload. It runs one operation at a time,
// and has no page cache. The zero value is a solid-state disk.
type Disk struct {
	// Seek precedes each open, and each transfer that does not continue the previous one.
	Seek Seconds `json:"seek,omitzero"`
	Sync Seconds `json:"sync,omitzero"`
	// Rate is in bytes per second.
	Rate Bytes `json:"rate,omitzero"`
}

// Density is what the founders' disks hold before they start.
type Density struct {
	// ChunksPerNode is the mean number of replicas, each of 16 bytes.
	ChunksPerNode int `json:"chunks_per_node,omitzero"`
	// FillRatio, in place of ChunksPerNode, is the share of the space for chunks that is used once the preloaded
	// files are uploaded. Chunks of the largest size take the rest of that share first.
	FillRatio float64 `json:"fill_ratio,omitzero"`
	// OwnerCount nodes, at least 21, have each key's records. Long churn leaves them on about 30.
	OwnerCount int `json:"owner_count,omitzero"`
	// PrefixBits limits the density to the keys and the nodes whose IDs start with this many zero bits.
	PrefixBits int `json:"prefix_bits,omitzero"`
	// MarkCount is the number of marks of the first shard that each always-on node has.
	MarkCount int `json:"mark_count,omitzero"`
}

// Covers reports whether a key or a node ID is in the filled range.
func (d Density) Covers(key [32]byte) bool {
	return bits.LeadingZeros64(keyspace.GetPosition(key)) >= d.PrefixBits
}

// IsDenseNode reports whether a node's ID is in the range of h.Density.
func (h Header) IsDenseNode(node int) bool {
	return h.Density.Covers(DeriveNodeKey(h.Seed, node).Public().ID())
}

// Timing divides a run. Time 0 is the end of the setup, when rate limits and loss begin.
type Timing struct {
	// Settle is the setup's pause between joining and uploading the preloaded files.
	Settle  Seconds `json:"settle,omitzero"`
	WarmUp  Seconds `json:"warm_up,omitzero"`
	Measure Seconds `json:"measure"`
	// MaxDrain bounds the wait for measured operations after Measure; those that remain count
	// as failed. With 0, each runs until its own timeout.
	MaxDrain Seconds `json:"max_drain,omitzero"`
}

// GetEnd returns the end of the measured interval.
func (t Timing) GetEnd() Seconds { return t.WarmUp + t.Measure }

// Role says when a node runs and what it keeps.
type Role string

const (
	// RoleStorage is a storage node in a process of its own.
	RoleStorage Role = "storage"
	// RoleClient is a reader or an uploader that runs from the setup on.
	RoleClient Role = "client"
	// RoleSpare is a running reader that takes a download whose own reader is still busy.
	RoleSpare Role = "spare"
	// RoleTransient is a client with no state that starts and ends with its one operation.
	RoleTransient Role = "transient"
	// RoleSeeder is a client that uploads preloaded files during the setup.
	RoleSeeder Role = "seeder"
)

// Node is one participant, with its own link.
type Node struct {
	ID      int  `json:"id"`
	Role    Role `json:"role"`
	Version int  `json:"version"`
	// Binary is the path of the lumen-lab executable that runs a storage node; the default is
	// the runner's own.
	Binary string `json:"binary,omitzero"`
	Region int    `json:"region,omitzero"`
	// Subnet, if not 0, is shared with other storage nodes. The default is a subnet of its own.
	Subnet    int   `json:"subnet,omitzero"`
	Link      Link  `json:"link,omitzero"`
	NAT       NAT   `json:"nat,omitzero"`
	CacheSize Bytes `json:"cache_size,omitzero"`

	// Rented is the testbed's own knowledge. AlwaysOn is what the node's operator declares.
	Rented        bool  `json:"rented,omitzero"`
	Bootstrap     bool  `json:"bootstrap,omitzero"`
	AlwaysOn      bool  `json:"always_on,omitzero"`
	Quota         Bytes `json:"quota,omitzero"`
	ProviderLimit int   `json:"provider_limit,omitzero"`
	// AbsenceTimeout is that of repair, or 0 for the default.
	AbsenceTimeout Seconds `json:"absence_timeout,omitzero"`
	// JoinAt, if not 0, is when a storage node first starts. The others found the network.
	JoinAt Seconds `json:"join_at,omitzero"`
}

// Link is an access link. A zero field means no limit or no impairment.
type Link struct {
	Uplink   BitRate `json:"uplink,omitzero"`
	Downlink BitRate `json:"downlink,omitzero"`
	// Queue is the longest wait in either direction's queue; the default is 100 ms.
	Queue Seconds `json:"queue,omitzero"`
	// PolicerBurst replaces the queues with token buckets of this size.
	PolicerBurst Bytes `json:"policer_burst,omitzero"`
	// Loss and BurstLoss are end to end, in each direction, between two links like this one.
	Loss        float64 `json:"loss,omitzero"`
	BurstLoss   float64 `json:"burst_loss,omitzero"`
	BurstLength float64 `json:"burst_length,omitzero"`
	// Delay is one way, and adds to the delay between regions.
	Delay   Seconds `json:"delay,omitzero"`
	Jitter  Seconds `json:"jitter,omitzero"`
	Reorder float64 `json:"reorder,omitzero"`
	MTU     int     `json:"mtu,omitzero"`
	// CrossRate and CubicFlows are competing traffic, in both directions.
	CrossRate  BitRate `json:"cross_rate,omitzero"`
	CubicFlows int     `json:"cubic_flows,omitzero"`
}

// Override returns l with the fields that are not zero in change.
func (l Link) Override(change Link) Link {
	return Link{
		Uplink: cmp.Or(change.Uplink, l.Uplink), Downlink: cmp.Or(change.Downlink, l.Downlink),
		Queue: cmp.Or(change.Queue, l.Queue), PolicerBurst: cmp.Or(change.PolicerBurst, l.PolicerBurst),
		Loss: cmp.Or(change.Loss, l.Loss), BurstLoss: cmp.Or(change.BurstLoss, l.BurstLoss),
		BurstLength: cmp.Or(change.BurstLength, l.BurstLength), Delay: cmp.Or(change.Delay, l.Delay),
		Jitter: cmp.Or(change.Jitter, l.Jitter), Reorder: cmp.Or(change.Reorder, l.Reorder),
		MTU: cmp.Or(change.MTU, l.MTU), CrossRate: cmp.Or(change.CrossRate, l.CrossRate),
		CubicFlows: cmp.Or(change.CubicFlows, l.CubicFlows),
	}
}

// NAT types.
const (
	NATCone   = "cone"
	NATStrict = "strict"
)

// NAT is the router in front of a node. The zero value is a reachable node.
type NAT struct {
	Type string `json:"type,omitzero"`
	// Timeout expires an idle mapping; the default is 30 s.
	Timeout    Seconds `json:"timeout,omitzero"`
	TableLimit int     `json:"table_limit,omitzero"`
}

// File is content that operations upload and download.
type File struct {
	ID   int   `json:"id"`
	Size Bytes `json:"size"`
	// Variant selects other pseudorandom content, and so another key.
	Variant uint64 `json:"variant,omitzero"`
	// Path names a real file of Size bytes to use in place of pseudorandom content.
	Path string `json:"path,omitzero"`
	// Preloaded files are uploaded during the setup.
	Preloaded bool `json:"preloaded,omitzero"`
}

// Trigger is a start time: At, or with After, the later of At and Delay after the end of
// that operation.
type Trigger struct {
	At    Seconds `json:"at,omitzero"`
	After int     `json:"after,omitzero"`
	Delay Seconds `json:"delay,omitzero"`
}

// OperationKind is what a client does with a file.
type OperationKind string

const (
	// Download fetches a file, given only its CID.
	Download OperationKind = "download"
	// Lookup is a download of one small chunk, reported by latency and not by slowdown.
	Lookup OperationKind = "lookup"
	// Upload saves a file.
	Upload OperationKind = "upload"
	// Stream fetches one chunk repeatedly, with Poisson arrivals.
	Stream OperationKind = "stream"
	// Playback reads a file in order at Rate bytes per second, for Duration, as a video player does.
	Playback OperationKind = "playback"
)

// Labels that the report knows. Any other label only groups operations.
const (
	LabelAbsent         = "absent"
	LabelDense          = "dense"
	LabelHotKey         = "hot_key"
	LabelNeighbor       = "neighbor"
	LabelNeighborBefore = "neighbor_before"
	LabelReadBack       = "read_back"
	LabelSignerTrial    = "signer_trial"
	LabelSurge          = "surge"
)

// Operation is one request of a client.
type Operation struct {
	ID   int           `json:"id"`
	Kind OperationKind `json:"kind"`
	Trigger
	Node  int    `json:"node"`
	File  int    `json:"file"`
	Label string `json:"label,omitzero"`
	// Background operations are load: they are checked, but not measured or waited for.
	Background bool `json:"background,omitzero"`

	// Rate is a stream's requests per second, for Duration.
	Rate     float64 `json:"rate,omitzero"`
	Duration Seconds `json:"duration,omitzero"`
	// NewSessions makes the client forget its sessions before a download, or before each request of a stream.
	NewSessions bool `json:"new_sessions,omitzero"`
	// Announce makes a stream's client offer the chunk after each fetch.
	Announce bool `json:"announce,omitzero"`
}
