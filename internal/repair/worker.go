package repair

import (
	"log/slog"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"context"
	"errors"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/upload"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// workerCount keeps a fast uplink busy while some copies wait for slow targets. Only those that
	// the budget has admitted hold a chunk in memory.
	workerCount = 16
	// These are about the traffic of a survey of claims and of one with records and proofs. They are
	// charged to the budget, so that false requests cannot exceed it either.
	claimSurveyBytes, proofSurveyBytes = 4 << 10, 128 << 10
	// announceTimeout keeps full provider tables from slowing the copies of other chunks.
	announceTimeout = 10 * time.Second
	// maxDelayedChunks bounds the chunks whose refusal, or whose deferral, is remembered.
	maxDelayedChunks = 4096
)

// copier makes the replicas that the tasks of intake ask for, within budget.
type copier struct {
	config    Config
	endpoint  *rpc.Endpoint
	store     *store.Store
	uploader  *upload.Uploader
	logger    *slog.Logger
	intake    taskIntake
	budget    *budget
	surveyor  *surveyor
	assessor  *assessor
	coholders *coholderIndex
	marks     *markWriter
	// copying is localHolder.copying.
	copying       *sync.Map
	notifyHolders func(ctx context.Context, key chunk.Key, holders, others []identity.PublicKey)
	isUnannounced func(context.Context, chunk.Key) bool

	refusals                      *lru.Cache[chunk.Key, refusal]
	deferrals                     *lru.Cache[chunk.Key, time.Time]
	failureLog                    rate.Sometimes
	createdReplicas, createdBytes atomic.Int64
}

func (s *Service) createCopier() {
	s.copier = &copier{
		config: s.config, endpoint: s.Endpoint, store: s.Store, uploader: s.Uploader, logger: s.Logger,
		intake: s.intake, budget: s.budget, surveyor: s.surveyor, assessor: s.assessor, coholders: s.coholders, marks: s.marks,
		copying: &s.local.copying, notifyHolders: s.watcher.notifyHolders, isUnannounced: s.Records.IsUnannounced,
		failureLog: rate.Sometimes{Interval: time.Minute},
	}
	s.copier.refusals, _ = lru.New[chunk.Key, refusal](maxDelayedChunks) // Only a size below 1 is an error.
	s.copier.deferrals, _ = lru.New[chunk.Key, time.Time](maxDelayedChunks)
}

func (c *copier) runWorker(ctx context.Context) {
	for {
		key, next, isRunning := c.intake.queue.popTask(ctx)
		if !isRunning || !c.endpoint.Throttle.Wait(ctx, 0) {
			return
		}
		err := c.runTask(ctx, key, next)
		c.intake.queue.finishTask(key)
		refused, _ := errors.AsType[*upload.RefusedError](err)
		if refused != nil && refused.Cause != upload.CauseUnavailable {
			c.refusals.Add(key, refusal{time.Now(), next.level})
		}
		switch {
		case err == nil || ctx.Err() != nil:
		case refused == nil || next.getStage().Priority != wire.PriorityOptional:
			c.failureLog.Do(func() { c.logger.Warn("cannot repair a chunk", "key", key, "error", err) })
		case refused.Cause == upload.CauseFull && refused.ReceiptCount == 0:
			c.assessor.optionalRefusalTime.Store(new(time.Now()))
		}
	}
}

// refusal is a repair that nodes have rejected as full or unauthorized. A lack of answers is none.
type refusal struct {
	at    time.Time
	level uint8
}

// runTask does one stage of a repair, and queues the next behind the chunks that have fewer replicas.
func (c *copier) runTask(ctx context.Context, key chunk.Key, next repairTask) error {
	if next.level == userLevel {
		return c.restoreReplicas(ctx, key, userGoal, next.estimateBytes())
	}
	last, _ := c.refusals.Peek(key)
	if next.level >= last.level && time.Since(last.at) < c.config.getRefusalDelay(int(next.level)) {
		return nil
	}
	stageCount := next.getStage().ReplicaCount
	if err := c.runStage(ctx, key, repairTask{size: next.size, level: next.level, targetCount: uint8(stageCount)}); err != nil {
		return err
	}
	if stageCount < int(next.targetCount) {
		c.intake.enqueueChunk(key, stageCount, int(next.targetCount))
	}
	return nil
}

// runStage first asks the co-holders for their claims, which settles outdated and duplicate reports.
func (c *copier) runStage(ctx context.Context, key chunk.Key, next repairTask) error {
	if err := c.budget.acquireBytes(ctx, claimSurveyBytes); err != nil {
		return err
	}
	claims := &survey{key: key, closest: c.assessor.listKnownClosest(key)}
	c.surveyor.runSurvey(ctx, claims, claimDepth)
	c.coholders.setCoholders(key, c.assessor.listCoholders(claims, nil))

	goal := placement.Goal{Count: int(next.targetCount), CountsUnknown: true, Spreads: next.targetCount >= placement.ReplicaCount}
	var current assessment
	goal.RequiresHomeNode = c.assessor.assessStoredChunk(&current, key) && c.assessor.lacksHomeNode(key, &current)
	copyCount := claims.countCopies(goal)
	if copyCount == 0 {
		return nil
	}
	return c.restoreReplicas(ctx, key, goal, min(int64(copyCount)*int64(next.size), next.estimateBytes()))
}

