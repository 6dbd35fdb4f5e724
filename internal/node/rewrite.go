package node

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
)

const (
	// The delay before another attempt at one chunk doubles between these.
	minRewriteDelay, maxRewriteDelay = 30 * time.Second, time.Hour
	// maxConcurrentRewrites keeps chunks whose holders are away from delaying the others.
	maxConcurrentRewrites = 4
)

type rewriteBackoff struct {
	delay time.Duration
	dueAt time.Time
}

// replicaRepairer is the part of repair.Service that replicaRewriter uses.
type replicaRepairer interface {
	CheckChunk(ctx context.Context, key chunk.Key) (repair.Health, error)
	ReplaceDamagedReplica(ctx context.Context, key chunk.Key) error
}

// replicaRewriter restores the damaged replicas of store.
type replicaRewriter struct {
	store          *store.Store
	self           *rpc.Self
	startFetch     fetchStarter
	authorizations *authorizationFinder
	repair         replicaRepairer
	// rate is in bytes per second.
	rate   int64
	logger *slog.Logger
}

// rewriteDamagedReplicas rewrites this node's damaged replicas with blocks from the other holders.
func (r *replicaRewriter) rewriteDamagedReplicas(ctx context.Context) {
	backoffs := make(map[chunk.Key]rewriteBackoff)
	for {
		var rewrites errgroup.Group
		rewrites.SetLimit(maxConcurrentRewrites)
		for _, key := range r.store.ListDamagedKeys() {
			if time.Now().Before(backoffs[key].dueAt) {
				continue
			}
			delay := min(max(2*backoffs[key].delay, minRewriteDelay), maxRewriteDelay)
			backoffs[key] = rewriteBackoff{delay: delay, dueAt: time.Now().Add(delay)}
			rewrites.Go(func() error { return r.rewriteOrReplaceReplica(ctx, key) })
			size, _ := r.store.GetSize(key)
			if !rpc.Sleep(ctx, time.Duration(size)*time.Second/time.Duration(r.rate)) {
				break
			}
		}
		if err := rewrites.Wait(); err != nil && ctx.Err() == nil {
			r.logger.Warn("cannot rewrite a damaged replica yet", "error", err)
		}
		maps.DeleteFunc(backoffs, func(key chunk.Key, _ rewriteBackoff) bool { return !r.store.IsDamaged(key) })
		var retry <-chan time.Time
		if len(backoffs) > 0 {
			retry = time.After(minRewriteDelay)
		}
		select {
		case <-ctx.Done():
			return
		case <-r.store.DamageFound():
		case <-retry:
		}
	}
}

// rewriteOrReplaceReplica also makes every other holder verify its replica, since damage is often correlated.
func (r *replicaRewriter) rewriteOrReplaceReplica(ctx context.Context, key chunk.Key) error {
	if err := r.rewriteReplica(ctx, key); err != nil {
		// This disk takes no writes, or the other holders withhold the blocks. They can still make a copy.
		return errors.Join(err, r.repair.ReplaceDamagedReplica(ctx, key))
	}
	_, _ = r.repair.CheckChunk(ctx, key) // The holders act on what they find.
	return nil
}

func (r *replicaRewriter) rewriteReplica(ctx context.Context, key chunk.Key) error {
	salvaged, err := r.store.Salvage(key)
	if err != nil {
		return err
	}
	data, authorization := salvaged.Data, salvaged.Authorization
	if !salvaged.IsDataIntact {
		request := download.Request{Key: key, Size: len(data), Buffer: data, IsResumed: true}
		request.SignRewrite = func(receiver identity.PublicKey) *identity.RewriteRequest {
			return r.self.KeyPair.SignRewriteRequest(r.self.Network, key, receiver)
		}
		result := <-r.startFetch(ctx, request)
		if result.Err != nil {
			return result.Err
		}
		data = result.Data
	}
	if !r.authorizations.isAuthentic(key, authorization) {
		// Without an authorization no other node would accept a copy, so the replica stays damaged.
		if authorization, err = r.authorizations.findAuthorization(ctx, key, len(data)); err != nil {
			return err
		}
	}
	return r.store.RewriteReplica(key, data, authorization)
}
