package runner

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

const (
	// Each machine's first port is the runner's own, the second is its seeders' process, and then
	// come the processes of clients and of storage nodes.
	seederOffset      = 1
	firstClientOffset = 2

	clientsPerProcess  = 16
	maxClientProcesses = 24

	// A node's second address, for the address fault, is movedSubnetOffset above its first.
	movedSubnetOffset = netem.MaxSubnets / 2
)

// layout places every node on a machine and in a process. It depends only on the trace and the
// machine count, so all machines agree on it.
type layout struct {
	machineCount int
	portCount    int
	// seederMachineCount machines, the first ones, have seeders.
	seederMachineCount int
	// processes and subnets are indexed by node.
	processes, subnets []int
}

func newLayout(t *trace.Trace, machineCount int) (layout, error) {
	clientCount := 0
	for _, node := range t.Nodes {
		if node.Role != trace.RoleStorage && node.Role != trace.RoleSeeder {
			clientCount++
		}
	}
	clientProcessCount := min(clientCount/machineCount/clientsPerProcess+1, maxClientProcesses)
	l := layout{machineCount: machineCount, processes: make([]int, len(t.Nodes)), subnets: make([]int, len(t.Nodes))}
	ordinals, hostCounts := map[trace.Role]int{}, map[int]int{}
	for id, node := range t.Nodes {
		ordinal := ordinals[node.Role]
		ordinals[node.Role]++
		// Each round starts one machine later. Otherwise a property that cycles with the ID, such as
		// a link's rate, would be equal in all nodes of a machine.
		round := ordinal / machineCount
		machine := (ordinal + round) % machineCount
		var process int
		switch node.Role {
		case trace.RoleStorage:
			process = (firstClientOffset+clientProcessCount+round)*machineCount + machine
		case trace.RoleSeeder:
			process = seederOffset*machineCount + ordinal%machineCount
		default:
			process = (firstClientOffset+round%clientProcessCount)*machineCount + machine
		}
		// Subnets start from the process index, so that no two storage nodes share one by accident.
		l.processes[id], l.subnets[id] = process, process+hostCounts[process]
		if node.Subnet > 0 {
			l.subnets[id] = node.Subnet
		}
		hostCounts[process]++
		l.portCount = max(l.portCount, process/machineCount+1)
		if process >= netem.MaxProcesses {
			return layout{}, fmt.Errorf("the trace needs more than %d processes", netem.MaxProcesses)
		}
	}
	if t.Header.Density.PrefixBits > 0 {
		l.groupDenseNodes(t)
	}
	l.seederMachineCount = min(ordinals[trace.RoleSeeder], machineCount)
	return l, nil
}

// groupDenseNodes permutes the processes of the dense nodes, so that each machine has a contiguous range
// of IDs. Every machine with an owner of a key signs its receipts, which is most of the cost of filling.
func (l layout) groupDenseNodes(t *trace.Trace) {
	var nodes, processes []int
	positions := map[int]uint64{}
	for _, node := range t.Nodes {
		if node.Role == trace.RoleStorage && t.Header.IsDenseNode(node.ID) {
			nodes, processes = append(nodes, node.ID), append(processes, l.processes[node.ID])
			positions[node.ID] = keyspace.GetPosition(trace.DeriveNodeKey(t.Header.Seed, node.ID).Public().ID())
		}
	}
	slices.SortFunc(nodes, func(a, b int) int { return cmp.Compare(positions[a], positions[b]) })
	slices.SortStableFunc(processes, func(a, b int) int { return a%l.machineCount - b%l.machineCount })
	for index, node := range nodes {
		l.processes[node] = processes[index]
	}
}

func (l layout) getMachine(node int) int { return l.processes[node] % l.machineCount }

func (l layout) getAddress(node int, isMoved bool) netip.Addr {
	if isMoved {
		return netem.MakeAddress(l.processes[node], l.subnets[node]+movedSubnetOffset)
	}
	return netem.MakeAddress(l.processes[node], l.subnets[node])
}
