package backend_test

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend"
	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/control"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/takedown"
)

func TestNodeOfTheSecondReleaseConfirmsNothing(t *testing.T) {
	handlers := make(map[string]control.Handler)
	for _, method := range []string{"catalog_page", "catalog_write", "takedowns", "revocations", "check", "repair", "drain"} {
		handlers[method] = control.NewHandler(func(context.Context, any, []byte) (any, error) { return nil, nil })
	}
	directory := t.TempDir()
	connection, _ := connectToHandlers(t, directory, handlers)
	remote := must(backend.Connect(t.Context(), directory))
	_, pageErr := remote.ReadCatalogPage(t.Context(), catalog.PageRequest{})
	_, takedownErr := remote.PublishTakedowns(t.Context(), takedown.Hash{}, nil)
	_, checkErr := remote.CheckChunk(t.Context(), lumen.ChunkKey{})
	_, repairErr := remote.RepairChunk(t.Context(), lumen.ChunkKey{})
	for index, err := range []error{pageErr, takedownErr, checkErr, repairErr, remote.PublishRevocations(t.Context(), nil)} {
		if !errors.Is(err, lumen.ErrNoNode) {
			t.Errorf("call %d: error %v, expected ErrNoNode", index, err)
		}
	}
	if connection.HasCatalog(t.Context()) {
		t.Error("HasCatalog is true, so commands use the node")
	}
	must(0, connection.Drain(t.Context(), 0))
}

// connectToHandlers returns a connection to a node that has only handlers and a network.
func connectToHandlers(t *testing.T, directory string, handlers map[string]control.Handler) (*lumen.NodeConnection, *control.Server) {
	network, _ := lumen.CreateNetwork(true)
	handlers["network"] = control.NewHandler(func(context.Context, any, []byte) ([]byte, error) { return network.Format(), nil })
	server := must(control.Listen(directory, nil, handlers))
	t.Cleanup(func() { _ = server.Close() })
	return must(lumen.ConnectNode(t.Context(), directory)), server
}

func TestReadThroughAPausedNodeKeepsToTheClientTimeout(t *testing.T) {
	t.Parallel()
	directory := must(os.MkdirTemp("", "node")) //nolint:usetesting // The path of TempDir can be too long for a socket.
	defer os.RemoveAll(directory)
	connection, server := connectToHandlers(t, directory, map[string]control.Handler{})
	must(0, server.Close())
	defer must(new(net.ListenConfig).Listen(t.Context(), "unix", filepath.Join(directory, "control", "socket"))).Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := connection.NewClient(time.Second).Open(ctx, lumen.CID{}, ""); !errors.Is(err, lumen.ErrTimeout) || ctx.Err() != nil {
		t.Errorf("error %v, expected ErrTimeout within 20 s", err)
	}
	var lastResult <-chan download.Result
	client := control.NewClient(directory).WithTimeout(time.Second)
	for range 10 {
		lastResult = client.StartFetch(ctx, download.Request{Size: download.UnknownSize, Stream: 1})
	}
	if err := (<-lastResult).Err; !errors.Is(err, lumen.ErrTimeout) || !errors.Is(err, download.ErrNodeUnresponsive) || ctx.Err() != nil {
		t.Errorf("last fetch of a stream: error %v, expected ErrTimeout and ErrNodeUnresponsive within the same 20 s", err)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
