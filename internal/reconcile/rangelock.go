package reconcile

import (
	"context"
	"sync"

	"github.com/lumen-archive/lumen/internal/keyspace"
)

// rangeLock is a mutex for sets of keys: holders of disjoint sets run in parallel.
type rangeLock struct {
	mu sync.Mutex
	// held has the set of each holder, by the channel that its unlock closes.
	held map[chan struct{}]keyspace.Set
}

// lock waits until no held set overlaps ranges, or returns the cause of ctx.
func (l *rangeLock) lock(ctx context.Context, ranges keyspace.Set) (unlock func(), err error) {
	unlocked := make(chan struct{})
	for conflict := l.tryLock(unlocked, ranges); conflict != nil; conflict = l.tryLock(unlocked, ranges) {
		select {
		case <-conflict:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.held, unlocked)
		close(unlocked)
	}, nil
}

// tryLock returns nil on success, and otherwise the channel of a holder that overlaps ranges.
func (l *rangeLock) tryLock(unlocked chan struct{}, ranges keyspace.Set) (conflict <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for other, heldRanges := range l.held {
		if heldRanges.Overlaps(ranges) {
			return other
		}
	}
	if l.held == nil {
		l.held = make(map[chan struct{}]keyspace.Set)
	}
	l.held[unlocked] = ranges
	return nil
}

func (l *rangeLock) isHeld() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.held) > 0
}
