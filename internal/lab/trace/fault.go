package trace

// FaultKind is what a fault does to its nodes while it lasts.
type FaultKind string

// Faults of a storage node's process. It starts again, or resumes, when the fault ends.
const (
	// Stop shuts the node down in order.
	Stop FaultKind = "stop"
	// Crash kills the process.
	Crash FaultKind = "crash"
	// PowerLoss kills the process and discards its unsynced writes.
	PowerLoss FaultKind = "power_loss"
	// Destroy kills the process and deletes its disk.
	Destroy FaultKind = "destroy"
	// Corrupt kills the process and flips a bit in Share of its files.
	Corrupt FaultKind = "corrupt"
	// Pause freezes the process.
	Pause FaultKind = "pause"
	// CPULimit lets the process run for only Share of the time.
	CPULimit FaultKind = "cpu_limit"
	// Restore copies the disk when it begins. When it ends, the node restarts on that copy.
	Restore FaultKind = "restore"
	// Drain hands off every chunk, and then stops the node.
	Drain FaultKind = "drain"
	// Version restarts the node with Version and Binary, and again when it ends.
	Version FaultKind = "version"
	// Clock restarts the node with its wall clock off by ClockOffset, and again when it ends.
	Clock FaultKind = "clock"
)

// Faults of a storage node's disk.
const (
	// DiskFull fails every write that needs space.
	DiskFull FaultKind = "disk_full"
	// DiskStall delays disk operations by between Stall[0] and Stall[1].
	DiskStall FaultKind = "disk_stall"
)

// Faults of any node's link.
const (
	// Outage drops everything.
	Outage FaultKind = "outage"
	// Partition cuts the nodes off from all others. With OneWay they still receive.
	Partition FaultKind = "partition"
	// LinkChange overrides the link with the fields of Link that are not zero.
	LinkChange FaultKind = "link"
	// Rebind makes the NAT forget its mappings, once.
	Rebind FaultKind = "rebind"
	// Address moves the node to another public address.
	Address FaultKind = "address"
)

// Fault is a condition that holds for some nodes during an interval. Faults may overlap. One with
// a negative At begins in the setup, before the preloaded files are uploaded.
type Fault struct {
	ID int `json:"id"`
	Trigger
	// The fault ends after Duration, or with the operation Until. With neither, it is permanent.
	Duration Seconds `json:"duration,omitzero"`
	Until    int     `json:"until,omitzero"`

	Nodes []int `json:"nodes,omitzero"`
	// Bridges are the nodes that a partition does not cut off from Nodes.
	Bridges []int `json:"bridges,omitzero"`
	// Signers selects by rank among the signers of the first chunk of File. Signers behind NAT
	// come first, then lower IDs.
	Signers []int `json:"signers,omitzero"`
	File    int   `json:"file,omitzero"`
	Effect
}

// Effect is a fault's kind, with the parameters of that kind.
type Effect struct {
	Kind        FaultKind  `json:"kind"`
	Link        Link       `json:"link,omitzero"`
	OneWay      bool       `json:"one_way,omitzero"`
	Share       float64    `json:"share,omitzero"`
	Stall       [2]Seconds `json:"stall,omitzero"`
	Version     int        `json:"version,omitzero"`
	Binary      string     `json:"binary,omitzero"`
	ClockOffset Seconds    `json:"clock_offset,omitzero"`
}

// IsLinkFault reports whether k applies to clients as well as to storage nodes.
func (k FaultKind) IsLinkFault() bool {
	return k == Outage || k == Partition || k == LinkChange || k == Rebind || k == Address
}

// EndsProcess reports whether a node has no process while k lasts.
func (k FaultKind) EndsProcess() bool {
	return k == Stop || k == Crash || k == PowerLoss || k == Destroy || k == Corrupt
}
