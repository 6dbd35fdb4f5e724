package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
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

func (s *Service) runWorker(ctx context.Context) {
	for {
		key, next, isRunning := s.queue.popTask(ctx)
		if !isRunning || !s.Endpoint.Throttle.Wait(ctx, 0) {
			return
		}
		err := s.runTask(ctx, key, next)
		s.queue.finishTask(key)
		refused, _ := errors.AsType[*upload.RefusedError](err)
		if refused != nil && refused.Cause != upload.CauseUnavailable {
			s.refusals.Add(key, refusal{time.Now(), next.level})
		}
		switch {
		case err == nil || ctx.Err() != nil:
		case refused == nil || next.getStage().Priority != wire.PriorityOptional:
			s.failureLog.Do(func() { s.Logger.Warn("cannot repair a chunk", "key", key, "error", err) })
		case refused.Cause == upload.CauseFull && refused.ReceiptCount == 0:
			s.assessor.optionalRefusalTime.Store(new(time.Now()))
		}
	}
}

// refusal is a repair that nodes have rejected as full or unauthorized. A lack of answers is none.
type refusal struct {
	at    time.Time
	level uint8
}

// runTask does one stage of a repair, and queues the next behind the chunks that have fewer replicas.
func (s *Service) runTask(ctx context.Context, key chunk.Key, next repairTask) error {
	if next.level == userLevel {
		return s.restoreReplicas(ctx, key, userGoal, next.estimateBytes())
	}
	last, _ := s.refusals.Peek(key)
	if next.level >= last.level && time.Since(last.at) < s.config.getRefusalDelay(int(next.level)) {
		return nil
	}
	stageCount := next.getStage().ReplicaCount
	if err := s.runStage(ctx, key, repairTask{size: next.size, level: next.level, targetCount: uint8(stageCount)}); err != nil {
		return err
	}
	if stageCount < int(next.targetCount) {
		s.intake.enqueueChunk(key, stageCount, int(next.targetCount))
	}
	return nil
}

// runStage first asks the co-holders for their claims, which settles outdated and duplicate reports.
func (s *Service) runStage(ctx context.Context, key chunk.Key, next repairTask) error {
	if err := s.budget.acquireBytes(ctx, claimSurveyBytes); err != nil {
		return err
	}
	claims := &survey{key: key, closest: s.assessor.listKnownClosest(key)}
	s.surveyor.runSurvey(ctx, claims, claimDepth)
	s.coholders.setCoholders(key, s.assessor.listCoholders(claims, nil))

	goal := placement.Goal{Count: int(next.targetCount), CountsUnknown: true, Spreads: next.targetCount >= placement.ReplicaCount}
	var current assessment
	goal.RequiresHomeNode = s.assessor.assessStoredChunk(&current, key) && s.assessor.lacksHomeNode(key, &current)
	copyCount := claims.countCopies(goal)
	if copyCount == 0 {
		return nil
	}
	return s.restoreReplicas(ctx, key, goal, min(int64(copyCount)*int64(next.size), next.estimateBytes()))
}

// restoreReplicas waits for the budget before the survey, which would otherwise be out of date.
func (s *Service) restoreReplicas(ctx context.Context, key chunk.Key, goal placement.Goal, expectedBytes int64) error {
	if err := s.budget.acquireBytes(ctx, proofSurveyBytes+expectedBytes); err != nil {
		return err
	}
	createdBytes, err := s.copyChunk(ctx, key, goal)
	s.budget.adjustBytes(createdBytes - expectedBytes)
	return err
}

// copyChunk copies a stored chunk until it reaches goal. Absent holders count again when they return.
func (s *Service) copyChunk(ctx context.Context, key chunk.Key, goal placement.Goal) (createdBytes int64, err error) {
	depth := fullDepth
	if goal.CountsUnknown {
		depth = proofDepth
	}
	v, err := s.surveyor.surveyChunk(ctx, key, depth)
	if err != nil {
		return 0, err
	}
	s.coholders.setCoholders(key, s.assessor.listCoholders(v, nil))
	// Durability comes first: while stored replicas are missing, a node with any denylist may take one.
	if !v.hasStoredReplicas(goal) {
		createdBytes, err = s.sendCopies(ctx, v.includeWithheldReplicas(), goal, nil)
		if err != nil || createdBytes == 0 || !slices.ContainsFunc(v.holders, func(holder surveyedHolder) bool { return holder.isWithheld }) {
			return createdBytes, err
		}
		if v, err = s.surveyor.surveyChunk(ctx, key, depth); err != nil {
			return createdBytes, err
		}
	}
	servedBytes, err := s.addServingReplicas(ctx, v, goal)
	return createdBytes + servedBytes, err
}

