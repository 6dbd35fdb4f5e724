// Package history defines the record of a run: what each client asked for and got back, which
// faults were in force, and what the nodes received. The checker and the report read nothing else.
package history

import (
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/survey"
)

// Format is the version of the history format.
const Format = 1

// SetupTime is the time of everything that happens before the workload.
const SetupTime trace.Seconds = -1

// Record is one line of a history. Exactly one field is set.
type Record struct {
	Run       *Run       `json:"run,omitzero"`
	Operation *Operation `json:"operation,omitzero"`
	Fault     *Fault     `json:"fault,omitzero"`
	Incident  *Incident  `json:"incident,omitzero"`
	Sample    *Sample    `json:"sample,omitzero"`
	End       *End       `json:"end,omitzero"`
}

// Run is the first record of each machine.
type Run struct {
	Format       int          `json:"format"`
	Header       trace.Header `json:"header"`
	Machine      int          `json:"machine"`
	MachineCount int          `json:"machine_count"`
	// StartTime is the same on all machines of a run.
	StartTime time.Time `json:"start_time"`
	CoreCount int       `json:"core_count"`
	// Bootstrap lists the bootstrap peers of all machines.
	Bootstrap []int `json:"bootstrap"`
	// StorageNodes and Clients are those of this machine.
	StorageNodes []int `json:"storage_nodes"`
	Clients      []int `json:"clients"`
}

// End is the last record of each machine.
type End struct {
	Time      trace.Seconds `json:"time"`
	SetupTime trace.Seconds `json:"setup_time"`
	Nodes     []NodeSummary `json:"nodes,omitzero"`
}

// NodeSummary describes a storage node from the end of the warm-up.
type NodeSummary struct {
	Node int `json:"node"`
	// Class is rented, home or nat, followed by the uplink rate. KeyPart is that of the node's ID.
	Class   string `json:"class,omitzero"`
	KeyPart int    `json:"key_part,omitzero"`
	// UplinkBytes is what the uplink could have carried while the node ran, or 0 if it is unlimited.
	UplinkBytes int64 `json:"uplink_bytes,omitzero"`
	// SampleCount is the number of sample intervals in which the node ran.
	SampleCount   int   `json:"sample_count"`
	SentBytes     int64 `json:"sent_bytes"`
	ReceivedBytes int64 `json:"received_bytes"`
	// CPUTime and DiskTime are in microseconds.
	CPUTime  int64 `json:"cpu_us,omitzero"`
	DiskTime int64 `json:"disk_us,omitzero"`
	// Contents are those of the last sample.
	Contents NodeContents `json:"contents"`
	// IsDense marks a node in the range of a density that covers part of the key space.
	IsDense bool `json:"is_dense,omitzero"`
	// Counters are kept only for such a node.
	Counters Counters `json:"counters,omitzero"`
	// Memory is anonymous memory at the end, or 0 if the node was down or the system does not report it.
	Memory trace.Bytes `json:"memory,omitzero"`
	// Starts covers the whole workload, the warm-up included.
	Starts []NodeStart `json:"starts,omitzero"`
}

// GetKeyPart returns the eighth of the key space, from 1 to 8, that has key.
func GetKeyPart(key [32]byte) int { return 1 + int(key[0]>>5) }

// NodeContents counts a storage node's live peers, stored chunks and provider records.
type NodeContents struct {
	Peers   int `json:"peers"`
	Chunks  int `json:"chunks"`
	Records int `json:"records"`
	// UsedBytes of QuotaBytes hold chunks.
	UsedBytes  int64 `json:"used_bytes,omitzero"`
	QuotaBytes int64 `json:"quota_bytes,omitzero"`
}

// NodeStart is how long a node took to open its disk, and in all to join and catch up.
type NodeStart struct {
	StartDelay trace.Seconds `json:"start_delay"`
	JoinDelay  trace.Seconds `json:"join_delay"`
}

// Outcome is how an operation ended.
type Outcome string

// The outcomes up to Failure are the product's; the others are the testbed's.
const (
	Success   Outcome = "success"
	NotFound  Outcome = "not_found"
	Timeout   Outcome = "timeout"
	Refused   Outcome = "refused"
	WrongData Outcome = "wrong_data"
	Failure   Outcome = "failure"
	// Unfinished operations were in progress when the run ended.
	Unfinished Outcome = "unfinished"
	// Interrupted operations were due, or in progress, while their machine was down.
	Interrupted Outcome = "interrupted"
	// Skipped downloads were for a file whose upload had failed.
	Skipped Outcome = "skipped"
)

// Client describes the node that ran an operation.
type Client struct {
	Node    int        `json:"node"`
	Version int        `json:"version"`
	NAT     string     `json:"nat,omitzero"`
	IsNew   bool       `json:"is_new,omitzero"`
	Link    trace.Link `json:"link,omitzero"`
}

// Operation is a finished operation. The upload of a preloaded file has ID 0.
type Operation struct {
	ID         int                 `json:"id"`
	Kind       trace.OperationKind `json:"kind"`
	Label      string              `json:"label,omitzero"`
	Background bool                `json:"background,omitzero"`
	File       int                 `json:"file"`
	Size       trace.Bytes         `json:"size"`
	Client     Client              `json:"client,omitzero"`
	// Start is the scheduled time.
	Start trace.Seconds `json:"start"`
	Ideal trace.Seconds `json:"ideal,omitzero"`
	// PartCount, if not 0, is the number of machines that each uploaded a part of this preloaded file.
	PartCount int `json:"part_count,omitzero"`
	// SharedLink marks a download whose reader was still busy with another.
	SharedLink bool `json:"shared_link,omitzero"`
	Result
}

