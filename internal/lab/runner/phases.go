package runner

import (
	"cmp"
	"context"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

const (
	// clientThreadCount keeps one client's hashing from delaying the packets of the others in its
	// process (journal/cpu-per-packet.md).
	clientThreadCount = 2
	// clusterDrain is the default of MaxDrain for a cluster, whose machines stop at a fixed time
	// because none knows when the others are done.
	clusterDrain = 60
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
	r.collectProbes() // Those of the setup belong to no sample.
	r.sampler = newSampler()
	r.timers.repeat(history.SampleInterval, r.recordSample)
	r.timers.repeat(history.SampleInterval, r.failOperationsOfExitedWorkers)
	r.printProgress("the workload runs: %v s of warm-up, %v s measured", r.trace.Header.Timing.WarmUp, r.trace.Header.Timing.Measure)
}

func (r *runner) toWallTime(at trace.Seconds) time.Time { return r.zeroTime.Add(at.Duration()) }

func (r *runner) schedule(at trace.Seconds, action func()) { r.timers.add(r.toWallTime(at), action) }
