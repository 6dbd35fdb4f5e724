package store

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// hangTimeout is how long a disk operation may be pending before the disk counts as hung. It is
	// the default command timeout of Linux's SCSI and NVMe drivers.
	hangTimeout   = 30 * time.Second
	intervalCount = int32(hangTimeout/monitorInterval) + 1

	hangPollInterval = time.Second
)

// watchdog counts pending disk operations by the monitorInterval in which they began, which costs a
// read two atomic additions and no allocation.
type watchdog struct {
	intervals    [intervalCount]operationCount
	currentIndex atomic.Int32
}

type operationCount struct{ atomic.Int32 }

func (c *operationCount) end() { c.Add(-1) }

func (w *watchdog) beginOperation() *operationCount {
	count := &w.intervals[w.currentIndex.Load()]
	count.Add(1)
	return count
}

// advanceInterval starts the next interval, unless an operation of the oldest one is still pending.
func (w *watchdog) advanceInterval() error {
	oldestIndex := (w.currentIndex.Load() + 1) % intervalCount
	if w.intervals[oldestIndex].Load() > 0 {
		return fmt.Errorf("%w: the disk has not completed an operation within %v", ErrUnavailable, hangTimeout)
	}
	w.currentIndex.Store(oldestIndex)
	return nil
}

// runWatchdog does no I/O, so it keeps running while the monitor is blocked.
func (s *Store) runWatchdog(ctx context.Context) {
	for sleep(ctx, monitorInterval) {
		s.setFault(&s.hangFault, s.watchdog.advanceInterval())
	}
}

// Supervise runs task in a goroutine. The returned channel receives its result or, as soon as the disk counts
// as hung, an error that wraps ErrUnavailable. In that case task's context ends, and task may still be running.
func (s *Store) Supervise(ctx context.Context, task func(context.Context) error) <-chan error {
	ctx, cancel := context.WithCancelCause(ctx)
	done, result := make(chan error, 1), make(chan error, 1)
	go func() { done <- task(ctx) }()
	go func() {
		err := s.waitUnlessHung(done)
		cancel(err)
		result <- err
	}()
	return result
}

func (s *Store) waitUnlessHung(done <-chan error) error {
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(hangPollInterval):
			if err := s.hangFault.get(); err != nil {
				return err
			}
		}
	}
}

// sleep returns false if ctx ends within duration.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