// GetEnd returns the time of the result.
func (o *Operation) GetEnd() trace.Seconds { return o.Start + o.Elapsed }

// Result is what a client got back. Its times count from the operation's scheduled start.
type Result struct {
	Outcome Outcome       `json:"outcome"`
	Error   string        `json:"error,omitzero"`
	Elapsed trace.Seconds `json:"elapsed"`
	// TimeoutCauses counts the download.TimeoutCause of the stalled chunks of a failed read.
	TimeoutCauses map[download.TimeoutCause]int `json:"timeout_causes,omitempty"`
	// SavedChunks are the acknowledged chunks of an upload, even of one that then failed.
	SavedChunks []SavedChunk `json:"saved_chunks,omitzero"`
	// ParityChunks have no signers, since the promises are about a file's own chunks.
	ParityChunks []SavedChunk `json:"parity_chunks,omitzero"`
	// SlowestLookup is a download's longest time from the start of a chunk to its first block.
	// SlowestHolderSearch ends instead at the first reply of a holder, and so excludes the wait
	// behind earlier chunks.
	SlowestLookup       trace.Seconds `json:"slowest_lookup,omitzero"`
	SlowestHolderSearch trace.Seconds `json:"slowest_holder_search,omitzero"`
	// LastKeyPart is that of the chunk whose fetch ended last.
	LastKeyPart int `json:"last_key_part,omitzero"`
	// RoundTripCount is the most that a chunk took to reach a holder, and RequestCount covers all ChunkCount chunks.
	RoundTripCount int      `json:"round_trip_count,omitzero"`
	RequestCount   int      `json:"request_count,omitzero"`
	ChunkCount     int      `json:"chunk_count,omitzero"`
	Phases         Phases   `json:"phases,omitzero"`
	Detail         *Detail  `json:"detail,omitzero"`
	Stream         *Stream  `json:"stream,omitzero"`
	Playback       Playback `json:"playback,omitzero"`

	Survey *survey.Report `json:"survey,omitzero"`
}

// Playback is what the viewer of a video saw.
type Playback struct {
	FirstByte trace.Seconds `json:"first_byte"`
	// Stall is the total time in which the buffer was empty, after it had first been filled.
	Stall trace.Seconds `json:"stall"`
}

// SavedChunk is one acknowledged chunk.
type SavedChunk struct {
	Time trace.Seconds `json:"time"`
	Size trace.Bytes   `json:"size"`
	// Signers are the distinct storage nodes whose receipts the checker has verified.
	Signers []int `json:"signers"`
}

// Detail shows where a download spent its time.
type Detail struct {
	// ManifestTime is when the root manifest arrived; 0 for a file of one chunk.
	ManifestTime trace.Seconds `json:"manifest_time"`
	// ReceivedBytes are the IP bytes that the reader's link delivered in each period of GetDetailInterval.
	ReceivedBytes []int64      `json:"received_bytes"`
	Chunks        []ChunkFetch `json:"chunks"`
}

// ChunkFetch is the node's own trace of one chunk, whose durations are in nanoseconds.
type ChunkFetch struct {
	download.Trace
	// Start replaces Trace.Start in the encoding.
	Start      trace.Seconds
	Key        string // The first 8 bytes.
	Size       int
	IsManifest bool `json:",omitzero"`
}

// Stream is the result of each request of a stream, in two parallel arrays.
type Stream struct {
	StartMilliseconds []int32 `json:"start_ms"`
	// LatencyMilliseconds is -1 for a failure.
	LatencyMilliseconds []int32         `json:"latency_ms"`
	Outcomes            map[Outcome]int `json:"outcomes"`
	// UnansweredCount counts the requests that timed out with no data and no rejection.
	UnansweredCount int `json:"silent_count,omitzero"`
}

// FaultPhase is a step of a fault.
type FaultPhase string

const (
	// Begin is recorded before the fault takes effect.
	Begin FaultPhase = "begin"
	// Finish is recorded when the fault is lifted.
	Finish FaultPhase = "finish"
)

// Fault is a step of a fault on one machine's nodes. A fault that the trace did not ask for, such
// as the machine's own loss of power, has a negative ID.
type Fault struct {
	ID    int             `json:"id"`
	Kind  trace.FaultKind `json:"kind"`
	Phase FaultPhase      `json:"phase"`
	Time  trace.Seconds   `json:"time"`
	Nodes []int           `json:"nodes"`
}

// IncidentKind is something that should never happen.
type IncidentKind string

const (
	// UnadvertisedMessage is a received message whose type the node's version lacks.
	UnadvertisedMessage IncidentKind = "unadvertised_message"
	// UnansweredRequest is a request that a running node left without any reply.
	UnansweredRequest IncidentKind = "unanswered_request"
	// NodeError is a node that failed to start, to drain, or to keep running.
	NodeError IncidentKind = "node_error"
	// SetupError is a setup that did not complete, which makes the figures unreliable.
	SetupError IncidentKind = "setup_error"
)

// Incident is Count equal events at one node.
type Incident struct {
	Kind   IncidentKind  `json:"kind"`
	Time   trace.Seconds `json:"time"`
	Node   int           `json:"node"`
	Count  int           `json:"count"`
	Detail string        `json:"detail"`
}
