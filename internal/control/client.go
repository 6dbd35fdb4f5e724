package control

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/rpc"
)

const (
	// pingTimeout detects a node that is paused. A ping needs neither its disk nor the network.
	pingTimeout = 2 * time.Second
	// probeInterval is how often a call in progress checks that the node still responds.
	probeInterval = 5 * time.Second
	// maxTransferAttempts covers a node that has dropped a fetch or a save while this process was suspended.
	maxTransferAttempts = 3
)

// ErrNoNode reports that no node answers on a data directory's socket.
var ErrNoNode = errors.New("no running node")

// Client calls the node that runs in a data directory. It holds no connection between calls.
type Client struct {
	dataDirectory string
	id            uint64
	// timeout, if set, is the wait for a node that has stopped responding.
	timeout time.Duration
	// stallCount is the number of calls that such a node has failed.
	stallCount atomic.Int64
	// isStalled holds from then until its next response.
	isStalled atomic.Bool

	mutex sync.Mutex
	// lastStarted has a channel for each stream, which is closed when the node has started its latest
	// fetch. Each fetch waits for the one before, because a stream's order is its priority.
	lastStarted map[uint64]chan struct{}
}

// NewClient returns a client without contacting the node.
func NewClient(dataDirectory string) *Client {
	return &Client{dataDirectory: dataDirectory, id: rand.Uint64(), lastStarted: make(map[uint64]chan struct{})}
}

// WithTimeout returns another client of the same caller, for a user whose timeout is as in download.Request.
func (c *Client) WithTimeout(timeout time.Duration) *Client {
	other := NewClient(c.dataDirectory)
	other.id, other.timeout = c.id, max(timeout, 0)
	return other
}

// call is one request and the destinations of its results.
type call struct {
	method            string
	arguments, result any
	body, buffer      []byte
	onStart           func()
	acceptsProgress   bool
	// onEvent must consume bodySize bytes of body.
	onEvent func(event header, bodySize int, body io.Reader) error
}

// Call invokes a method and decodes its result into result.
func (c *Client) Call(ctx context.Context, method string, arguments any, body []byte, result any) error {
	_, err := c.run(ctx, call{
		method: method, arguments: arguments, body: body, result: result, acceptsProgress: rpc.HasProgressHandler(ctx),
		onEvent: func(header, int, io.Reader) error { // A handler's only event is eventCallProgress, which has no body.
			rpc.ReportProgress(ctx)
			return nil
		},
	})
	return err
}

func (c *Client) dial(ctx context.Context) (conn net.Conn, err error) {
	err = withSocketPath(c.dataDirectory, func(path string) error {
		conn, err = new(net.Dialer).DialContext(ctx, "unix", path)
		return err
	})
	if err != nil {
		abstractConn, abstractErr := dialAbstract(ctx, c.dataDirectory)
		if abstractErr == nil || errors.Is(abstractErr, ErrNoNode) {
			return abstractConn, abstractErr
		}
	}
	return conn, err
}

// Ping returns nil if the node responds promptly.
func (c *Client) Ping(ctx context.Context) error {
	pingCtx, cancel := context.WithTimeoutCause(ctx, pingTimeout, c.newNoNodeError(fmt.Errorf("no response within %v", pingTimeout)))
	defer cancel()
	return c.Call(pingCtx, methodPing, nil, nil, new(any))
}

// newNoNodeError does not wrap cause, which could pass for an error of the content, such as fs.ErrNotExist.
func (c *Client) newNoNodeError(cause error) error {
	if errors.Is(cause, ErrNoNode) {
		return cause
	}
	return fmt.Errorf("%w in %s: %s", ErrNoNode, c.dataDirectory, cause.Error())
}

func (c *Client) getProbeSchedule() (interval time.Duration, missedLimit int) {
	if c.isStalled.Load() { // The timeout has passed already.
		return 0, 1
	}
	timeout := cmp.Or(c.timeout, download.DefaultTimeout)
	interval = min(probeInterval, timeout/6)
	// The first interval can precede the pause, and a suspension of this process fails one probe.
	return interval, max(int((timeout+interval-1)/(interval+pingTimeout))+1, 2)
}

// watchNode cancels a call whose node has stopped responding, which no timeout of the node's can do.
func (c *Client) watchNode(ctx context.Context, cancel context.CancelCauseFunc) {
	interval, missedLimit := c.getProbeSchedule()
	for missedCount := 0; missedCount < missedLimit; missedCount++ {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		if c.Ping(ctx) == nil {
			missedCount = -1
			interval, missedLimit = c.getProbeSchedule()
		}
	}
	if ctx.Err() == nil {
		c.isStalled.Store(true)
		c.stallCount.Add(1)
	}
	cancel(c.newStallError())
}

func (c *Client) newStallError() error {
	return fmt.Errorf("%w: the node in %s %w", download.ErrTimeout, c.dataDirectory, download.ErrNodeUnresponsive)
}

func (c *Client) run(ctx context.Context, call call) ([]byte, error) {
	encoded, err := json.Marshal(call.arguments)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if call.method != methodPing {
		go c.watchNode(ctx, cancel)
	}

	request := header{Method: call.method, Value: encoded, Caller: c.id, AcceptsProgress: call.acceptsProgress}
	response, body, err := c.exchange(ctx, request, call)
	isTransfer := call.method == methodFetch || len(call.body) > 0
	for attempt := 1; attempt < maxTransferAttempts && isTransfer; attempt++ {
		if err == nil || c.Ping(ctx) != nil {
			break
		}
		response, body, err = c.exchange(ctx, request, call)
	}
	if err == nil {
		c.isStalled.Store(false)
	}
	switch {
	case err != nil && ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return nil, c.newNoNodeError(errors.New("it stopped during the call"))
	case err != nil:
		return nil, c.newNoNodeError(err)
	case response.Error != nil:
		return nil, response.Error
	}
	return body, json.Unmarshal(response.Value, call.result)
}

func (c *Client) exchange(ctx context.Context, request header, call call) (header, []byte, error) {
	conn, err := c.dial(ctx)
	if err != nil {
		return header{}, nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() }) // run always cancels ctx.
	_ = conn.(*net.UnixConn).SetWriteBuffer(socketBufferSize)
	if err := writeFrame(conn, request, call.body); err != nil {
		return header{}, nil, err
	}
	if response, _, err := readHeader(conn); err != nil || response.Error != nil {
		return response, nil, err
	}
	if call.onStart != nil {
		call.onStart()
	}
	return readResult(conn, call)
}

// readResult reads the body into call.buffer if that is large enough.
func readResult(input io.Reader, call call) (header, []byte, error) {
	for {
		response, bodySize, err := readHeader(input)
		if err != nil {
			return header{}, nil, err
		}
		if response.Method == "" || call.onEvent == nil {
			body := slices.Grow(call.buffer[:0], bodySize)[:bodySize]
			_, err = io.ReadFull(input, body)
			return response, body, err
		}
		if err := call.onEvent(response, bodySize, input); err != nil {
			return header{}, nil, err
		}
	}
}
