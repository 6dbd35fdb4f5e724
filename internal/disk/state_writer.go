package disk

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	stateRetryInterval = 5 * time.Second
	// stateFlushTimeout lets a request be answered although the disk hangs.
	stateFlushTimeout = 3 * time.Second
)

// StateWriter saves each new version of an immutable state, and repeats a failed write.
type StateWriter[State any] struct {
	getCurrent func() *State
	write      func(*State) error
	saved      atomic.Pointer[State]
	changes    chan struct{}
	// flushes receives channels to close after the next attempt.
	flushes chan chan struct{}
}

// NewStateWriter takes the present result of getCurrent as saved.
func NewStateWriter[State any](getCurrent func() *State, write func(*State) error) *StateWriter[State] {
	w := &StateWriter[State]{getCurrent: getCurrent, write: write, changes: make(chan struct{}, 1), flushes: make(chan chan struct{})}
	w.saved.Store(getCurrent())
	return w
}

// Run makes all writes, the last one when ctx ends. onFailure receives the first error of each series.
func (w *StateWriter[State]) Run(ctx context.Context, onFailure func(error)) {
	var retry <-chan time.Time
	for isRunning := true; isRunning; {
		done := make(chan struct{})
		select {
		case <-ctx.Done():
			isRunning = false
		case done = <-w.flushes:
		case <-w.changes:
		case <-retry:
		}
		if err := w.saveCurrent(); err == nil {
			retry = nil
		} else {
			if retry == nil {
				onFailure(err)
			}
			retry = time.After(stateRetryInterval)
		}
		close(done)
	}
}

func (w *StateWriter[State]) saveCurrent() error {
	if current := w.getCurrent(); current != w.saved.Load() {
		if err := w.write(current); err != nil {
			return err
		}
		w.saved.Store(current)
	}
	return nil
}

// NotifyChange starts a write, and does not block.
func (w *StateWriter[State]) NotifyChange() {
	select {
	case w.changes <- struct{}{}:
	default:
	}
}

// Flush tries to save the current state, and returns the latest one that is durable.
func (w *StateWriter[State]) Flush(ctx context.Context) *State {
	if current := w.getCurrent(); current == w.saved.Load() {
		return current
	}
	ctx, cancel := context.WithTimeout(ctx, stateFlushTimeout)
	defer cancel()
	done := make(chan struct{})
	select {
	case w.flushes <- done:
	case <-ctx.Done():
	}
	select {
	case <-done:
	case <-ctx.Done():
	}
	return w.saved.Load()
}
