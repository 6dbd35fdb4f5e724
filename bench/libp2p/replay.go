package main

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// replay runs the operations and faults of a trace on a cluster.
type replay struct {
	*cluster
	start    time.Time
	topology trace.Topology

	mutex          sync.Mutex // guards the fields below
	isBusy         map[*node]bool
	hasFetched     map[readerFile]bool
	activeFaults   map[*node][]trace.Fault
	samples        []sample
	deliveredBytes int64
}

type readerFile struct {
	reader *node
	file   int
}

// sample is one measured operation. A failure takes infinitely long.
type sample struct {
	kind           trace.OperationKind
	isNewReader    bool
	elapsed, ideal float64 // in seconds
}

func isReplayed(t *trace.Trace, operation trace.Operation) bool {
	isRead := operation.Kind == trace.Download || operation.Kind == trace.Lookup
	return isRead && operation.After == 0 && t.Files[operation.File].Preloaded
}

func replayTrace(ctx context.Context, c *cluster) (*report, error) {
	r := &replay{
		cluster: c, start: time.Now(), topology: trace.NewTopology(c.trace.Header.RegionDelays, c.trace.Nodes),
		isBusy: map[*node]bool{}, hasFetched: map[readerFile]bool{}, activeFaults: map[*node][]trace.Fault{},
	}
	for _, n := range c.listNodes() {
		if err := r.updateLink(n); err != nil {
			return nil, err
		}
	}
	setup := r.readCounters()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var measured, background errgroup.Group
	for _, fault := range c.trace.Faults {
		background.Go(func() error { return r.runFault(ctx, fault) })
	}
	for _, operation := range c.trace.Operations {
		group := &measured
		if operation.Background {
			group = &background
		}
		if isReplayed(c.trace, operation) {
			group.Go(func() error { return r.runOperation(ctx, operation) })
		}
	}
	err := measured.Wait()
	result := r.buildReport(setup)
	cancel()
	return result, cmp.Or(err, background.Wait())
}

// waitUntil returns false if ctx ends first.
func (r *replay) waitUntil(ctx context.Context, at trace.Seconds) bool {
	select {
	case <-time.After(time.Until(r.start.Add(at.Duration()))):
		return true
	case <-ctx.Done():
		return false
	}
}

// runFault replays link changes, and replays the loss of a process as an outage.
func (r *replay) runFault(ctx context.Context, fault trace.Fault) error {
	if fault.After != 0 || !r.waitUntil(ctx, fault.At) {
		return nil
	}
	err := r.setFault(fault, true)
	if fault.Duration > 0 && r.waitUntil(ctx, fault.At+fault.Duration) {
		err = cmp.Or(err, r.setFault(fault, false))
	}
	return err
}

func (r *replay) setFault(fault trace.Fault, isActive bool) (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, id := range fault.Nodes {
		if n := r.running[id]; n != nil {
			r.activeFaults[n] = slices.DeleteFunc(r.activeFaults[n], func(other trace.Fault) bool { return other.ID == fault.ID })
			if isActive {
				r.activeFaults[n] = append(r.activeFaults[n], fault)
			}
			err = cmp.Or(err, r.updateLink(n))
		}
	}
	return err
}

func (r *replay) updateLink(n *node) error {
	link, isOffline := n.spec.Link, false
	for _, fault := range r.activeFaults[n] {
		link = link.Override(fault.Link)
		isOffline = isOffline || fault.Kind.EndsProcess() || fault.Kind == trace.Pause || fault.Kind == trace.Outage
	}
	return n.link.SetLink(convertLink(n.spec, link, isOffline))
}

// reserveReader returns an idle running reader that has not fetched the file, or nil if the
// operation needs a new reader.
func (r *replay) reserveReader(operation trace.Operation) *node {
	own := r.running[operation.Node]
	if own == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, n := range append([]*node{own}, r.spares...) {
		if key := (readerFile{n, operation.File}); !r.isBusy[n] && !r.hasFetched[key] {
			r.isBusy[n], r.hasFetched[key] = true, true
			return n
		}
	}
	return nil
}

func (r *replay) runOperation(ctx context.Context, operation trace.Operation) (err error) {
	if !r.waitUntil(ctx, operation.At) {
		return nil
	}
	reader := r.reserveReader(operation)
	isNewReader := reader == nil
	if isNewReader {
		spec := r.trace.Nodes[operation.Node]
		spec.Role = trace.RoleTransient
		if reader, err = r.addNode(ctx, spec, spec.Link); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, reader.close()) }()
	}
	size, scheduled := r.trace.Files[operation.File].Size, r.start.Add(operation.At.Duration())
	ideal := r.topology.ComputeIdeal(reader.spec, size)
	deadline := operation.At + trace.ComputeTimeout(ideal)
	if timing := r.trace.Header.Timing; timing.MaxDrain > 0 {
		deadline = min(deadline, timing.GetEnd()+timing.MaxDrain)
	}
	fetchContext, cancel := context.WithDeadline(ctx, r.start.Add(deadline.Duration()))
	defer cancel()
	result := sample{kind: operation.Kind, isNewReader: isNewReader, elapsed: math.Inf(1), ideal: float64(ideal)}
	switch fetchError := r.fetchFile(fetchContext, reader, r.files[operation.File]); {
	case errors.Is(fetchError, errWrongData):
		return fetchError
	case fetchError != nil:
		size = 0
	default:
		if result.elapsed = time.Since(scheduled).Seconds(); !isNewReader && operation.Kind == trace.Download {
			err = r.serveFile(ctx, reader, r.files[operation.File])
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.isBusy, reader)
	r.deliveredBytes += int64(size)
	if !operation.Background {
		r.samples = append(r.samples, result)
	}
	return err
}
