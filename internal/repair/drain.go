package repair

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
)

var (
	errNoStore       = errors.New("a client stores no chunks")
	errDrainCanceled = errors.New("canceled by another command")
)

// drainState orders drains and their cancellation.
type drainState struct {
	// slot is held while chunks may be retired.
	slot *semaphore.Weighted
	// configuredQuota is the store's quota before any drain.
	configuredQuota int64
	isLeaving       atomic.Bool

	// cancels has the context.CancelCauseFunc of each drain that is running or waiting for slot, by its context.
	cancels sync.Map
}

// IsLeaving reports whether a drain to zero is in progress, or has finished and not been canceled.
func (s *Service) IsLeaving() bool {
	return s.Store != nil && (s.drain.isLeaving.Load() || s.Store.IsDrained())
}

// Drain hands chunks off until the store uses at most targetBytes, and accepts none beyond that until
// the node restarts. With 0, other nodes also take over its provider records and its seats, and it
// accepts nothing until CancelDrain. On an error, it keeps the remaining chunks and its old quota.
func (s *Service) Drain(ctx context.Context, targetBytes int64) error {
	if s.Store == nil {
		return fmt.Errorf("drain: %w", errNoStore)
	}
	if targetBytes < 0 {
		return fmt.Errorf("drain: target of %d bytes is negative", targetBytes)
	}
	if s.Endpoint.Self.HasDuplicate() {
		return fmt.Errorf("drain: %w while another process runs a copy of its data directory; stop one of them", store.ErrSuspended)
	}
	if err := <-s.Store.Supervise(ctx, func(ctx context.Context) error { return s.drainInTurn(ctx, targetBytes) }); err != nil {
		return fmt.Errorf("drain: %w", err)
	}
	return nil
}

// drainInTurn waits for the slot, drains, and restores the node after an error.
func (s *Service) drainInTurn(ctx context.Context, targetBytes int64) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s.drain.cancels.Store(ctx, cancel)
	defer s.drain.cancels.Delete(ctx)
	if s.drain.slot.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	defer s.drain.slot.Release(1)

	quota := s.Store.GetUsage().Quota
	s.Store.SetQuota(min(quota, targetBytes))
	s.drain.isLeaving.Store(targetBytes == 0)
	defer s.drain.isLeaving.Store(false)
	if err := s.runDrain(ctx, targetBytes); err != nil {
		s.Store.SetQuota(quota)
		if !s.Store.IsDrained() {
			s.restoreRetiredChunks()
			s.Records.Resume()
		}
		return err
	}
	return nil
}

func (s *Service) runDrain(ctx context.Context, targetBytes int64) error {
	if err := s.handOffChunks(ctx, targetBytes); err != nil {
		return err
	}
	if err := s.Records.HandOver(ctx, targetBytes == 0); err != nil {
		return fmt.Errorf("hand over provider records: %w", err)
	}
	if targetBytes > 0 {
		return nil
	}
	if err := s.LeaveSeats(ctx); err != nil {
		return fmt.Errorf("hand over voter seats: %w", err)
	}
	return s.Store.SetDrained(true)
}

// CancelDrain stops every running or waiting drain, and lets the node use its whole quota again.
func (s *Service) CancelDrain(ctx context.Context) error {
	if s.Store == nil {
		return fmt.Errorf("cancel the drain: %w", errNoStore)
	}
	for _, cancel := range s.drain.cancels.Range {
		cancel.(context.CancelCauseFunc)(errDrainCanceled)
	}
	return <-s.Store.Supervise(ctx, s.undoDrain)
}

func (s *Service) undoDrain(ctx context.Context) error {
	if s.drain.slot.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	defer s.drain.slot.Release(1)
	if err := s.Store.SetDrained(false); err != nil {
		return fmt.Errorf("cancel the drain: %w", err)
	}
	s.Store.SetQuota(s.drain.configuredQuota)
	s.restoreRetiredChunks()
	s.Records.Resume()
	return nil
}

// unretireChunks undoes, once a scan interval, the handoffs that a crash or a disk fault has interrupted.
func (s *Service) unretireChunks(ctx context.Context) {
	for ctx.Err() == nil && s.drain.slot.Acquire(ctx, 1) == nil {
		if !s.Store.IsDrained() && s.Store.Err() == nil {
			s.restoreRetiredChunks()
		}
		s.drain.slot.Release(1)
		rpc.Sleep(ctx, s.config.GetScanInterval())
	}
}

// restoreRetiredChunks makes replicas of the chunks that are set aside or retired. The caller holds the slot.
func (s *Service) restoreRetiredChunks() {
	if err := s.Store.RestoreSetAside(); err != nil {
		s.Logger.Warn("cannot restore the chunks that a drain has set aside", "error", err)
	}
	for _, key := range s.Store.ListRetiredKeys() {
		if err := s.Store.Unretire(key); err != nil {
			s.Logger.Warn("cannot undo an interrupted handoff", "key", key, "error", err)
		}
	}
}