// addServingReplicas makes up for the stored replicas that denylists withhold, on nodes that serve more of the chunk.
func (s *Service) addServingReplicas(ctx context.Context, v *survey, goal placement.Goal) (createdBytes int64, err error) {
	v.ignoreTakedowns()
	size, _ := s.Store.GetSize(v.key)
	stored, serving := v.includeWithheldReplicas(), v.buildServingCondition(goal, size)
	v.discountDenylistedReplicas()
	createdBytes, err = s.sendCopies(ctx, v, goal, serving)
	// The same holds for their spread, if no node that serves more of the chunk has taken one.
	if createdBytes == 0 && upload.IsDenylistRefusal(err) && stored.countCopies(goal) > 0 {
		return s.sendCopies(ctx, stored, goal, nil)
	}
	return createdBytes, err
}

// sendCopies makes the replicas that v lacks, on nodes that satisfy serving unless that is nil.
func (s *Service) sendCopies(ctx context.Context, v *survey, goal placement.Goal, serving *wire.ServingCondition) (createdBytes int64, err error) {
	key := v.key
	if v.countCopies(goal) == 0 || goal.CountsUnknown && s.defersToCoholder(v) {
		return 0, nil
	}
	s.local.copying.Store(key, nil)
	defer s.local.copying.Delete(key)
	data, authorization, err := s.Store.Read(key)
	if err != nil {
		return 0, err
	}
	isUnsaved := len(v.holders) < placement.ReplicaCount && s.Records.IsUnannounced(ctx, key)
	replication, err := s.Uploader.Replicate(ctx, upload.Job{
		Key: key, Size: len(data), Data: data, Authorization: authorization, Goal: goal, Holders: v.listHolders(),
		IsRepair: true, Serving: serving, ReplicaCount: s.Store.GetReplicaCount(key),
		// After a mass loss, the urgent repairs of other chunks can need the whole reserve.
		YieldsReserve: goal.CountsUnknown && !s.assessor.isOverdue(key),
		IsUnsaved:     isUnsaved,
	})
	receipts := replication.Receipts
	if len(receipts) == 0 {
		return 0, err
	}
	coholders := s.assessor.listCoholders(v, receipts)
	s.coholders.setCoholders(key, coholders)
	s.watcher.notifyHolders(ctx, key, slices.Insert(coholders, 0, s.Endpoint.Self.KeyPair.Public()), nil)
	createdCount := int64(v.countNewSigners(receipts))
	s.createdReplicas.Add(createdCount)
	s.createdBytes.Add(createdCount * int64(len(data)))
	if isUnsaved && len(v.holders)+int(createdCount) < placement.ReplicaCount {
		// An announcement would make it pass for a saved chunk. The new holders publish their own receipts.
		return createdCount * int64(len(data)), err
	}
	// If too few nodes had room, each new replica still helps. Its holder retries a failed announcement.
	announceCtx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	if announceErr := replication.Announce(announceCtx); announceErr != nil {
		s.Logger.Debug("cannot announce new replicas", "key", key, "error", announceErr)
	} else if len(v.holders) < placement.ReplicaCount && len(v.listContacts(Verified))+int(createdCount) >= placement.ReplicaCount {
		s.marks.startWrite(ctx, key)
	}
	return createdCount * int64(len(data)), err
}

// defersToCoholder reports whether to leave a chunk to a holder that is copying it. It does so for a
// limited time, so that a false or stalled holder cannot prevent the repair.
func (s *Service) defersToCoholder(v *survey) bool {
	if !slices.ContainsFunc(v.holders, func(holder surveyedHolder) bool { return holder.isCopying }) {
		return false
	}
	deferredAt, wasDeferred, _ := s.deferrals.PeekOrAdd(v.key, time.Now())
	return !wasDeferred || time.Since(deferredAt) < s.config.UrgentDelay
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
