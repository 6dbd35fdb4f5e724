package repair

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/upload"
)

const (
	// Handoffs in progress hold at most maxHandoffBytes, and each counts as at least minHandoffBytes.
	maxHandoffBytes, minHandoffBytes = 8 * chunk.MaxSize, chunk.MaxSize / 4
	// maxConsecutiveFailures is how many handoffs in a row may fail before a pass is given up.
	maxConsecutiveFailures = 32
	// maxFailedPasses is how many passes in a row may hand off nothing.
	maxFailedPasses = 2
	// passInterval lets the uploads that were admitted before the quota fell arrive.
	passInterval = 100 * time.Millisecond
)

// handOffChunks returns nil once the store is within targetBytes, and no upload is in progress.
func (s *Service) handOffChunks(ctx context.Context, targetBytes int64) error {
	for failedPassCount := 0; ; {
		if err := s.Store.Err(); err != nil {
			return err
		}
		usage := s.Store.GetUsage()
		if usage.ReservedBytes == 0 && (usage.ChunkCount == 0 || usage.UsedBytes <= targetBytes) {
			return nil
		}
		pass := s.runHandoffPass(ctx, targetBytes)
		if !rpc.Sleep(ctx, passInterval) {
			return context.Cause(ctx)
		}
		failedPassCount++
		if pass.successCount > 0 || pass.lastErr == nil {
			failedPassCount = 0
		}
		if failedPassCount == maxFailedPasses {
			return fmt.Errorf("%d chunks remain: %w", s.Store.GetUsage().ChunkCount, pass.lastErr)
		}
	}
}

// handoffPass is the progress of trying each chunk once.
type handoffPass struct {
	mu           sync.Mutex
	pendingBytes int64
	// failureCount counts the failures since the last success.
	successCount, failureCount int
	lastErr                    error
}

// admitChunk reports whether to start a handoff of size bytes while excessBytes have to leave.
func (p *handoffPass) admitChunk(size int, excessBytes int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.failureCount >= maxConsecutiveFailures || p.pendingBytes >= excessBytes {
		return false
	}
	p.pendingBytes += int64(size)
	return true
}

func (p *handoffPass) recordResult(size int, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pendingBytes -= int64(size)
	if err != nil {
		p.lastErr = err
		// Denylisted chunks accumulate at the start of the order, where they would end every pass.
		if !upload.IsDenylistRefusal(err) {
			p.failureCount++
		}
		return
	}
	p.successCount++
	p.failureCount = 0
}

func (s *Service) runHandoffPass(ctx context.Context, targetBytes int64) *handoffPass {
	pass, buffers := new(handoffPass), semaphore.NewWeighted(maxHandoffBytes)
	var group sync.WaitGroup
	for location := range s.Store.IterateLocations(store.Location{}) {
		key := location.Key
		size, _ := s.Store.GetSize(key)
		weight := int64(max(size, minHandoffBytes))
		if buffers.Acquire(ctx, weight) != nil || !s.Endpoint.Throttle.Wait(ctx, 0) {
			break
		}
		if tryAdmit := func() bool { return pass.admitChunk(size, s.Store.GetUsage().UsedBytes-targetBytes) }; !tryAdmit() {
			group.Wait() // If a pending handoff fails, another chunk has to leave.
			if !tryAdmit() {
				break
			}
		}
		group.Go(func() {
			defer buffers.Release(weight)
			pass.recordResult(size, s.handOffChunk(ctx, upload.Job{Key: key, Size: size, Goal: s.assessor.getHandoffGoal(key)}))
		})
	}
	group.Wait()
	return pass
}

// getHandoffGoal keeps the optional replicas that a chunk has, and leaves those that it lacks to repair.
func (r *assessor) getHandoffGoal(key chunk.Key) placement.Goal {
	var current assessment
	r.assessStoredChunk(&current, key)
	return placement.Goal{Count: max(min(len(current.reachable), r.getReplicaCount(key)), placement.ReplicaCount)}
}

// handOffChunk deletes the chunk of job only after at least 5 other nodes have signed for it afresh, and readers can
// find each of them. Retiring it first keeps two draining holders from each counting on the other.
func (s *Service) handOffChunk(ctx context.Context, job upload.Job) error {
	key := job.Key
	if err := s.Store.Retire(key); err != nil {
		return ignoreAbsence(err)
	}
	signers, err := s.replaceOwnReplica(ctx, job)
	if err != nil && s.drain.isLeaving.Load() && s.setAsideIfAbandoned(ctx, key) {
		return nil
	}
	if err != nil {
		return errors.Join(ignoreAbsence(err), ignoreAbsence(s.Store.Unretire(key)))
	}
	if err := s.Store.Delete(key); err != nil {
		return err
	}
	s.Records.ReportRemoved(key)
	s.watcher.notifyHolders(ctx, key, signers, s.watcher.removeChunk(key))
	return nil
}

// setAsideIfAbandoned lets a drain finish without a retired chunk that was never saved, and that no node
// accepts. The voters and the provider tables have to agree on that, and the file is kept, because both can be wrong.
func (s *Service) setAsideIfAbandoned(ctx context.Context, key chunk.Key) (isSetAside bool) {
	authorization, _ := s.Store.ReadAuthorization(key) // Without one, the chunk is not known to be abandoned.
	if !s.IsAbandoned(ctx, key, authorization) || !s.Records.IsUnannounced(ctx, key) || s.Store.SetAside(key) != nil {
		return false
	}
	s.Logger.Warn("not handing off a chunk whose upload never finished and whose publisher is revoked; its file is kept", "key", key)
	s.ReportLost(key)
	return true
}

// replaceOwnReplica returns at least 5 other signers of a stored chunk, each of which serves every block that this node serves.
func (s *Service) replaceOwnReplica(ctx context.Context, job upload.Job) (signers []identity.PublicKey, err error) {
	key, size := job.Key, job.Size
	job.IsRepair = true
	job.ReplicaCount = s.Store.GetReplicaCount(key)
	job.Serving = requireBlocksExcept(s.GetAllDenylistedBlocks(key, size), size)
	job.Data, job.Authorization, err = s.Store.Read(key)
	if errors.Is(err, store.ErrCorrupt) {
		// A damaged replica may have the last copy of some blocks, so the others must replace it.
		job.Data = nil
		err = s.ReplaceDamagedReplica(ctx, key)
	}
	if err != nil {
		return nil, err
	}
	if len(job.Authorization) == 0 && s.Store.IsDamaged(key) {
		job.Authorization, _ = s.FetchAuthorization(ctx, key, size) // Without it, holders may refuse.
	}
	coholders, _ := s.coholders.appendCoholders(nil, key)
	for _, coholder := range coholders {
		job.Holders = append(job.Holders, placement.Holder{Contact: newContact(coholder)})
	}
	knownSignerCount := max(len(coholders)+1, len(s.Table.Find(key).Holders))
	result, err := s.Uploader.Save(ctx, job)
	if err == nil && knownSignerCount < placement.ReplicaCount {
		_ = s.MarkSaved(ctx, key, job.Authorization) // An outage of the voters must not stop a handoff.
	}
	for _, receipt := range result.Receipts {
		signers = append(signers, receipt.Signer)
	}
	return signers, err
}

// ignoreAbsence drops the error of a chunk whose file is gone. Its withdrawal starts a repair.
func ignoreAbsence(err error) error {
	if errors.Is(err, store.ErrNotFound) {
		return nil
	}
	return err
}
