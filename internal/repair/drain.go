package repair

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/records"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/upload"
)

var (
	errNoStore       = errors.New("a client stores no chunks")
	errDrainCanceled = errors.New("canceled by another command")
)

// drainer runs drains one at a time, and orders them with their cancellation and with other handoffs.
type drainer struct {
	store          *store.Store
	records        *records.Service
	throttle       *rpc.Throttle
	handoffs       *handoffSender
	getHandoffGoal func(chunk.Key) placement.Goal
	leaveSeats     func(context.Context) error
	scanInterval   time.Duration
	logger         *slog.Logger

	// slot is held while chunks may be retired.
	slot *semaphore.Weighted
	// configuredQuota is the store's quota before any drain.
	configuredQuota int64
	isLeaving       atomic.Bool

	// cancels has the context.CancelCauseFunc of each drain that is running or waiting for slot, by its context.
	cancels sync.Map
}

func (s *Service) createDrainer() {
	s.drain = &drainer{
		store: s.Store, records: s.Records, throttle: s.Endpoint.Throttle, getHandoffGoal: s.assessor.getHandoffGoal,
		leaveSeats: s.LeaveSeats, scanInterval: s.config.GetScanInterval(), logger: s.Logger,
		slot: semaphore.NewWeighted(1), configuredQuota: s.Store.GetUsage().Quota,
		handoffs: &handoffSender{
			store: s.Store, table: s.Table, records: s.Records, uploader: s.Uploader, watcher: s.watcher, logger: s.Logger,
			getAllDenylistedBlocks: s.GetAllDenylistedBlocks, fetchAuthorization: s.FetchAuthorization, isAbandoned: s.IsAbandoned, markSaved: s.MarkSaved,
			replaceDamagedReplica: s.ReplaceDamagedReplica, reportLost: s.ReportLost,
		},
	}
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
	if err := <-s.Store.Supervise(ctx, func(ctx context.Context) error { return s.drain.drainInTurn(ctx, targetBytes) }); err != nil {
		return fmt.Errorf("drain: %w", err)
	}
	return nil
}

// drainInTurn waits for the slot, drains, and restores the node after an error.
func (d *drainer) drainInTurn(ctx context.Context, targetBytes int64) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	d.cancels.Store(ctx, cancel)
	defer d.cancels.Delete(ctx)
	if d.slot.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	defer d.slot.Release(1)

	quota := d.store.GetUsage().Quota
	d.store.SetQuota(min(quota, targetBytes))
	d.isLeaving.Store(targetBytes == 0)
	defer d.isLeaving.Store(false)
	if err := d.runDrain(ctx, targetBytes); err != nil {
		d.store.SetQuota(quota)
		if !d.store.IsDrained() {
			d.restoreRetiredChunks()
			d.records.Resume()
		}
		return err
	}
	return nil
}

func (d *drainer) runDrain(ctx context.Context, targetBytes int64) error {
	if err := d.handOffChunks(ctx, targetBytes); err != nil {
		return err
	}
	if err := d.records.HandOver(ctx, targetBytes == 0); err != nil {
		return fmt.Errorf("hand over provider records: %w", err)
	}
	if targetBytes > 0 {
		return nil
	}
	if err := d.leaveSeats(ctx); err != nil {
		return fmt.Errorf("hand over voter seats: %w", err)
	}
	return d.store.SetDrained(true)
}

// CancelDrain stops every running or waiting drain, and lets the node use its whole quota again.
func (s *Service) CancelDrain(ctx context.Context) error {
	if s.Store == nil {
		return fmt.Errorf("cancel the drain: %w", errNoStore)
	}
	s.drain.cancelDrains()
	return <-s.Store.Supervise(ctx, s.drain.undoDrain)
}

func (d *drainer) cancelDrains() {
	for _, cancel := range d.cancels.Range {
		cancel.(context.CancelCauseFunc)(errDrainCanceled)
	}
}

func (d *drainer) undoDrain(ctx context.Context) error {
	if d.slot.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	defer d.slot.Release(1)
	if err := d.store.SetDrained(false); err != nil {
		return fmt.Errorf("cancel the drain: %w", err)
	}
	d.store.SetQuota(d.configuredQuota)
	d.restoreRetiredChunks()
	d.records.Resume()
	return nil
}

func (d *drainer) handOffBetweenDrains(ctx context.Context, job upload.Job) error {
	if err := d.slot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.slot.Release(1)
	return d.handoffs.handOffChunk(ctx, job, false)
}

// unretireChunks undoes, once a scan interval, the handoffs that a crash or a disk fault has interrupted.
func (d *drainer) unretireChunks(ctx context.Context) {
	for ctx.Err() == nil && d.slot.Acquire(ctx, 1) == nil {
		if !d.store.IsDrained() && d.store.Err() == nil {
			d.restoreRetiredChunks()
		}
		d.slot.Release(1)
		rpc.Sleep(ctx, d.scanInterval)
	}
}

// restoreRetiredChunks makes replicas of the chunks that are set aside or retired. The caller holds the slot.
func (d *drainer) restoreRetiredChunks() {
	if err := d.store.RestoreSetAside(); err != nil {
		d.logger.Warn("cannot restore the chunks that a drain has set aside", "error", err)
	}
	for _, key := range d.store.ListRetiredKeys() {
		if err := d.store.Unretire(key); err != nil {
			d.logger.Warn("cannot undo an interrupted handoff", "key", key, "error", err)
		}
	}
}
