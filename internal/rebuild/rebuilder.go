package rebuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/repair"
)

const (
	// memoryLimit lets a reconstruction read 1 MiB of each shard at a time. The memory is released afterwards.
	memoryLimit = 48 << 20
	// surveyBytes is about the traffic of one lookup with a query of each holder.
	surveyBytes              = 64 << 10
	maxConcurrentShardProbes = 8
)

var (
	errLeaseTaken      = errors.New("another node is rebuilding the chunk")
	errNoAuthorization = errors.New("neither the parity nor a provider record has its authorization, so it needs `lumen check --repair` with a publisher key")
)

// attempt is one try at rebuilding a suspect.
type attempt struct {
	*Service
	suspect
	// spentBytes estimates the traffic so far.
	spentBytes int64
}

// runRebuilds handles one suspect at a time, and then rests until the repair rate has paid for its traffic.
// It does not use the budget of repair, whose urgent copies would otherwise wait for the read of a whole group.
func (s *Service) runRebuilds(ctx context.Context) {
	rate := cmp.Or(s.config.Rate, repair.DefaultRate)
	for delay := time.Duration(0); s.Endpoint.Throttle.Wait(ctx, delay); {
		startTime := time.Now()
		due, isFound := s.suspects.findDueSuspect(startTime)
		if !isFound {
			delay = s.suspects.getGracePeriod(repair.Unheld) / 2
			continue
		}
		a := &attempt{Service: s, suspect: due, spentBytes: surveyBytes}
		a.run(ctx)
		delay = max(time.Duration(a.spentBytes)*time.Second/time.Duration(rate)-time.Since(startTime), 0)
	}
}

func (a *attempt) run(ctx context.Context) {
	liveness, err := a.probeChunk(ctx, a.Key)
	if err == nil && liveness == repair.Live {
		a.suspects.removeSuspect(a.Key)
		return
	}
	if err != nil || time.Since(a.foundAt) < a.suspects.getGracePeriod(liveness) {
		a.suspects.postponeSuspect(a.suspect, time.Now())
		return
	}
	switch err := a.rebuildChunk(ctx); {
	case err == nil:
		a.suspects.removeSuspect(a.Key)
		a.rebuiltChunks.Add(1)
		a.Logger.Info("rebuilt a lost chunk from parity", "key", a.Key)
	case errors.Is(err, errLeaseTaken):
		a.suspects.deferSuspect(a.suspect, time.Now())
	case ctx.Err() == nil:
		a.suspects.postponeSuspect(a.suspect, time.Now())
		a.Logger.Debug("cannot rebuild a chunk that has no live replica", "key", a.Key, "error", err)
	}
}

// rebuildChunk reads no shard before it knows that the result can be computed and stored.
func (a *attempt) rebuildChunk(ctx context.Context) error {
	if err := a.checkErasures(ctx); err != nil {
		return err
	}
	resolver := files.NewMemory(memoryLimit).NewResolver(a.Reader, 0)
	authorization, err := a.findAuthorization(ctx, resolver)
	if err != nil {
		return err
	}
	if !a.acquireLease(ctx, a.Key) && a.deferralCount < maxDeferralCount {
		return errLeaseTaken
	}
	data, err := a.computeChunk(ctx, resolver)
	if err != nil {
		return err
	}
	if chunk.Sum(data) != a.Key {
		return errors.New("the computed bytes do not match the key")
	}
	a.spentBytes += placement.ReplicaCount * int64(a.Size)
	return a.StoreChunk(ctx, data, authorization)
}

// checkErasures fails if the group of a shard lacks the first block of more shards than its parity can replace.
// That keeps the nodes of a small partition from downloading groups in vain.
func (a *attempt) checkErasures(ctx context.Context) error {
	if a.kind != shardTarget || a.group.IsZero() {
		return nil
	}
	unknown := slices.DeleteFunc(a.group.ListShards(), func(shard parity.Ref) bool { return shard == a.Ref || a.isKnownErasure(shard) })
	var spareCount, probeCount atomic.Int64
	if spareCount.Add(int64(len(unknown)-len(a.group.Members))) < 0 {
		return parity.ErrTooManyErasures
	}
	probes, ctx := errgroup.WithContext(ctx)
	probes.SetLimit(maxConcurrentShardProbes)
	for index := 0; index < len(unknown) && ctx.Err() == nil; index++ {
		probes.Go(func() error {
			probeCount.Add(1)
			if liveness, err := a.probeChunk(ctx, unknown[index].Key); (err != nil || liveness != repair.Live) && spareCount.Add(-1) < 0 {
				return parity.ErrTooManyErasures
			}
			return nil
		})
	}
	err := probes.Wait()
	a.spentBytes += probeCount.Load() * surveyBytes
	return err
}

// isKnownErasure includes the other suspects, each of which leaves the queue once a probe of its own finds a replica.
func (a *attempt) isKnownErasure(shard parity.Ref) bool {
	isWithheld := len(a.group.ZeroedRanges) == 0 && a.IsBlockTakenDown(shard.Key, 0, min(shard.Size, chunk.BlockSize))
	return isWithheld || a.suspects.hasSuspect(shard.Key)
}

// findAuthorization returns nil without an error in an open network, which needs none.
func (a *attempt) findAuthorization(ctx context.Context, resolver *files.Resolver) (authorization identity.Authorization, err error) {
	switch a.kind {
	case shardTarget:
		authorization = resolver.FindShardAuthorization(ctx, a.group, a.getShardIndex())
	case manifestTarget:
		list, err := a.fetchList(ctx, a.source)
		if err != nil {
			return nil, err
		}
		authorization = list.Authorization
	default: // No parity has the authorization of a list, a page or metadata.
	}
	if !a.IsAuthentic(a.Key, authorization) {
		authorization = a.FindRecordedAuthorization(ctx, a.Key)
	}
	if !a.IsAuthentic(a.Key, authorization) {
		return nil, errNoAuthorization
	}
	return authorization, nil
}

func (a *attempt) getShardIndex() int { return slices.Index(a.group.ListShards(), a.Ref) }

func (a *attempt) computeChunk(ctx context.Context, resolver *files.Resolver) ([]byte, error) {
	switch a.kind {
	case shardTarget:
		for _, member := range a.group.Members {
			a.spentBytes += int64(min(member.Size, a.Size))
		}
		return resolver.RebuildShard(ctx, a.group, a.getShardIndex())
	case metadataTarget:
		return a.collectMetadata(ctx)
	case pageTarget:
		data, err := a.fetchChunk(ctx, a.source)
		return parity.ConvertPageCopy(data), err
	case listTarget, manifestTarget:
	}
	list, err := a.fetchList(ctx, a.source)
	switch {
	case err != nil:
		return nil, err
	case a.kind == manifestTarget:
		return list.Manifest, nil
	}
	return encodeOtherCopy(list, a.source.Key)
}

func (a *attempt) collectMetadata(ctx context.Context) ([]byte, error) {
	var hashes []byte
	var authorizations []identity.Authorization
	for index, shard := range a.group.ListShards() {
		a.spentBytes += surveyBytes
		shardHashes, authorization, err := a.FetchShardMetadata(ctx, shard)
		if err != nil {
			return nil, fmt.Errorf("fetch the metadata of shard %s: %w", shard.Key, err)
		}
		if index < len(a.group.Members) {
			hashes = append(hashes, shardHashes...)
		}
		authorizations = append(authorizations, authorization)
	}
	return parity.EncodeMetadata(hashes, authorizations)
}
