package main

import (
	"context"
	"net"
	"sync"

	"golang.org/x/sync/semaphore"
)

// limitedListener bounds the number of open connections. Unlike netutil.LimitListener, it keeps
// their SetLinger method, with which the gateway resets a truncated response.
type limitedListener struct {
	*net.TCPListener
	slots  *semaphore.Weighted
	ctx    context.Context // Ends on Close.
	cancel context.CancelFunc
}

func newLimitedListener(listener *net.TCPListener, connectionLimit int64) *limitedListener {
	ctx, cancel := context.WithCancel(context.Background())
	return &limitedListener{TCPListener: listener, slots: semaphore.NewWeighted(connectionLimit), ctx: ctx, cancel: cancel}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	if l.slots.Acquire(l.ctx, 1) != nil {
		return nil, net.ErrClosed
	}
	releaseSlot := sync.OnceFunc(func() { l.slots.Release(1) })
	conn, err := l.AcceptTCP()
	if err != nil {
		releaseSlot()
		return nil, err
	}
	return &limitedConn{TCPConn: conn, releaseSlot: releaseSlot}, nil
}

func (l *limitedListener) Close() error {
	l.cancel()
	return l.TCPListener.Close()
}

type limitedConn struct {
	*net.TCPConn
	releaseSlot func()
}

func (c *limitedConn) Close() error {
	defer c.releaseSlot()
	return c.TCPConn.Close()
}