// restoreReplicas waits for the budget before the survey, which would otherwise be out of date.
func (c *copier) restoreReplicas(ctx context.Context, key chunk.Key, goal placement.Goal, expectedBytes int64) error {
	if err := c.budget.acquireBytes(ctx, proofSurveyBytes+expectedBytes); err != nil {
		return err
	}
	createdBytes, err := c.copyChunk(ctx, key, goal)
	c.budget.adjustBytes(createdBytes - expectedBytes)
	return err
}

// copyChunk copies a stored chunk until it reaches goal. Absent holders count again when they return.
func (c *copier) copyChunk(ctx context.Context, key chunk.Key, goal placement.Goal) (createdBytes int64, err error) {
	depth := fullDepth
	if goal.CountsUnknown {
		depth = proofDepth
	}
	v, err := c.surveyor.surveyChunk(ctx, key, depth)
	if err != nil {
		return 0, err
	}
	c.coholders.setCoholders(key, c.assessor.listCoholders(v, nil))
	// Durability comes first: while stored replicas are missing, a node with any denylist may take one.
	if !v.hasStoredReplicas(goal) {
		createdBytes, err = c.sendCopies(ctx, v.includeWithheldReplicas(), goal, nil)
		if err != nil || createdBytes == 0 || !slices.ContainsFunc(v.holders, func(holder surveyedHolder) bool { return holder.isWithheld }) {
			return createdBytes, err
		}
		if v, err = c.surveyor.surveyChunk(ctx, key, depth); err != nil {
			return createdBytes, err
		}
	}
	servedBytes, err := c.addServingReplicas(ctx, v, goal)
	return createdBytes + servedBytes, err
}

// addServingReplicas makes up for the stored replicas that denylists withhold, on nodes that serve more of the chunk.
func (c *copier) addServingReplicas(ctx context.Context, v *survey, goal placement.Goal) (createdBytes int64, err error) {
	v.ignoreTakedowns()
	size, _ := c.store.GetSize(v.key)
	stored, serving := v.includeWithheldReplicas(), v.buildServingCondition(goal, size)
	v.discountDenylistedReplicas()
	createdBytes, err = c.sendCopies(ctx, v, goal, serving)
	// The same holds for their spread, if no node that serves more of the chunk has taken one.
	if createdBytes == 0 && upload.IsDenylistRefusal(err) && stored.countCopies(goal) > 0 {
		return c.sendCopies(ctx, stored, goal, nil)
	}
	return createdBytes, err
}

// sendCopies makes the replicas that v lacks, on nodes that satisfy serving unless that is nil.
func (c *copier) sendCopies(ctx context.Context, v *survey, goal placement.Goal, serving *wire.ServingCondition) (createdBytes int64, err error) {
	key := v.key
	if v.countCopies(goal) == 0 || goal.CountsUnknown && c.defersToCoholder(v) {
		return 0, nil
	}
	c.copying.Store(key, nil)
	defer c.copying.Delete(key)
	data, authorization, err := c.store.Read(key)
	if err != nil {
		return 0, err
	}
	isUnsaved := len(v.holders) < placement.ReplicaCount && c.isUnannounced(ctx, key)
	replication, err := c.uploader.Replicate(ctx, upload.Job{
		Key: key, Size: len(data), Data: data, Authorization: authorization, Goal: goal, Holders: v.listHolders(),
		IsRepair: true, Serving: serving, ReplicaCount: c.store.GetReplicaCount(key),
		// After a mass loss, the urgent repairs of other chunks can need the whole reserve.
		YieldsReserve: goal.CountsUnknown && !c.assessor.isOverdue(key),
		IsUnsaved:     isUnsaved,
	})
	receipts := replication.Receipts
	if len(receipts) == 0 {
		return 0, err
	}
	coholders := c.assessor.listCoholders(v, receipts)
	c.coholders.setCoholders(key, coholders)
	c.notifyHolders(ctx, key, slices.Insert(coholders, 0, c.endpoint.Self.KeyPair.Public()), nil)
	createdCount := int64(v.countNewSigners(receipts))
	c.createdReplicas.Add(createdCount)
	c.createdBytes.Add(createdCount * int64(len(data)))
	if isUnsaved && len(v.holders)+int(createdCount) < placement.ReplicaCount {
		// An announcement would make it pass for a saved chunk. The new holders publish their own receipts.
		return createdCount * int64(len(data)), err
	}
	// If too few nodes had room, each new replica still helps. Its holder retries a failed announcement.
	announceCtx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	if announceErr := replication.Announce(announceCtx); announceErr != nil {
		c.logger.Debug("cannot announce new replicas", "key", key, "error", announceErr)
	} else if len(v.holders) < placement.ReplicaCount && len(v.listContacts(Verified))+int(createdCount) >= placement.ReplicaCount {
		c.marks.startWrite(ctx, key)
	}
	return createdCount * int64(len(data)), err
}

// defersToCoholder reports whether to leave a chunk to a holder that is copying it. It does so for a
// limited time, so that a false or stalled holder cannot prevent the repair.
func (c *copier) defersToCoholder(v *survey) bool {
	if !slices.ContainsFunc(v.holders, func(holder surveyedHolder) bool { return holder.isCopying }) {
		return false
	}
	deferredAt, wasDeferred, _ := c.deferrals.PeekOrAdd(v.key, time.Now())
	return !wasDeferred || time.Since(deferredAt) < c.config.UrgentDelay
}

// countNewSigners leaves out the busy holders, which sign for the replica that they already have.
func (v *survey) countNewSigners(receipts []identity.Receipt) (count int) {
	for _, receipt := range receipts {
		if index := v.findHolder(receipt.Signer); index < 0 || v.holders[index].status != Busy {
			count++
		}
	}
	return count
}
