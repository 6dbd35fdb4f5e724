package runner

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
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
)

// fillDisks gives this machine's founders their part of the trace's density.
func (r *runner) fillDisks(ctx context.Context) error {
	header := r.trace.Header
	if header.Density.ChunksPerNode <= 0 && header.Density.FillRatio == 0 || r.isWorkloadRunning {
		return nil
	}
	directories, startTime := map[int]string{}, time.Now()
	for _, node := range r.listNodes(trace.RoleStorage) {
		if node.JoinAt == 0 && header.IsDenseNode(node.ID) {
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

// runSetup forms the network and uploads the preloaded files, over links without downlink limits or loss.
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
