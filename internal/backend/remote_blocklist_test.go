package backend

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/control"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// serveHandlers returns the backend of a node that has only handlers.
func serveHandlers(t *testing.T, handlers map[string]control.Handler) (Remote, *control.Server) {
	directory := t.TempDir()
	server, err := control.Listen(directory, nil, handlers)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	return Remote{Client: control.NewClient(directory), blocklist: new(remoteBlocklist)}, server
}

func TestUnknownTakedownsGiveARetryableError(t *testing.T) {
	remote, server := serveHandlers(t, map[string]control.Handler{})
	for _, state := range []string{"first release", "stopped"} {
		if _, err := remote.GetBlocked(t.Context()); !errors.Is(err, control.ErrNoNode) || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s: error %v, expected only ErrNoNode", state, err)
		}
		_ = server.Close()
	}
}

func TestBlocklistRefreshDelaysNoOtherCaller(t *testing.T) {
	received := make(chan struct{}, 2)
	remote, _ := serveHandlers(t, map[string]control.Handler{
		methodBlocked: control.NewHandler(func(ctx context.Context, _ uint64, _ []byte) (any, error) {
			received <- struct{}{}
			<-ctx.Done()
			return nil, ctx.Err()
		}),
	})
	firstCtx, cancelFirst := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancelFirst()
	go func() { _, _ = remote.GetBlocked(firstCtx) }()
	<-received
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if _, err := remote.GetBlocked(ctx); !errors.Is(err, context.DeadlineExceeded) || firstCtx.Err() != nil {
		t.Errorf("error %v, expected DeadlineExceeded before the first call ends", err)
	}
}

func TestBlocklistOutlastsOnlyAShortStopOfTheNode(t *testing.T) {
	remote, server := serveHandlers(t, map[string]control.Handler{
		methodBlocked: control.NewHandler(func(context.Context, uint64, []byte) (blocklistUpdate, error) {
			return blocklistUpdate{Digest: 1, Blocked: []takedown.Ranges{{takedown.NewRange(chunk.Key{}, 0, 1)}}}, nil
		}),
	})
	must(remote.GetBlocked(t.Context()))
	must(0, server.Close())
	for age, expectedErr := range map[time.Duration]error{2 * time.Second: nil, 31 * time.Second: control.ErrNoNode} {
		remote.blocklist.expiryTime = time.Now().Add(remoteBlocklistTTL - age)
		if blocked, err := remote.GetBlocked(t.Context()); !errors.Is(err, expectedErr) || err == nil && len(blocked) != 1 {
			t.Errorf("copy of age %v: %d sets and error %v, expected %v", age, len(blocked), err, expectedErr)
		}
	}
}

// The handlers lack methodConfirms, as those of the second release do.
func TestTakedownRefreshThroughANodeUpdatesTheCachedBlocklist(t *testing.T) {
	var digest atomic.Uint64
	remote, _ := serveHandlers(t, map[string]control.Handler{
		methodTakedowns: control.NewHandler(func(context.Context, any, []byte) (any, error) {
			digest.Store(1)
			return nil, nil
		}),
		methodBlocked: control.NewHandler(func(context.Context, uint64, []byte) (blocklistUpdate, error) {
			return blocklistUpdate{Digest: digest.Load(), Blocked: make([]takedown.Ranges, digest.Load())}, nil
		}),
	})
	must(remote.GetBlocked(t.Context()))
	must(0, remote.RefreshTakedowns(t.Context()))
	if blocked := must(remote.GetBlocked(t.Context())); len(blocked) != 1 {
		t.Errorf("GetBlocked returned %d lists, expected 1", len(blocked))
	}
}

func TestBlocklistOfANodeThatLacksTakedownsEndsWithThatNode(t *testing.T) {
	t.Parallel()
	var update blocklistUpdate
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		member := cluster.AddNode(nodetest.Options{Link: netem.NewLink(256e3, 256e3, 40*time.Millisecond, 0)})
		cluster.WaitUntilReady(member)
		must(member.GetBlocked(t.Context()))
		member.SetCutOff(true)
		publishLargeTakedown(t, cluster)
		member.SetCutOff(false)
		time.Sleep(25 * time.Second)
		if update = must(getBlocklistUpdate(t.Context(), member.Node, 0)); len(update.Blocked) > 0 {
			t.Fatal("the node has the takedown, expected its transfer to be in progress")
		}
	})
	remote, server := serveHandlers(t, map[string]control.Handler{
		methodBlocked: control.NewHandler(func(context.Context, uint64, []byte) (blocklistUpdate, error) { return update, nil }),
	})
	must(remote.GetBlocked(t.Context()))
	must(0, server.Close())
	remote.blocklist.expiryTime = time.Now()
	if _, err := remote.GetBlocked(t.Context()); !errors.Is(err, control.ErrNoNode) {
		t.Errorf("error %v, expected ErrNoNode", err)
	}
}

func publishLargeTakedown(t *testing.T, cluster *nodetest.Cluster) {
	var ranges []takedown.Range
	for index := range 120_000 {
		ranges = append(ranges, takedown.NewRange(chunk.Sum(fmt.Append(nil, index)), 0, 1))
	}
	statement := takedown.Statement{Ranges: takedown.NewRanges(ranges), Subject: takedown.NewSubject("large"), Nonce: identity.GenerateNonce()}
	signed := statement.Sign(cluster.Network.ID, must(identity.IssueModerator(cluster.Network, cluster.Root, "moderator")))
	must(cluster.AddClient(nodetest.Options{}).PublishTakedowns(t.Context(), statement.Subject, []takedown.Signed{signed}))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestRemoteAsksForEachChunkOfALargeSet(t *testing.T) {
	blockedKey := chunk.Key{1}
	remote, server := serveHandlers(t, map[string]control.Handler{
		methodBlocked: control.NewHandler(func(context.Context, uint64, []byte) (blocklistUpdate, error) {
			return blocklistUpdate{}, takedown.ErrKeysRequired
		}),
		methodBlockedChunks: control.NewHandler(func(_ context.Context, keys []chunk.Key, _ []byte) ([]takedown.Ranges, error) {
			return []takedown.Ranges{takedown.Ranges{takedown.NewRange(blockedKey, 0, 1)}.SelectChunks(keys...)}, nil
		}),
	})
	if _, err := remote.GetBlocked(t.Context()); !errors.Is(err, takedown.ErrKeysRequired) {
		t.Errorf("GetBlocked without keys: %v, expected ErrKeysRequired", err)
	}
	for _, key := range []chunk.Key{{2}, blockedKey, {2}, blockedKey} {
		if blocked := must(remote.GetBlocked(t.Context(), key)); blocked[0].Overlaps(key, 0, 1) != (key == blockedKey) {
			t.Errorf("chunk %s has the blocklist %v", key, blocked)
		}
	}
	must(0, server.Close())
	if _, err := remote.GetBlocked(t.Context(), chunk.Key{3}); !errors.Is(err, control.ErrNoNode) {
		t.Errorf("GetBlocked of a further chunk without the node: %v, expected ErrNoNode", err)
	}
}
