package runner

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/lab/density"
	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/lab/worker"
	"github.com/lumen-archive/lumen/internal/manifest"
)

const (
	// clientThreadCount keeps one client's hashing from delaying the packets of the others in its
	// process (journal/cpu-per-packet.md).
	clientThreadCount = 2
	// joinsPerCore bounds the nodes that join at once, whose handshakes would exhaust the CPU.
	joinsPerCore = 8
	minJoinLimit = 64
	// In virtual time handshakes take no time, and the setup costs more the longer it lasts.
	virtualJoinWaveCount = 6
	// joinTimeout is how long the setup waits without any node joining.
	joinTimeout    = 20 * time.Second
	preloadTimeout = 10 * time.Minute
	// clusterJoinDivisor is the part of a cluster's setup time that is reserved for joining.
	clusterJoinDivisor = 3
	// clusterDrain is the default of MaxDrain for a cluster, whose machines stop at a fixed time
	// because none knows when the others are done.
	clusterDrain     = 60
	progressInterval = 5 * time.Second
)

func (r *runner) runPhases(ctx context.Context) error {
	if err := r.fillDisks(ctx); err != nil {
		return err
	}
	if err := r.startWorkers(); err != nil {
		return err
	}
	computeErr := make(chan error, 1)
	go func() { computeErr <- r.computeCIDs(ctx) }()
	if r.exchange != nil {
		r.timers.repeat(pollInterval, r.pollMachines)
	}
	r.timers.repeat(progressInterval, r.printActivity)
	var err error
	if !r.isWorkloadRunning {
		err = r.runSetup(ctx)
	}
	if err := cmp.Or(err, <-computeErr); err != nil {
		return err
	}
	return r.runWorkload(ctx)
}

