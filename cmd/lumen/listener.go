package main

import (
	"math"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// requestGracePeriod is how long a connection may wait for its request before a new one can replace it.
	requestGracePeriod   = time.Second
	capacityPollInterval = time.Millisecond
)

// connectionLimiter bounds a server's open connections. At the limit it closes the one that has
// waited longest for a request, so idle connections cannot keep a new client out. While all are new or busy,
// it stops the server from accepting more, so that a burst waits in the kernel and is answered.
type connectionLimiter struct {
	limit int

	mutex     sync.Mutex // Guards the fields below.
	openCount int
	// waiting has the time since which each connection is without a request.
	waiting *simplelru.LRU[net.Conn, time.Time]
}

func newConnectionLimiter(limit int) *connectionLimiter {
	waiting, _ := simplelru.NewLRU[net.Conn, time.Time](math.MaxInt, nil) // Fails only for a size below 1.
	return &connectionLimiter{limit: limit, waiting: waiting}
}

// observeState is an http.Server.ConnState. The server reports a new connection on the goroutine that accepts them.
func (l *connectionLimiter) observeState(conn net.Conn, state http.ConnState) {
	if state == http.StateNew {
		l.makeRoom(conn)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch state {
	case http.StateNew:
		l.openCount++
		l.waiting.Add(conn, time.Now())
	case http.StateIdle:
		l.waiting.Add(conn, time.Now())
	case http.StateActive:
		l.waiting.Remove(conn)
	case http.StateClosed, http.StateHijacked:
		l.waiting.Remove(conn)
		l.openCount--
	}
}

// makeRoom closes conn itself if every other connection stays busy.
func (l *connectionLimiter) makeRoom(conn net.Conn) {
	for deadline := time.Now().Add(2 * requestGracePeriod); !l.tryMakeRoom(); time.Sleep(capacityPollInterval) {
		if time.Now().After(deadline) {
			conn.Close()
			return
		}
	}
}

func (l *connectionLimiter) tryMakeRoom() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.openCount < l.limit {
		return true
	}
	oldest, waitingSince, isFound := l.waiting.GetOldest()
	if !isFound || time.Since(waitingSince) < requestGracePeriod {
		return false
	}
	l.waiting.Remove(oldest)
	oldest.Close()
	return true
}
