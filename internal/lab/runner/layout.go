package runner

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"

	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/lab/worker"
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

	// Ports are chosen below those that systems hand out by themselves.
	minPort, maxPort = 2048, 16384
	portAttemptCount = 100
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
		var process int
		switch node.Role {
		case trace.RoleStorage:
			// Each round starts one machine later. Otherwise a property that cycles with the ID, such as
			// the uplink, would be equal in all nodes of a machine.
			round := ordinal / machineCount
			process = (firstClientOffset+clientProcessCount+round)*machineCount + (ordinal+round)%machineCount
		case trace.RoleSeeder:
			process = seederOffset*machineCount + ordinal%machineCount
		default:
			process = firstClientOffset*machineCount + ordinal%(clientProcessCount*machineCount)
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

// findLoopbackPorts returns the first of count free ports. It prefers a random loopback address,
// where the system has them, so that concurrent runs cannot take the port of a node that is down.
func findLoopbackPorts(count int) (netip.AddrPort, error) {
	address := netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(254)), byte(rand.IntN(256)), 1})
	if checkPorts(netip.AddrPortFrom(address, 0), 1) != nil {
		address = netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	if count >= maxPort-minPort {
		return netip.AddrPort{}, fmt.Errorf("%d processes do not fit the ports of one machine", count)
	}
	var err error
	for range portAttemptCount {
		first := netip.AddrPortFrom(address, uint16(minPort+rand.IntN(maxPort-minPort-count)))
		if err = checkPorts(first, count); err == nil {
			return first, nil
		}
	}
	return netip.AddrPort{}, fmt.Errorf("no range of %d free UDP ports: %w", count, err)
}

func checkPorts(first netip.AddrPort, count int) error {
	if int(first.Port())+count > 1<<16 {
		return fmt.Errorf("%d ports from %d exceed 65535", count, first.Port())
	}
	for offset := range count {
		conn, err := listen(netip.AddrPortFrom(first.Addr(), first.Port()+uint16(offset)))
		if err != nil {
			return err
		}
		_ = conn.Close() // Nothing was sent.
	}
	return nil
}

func listen(address netip.AddrPort) (*net.UDPConn, error) {
	return net.ListenUDP("udp4", net.UDPAddrFromAddrPort(worker.GetListenAddress(address)))
}
