package gateway

import (
	"context"
	"net"
	"sync"
)

// serverBufferSize is what net/http writes first of a response whose header and body exceed its buffer.
const serverBufferSize = 4 << 10

var heldBuffers = sync.Pool{New: func() any { return new([serverBufferSize]byte) }}

// batchingConn sends the header and the first bytes of a response in one system call and, if they are small, one
// packet train. The second call would take a tenth of the CPU time of a small response.
type batchingConn struct {
	*net.TCPConn
	// The next two belong to the goroutine that serves the connection.
	isBatching bool
	held       []byte
}

type batchingListener struct{ net.Listener }

type connKey struct{}

// NewListener makes a server whose ConnContext calls AttachConn faster at small responses.
func NewListener(listener net.Listener) net.Listener { return batchingListener{listener} }

func (l batchingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcpConn, isTCP := conn.(*net.TCPConn); isTCP {
		return &batchingConn{TCPConn: tcpConn}, err
	}
	return conn, err
}

// AttachConn is an http.Server.ConnContext for the connections of NewListener.
func AttachConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

func (c *batchingConn) Write(data []byte) (int, error) {
	if c.isBatching && c.held == nil && len(data) == serverBufferSize {
		c.held = append(heldBuffers.Get().(*[serverBufferSize]byte)[:0], data...)
		return len(data), nil
	}
	if c.held == nil {
		return c.TCPConn.Write(data)
	}
	held := c.held
	c.held = nil
	defer heldBuffers.Put((*[serverBufferSize]byte)(held))
	count, err := (&net.Buffers{held, data}).WriteTo(c.TCPConn)
	return max(int(count)-len(held), 0), err
}

// runBatch calls write, and then sends what it has left behind. c may be nil.
func (c *batchingConn) runBatch(write func() error) error {
	if c == nil {
		return write()
	}
	c.isBatching = true
	err := write()
	c.isBatching = false
	if c.held != nil && err == nil {
		_, err = c.Write(nil)
	}
	return err
}
