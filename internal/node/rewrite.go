package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/rpc"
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

// rewriteDamagedReplicas rewrites this node's damaged replicas with blocks from the other holders.
func (n *Node) rewriteDamagedReplicas(ctx context.Context) {
	backoffs := make(map[chunk.Key]rewriteBackoff)
	for {
		var rewrites errgroup.Group
		rewrites.SetLimit(maxConcurrentRewrites)
		for _, key := range n.store.ListDamagedKeys() {
			if time.Now().Before(backoffs[key].dueAt) {
				continue
			}
			delay := min(max(2*backoffs[key].delay, minRewriteDelay), maxRewriteDelay)
			backoffs[key] = rewriteBackoff{delay: delay, dueAt: time.Now().Add(delay)}
			rewrites.Go(func() error { return n.rewriteOrReplaceReplica(ctx, key) })
			size, _ := n.store.GetSize(key)
			if !rpc.Sleep(ctx, time.Duration(size)*time.Second/time.Duration(cmp.Or(n.config.Repair.Rate, repair.DefaultRate))) {
				break
			}
		}
		if err := rewrites.Wait(); err != nil && ctx.Err() == nil {
			n.config.Logger.Warn("cannot rewrite a damaged replica yet", "error", err)
		}
		maps.DeleteFunc(backoffs, func(key chunk.Key, _ rewriteBackoff) bool { return !n.store.IsDamaged(key) })
		var retry <-chan time.Time
		if len(backoffs) > 0 {
			retry = time.After(minRewriteDelay)
		}
		select {
		case <-ctx.Done():
			return
		case <-n.store.DamageFound():
		case <-retry:
		}
	}
}

// rewriteOrReplaceReplica also makes every other holder verify its replica, since damage is often correlated.
func (n *Node) rewriteOrReplaceReplica(ctx context.Context, key chunk.Key) error {
	if err := n.rewriteReplica(ctx, key); err != nil {
		// This disk takes no writes, or the other holders withhold the blocks. They can still make a copy.
		return errors.Join(err, n.repair.ReplaceDamagedReplica(ctx, key))
	}
	_, _ = n.repair.CheckChunk(ctx, key) // The holders act on what they find.
	return nil
}

func (n *Node) rewriteReplica(ctx context.Context, key chunk.Key) error {
	salvaged, err := n.store.Salvage(key)
	if err != nil {
		return err
	}
	data, authorization := salvaged.Data, salvaged.Authorization
	if !salvaged.IsDataIntact {
		request, self := download.Request{Key: key, Size: len(data), Buffer: data, IsResumed: true}, n.endpoint.Self
		request.SignRewrite = func(receiver identity.PublicKey) *identity.RewriteRequest {
			return self.KeyPair.SignRewriteRequest(self.Network, key, receiver)
		}
		result := <-n.downloader.StartFetch(ctx, request)
		if result.Err != nil {
			return result.Err
		}
		data = result.Data
	}
	if !n.isAuthentic(key, authorization) {
		// Without an authorization no other node would accept a copy, so the replica stays damaged.
		if authorization, err = n.findAuthorization(ctx, key, len(data)); err != nil {
			return err
		}
	}
	return n.store.RewriteReplica(key, data, authorization)
}

// isAuthentic reports whether a publisher of this network, revoked or not, has signed authorization.
func (n *Node) isAuthentic(key chunk.Key, authorization identity.Authorization) bool {
	err := n.authorizer.Verify(key, authorization)
	return err == nil || errors.Is(err, identity.ErrRevoked)
}

func (n *Node) findAuthorization(ctx context.Context, key chunk.Key, size int) (identity.Authorization, error) {
	if recorded := n.records.FindAuthorization(ctx, key); recorded != nil {
		return recorded, nil
	}
	return n.fetchAuthorization(ctx, key, size)
}

// fetchAuthorization asks the holders.
func (n *Node) fetchAuthorization(ctx context.Context, key chunk.Key, size int) (identity.Authorization, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var found atomic.Pointer[identity.Authorization]
	request := download.Request{Key: key, Size: size, Length: min(size, chunk.BlockSize)}
	request.Authorize = func(offered identity.Authorization) bool {
		if n.isAuthentic(key, offered) {
			found.Store(new(identity.Authorization(bytes.Clone(offered))))
			cancel() // The block is not needed, and a takedown may withhold it.
		}
		return found.Load() != nil
	}
	result := <-n.downloader.StartFetch(ctx, request)
	if found.Load() == nil {
		return nil, errors.Join(fmt.Errorf("no holder has supplied the authorization of chunk %s", key), result.Err)
	}
	return *found.Load(), nil
}
