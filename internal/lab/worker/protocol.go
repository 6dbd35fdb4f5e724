// Package worker runs nodes in one process, over emulated links and disks, on the commands of a
// runner. Commands and events are JSON lines on standard input and output. A runner may drive
// workers built from other commits, so fields are only ever added, and unknown ones are ignored.
package worker

import (
	"encoding/json"
	"log/slog"
	"net/netip"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// ProtocolVersion changes only when an older worker can no longer follow a runner.
const ProtocolVersion = 1

// Command is one line from the runner. The first has Init. The end of the input acts as Exit.
type Command struct {
	Init *Init `json:"init,omitzero"`
	// Start starts a node that runs until the worker exits.
	Start *NodeSpec `json:"start,omitzero"`
	// Configure changes a running node's conditions; an unknown node is ignored.
	Configure *Conditions `json:"configure,omitzero"`
	Job       *Job        `json:"job,omitzero"`
	// Preload uploads files through all running nodes.
	Preload []FilePart `json:"preload,omitzero"`
	// Drain makes the storage node hand off all its chunks.
	Drain bool `json:"drain,omitzero"`
	// Profile is the path prefix of a CPU profile from now on, and of a heap profile at the end.
	Profile string `json:"profile,omitzero"`
	// Stop closes every node in order, and exits.
	Stop bool `json:"stop,omitzero"`
	// Exit reports the jobs in progress as unfinished, and exits without closing the nodes.
	Exit bool `json:"exit,omitzero"`
}

// FilePart is the chunks of a file whose index is Part, modulo PartCount. With a PartCount of 0 it is the whole file.
type FilePart struct {
	trace.File
	Part      int `json:"part,omitzero"`
	PartCount int `json:"part_count,omitzero"`
}

// Init holds what all nodes of a worker share.
type Init struct {
	// ChunkDirectory, if set, holds one copy of each large chunk file, to which the nodes' files are links.
	ChunkDirectory string `json:"chunk_directory,omitzero"`

	ProtocolVersion int               `json:"protocol_version"`
	Seed            uint64            `json:"seed"`
	RunID           uint32            `json:"run_id"`
	Process         int               `json:"process"`
	Machines        Machines          `json:"machines"`
	MaxDatagramSize int               `json:"max_datagram_size,omitzero"`
	RegionDelays    [][]trace.Seconds `json:"region_delays,omitzero"`
	// ReachableFounderCount tells the harness, and not the nodes, when a node has met its neighbors.
	ReachableFounderCount int `json:"reachable_founder_count,omitzero"`
	// HasDenseArchive means that small chunks stand for those of 4 MiB, and so keep 5 replicas.
	HasDenseArchive bool `json:"has_dense_archive,omitzero"`
	// MinDelay is twice the shortest delay of any link.
	MinDelay trace.Seconds `json:"min_delay,omitzero"`
	// IsPinned binds the process to one core, chosen by its index.
	IsPinned  bool            `json:"is_pinned,omitzero"`
	Bootstrap []BootstrapPeer `json:"bootstrap"`
	Controls  json.RawMessage `json:"controls,omitzero"`
	Injection string          `json:"plant,omitzero"`
	LogLevel  slog.Level      `json:"log_level"`
}

// Machines places the processes of a run. Process p is number p / len(Addresses) on machine
// p % len(Addresses), and listens that many ports above the machine's address.
type Machines struct {
	Addresses []netip.AddrPort `json:"addresses"`
	// PortCount is the number of ports that the run uses on each machine.
	PortCount int `json:"port_count"`
}

// LocateProcess returns the real address of a process.
func (m Machines) LocateProcess(process int) (netip.AddrPort, bool) {
	first, offset := m.Addresses[process%len(m.Addresses)], process/len(m.Addresses)
	return netip.AddrPortFrom(first.Addr(), first.Port()+uint16(offset)), offset < m.PortCount
}

// BootstrapPeer is a node and its emulated address.
type BootstrapPeer struct {
	Node    int        `json:"node"`
	Address netip.Addr `json:"address"`
}

// NodeSpec is everything that a node needs to start.
type NodeSpec struct {
	trace.Node
	Conditions  Conditions    `json:"conditions"`
	Founder     bool          `json:"founder,omitzero"`
	ClockOffset trace.Seconds `json:"clock_offset,omitzero"`

	DataDirectory string `json:"data_directory,omitzero"`
	// JournalDirectory records unsynced writes, for a node that may lose power.
	JournalDirectory string `json:"journal_directory,omitzero"`
	// HostSync passes syncs on to the real disk.
	HostSync bool `json:"host_sync,omitzero"`
}

// Conditions are the current state of a node's link and disk.
type Conditions struct {
	Node    int        `json:"node"`
	Address netip.Addr `json:"address"`
	Link    trace.Link `json:"link,omitzero"`
	Outage  bool       `json:"outage,omitzero"`
	// Side, if not empty, lists the only addresses that the node can send to and, unless OneWay
	// is set, receive from.
	Side   []netip.Addr `json:"side,omitzero"`
	OneWay bool         `json:"one_way,omitzero"`
	// RebindCount rebinds the NAT whenever it changes.
	RebindCount int `json:"rebind_count,omitzero"`

	Disk        trace.Disk       `json:"disk,omitzero"`
	DiskFull    bool             `json:"disk_full,omitzero"`
	DiskStall   [2]trace.Seconds `json:"disk_stall,omitzero"`
	SyncLatency trace.Seconds    `json:"sync_latency,omitzero"`
}

// Job is an operation to run now.
type Job struct {
	Operation trace.Operation `json:"operation"`
	File      trace.File      `json:"file"`
	CID       *manifest.CID   `json:"cid,omitzero"`
	// Scheduled is the time from which the result is measured.
	Scheduled time.Time     `json:"scheduled"`
	Timeout   trace.Seconds `json:"timeout,omitzero"`
	// Downlink is the reader's, for history.GetDetailInterval.
	Downlink trace.BitRate `json:"downlink,omitzero"`
	// Transient, if set, is a client to start for this job alone.
	Transient *NodeSpec `json:"transient,omitzero"`
}

// Event is one line from a worker. It reports one thing.
type Event struct {
	// Joined is a node that has joined the network and caught up.
	Joined *int `json:"joined,omitzero"`
	// StartDelay and JoinDelay accompany Joined. They run from the start command until the node had opened
	// its disk, and until it had joined.
	StartDelay trace.Seconds     `json:"start_delay,omitzero"`
	JoinDelay  trace.Seconds     `json:"join_delay,omitzero"`
	Drained    bool              `json:"drained,omitzero"`
	Result     *Result           `json:"result,omitzero"`
	Sample     *Sample           `json:"sample,omitzero"`
	Incident   *history.Incident `json:"incident,omitzero"`
}

// Result ends a job, or with Operation 0, the upload of a preloaded file.
type Result struct {
	Operation int `json:"operation"`
	File      int `json:"file"`
	history.Result
	// Acknowledgements are unverified. The runner turns them into Result.SavedChunks.
	Acknowledgements []Acknowledgement `json:"acknowledgements,omitzero"`
}

// Acknowledgement is a chunk that a node has reported as saved. Key and Size are the harness's own.
type Acknowledgement struct {
	Time     trace.Seconds `json:"time"`
	Key      []byte        `json:"key"`
	Size     int           `json:"size"`
	Receipts [][]byte      `json:"receipts"`
}

// Sample is a worker's activity since its previous sample.
type Sample struct {
	Counters history.Counters `json:"counters"`
	Lateness netem.Histogram  `json:"lateness,omitzero"`
	// UplinkEstimate is the storage node's own, in bytes per second.
	UplinkEstimate int64                `json:"uplink_estimate,omitzero"`
	Contents       history.NodeContents `json:"contents,omitzero"`
}
