package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/upload"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// checkCost is about the traffic of a check, which is charged to the budget so that false
	// requests cannot exceed it either.
	checkCost = 128 << 10
	// failureBackoff keeps chunks that cannot be placed from using the budget on every scan.
	failureBackoff    = time.Hour
	maxFailedChunks   = 4096
	repairPollDelay   = time.Second
	maxRepairAttempts = 3
)

// handleRepair takes the request as a hint: the worker counts the holders itself.
func (s *Service) handleRepair(request *rpc.Request, message *wire.Repair) {
	if len(message.Keys) > wire.MaxRepairKeys {
		request.Reply(wire.NewReject(wire.ReasonInvalid, fmt.Errorf("%d keys exceed the limit of %d", len(message.Keys), wire.MaxRepairKeys)))
		return
	}
	if s.Store.Err() != nil {
		// A node whose disk is gone is absent as a holder, however well it answers.
		request.Reply(wire.NewReject(wire.ReasonUnsupported, store.ErrUnavailable))
		return
	}
	s.enqueue(message)
	request.Reply(&wire.Accept{})
}

func (s *Service) enqueue(message *wire.Repair) {
	for _, key := range message.Keys {
		if _, isStored := s.Store.GetSize(key); isStored {
			s.queue.push(task{key, min(int(message.TargetCount), placement.ReplicaCount)}, int(message.ReachableCount))
		} else {
			s.reportStaleReceipt(key)
		}
	}
}

// runWorker repairs one chunk at a time. It waits for the budget after each chunk, because a check
// made before a long wait would be out of date.
func (s *Service) runWorker(ctx context.Context) {
	failed, clearedAt := make(map[chunk.Key]bool), time.Now()
	for {
		next, isRunning := s.queue.pop(ctx)
		if !isRunning {
			return
		}
		if time.Since(clearedAt) > min(failureBackoff, s.config.AbsenceTimeout) || len(failed) >= maxFailedChunks {
			failed, clearedAt = make(map[chunk.Key]bool), time.Now()
		}
		if failed[next.key] {
			continue
		}
		startTime, createdBytes := time.Now(), s.createdBytes.Load()
		health, err := s.CheckChunk(ctx, next.key)
		if err == nil {
			err = s.addReplicas(ctx, health, next.targetCount)
		}
		if err != nil && ctx.Err() == nil {
			failed[next.key] = errors.Is(err, upload.ErrRefused)
			s.Logger.Warn("cannot repair a chunk", "key", next.key, "error", err)
		}
		cost := float64(s.createdBytes.Load() - createdBytes + checkCost)
		rpc.Sleep(ctx, time.Duration(cost/float64(s.config.Rate)*float64(time.Second))-time.Since(startTime))
	}
}

// addReplicas copies a stored chunk until targetCount holders are reachable. Absent holders keep
// their records, and count again when they return.
func (s *Service) addReplicas(ctx context.Context, health Health, targetCount int) error {
	missingCount := targetCount - health.CountHolders(Verified, Busy)
	if missingCount <= 0 {
		return nil
	}
	data, authorization, err := s.Store.Read(health.Key)
	if err != nil {
		return err
	}
	receipts, err := s.Uploader.Replicate(ctx, upload.Job{
		Key: health.Key, Data: data, Authorization: authorization, Count: missingCount, Class: transport.ClassRepair,
		Exclude: func(id identity.NodeID) bool {
			return slices.ContainsFunc(health.Holders, func(holder Holder) bool { return holder.ID == id && holder.Status != Missing })
		},
	})
	s.createdReplicas.Add(int64(len(receipts)))
	s.createdBytes.Add(int64(len(receipts) * len(data)))
	if err != nil && len(receipts) > 0 && len(receipts) < missingCount {
		// Too few nodes had room, but each new replica helps.
		err = errors.Join(err, s.Uploader.Announce(ctx, authorization, receipts))
	}
	if len(s.Table.Find(health.Key).Holders) > 0 {
		_ = s.Table.Add(receipts) // The uploader skips this node. On failure, anti-entropy follows.
	}
	return err
}

// ErrUnrepairable means that no holder of a chunk is reachable, or that none could copy it.
var ErrUnrepairable = errors.New("cannot repair the chunk")

// RepairChunk brings key to 5 reachable holders without waiting for absent ones, and returns its
// health afterwards. A node that lacks the chunk asks the holders in turn.
func (s *Service) RepairChunk(ctx context.Context, key chunk.Key) (Health, error) {
	health, err := s.CheckChunk(ctx, key)
	for attempt := 0; err == nil && health.CountHolders(Verified, Busy) < placement.ReplicaCount; attempt++ {
		sources := slices.DeleteFunc(slices.Clone(health.Holders), func(holder Holder) bool { return holder.Status != Verified })
		if len(sources) == 0 || attempt == maxRepairAttempts {
			return health, fmt.Errorf("%w %s: %d of %d replicas are reachable", ErrUnrepairable, key, len(sources), placement.ReplicaCount)
		}
		if !slices.ContainsFunc(sources, func(holder Holder) bool { return holder.ID == s.Endpoint.Self.ID }) {
			health, err = s.requestRepair(ctx, health, sources[attempt%len(sources)].route)
		} else if err = s.addReplicas(ctx, health, placement.ReplicaCount); err == nil {
			health, err = s.CheckChunk(ctx, key)
		}
		health.WasShort = true
	}
	return health, err
}

// requestRepair asks holder for replicas, and returns the health once they exist or are overdue.
func (s *Service) requestRepair(ctx context.Context, health Health, holder wire.Contact) (Health, error) {
	// The holder may first have to wait for its rate limit.
	const timeout = 45 * time.Second
	request := &wire.Repair{Keys: []chunk.Key{health.Key}, TargetCount: placement.ReplicaCount}
	if err := s.Endpoint.Call(ctx, holder, request, &wire.Accept{}); err != nil {
		return health, ctx.Err()
	}
	for deadline := time.Now().Add(timeout); health.CountHolders(Verified, Busy) < placement.ReplicaCount && time.Now().Before(deadline); {
		rpc.Sleep(ctx, repairPollDelay)
		current, err := s.CheckChunk(ctx, health.Key)
		if err != nil {
			return health, err
		}
		health = current
	}
	return health, nil
}
