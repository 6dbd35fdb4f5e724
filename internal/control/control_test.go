package control

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/upload"
)

func startServer(t *testing.T, store *filestest.Store, handlers map[string]Handler) (*Client, *Server) {
	directory := t.TempDir()
	if runtime.GOOS == "linux" {
		directory = filepath.Join(directory, strings.Repeat("d", maxSocketPathSize))
	}
	server, err := Listen(directory, store, handlers)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	return NewClient(directory), server
}

func TestFetchesKeepOrderDataAndErrors(t *testing.T) {
	store := new(filestest.Store)
	client, server := startServer(t, store, map[string]Handler{})
	if info, err := os.Stat(server.socketPath); err != nil || (runtime.GOOS != "windows" && info.Mode().Perm() != 0o600) {
		t.Fatalf("socket %v, %v", info, err)
	}
	data := bytes.Repeat([]byte("0123456"), chunk.MaxSize/7)
	key := store.Add(data)
	var results []<-chan download.Result
	for offset := range 12 {
		results = append(results, client.StartFetch(t.Context(), download.Request{Key: key, Size: len(data), Offset: offset}))
	}
	for offset, channel := range results {
		if result := <-channel; result.Err != nil || !bytes.Equal(result.Data, data[offset:]) {
			t.Fatalf("offset %d: %d bytes, %v", offset, len(result.Data), result.Err)
		}
	}
	for index, request := range store.TakeRequests() {
		if request.Offset != index {
			t.Fatalf("fetch %d started at index %d", request.Offset, index)
		}
	}
	if result := <-client.StartFetch(t.Context(), download.Request{Size: 1}); !errors.Is(result.Err, download.ErrNotFound) {
		t.Fatalf("got %v, expected ErrNotFound", result.Err)
	}
}

func TestCalls(t *testing.T) {
	started, canceled := make(chan struct{}), make(chan struct{})
	client, server := startServer(t, nil, map[string]Handler{
		"refuse": NewHandler(func(_ context.Context, count int, body []byte) (any, error) {
			return nil, fmt.Errorf("wrapped: %w", &upload.RefusedError{ReceiptCount: count, Reason: string(body)})
		}),
		"wait": func(ctx context.Context, _ json.RawMessage, _ []byte) (any, error) {
			close(started)
			<-ctx.Done()
			close(canceled)
			return nil, ctx.Err()
		},
	})
	err := client.Call(t.Context(), "refuse", 4, []byte("full"), new(any))
	if refused, ok := errors.AsType[*upload.RefusedError](err); !ok || *refused != (upload.RefusedError{ReceiptCount: 4, Reason: "full"}) {
		t.Fatalf("got %v", err)
	}
	if err := client.Call(t.Context(), "absent", nil, nil, new(any)); err == nil || !strings.Contains(err.Error(), "no method") {
		t.Fatalf("got %v", err)
	}

	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		<-started
		cancel()
	}()
	if err := client.Call(ctx, "wait", nil, nil, new(any)); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v, expected context.Canceled", err)
	}
	<-canceled

	if err := errors.Join(client.Ping(t.Context()), server.Close(), server.Close()); err != nil {
		t.Fatal(err)
	}
	if err := client.Ping(t.Context()); !errors.Is(err, ErrNoNode) {
		t.Fatalf("got %v, expected ErrNoNode", err)
	}
}

func FuzzReadFrame(f *testing.F) {
	var frame bytes.Buffer
	_ = writeFrame(&frame, header{Method: methodFetch, Error: newRemoteError(download.ErrTimeout)}, []byte("body"))
	f.Add(frame.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		receiver := &eventReceiver{request: download.Request{Size: 8, Buffer: make([]byte, 8), OnBlock: func(download.Block) {}}}
		if _, body, err := readResult(bytes.NewReader(data), call{onEvent: receiver.receiveEvent}); err == nil && !bytes.Contains(data, body) {
			t.Fatal("the body is not part of the input")
		}
	})
}
