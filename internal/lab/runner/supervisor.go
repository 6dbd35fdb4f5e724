package runner

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/diskem"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/lab/worker"
)

const (
	// storageThreadCount is GOMAXPROCS of a storage node. With more, the idle spinning of a thousand
	// schedulers costs more than their work.
	storageThreadCount = 1
	// cpuLimitPeriod is the cycle of a process that runs only for a share of the time.
	cpuLimitPeriod = 50 * time.Millisecond
	// transitionQueueSize keeps a node that is slow to stop from delaying the runner.
	transitionQueueSize = 256
	dataDirectoryName   = "data"
)

// transition is a storage node's new state, and the step that caused it, if any.
type transition struct {
	state      nodeState
	fault      *trace.Fault
	isFinished bool
	// profile is the path prefix of a profile to start.
	profile string
}

// supervisor owns the process and the disk of one storage node, in a goroutine of its own, because
// stopping a process and changing its disk take time.
type supervisor struct {
	launcher    *launcher
	spec        processSpec
	directory   string
	transitions chan transition
	stopped     chan struct{}

	state   nodeState
	process *process // nil while the node is down
	// hasStarted withholds the founder's trust in an empty disk from all but the first start.
	hasStarted bool
	// pendingProfile is a transition.profile that waits for the node's process.
	pendingProfile string
	memory         trace.Bytes // valid once stopped is closed
}

func startSupervisor(launcher *launcher, spec processSpec, directory string) *supervisor {
	s := &supervisor{
		launcher: launcher, spec: spec, directory: directory,
		transitions: make(chan transition, transitionQueueSize), stopped: make(chan struct{}),
	}
	go s.run()
	return s
}

func (s *supervisor) getPath(name string) string { return filepath.Join(s.directory, name) }

// run ends the node's process when transitions is closed.
func (s *supervisor) run() {
	defer close(s.stopped)
	for {
		var nextCycle <-chan time.Time
		if s.process != nil && s.state.cpuShare > 0 && !s.state.isPaused {
			runTime := time.Duration(s.state.cpuShare * float64(cpuLimitPeriod))
			s.process.child.setPaused(false)
			time.Sleep(runTime)
			s.process.child.setPaused(true)
			nextCycle = time.After(cpuLimitPeriod - runTime)
		}
		select {
		case next, ok := <-s.transitions:
			if !ok {
				s.exitProcess()
				return
			}
			if err := cmp.Or(s.applyFault(next), s.reconcile(next)); err != nil {
				s.launcher.reportError(s.spec.node, fmt.Errorf("testbed: %w", err))
			}
		case <-nextCycle:
		}
	}
}

func (s *supervisor) exitProcess() {
	switch {
	case s.process == nil:
	case s.state.isPaused:
		s.process.kill()
	default:
		s.memory = s.process.child.readMemory()
		s.process.stop(worker.Command{Exit: true})
	}
}

func (s *supervisor) killProcess() {
	if s.process != nil {
		s.process.kill()
		s.process = nil
	}
}

// applyFault does what happens once, when a fault begins or ends.
func (s *supervisor) applyFault(next transition) error {
	fault, data, journal, snapshot := next.fault, s.getPath(dataDirectoryName), s.getPath("journal"), s.getPath("snapshot")
	switch {
	case fault == nil:
		return nil
	case fault.Kind == trace.Restore && next.isFinished:
		s.killProcess()
		return errors.Join(os.RemoveAll(data), os.RemoveAll(journal), ignoreAbsence(os.Rename(snapshot, data)))
	case next.isFinished:
		return nil
	case fault.Kind.EndsProcess() && fault.Kind != trace.Stop:
		s.killProcess()
	}
	switch fault.Kind {
	case trace.PowerLoss:
		return ignoreAbsence(diskem.DiscardUnsynced(journal))
	case trace.Destroy:
		return errors.Join(os.RemoveAll(data), os.RemoveAll(journal))
	case trace.Corrupt:
		_, err := diskem.CorruptFiles(data, fault.Share, s.launcher.init.Seed+uint64(s.spec.node))
		return ignoreAbsence(err)
	case trace.Restore:
		if s.process != nil {
			s.process.child.setPaused(true) // reconcile resumes it.
		}
		return errors.Join(os.RemoveAll(snapshot), ignoreAbsence(os.CopyFS(snapshot, os.DirFS(data))))
	case trace.Drain:
		if s.process != nil {
			s.process.send(worker.Command{Drain: true})
		}
	default:
	}
	return nil
}

// ignoreAbsence allows a fault on a node that has no disk yet, or no longer.
func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// reconcile makes the process match the new state.
func (s *supervisor) reconcile(next transition) (err error) {
	previous, spec := s.state.spec, next.state.spec
	s.state = next.state
	s.pendingProfile = cmp.Or(next.profile, s.pendingProfile)
	needsRestart := spec.Version != previous.Version || spec.Binary != previous.Binary || spec.ClockOffset != previous.ClockOffset
	if s.process != nil && (!s.state.isRunning || needsRestart) {
		s.process.stop(worker.Command{Stop: true})
		s.process = nil
	}
	switch {
	case !s.state.isRunning:
		return nil
	case s.process != nil:
		s.process.send(worker.Command{Configure: &spec.Conditions})
	default:
		s.spec.binary = spec.Binary
		if s.process, err = s.launcher.startProcess(s.spec); err != nil {
			return err
		}
		spec.DataDirectory, spec.Founder, s.hasStarted = s.getPath(dataDirectoryName), spec.Founder && !s.hasStarted, true
		if s.state.mayLosePower {
			spec.JournalDirectory = s.getPath("journal")
		}
		s.process.send(worker.Command{Start: &spec})
	}
	if s.pendingProfile != "" {
		s.process.send(worker.Command{Profile: s.pendingProfile})
		s.pendingProfile = ""
	}
	s.process.child.setPaused(s.state.isPaused)
	return nil
}
