package runner

import (
	"cmp"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/lumen-archive/lumen/internal/lab/checker"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/lab/worker"
)

// openNetwork chooses or checks the ports, and prepares the launcher.
func (r *runner) openNetwork() (err error) {
	header := r.trace.Header
	init := worker.Init{
		ProtocolVersion: worker.ProtocolVersion, Seed: header.Seed, RunID: r.getRunID(),
		Machines: worker.Machines{PortCount: r.layout.portCount}, RegionDelays: header.RegionDelays,
		Controls: header.Controls, Injection: header.Injection, LogLevel: r.options.LogLevel,
		MinDelay: findMinDelay(r.trace), IsPinned: r.options.PinNodes, HasDenseArchive: header.Density.ChunksPerNode > 0,
	}
	for _, node := range r.trace.Nodes {
		if node.Role == trace.RoleStorage && node.NAT.Type == "" && node.JoinAt == 0 {
			init.ReachableFounderCount++
		}
		if node.Bootstrap {
			init.Bootstrap = append(init.Bootstrap, worker.BootstrapPeer{Node: node.ID, Address: r.layout.getAddress(node.ID, false)})
		}
	}
	logDirectory := cmp.Or(r.options.LogDirectory, r.directory.getPath("logs"))
	if err := os.MkdirAll(logDirectory, 0o750); err != nil {
		return err
	}
	if r.options.IsVirtual || r.options.LinkReplicas {
		init.ChunkDirectory = r.directory.getPath("chunks")
		if err := os.MkdirAll(init.ChunkDirectory, 0o750); err != nil {
			return err
		}
	}
	var shared *worker.Shared
	if cluster := r.options.Cluster; r.options.IsVirtual {
		init.Machines.Addresses = []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:1")}
		shared = new(worker.Shared)
	} else if cluster == nil {
		init.Machines.Addresses = make([]netip.AddrPort, 1)
		init.Machines.Addresses[0], err = findLoopbackPorts(r.layout.portCount)
	} else if err = checkPorts(cluster.Addresses[r.machine], r.layout.portCount); err == nil {
		init.Machines.Addresses, init.MaxDatagramSize = cluster.Addresses, cluster.MaxDatagramSize
		r.exchange, err = openExchange(cluster.Addresses, r.machine, init.RunID)
	}
	r.launcher = &launcher{
		executable: r.options.Executable, shared: shared, init: init, logDirectory: logDirectory,
		verifier: checker.NewReceiptVerifier(r.trace), messages: r.messages,
	}
	return err
}

// findMinDelay returns twice the shortest delay of any link.
func findMinDelay(t *trace.Trace) trace.Seconds {
	shortest := t.Nodes[0].Link.Delay
	for _, node := range t.Nodes {
		shortest = min(shortest, node.Link.Delay)
	}
	for _, fault := range t.Faults {
		shortest = min(shortest, cmp.Or(fault.Link.Delay, shortest))
	}
	return 2 * shortest
}

// startWorkers starts the processes of the clients, and the supervisors of the storage nodes.
func (r *runner) startWorkers() error {
	for _, node := range r.nodeList {
		spec := processSpec{index: r.layout.processes[node.ID], node: noNode}
		switch node.Role {
		case trace.RoleStorage:
			spec.node, spec.threadCount = node.ID, storageThreadCount
			node.supervisor = startSupervisor(r.launcher, spec, r.directory.getPath(strconv.Itoa(node.ID)))
			continue
		case trace.RoleSeeder:
		default:
			spec.threadCount, spec.binary = clientThreadCount, r.trace.Header.ClientBinary
		}
		if r.clientProcesses[spec.index] == nil {
			started, err := r.launcher.startProcess(spec)
			if err != nil {
				return err
			}
			r.clientProcesses[spec.index] = started
		}
	}
	return nil
}

func (r *runner) startProfiles() {
	isSelected := map[int]bool{}
	for _, node := range r.nodeList {
		index, every := r.layout.processes[node.ID], r.options.ProfileEvery
		if isSelected[index] || !slices.Contains(r.options.ProfileNodes, node.ID) && (every <= 0 || index/r.layout.machineCount%every != 0) {
			continue
		}
		isSelected[index] = true
		if node.supervisor != nil {
			r.updateNode(node, transition{profile: filepath.Join(r.launcher.logDirectory, processSpec{node: node.ID}.getName())})
		} else {
			r.sendToClient(node.ID, worker.Command{Profile: filepath.Join(r.launcher.logDirectory, r.clientProcesses[index].spec.getName())})
		}
	}
}

// stopWorkers takes the workers' last events.
func (r *runner) stopWorkers() {
	r.isStopping = true
	var exits sync.WaitGroup
	for _, process := range r.clientProcesses {
		exits.Go(func() { process.stop(worker.Command{Exit: true}) })
	}
	r.handleMessagesDuring(&exits)
	for _, node := range r.nodeList {
		if node.supervisor != nil {
			close(node.supervisor.transitions)
			exits.Go(func() { <-node.supervisor.stopped })
		}
	}
	r.handleMessagesDuring(&exits)
}

func (r *runner) handleMessagesDuring(group *sync.WaitGroup) {
	done := make(chan struct{})
	go func() {
		group.Wait()
		close(done)
	}()
	for isDone := false; !isDone || len(r.messages) > 0; {
		select {
		case received := <-r.messages:
			r.handleMessage(received)
		case <-done:
			isDone = true
		}
	}
}
