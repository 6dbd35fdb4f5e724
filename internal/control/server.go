package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/files"
)

const (
	// socketBufferSize lets a chunk cross in a few system calls. The kernel may grant less.
	socketBufferSize = 1 << 20
	// acceptRetryDelay applies when the process is out of descriptors.
	acceptRetryDelay = 100 * time.Millisecond
)

// Handler answers a call. It must not use body after it returns.
type Handler func(ctx context.Context, arguments json.RawMessage, body []byte) (any, error)

// NewHandler adapts a function with typed arguments.
func NewHandler[Arguments, Result any](handle func(context.Context, Arguments, []byte) (Result, error)) Handler {
	return func(ctx context.Context, encoded json.RawMessage, body []byte) (any, error) {
		var arguments Arguments
		if err := json.Unmarshal(encoded, &arguments); err != nil {
			return nil, err
		}
		return handle(ctx, arguments, body)
	}
}

// Server answers calls on a node's socket.
type Server struct {
	fetcher    files.Fetcher
	handlers   map[string]Handler
	socketPath string
	listener   *net.UnixListener
	cancel     context.CancelFunc
	calls      sync.WaitGroup
	closeOnce  func() error
}

// Listen serves fetches and handlers, which it owns. The caller holds the lock of dataDirectory, so a
// socket that is already there is stale.
func Listen(dataDirectory string, fetcher files.Fetcher, handlers map[string]Handler) (*Server, error) {
	directory := getSocketDirectory(dataDirectory)
	handlers[methodPing] = func(context.Context, json.RawMessage, []byte) (any, error) { return nil, nil }
	s := &Server{fetcher: fetcher, handlers: handlers, socketPath: filepath.Join(directory, socketName)}
	if err := errors.Join(os.MkdirAll(directory, 0o700), os.Chmod(directory, 0o700), disk.RemoveIfExists(disk.OS, s.socketPath)); err != nil {
		return nil, err
	}
	err := withSocketPath(dataDirectory, func(path string) (err error) {
		s.listener, err = net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: path})
		return err
	})
	if err != nil {
		return nil, err
	}
	s.listener.SetUnlinkOnClose(false) // The name that it was bound under may no longer be valid.
	if err := os.Chmod(s.socketPath, 0o600); err != nil {
		return nil, errors.Join(err, s.listener.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel, s.closeOnce = cancel, sync.OnceValue(s.close)
	s.calls.Go(func() { s.acceptCalls(ctx) })
	return s, nil
}

// Close cancels the calls in progress, waits for them and removes the socket. A second call does
// nothing: by then the socket can belong to another node.
func (s *Server) Close() error { return s.closeOnce() }

func (s *Server) close() error {
	s.cancel()
	err := s.listener.Close()
	s.calls.Wait()
	return errors.Join(err, disk.RemoveIfExists(disk.OS, s.socketPath))
}

func (s *Server) acceptCalls(ctx context.Context) {
	for ctx.Err() == nil {
		if conn, err := s.listener.AcceptUnix(); err == nil {
			s.calls.Go(func() { s.serveCall(ctx, conn) })
		} else if ctx.Err() == nil {
			time.Sleep(acceptRetryDelay)
		}
	}
}

// serveCall ignores write errors: they mean that the caller is gone.
func (s *Server) serveCall(ctx context.Context, conn *net.UnixConn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	_ = conn.SetWriteBuffer(socketBufferSize)

	request, body, err := readFrame(conn, chunkbuffer.Acquire)
	if err != nil {
		_ = writeFrame(conn, header{Error: newRemoteError(err)}, nil)
		return
	}
	s.calls.Go(func() {
		_, _ = conn.Read(make([]byte, 1)) // Returns when either side closes.
		cancel()
	})
	if request.Method == methodFetch {
		s.serveFetch(ctx, conn, request.Value)
		return
	}
	handle := s.handlers[request.Method]
	if handle == nil {
		writeResult(conn, nil, nil, fmt.Errorf("the running node has no method %q: restart it with this version of Lumen", request.Method))
		return
	}
	_ = writeFrame(conn, header{}, nil)
	result, err := handle(ctx, request.Value, body)
	if err == nil {
		chunkbuffer.Release(body)
	}
	writeResult(conn, result, nil, err)
}

func (s *Server) serveFetch(ctx context.Context, conn net.Conn, encoded json.RawMessage) {
	var arguments fetchArguments
	if err := json.Unmarshal(encoded, &arguments); err != nil {
		writeResult(conn, nil, nil, err)
		return
	}
	request := arguments.buildRequest()
	request.Buffer = chunkbuffer.Acquire(request.Size)
	defer chunkbuffer.Release(request.Buffer)
	results := s.fetcher.StartFetch(ctx, request)
	_ = writeFrame(conn, header{}, nil)
	result := <-results
	writeResult(conn, result.Trace, result.Data, result.Err)
}

func writeResult(conn net.Conn, value any, body []byte, err error) {
	var response header
	if err == nil {
		response.Value, err = json.Marshal(value)
	}
	if err != nil {
		response, body = header{Error: newRemoteError(err)}, nil
	}
	_ = writeFrame(conn, response, body)
}
