package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/files"
)

const (
	// socketBufferSize lets a chunk cross in a few system calls. The kernel may grant less.
	socketBufferSize = 1 << 20
	// acceptRetryDelay applies when the process is out of descriptors.
	acceptRetryDelay = 100 * time.Millisecond
	// stallTimeout ends a call whose caller is suspended in the middle of a frame, and frees its memory.
	stallTimeout = 10 * time.Second
	// minCallWeight covers a call's goroutines and lookup state, and the usual chunk of unknown size,
	// a manifest.
	minCallWeight = 256 << 10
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
	listeners  []*net.UnixListener
	cancel     context.CancelFunc
	calls      sync.WaitGroup
	closeOnce  func() error
	admission  admission
}

// Listen serves fetches and handlers, which it owns. The caller holds the lock of dataDirectory, so a
// socket that is already there is stale.
func Listen(dataDirectory string, fetcher files.Fetcher, handlers map[string]Handler) (*Server, error) {
	directory := getSocketDirectory(dataDirectory)
	handlers[methodPing] = func(context.Context, json.RawMessage, []byte) (any, error) { return nil, nil }
	s := &Server{fetcher: fetcher, handlers: handlers, socketPath: filepath.Join(directory, socketName)}
	fileListener, fileErr := listenFile(dataDirectory)
	abstractListener, abstractErr := listenAbstract(dataDirectory)
	if fileErr != nil && abstractErr != nil {
		return nil, fileErr
	}
	s.listeners = slices.DeleteFunc([]*net.UnixListener{fileListener, abstractListener}, func(l *net.UnixListener) bool { return l == nil })
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel, s.closeOnce = cancel, sync.OnceValue(s.close)
	for _, listener := range s.listeners {
		s.calls.Go(func() { s.acceptCalls(ctx, listener) })
	}
	return s, nil
}

// Close cancels the calls in progress, waits for them and removes the socket. A second call does
// nothing: by then the socket can belong to another node.
func (s *Server) Close() error { return s.closeOnce() }

func (s *Server) close() error {
	s.cancel()
	var err error
	for _, listener := range s.listeners {
		err = errors.Join(err, listener.Close())
	}
	s.calls.Wait()
	_ = os.Remove(s.socketPath) // The disk may be read-only or gone. Listen replaces a stale socket.
	return err
}

func (s *Server) acceptCalls(ctx context.Context, listener *net.UnixListener) {
	for {
		conn, err := listener.AcceptUnix()
		switch {
		case err == nil:
			s.calls.Go(func() { s.serveCall(ctx, conn) })
		case errors.Is(err, net.ErrClosed):
			return
		default:
			time.Sleep(acceptRetryDelay)
		}
	}
}

// serverCall is a call whose header has been read, and whose body has not.
type serverCall struct {
	ctx      context.Context
	cancel   context.CancelFunc
	conn     net.Conn
	request  header
	bodySize int
}

func (s *Server) serveCall(ctx context.Context, conn *net.UnixConn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if ctx.Err() != nil || !isCallerAllowed(conn) {
		return
	}
	_ = conn.SetWriteBuffer(socketBufferSize)

	request, bodySize, err := readHeader(conn)
	c := &serverCall{ctx: ctx, cancel: cancel, conn: conn, request: request, bodySize: bodySize}
	if err == nil && request.Method == methodFetch {
		err = s.serveFetch(c)
	} else if err == nil {
		err = s.serveHandler(c)
	}
	// When the node stops, the closed connection tells the caller so, and not the handler's error.
	if err != nil && ctx.Err() == nil {
		sendFrame(conn, header{Error: newRemoteError(err)}, nil)
	}
}

// admitCall waits until the caller may use a buffer of at least size bytes, and reads the call's body
// into it. A call that needs no buffer, such as a ping, never waits.
func (s *Server) admitCall(c *serverCall, streamID uint64, size int) (buffer []byte, release func(), err error) {
	size = max(size, c.bodySize)
	watchCaller := func() {
		_, _ = c.conn.Read(make([]byte, 1)) // Returns when either side closes.
		c.cancel()
	}
	if c.bodySize == 0 {
		s.calls.Go(watchCaller)
	}
	if size == 0 && c.request.Method != methodFetch {
		return nil, func() {}, nil
	}
	release, err = s.admission.acquire(c.ctx, c.request.Caller, streamID, max(chunkbuffer.GetWeight(size), minCallWeight))
	if err != nil {
		return nil, nil, err
	}
	buffer = chunkbuffer.Allocate(size)
	if c.bodySize == 0 {
		return buffer, release, nil
	}
	_ = c.conn.SetReadDeadline(time.Now().Add(stallTimeout))
	if _, err := io.ReadFull(c.conn, buffer[:c.bodySize]); err != nil {
		c.cancel()
		release()
		return nil, nil, err
	}
	_ = c.conn.SetReadDeadline(time.Time{})
	s.calls.Go(watchCaller)
	return buffer, release, nil
}

func (s *Server) serveHandler(c *serverCall) error {
	body, release, err := s.admitCall(c, 0, 0)
	if err != nil {
		return err
	}
	defer release()
	handle := s.handlers[c.request.Method]
	if handle == nil {
		return fmt.Errorf("the running node has no method %q: restart it with this version of Lumen", c.request.Method)
	}
	sendFrame(c.conn, header{}, nil)
	result, err := c.runHandler(handle, body)
	if err != nil {
		return err
	}
	chunkbuffer.Release(body)
	return sendResult(c.conn, result, nil)
}

func sendResult(conn net.Conn, value any, body []byte) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		sendFrame(conn, header{Value: encoded}, body)
	}
	return err
}

// sendFrame closes the connection, which cancels the call, if the caller is gone or does not read.
func sendFrame(conn net.Conn, h header, body []byte) {
	_ = conn.SetWriteDeadline(time.Now().Add(stallTimeout))
	if writeFrame(conn, h, body) != nil {
		_ = conn.Close()
	}
}
