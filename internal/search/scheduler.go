package search

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// poolSize is the number of concurrent attempts of each pool.
	poolSize = 32
	// shortStallTimeout is how long an attempt of the first pool may make no progress.
	shortStallTimeout = 3 * time.Second
)

// pool runs the attempts at works in some states.
type pool struct {
	states       []workState
	stallTimeout time.Duration
	runningCount int
	// hasWaiters makes long attempts yield.
	hasWaiters atomic.Bool
}

// scheduler indexes the files of works. A work starts in the first pool, where it has to yield when it stalls or others
// wait. Only the second pool waits for unavailable content, so neither such a work nor a large one delays a new one.
type scheduler struct {
	index         *Index
	session       session
	first, second pool
	running       map[int64]*pool
	compactor     compactor
	finished      chan attemptResult
}

type attemptResult struct {
	workID int64
	err    error
}

func newScheduler(index *Index) *scheduler {
	return &scheduler{
		index: index, session: index.database.startSession(), running: make(map[int64]*pool), finished: make(chan attemptResult, 2*poolSize),
		first: pool{states: []workState{stateBlocked, statePending}, stallTimeout: shortStallTimeout},
		// This outlasts the fetch of one unavailable page.
		second: pool{states: []workState{stateStalled, stateUnavailable, stateOverLimit}, stallTimeout: index.config.Resolver.GetTimeout() * 3 / 2},
	}
}

// run returns the first error of the database. With isSinglePass, it gives each unfinished work an attempt at once, and retries none.
func (s *scheduler) run(ctx context.Context, isSinglePass bool) error {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dueTime := time.Now()
	if isSinglePass {
		err := s.session.write(ctx, func(tx transaction) error {
			return tx.execute("UPDATE works SET state = ? WHERE state IN (?, ?)", statePending, stateUnavailable, stateBlocked)
		})
		if err != nil {
			return err
		}
	}
	for {
		if !isSinglePass {
			dueTime = time.Now()
		}
		for _, p := range []*pool{&s.first, &s.second} {
			works, err := s.takeWorks(ctx, p, dueTime)
			if err != nil {
				return err
			}
			for _, w := range works {
				a := &attempt{config: &s.index.config, session: s.session, pool: p, work: w}
				attempts.Go(func() { s.finished <- attemptResult{workID: w.id, err: a.run(ctx)} })
			}
		}
		if isSinglePass && len(s.running) == 0 {
			return nil
		}
		if len(s.running) == 0 {
			hasMore, err := s.compactor.runStep(ctx, s.session)
			if err != nil {
				return err
			}
			if hasMore {
				continue
			}
		}
		if err := s.waitForChange(ctx); err != nil {
			return err
		}
	}
}

// takeWorks returns the due works for which p has room, and counts them as running.
func (s *scheduler) takeWorks(ctx context.Context, p *pool, dueTime time.Time) (taken []work, _ error) {
	hasWaiters := false
	err := s.session.read(ctx, func(tx transaction) error {
		for _, state := range p.states {
			maxDueTime := dueTime
			if state <= stateStalled {
				maxDueTime = dueTime.AddDate(100, 0, 0)
			}
			works, err := listRows(tx, (*work).listTargets, "SELECT "+workColumns+" FROM works WHERE state = ? AND due_at <= ? ORDER BY due_at LIMIT ?",
				state, maxDueTime.UnixMilli(), len(s.running)+poolSize-p.runningCount+1)
			if err != nil {
				return err
			}
			for _, w := range works {
				switch {
				case s.running[w.id] != nil:
				case p.runningCount == poolSize:
					hasWaiters = true
				default:
					s.running[w.id] = p
					p.runningCount++
					taken = append(taken, w)
				}
			}
		}
		return nil
	})
	p.hasWaiters.Store(hasWaiters)
	return taken, err
}

func (s *scheduler) waitForChange(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-s.index.worksChanged:
	case <-time.After(pollInterval):
	case result := <-s.finished:
		for result.err == nil {
			s.running[result.workID].runningCount--
			delete(s.running, result.workID)
			if len(s.finished) == 0 {
				break
			}
			result = <-s.finished
		}
		return result.err
	}
	return nil
}
