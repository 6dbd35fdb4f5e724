package runner

import (
	"cmp"
	"net/netip"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/lab/worker"
)

// emulatedSyncLatency stands in for a real sync, which a thousand nodes on one disk cannot afford.
const emulatedSyncLatency = 0.005

// activeFault is a fault in force.
type activeFault struct {
	*trace.Fault
	// localNodes are its nodes on this machine, and side the addresses of all nodes of a partition.
	localNodes []int
	side       []netip.Addr
}

// localNode is what the runner knows of a node on this machine.
type localNode struct {
	trace.Node
	supervisor *supervisor // nil for a client
	// isLaunched is set from the node's start on; for a transient client, only during its operation.
	isLaunched, hasJoined, isDrained bool
	faults                           []*activeFault
	summary                          history.NodeSummary
	rebindCount                      int
	// downloadCount and fetchedFiles choose among spare readers.
	downloadCount int
	fetchedFiles  map[int]bool
	// exitTime is when a transient client last ended, or 0.
	exitTime trace.Seconds
}

// nodeState is a function of a node's description and of the faults in force, so faults can overlap
// in any way.
type nodeState struct {
	spec                              worker.NodeSpec
	isRunning, isPaused, mayLosePower bool
	// cpuShare limits the process, unless it is 0.
	cpuShare float64
}

func (r *runner) computeState(node *localNode) nodeState {
	state := nodeState{
		spec:      worker.NodeSpec{Node: node.Node, Founder: node.JoinAt == 0 && !r.isWorkloadRunning, HostSync: r.options.HostSync},
		isRunning: node.isLaunched, mayLosePower: r.hasPowerLoss,
	}
	spec, conditions := &state.spec, &state.spec.Conditions
	*conditions = worker.Conditions{Node: node.ID, Address: r.layout.getAddress(node.ID, false), Link: node.Link, RebindCount: node.rebindCount}
	if !r.isWorkloadRunning {
		// The setup keeps delays and uplinks, so that nodes learn true round trips and capacities.
		conditions.Link = trace.Link{Delay: node.Link.Delay, MTU: node.Link.MTU}
		if node.Role != trace.RoleSeeder {
			conditions.Link.Uplink, conditions.Link.Queue = node.Link.Uplink, node.Link.Queue
		}
	} else if r.trace.Header.Disk != (trace.Disk{}) {
		conditions.Disk = r.trace.Header.Disk
	} else if !r.options.HostSync {
		conditions.SyncLatency = emulatedSyncLatency
	}
	for _, fault := range node.faults {
		switch fault.Kind {
		case trace.Pause:
			state.isPaused = true
		case trace.CPULimit:
			state.cpuShare = fault.Share
		case trace.Drain:
			state.isRunning = state.isRunning && !node.isDrained
		case trace.Version:
			spec.Version, spec.Binary = cmp.Or(fault.Version, spec.Version), cmp.Or(fault.Binary, spec.Binary)
		case trace.Clock:
			spec.ClockOffset += fault.ClockOffset
		case trace.DiskFull:
			conditions.DiskFull = true
		case trace.DiskStall:
			conditions.DiskStall = fault.Stall
		case trace.Outage:
			conditions.Outage = true
		case trace.Partition:
			conditions.Side, conditions.OneWay = fault.side, fault.OneWay
		case trace.LinkChange:
			conditions.Link = conditions.Link.Override(fault.Link)
		case trace.Address:
			conditions.Address = r.layout.getAddress(node.ID, true)
		default:
			state.isRunning = state.isRunning && !fault.Kind.EndsProcess()
		}
	}
	return state
}

// updateNode passes node's current state to its process.
func (r *runner) updateNode(node *localNode, cause transition) {
	if r.isStopping {
		return
	}
	cause.state = r.computeState(node)
	if node.supervisor != nil {
		node.supervisor.transitions <- cause
	} else if node.isLaunched {
		r.sendToClient(node.ID, worker.Command{Configure: &cause.state.spec.Conditions})
	}
}

func (r *runner) sendToClient(node int, command worker.Command) {
	r.clientProcesses[r.layout.processes[node]].send(command)
}
