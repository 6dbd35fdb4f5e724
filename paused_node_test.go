package lumen

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/control"
	"github.com/lumen-archive/lumen/internal/download"
)

func TestReadThroughAPausedNodeKeepsToTheClientTimeout(t *testing.T) {
	t.Parallel()
	directory := must(os.MkdirTemp("", "node")) //nolint:usetesting // The path of TempDir can be too long for a socket.
	defer os.RemoveAll(directory)
	must(0, os.Mkdir(filepath.Join(directory, "control"), 0o700))
	defer must(new(net.ListenConfig).Listen(t.Context(), "unix", filepath.Join(directory, "control", "socket"))).Close()
	network, _ := CreateNetwork(true)
	connection := NodeConnection{backend: remoteBackend{Client: control.NewClient(directory), network: network, blocklist: new(remoteBlocklist)}}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := connection.NewClient(time.Second).Open(ctx, CID{}, ""); !errors.Is(err, ErrTimeout) || ctx.Err() != nil {
		t.Errorf("error %v, expected ErrTimeout within 20 s", err)
	}
	var lastResult <-chan download.Result
	client := connection.backend.WithTimeout(time.Second)
	for range 10 {
		lastResult = client.StartFetch(ctx, download.Request{Size: download.UnknownSize, Stream: 1})
	}
	if err := (<-lastResult).Err; !errors.Is(err, ErrTimeout) || !errors.Is(err, download.ErrNodeUnresponsive) || ctx.Err() != nil {
		t.Errorf("last fetch of a stream: error %v, expected ErrTimeout and ErrNodeUnresponsive within the same 20 s", err)
	}
}