// fillDisks gives this machine's founders their part of the trace's density.
func (r *runner) fillDisks(ctx context.Context) error {
	if r.trace.Header.Density.ChunksPerNode <= 0 || r.isWorkloadRunning {
		return nil
	}
	directories, startTime := map[int]string{}, time.Now()
	for _, node := range r.listNodes(trace.RoleStorage) {
		if node.JoinAt == 0 {
			directories[node.ID] = r.directory.getPath(strconv.Itoa(node.ID), dataDirectoryName)
		}
	}
	keyCount, err := density.Fill(ctx, r.trace, func(node int) netip.Addr { return r.layout.getAddress(node, false) }, directories)
	if err != nil {
		return fmt.Errorf("fill the disks: %w", err)
	}
	r.printProgress("%d nodes have their part of %d keys, after %v", len(directories), keyCount, time.Since(startTime).Round(time.Second))
	if lateness := time.Since(r.startTime); r.options.Cluster != nil && lateness > 0 {
		r.recordSetupError("the disks were filled %v after the start time", lateness)
	}
	return nil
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

// computeCIDs derives the CID of every file that this machine reads, since another may upload it.
func (r *runner) computeCIDs(ctx context.Context) error {
	var mutex sync.Mutex
	r.cids = map[int]manifest.CID{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.NumCPU()/4 + 1)
	isStarted := map[int]bool{}
	for _, operation := range r.trace.Operations {
		if operation.Kind == trace.Upload || !r.isLocal(operation.Node) || isStarted[operation.File] {
			continue
		}
		isStarted[operation.File] = true
		group.Go(func() error {
			cid, err := worker.ComputeCID(ctx, r.trace.Header.Seed, r.trace.Files[operation.File])
			mutex.Lock()
			defer mutex.Unlock()
			r.cids[operation.File] = cid
			return err
		})
	}
	return group.Wait()
}

// runSetup forms the network and uploads the preloaded files, over links without rate limits or loss.
func (r *runner) runSetup(ctx context.Context) error {
	var bootstrapNodes, otherNodes []*localNode
	for _, node := range r.listNodes(trace.RoleStorage) {
		if node.Bootstrap {
			bootstrapNodes = append(bootstrapNodes, node)
		} else if node.JoinAt == 0 {
			otherNodes = append(otherNodes, node)
		}
	}
	for _, node := range bootstrapNodes {
		r.launchNode(node)
	}
	if err := r.runUntilTime(ctx, r.startTime, nil); err != nil {
		return err
	}
	if err := r.joinNodes(ctx, slices.Concat(bootstrapNodes, otherNodes), "storage nodes"); err != nil {
		return err
	}
	preloadTime := time.Now().Add(r.trace.Header.Timing.Settle.Duration())
	if cluster := r.options.Cluster; cluster != nil {
		preloadTime = r.startTime.Add(cluster.SetupTime / clusterJoinDivisor)
	}
	if err := cmp.Or(r.joinNodes(ctx, r.listNodes(trace.RoleSeeder), "seeders"), r.runUntilTime(ctx, preloadTime, nil)); err != nil {
		return err
	}
	r.scheduleFaults(isSetupFault)
	if r.options.ProfileSetup {
		r.startProfiles()
	}
	r.startPreload()
	if err := r.joinNodes(ctx, r.listNodes(trace.RoleClient, trace.RoleSpare), "clients"); err != nil {
		return err
	}
	return r.awaitPreload(ctx)
}

func (r *runner) launchNode(node *localNode) {
	if node.isLaunched {
		return
	}
	node.isLaunched = true
	if node.supervisor != nil {
		r.updateNode(node, transition{})
	} else {
		r.sendToClient(node.ID, worker.Command{Start: new(r.computeState(node).spec)})
	}
}

func (r *runner) joinNodes(ctx context.Context, nodes []*localNode, description string) error {
	limit := max(joinsPerCore*runtime.NumCPU(), minJoinLimit)
	if r.options.IsVirtual {
		limit = max(len(nodes)/virtualJoinWaveCount, minJoinLimit)
	}
	var joining []*localNode
	hasJoined := func(node *localNode) bool { return node.hasJoined }
	for waiting := nodes; len(waiting)+len(joining) > 0; {
		for ; len(waiting) > 0 && len(joining) < limit; waiting = waiting[1:] {
			r.launchNode(waiting[0])
			joining = append(joining, waiting[0])
		}
		if err := r.runUntilTime(ctx, time.Now().Add(joinTimeout), func() bool { return slices.ContainsFunc(joining, hasJoined) }); err != nil {
			return err
		}
		if !slices.ContainsFunc(joining, hasJoined) {
			r.recordSetupError("%d %s, such as node %d, did not join within %v", len(joining), description, joining[0].ID, joinTimeout)
			joining = nil
		}
		joining = slices.DeleteFunc(joining, hasJoined)
	}
	if len(nodes) > 0 {
		r.printProgress("%d %s have joined", len(nodes), description)
	}
	return nil
}

func (r *runner) recordSetupError(format string, arguments ...any) {
	r.recordIncident(history.Incident{Kind: history.SetupError, Node: noNode, Count: 1, Detail: fmt.Sprintf(format, arguments...)})
}

// getSeederMachine returns the machine that uploads a preloaded file.
func (r *runner) getSeederMachine(file int) int { return file % r.layout.seederMachineCount }

func (r *runner) getSeederProcess() *process {
	return r.clientProcesses[seederOffset*r.layout.machineCount+r.machine]
}

func (r *runner) startPreload() {
	var list []trace.File
	for _, file := range r.trace.Files {
		if _, isDone := r.completions[getPreloadKey(file.ID)]; file.Preloaded && !isDone && r.getSeederMachine(file.ID) == r.machine {
			list = append(list, file)
		}
	}
	if r.pendingPreloads = len(list); len(list) > 0 {
		r.getSeederProcess().send(worker.Command{Preload: list})
	}
}

func (r *runner) awaitPreload(ctx context.Context) error {
	seeders, deadline := r.getSeederProcess(), time.Now().Add(preloadTimeout)
	if seeders == nil {
		return nil
	}
	if r.options.Cluster != nil {
		deadline = r.zeroTime
	}
	if err := r.runUntilTime(ctx, deadline, func() bool { return r.pendingPreloads == 0 || seeders.hasExited() }); err != nil {
		return err
	}
	if r.pendingPreloads > 0 {
		r.recordSetupError("%d preloaded files were not uploaded by the end of the setup", r.pendingPreloads)
	}
	r.printProgress("the preloaded files are uploaded")
	go seeders.stop(worker.Command{Exit: true})
	return nil
}

func (r *runner) runWorkload(ctx context.Context) error {
	timing := r.trace.Header.Timing
	if r.options.Cluster == nil {
		r.zeroTime = time.Now()
	} else {
		timing.MaxDrain = cmp.Or(timing.MaxDrain, clusterDrain)
		if lateness := time.Since(r.zeroTime); !r.isWorkloadRunning && lateness > time.Second {
			r.recordSetupError("the setup ended %v late", lateness)
		}
	}
	if err := r.runUntilTime(ctx, r.zeroTime, nil); err != nil {
		return err
	}
	r.beginWorkload()
	if err := r.runUntilTime(ctx, r.toWallTime(timing.GetEnd()), nil); err != nil {
		return err
	}
	isDone := func() bool { return r.options.Cluster == nil && r.pendingCount == 0 }
	if timing.MaxDrain > 0 {
		return r.runUntilTime(ctx, r.toWallTime(timing.GetEnd()+timing.MaxDrain), isDone)
	}
	return r.runUntil(ctx, isDone)
}

func (r *runner) beginWorkload() {
	isResumed := r.isWorkloadRunning
	r.isWorkloadRunning = true
	if isResumed {
		r.resumeTime = r.getTime()
	}
	r.scheduleFaults(func(fault trace.Fault) bool { return isResumed || !isSetupFault(fault) })
	if isResumed {
		r.timers.runDue() // Replays the past faults, before any node runs.
		r.finishMachineFault(r.outage)
	}
	for _, node := range r.listNodes(trace.RoleStorage, trace.RoleClient, trace.RoleSpare) {
		if node.isLaunched {
			r.updateNode(node, transition{})
		} else {
			r.schedule(node.JoinAt, func() { r.launchNode(node) })
		}
	}
	for _, action := range r.atWorkloadStart {
		action()
	}
	r.scheduleOperations()
	if !r.options.ProfileSetup {
		r.schedule(r.trace.Header.Timing.WarmUp, r.startProfiles)
	}
	r.sampler = newSampler()
	r.timers.repeat(history.SampleInterval, r.recordSample)
	r.timers.repeat(history.SampleInterval, r.abandonOrphans)
	r.printProgress("the workload runs: %v s of warm-up, %v s measured", r.trace.Header.Timing.WarmUp, r.trace.Header.Timing.Measure)
}

func (r *runner) toWallTime(at trace.Seconds) time.Time { return r.zeroTime.Add(at.Duration()) }

func (r *runner) schedule(at trace.Seconds, action func()) { r.timers.add(r.toWallTime(at), action) }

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
