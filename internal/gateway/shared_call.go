package gateway

import (
	"context"
	"sync"
)

// sharedCalls runs one call for each key at a time. The requests that arrive meanwhile share the next one, so
// none gets a result that was outdated before it arrived.
type sharedCalls[Key comparable, Result any] struct {
	// maxCount bounds the calls in progress, which outlive canceled requests.
	maxCount int
	mutex    sync.Mutex
	// queued has each key with a call in progress. The value is the next call, or nil.
	queued map[Key]*sharedCall[Result]
}

type sharedCall[Result any] struct {
	run    func() (Result, error)
	done   chan struct{}
	result Result
	err    error
}

func newSharedCalls[Key comparable, Result any](maxCount int) *sharedCalls[Key, Result] {
	return &sharedCalls[Key, Result]{maxCount: maxCount, queued: make(map[Key]*sharedCall[Result])}
}

// getResult returns that of a call for key which starts after now, or errBusy.
func (s *sharedCalls[Key, Result]) getResult(ctx context.Context, key Key, run func(context.Context) (Result, error)) (result Result, err error) {
	call, err := s.joinCall(key, func() (Result, error) { return run(context.WithoutCancel(ctx)) })
	if err != nil {
		return result, err
	}
	select {
	case <-call.done:
		return call.result, call.err
	case <-ctx.Done():
		return result, context.Cause(ctx)
	}
}

func (s *sharedCalls[Key, Result]) joinCall(key Key, run func() (Result, error)) (*sharedCall[Result], error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next, isRunning := s.queued[key]
	if !isRunning && len(s.queued) == s.maxCount {
		return nil, errBusy
	}
	if next == nil {
		s.queued[key] = &sharedCall[Result]{run: run, done: make(chan struct{})}
	}
	if !isRunning {
		go func() {
			for call := s.takeCall(key); call != nil; call = s.takeCall(key) {
				call.result, call.err = call.run()
				close(call.done)
			}
		}()
	}
	return s.queued[key], nil
}

func (s *sharedCalls[Key, Result]) takeCall(key Key) *sharedCall[Result] {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := s.queued[key]
	s.queued[key] = nil
	if next == nil {
		delete(s.queued, key)
	}
	return next
}
