package repair

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/upload"
)

const (
	// Handoffs in progress hold at most maxHandoffBytes, and each counts as at least minHandoffBytes.
	maxHandoffBytes, minHandoffBytes = 8 * chunk.MaxSize, chunk.MaxSize / 4
	// maxConsecutiveFailures is how many handoffs in a row may fail before a pass is given up.
	maxConsecutiveFailures = 32
	// maxFailedPasses is how many passes in a row may hand off nothing.
	maxFailedPasses   = 2
	withdrawalTimeout = time.Minute
	leaveTimeout      = 10 * time.Minute
)

// Drain hands chunks off until the store uses at most targetBytes, and accepts none beyond that
// until the node restarts. With 0, other nodes also take over its provider records, after which it
// can be shut down permanently. On an error, the node keeps the remaining chunks and its old quota.
func (s *Service) Drain(ctx context.Context, targetBytes int64) error {
	if s.Store == nil {
		return errors.New("drain: a client stores no chunks")
	}
	if targetBytes < 0 {
		return fmt.Errorf("drain: target of %d bytes is negative", targetBytes)
	}
	select {
	case s.drainSlot <- struct{}{}:
		defer func() { <-s.drainSlot }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	quota := s.Store.GetUsage().Quota
	s.Store.SetQuota(min(quota, targetBytes))
	err := s.handOffChunks(ctx, targetBytes)
	if err == nil {
		err = s.finishDrain(ctx, targetBytes == 0)
	}
	if err != nil {
		s.Store.SetQuota(quota)
		return fmt.Errorf("drain: %w", err)
	}
	return nil
}

func (s *Service) finishDrain(ctx context.Context, isLeaving bool) error {
	auditCtx, cancelAudit := context.WithTimeout(ctx, withdrawalTimeout)
	defer cancelAudit()
	if _, err := s.audit(auditCtx); err != nil {
		// A receipt that is left behind costs a reader one request, and no data.
		s.Logger.Warn("some receipts of drained chunks are not withdrawn yet", "error", err)
	}
	if !isLeaving {
		return context.Cause(ctx)
	}
	leaveCtx, cancelLeave := context.WithTimeout(ctx, leaveTimeout)
	defer cancelLeave()
	return s.Catchup.Leave(leaveCtx)
}

func (s *Service) handOffChunks(ctx context.Context, targetBytes int64) error {
	for failedPassCount := 0; ; {
		usage := s.Store.GetUsage()
		if usage.ReservedBytes == 0 && (usage.ChunkCount == 0 || usage.UsedBytes <= targetBytes) {
			return nil
		}
		successCount, err := s.runHandoffPass(ctx, targetBytes)
		if failedPassCount++; successCount > 0 || err == nil {
			failedPassCount = 0
		}
		if failedPassCount == maxFailedPasses {
			return fmt.Errorf("%d chunks remain: %w", s.Store.GetUsage().ChunkCount, err)
		}
		// Uploads that were admitted before the quota fell may still be arriving.
		if !rpc.Sleep(ctx, 100*time.Millisecond) {
			return context.Cause(ctx)
		}
	}
}

// runHandoffPass tries each chunk once, and returns the last error.
func (s *Service) runHandoffPass(ctx context.Context, targetBytes int64) (successCount int, lastErr error) {
	var mu sync.Mutex
	var group sync.WaitGroup
	var pendingBytes int64
	failureCount, buffers := 0, semaphore.NewWeighted(maxHandoffBytes)
	for key := range s.iterateKeys(keyspace.Set{keyspace.All}) {
		size, _ := s.Store.GetSize(key)
		weight := int64(max(size, minHandoffBytes))
		if buffers.Acquire(ctx, weight) != nil {
			break
		}
		mu.Lock()
		isDone := failureCount >= maxConsecutiveFailures || s.Store.GetUsage().UsedBytes-pendingBytes <= targetBytes
		pendingBytes += int64(size)
		mu.Unlock()
		if isDone {
			break
		}
		group.Go(func() {
			defer buffers.Release(weight)
			err := s.handOff(ctx, key)
			mu.Lock()
			defer mu.Unlock()
			if pendingBytes -= int64(size); err == nil {
				successCount, failureCount = successCount+1, 0
			} else {
				lastErr, failureCount = err, failureCount+1
			}
		})
	}
	group.Wait()
	return successCount, lastErr
}

// handOff deletes a chunk only after 5 other nodes have signed for it afresh and a write quorum has
// their records. Retiring it first keeps two draining holders from each counting on the other.
func (s *Service) handOff(ctx context.Context, key chunk.Key) error {
	if err := s.Store.Retire(key); err != nil {
		return ignoreAbsence(err)
	}
	data, authorization, err := s.Store.Read(key)
	if err == nil {
		_, err = s.Uploader.Replicate(ctx, upload.Job{
			Key: key, Data: data, Authorization: authorization, Count: placement.ReplicaCount, Class: transport.ClassRepair,
		})
	}
	if err != nil {
		return errors.Join(ignoreAbsence(err), ignoreAbsence(s.Store.Unretire(key)))
	}
	if err := s.Store.Delete(key); err != nil {
		return err
	}
	s.addRemovedKey(key)
	return nil
}

// ignoreAbsence drops the errors of a chunk that the store has discarded as corrupt.
func ignoreAbsence(err error) error {
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrCorrupt) {
		return nil
	}
	return err
}

// unretireChunks undoes the handoffs that a crash interrupted.
func (s *Service) unretireChunks(ctx context.Context) {
	select {
	case s.drainSlot <- struct{}{}:
		defer func() { <-s.drainSlot }()
	case <-ctx.Done():
		return
	}
	for key := range s.iterateKeys(keyspace.Set{keyspace.All}) {
		if !s.Store.IsRetired(key) {
			continue
		}
		if err := s.Store.Unretire(key); err != nil {
			s.Logger.Warn("cannot undo an interrupted handoff", "key", key, "error", err)
		}
	}
}
