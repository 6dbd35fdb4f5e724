package lumen

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/netip"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/control"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// serveHandlers returns the backend of a node that has only handlers.
func serveHandlers(t *testing.T, handlers map[string]control.Handler) (remoteBackend, *control.Server) {
	directory := t.TempDir()
	server, err := control.Listen(directory, nil, handlers)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	return remoteBackend{Client: control.NewClient(directory), blocklist: new(remoteBlocklist)}, server
}

func TestUnknownTakedownsGiveARetryableError(t *testing.T) {
	backend, server := serveHandlers(t, map[string]control.Handler{})
	for _, state := range []string{"first release", "stopped"} {
		if _, err := backend.GetBlocked(t.Context()); !errors.Is(err, ErrNoNode) || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s: error %v, expected only ErrNoNode", state, err)
		}
		_ = server.Close()
	}
}

func TestBlocklistRefreshDelaysNoOtherCaller(t *testing.T) {
	received := make(chan struct{}, 2)
	backend, _ := serveHandlers(t, map[string]control.Handler{
		methodBlocked: control.NewHandler(func(ctx context.Context, _ uint64, _ []byte) (any, error) {
			received <- struct{}{}
			<-ctx.Done()
			return nil, ctx.Err()
		}),
	})
	firstCtx, cancelFirst := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancelFirst()
	go func() { _, _ = backend.GetBlocked(firstCtx) }()
	<-received
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if _, err := backend.GetBlocked(ctx); !errors.Is(err, context.DeadlineExceeded) || firstCtx.Err() != nil {
		t.Errorf("error %v, expected DeadlineExceeded before the first call ends", err)
	}
}

func TestCloseEndsPutWhoseReaderBlocks(t *testing.T) {
	network, _ := CreateNetwork(true)
	node, err := StartNode(network, NodeConfig{DataDirectory: t.TempDir(), Listen: netip.MustParseAddrPort("127.0.0.1:0"), Founder: true})
	if err != nil {
		t.Fatal(err)
	}
	reader, writer := io.Pipe()
	defer writer.Close()
	defer node.Close()
	go func() {
		_, _ = writer.Write([]byte("x"))
		_ = node.Close()
	}()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := node.Client().Put(ctx, reader, PutOptions{}); err == nil || ctx.Err() != nil {
		t.Errorf("error %v, expected a failure at Close", err)
	}
}

func TestBlocklistOutlastsOnlyAShortStopOfTheNode(t *testing.T) {
	backend, server := serveHandlers(t, map[string]control.Handler{
		methodBlocked: control.NewHandler(func(context.Context, uint64, []byte) (blocklistUpdate, error) {
			return blocklistUpdate{Digest: 1, Blocked: []takedown.Ranges{{takedown.NewRange(ChunkKey{}, 0, 1)}}}, nil
		}),
	})
	must(backend.GetBlocked(t.Context()))
	must(0, server.Close())
	for age, expectedErr := range map[time.Duration]error{2 * time.Second: nil, 31 * time.Second: ErrNoNode} {
		backend.blocklist.expiryTime = time.Now().Add(remoteBlocklistTTL - age)
		if blocked, err := backend.GetBlocked(t.Context()); !errors.Is(err, expectedErr) || err == nil && len(blocked) != 1 {
			t.Errorf("copy of age %v: %d sets and error %v, expected %v", age, len(blocked), err, expectedErr)
		}
	}
}

func TestBlocklistOfANodeThatLacksTakedownsEndsWithThatNode(t *testing.T) {
	var update blocklistUpdate
	runEmulatedArchive(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *emulatedArchive) {
		member := a.AddNode(nodetest.Options{Link: slowLink})
		a.WaitUntilReady(member)
		must(member.GetBlocked(t.Context()))
		member.SetCutOff(true)
		a.takeDownWithPadding("a", 1, 120_000)
		member.SetCutOff(false)
		time.Sleep(25 * time.Second)
		if update = must((&Node{node: member.Node}).getBlocklistUpdate(t.Context(), 0, nil)); len(update.Blocked) > 0 {
			t.Fatal("the node has the takedown, expected its transfer to be in progress")
		}
	})
	backend, server := serveHandlers(t, map[string]control.Handler{
		methodBlocked: control.NewHandler(func(context.Context, uint64, []byte) (blocklistUpdate, error) { return update, nil }),
	})
	must(backend.GetBlocked(t.Context()))
	must(0, server.Close())
	backend.blocklist.expiryTime = time.Now()
	if _, err := backend.GetBlocked(t.Context()); !errors.Is(err, ErrNoNode) {
		t.Errorf("error %v, expected ErrNoNode", err)
	}
}
