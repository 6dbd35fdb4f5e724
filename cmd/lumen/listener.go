package main

import (
	"net"
	"net/http"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// connectionLimiter bounds a server's open connections. At the limit it closes the one that has
// waited longest for a request, so idle connections cannot keep a new client out.
type connectionLimiter struct {
	limit int

	mutex     sync.Mutex // Guards the fields below.
	openCount int
	waiting   *simplelru.LRU[net.Conn, struct{}]
}

func newConnectionLimiter(limit int) *connectionLimiter {
	waiting, _ := simplelru.NewLRU[net.Conn, struct{}](limit+1, nil) // Fails only for a size below 1.
	return &connectionLimiter{limit: limit, waiting: waiting}
}

// observeState is an http.Server.ConnState.
func (l *connectionLimiter) observeState(conn net.Conn, state http.ConnState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch state {
	case http.StateNew:
		l.openCount++
		l.waiting.Add(conn, struct{}{})
		if l.openCount > l.limit {
			oldest, _, _ := l.waiting.RemoveOldest()
			oldest.Close()
		}
	case http.StateIdle:
		l.waiting.Add(conn, struct{}{})
	case http.StateActive:
		l.waiting.Remove(conn)
	case http.StateClosed, http.StateHijacked:
		l.waiting.Remove(conn)
		l.openCount--
	}
}
