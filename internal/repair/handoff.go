package repair

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/records"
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
func (d *drainer) handOffChunks(ctx context.Context, targetBytes int64) error {
	for failedPassCount := 0; ; {
		if err := d.store.Err(); err != nil {
			return err
		}
		usage := d.store.GetUsage()
		if usage.ReservedBytes == 0 && (usage.ChunkCount == 0 || usage.UsedBytes <= targetBytes) {
			return nil
		}
		pass := d.runHandoffPass(ctx, targetBytes)
		if !rpc.Sleep(ctx, passInterval) {
			return context.Cause(ctx)
		}
		failedPassCount++
		if pass.successCount > 0 || pass.lastErr == nil {
			failedPassCount = 0
		}
		if failedPassCount == maxFailedPasses {
			return fmt.Errorf("%d chunks remain: %w", d.store.GetUsage().ChunkCount, pass.lastErr)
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

func (d *drainer) runHandoffPass(ctx context.Context, targetBytes int64) *handoffPass {
	pass, buffers := new(handoffPass), semaphore.NewWeighted(maxHandoffBytes)
	var group sync.WaitGroup
	for location := range d.store.IterateLocations(store.Location{}) {
		key := location.Key
		size, _ := d.store.GetSize(key)
		weight := int64(max(size, minHandoffBytes))
		if buffers.Acquire(ctx, weight) != nil || !d.throttle.Wait(ctx, 0) {
			break
		}
		if tryAdmit := func() bool { return pass.admitChunk(size, d.store.GetUsage().UsedBytes-targetBytes) }; !tryAdmit() {
			group.Wait() // If a pending handoff fails, another chunk has to leave.
			if !tryAdmit() {
				break
			}
		}
		group.Go(func() {
			defer buffers.Release(weight)
			pass.recordResult(size, d.handoffs.handOffChunk(ctx, upload.Job{Key: key, Size: size, Goal: d.getHandoffGoal(key)}, d.isLeaving.Load()))
		})
	}
	group.Wait()
	return pass
}

// getHandoffGoal keeps the optional replicas that a chunk has, and leaves those that it lacks to repair.
func (r *assessor) getHandoffGoal(key chunk.Key) placement.Goal {
	var current assessment
	r.assessStoredChunk(&current, key)
	return placement.Goal{Count: max(min(len(current.reachable)+current.unprobedCount, r.getReplicaCount(key)), placement.ReplicaCount)}
}

// handoffSender replaces one replica of this node with replicas on others.
type handoffSender struct {
	store    *store.Store
	table    *provider.Table
	records  *records.Service
	uploader *upload.Uploader
	watcher  *watcher
	logger   *slog.Logger
	// These are the fields of Dependencies.
	getAllDenylistedBlocks func(key chunk.Key, size int) *big.Int
	fetchAuthorization     func(ctx context.Context, key chunk.Key, size int) (identity.Authorization, error)
	isAbandoned            func(context.Context, chunk.Key, identity.Authorization) bool
	markSaved              func(context.Context, chunk.Key, identity.Authorization) error
	// These are the methods of Service.
	replaceDamagedReplica func(context.Context, chunk.Key) error
	reportLost            func(chunk.Key)
}

// handOffChunk deletes the chunk of job only after at least 5 other nodes have signed for it afresh, and readers can
// find each of them. Retiring it first keeps two draining holders from each counting on the other.
func (h *handoffSender) handOffChunk(ctx context.Context, job upload.Job, maySetAside bool) error {
	key := job.Key
	if err := h.store.Retire(key); err != nil {
		return ignoreAbsence(err)
	}
	signers, err := h.replaceOwnReplica(ctx, job)
	if err != nil && maySetAside && h.setAsideIfAbandoned(ctx, key) {
		return nil
	}
	if err != nil {
		return errors.Join(ignoreAbsence(err), ignoreAbsence(h.store.Unretire(key)))
	}
	if err := h.store.Delete(key); err != nil {
		return err
	}
	h.records.ReportRemoved(key)
	h.watcher.notifyHolders(ctx, key, signers, h.watcher.removeChunk(key))
	return nil
}

// setAsideIfAbandoned lets a drain finish without a retired chunk that was never saved, and that no node
// accepts. The voters and the provider tables have to agree on that, and the file is kept, because both can be wrong.
func (h *handoffSender) setAsideIfAbandoned(ctx context.Context, key chunk.Key) (isSetAside bool) {
	authorization, _ := h.store.ReadAuthorization(key) // Without one, the chunk is not known to be abandoned.
	if !h.isAbandoned(ctx, key, authorization) || !h.records.IsUnannounced(ctx, key) || h.store.SetAside(key) != nil {
		return false
	}
	h.logger.Warn("not handing off a chunk whose upload never finished and whose publisher is revoked; its file is kept", "key", key)
	h.reportLost(key)
	return true
}

// replaceOwnReplica returns at least 5 other signers of a stored chunk, each of which serves every block that this node serves.
func (h *handoffSender) replaceOwnReplica(ctx context.Context, job upload.Job) (signers []identity.PublicKey, err error) {
	key, size := job.Key, job.Size
	job.IsRepair = true
	job.ReplicaCount = h.store.GetReplicaCount(key)
	job.Serving = requireBlocksExcept(h.getAllDenylistedBlocks(key, size), size)
	job.Data, job.Authorization, err = h.store.Read(key)
	if errors.Is(err, store.ErrCorrupt) {
		// A damaged replica may have the last copy of some blocks, so the others must replace it.
		job.Data = nil
		err = h.replaceDamagedReplica(ctx, key)
	}
	if err != nil {
		return nil, err
	}
	if len(job.Authorization) == 0 && h.store.IsDamaged(key) {
		job.Authorization, _ = h.fetchAuthorization(ctx, key, size) // Without it, holders may refuse.
	}
	coholders, _ := h.watcher.index.appendCoholders(nil, key)
	for _, coholder := range coholders {
		job.Holders = append(job.Holders, placement.Holder{Contact: newContact(coholder)})
	}
	knownSignerCount := max(len(coholders)+1, len(h.table.Find(key).Holders))
	result, err := h.uploader.Save(ctx, job)
	if err == nil && knownSignerCount < placement.ReplicaCount {
		_ = h.markSaved(ctx, key, job.Authorization) // An outage of the voters must not stop a handoff.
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
