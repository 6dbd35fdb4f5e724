package transport

import (
	"runtime"
	"sync/atomic"
	"testing"
)

func TestSlowKeyExchangeDelaysNoSessionAndRunsOnce(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	holderConn, callerConn := newBacklogLink()
	var authenticationCount atomic.Int32
	isBlocked, release := make(chan struct{}), make(chan struct{})
	holder := startNode(t, holderConn, func(c *Config) {
		c.Authenticate = func([32]byte, []byte) (any, error) {
			if authenticationCount.Add(1) == 2 {
				close(isBlocked)
				<-release
			}
			return nil, nil
		}
	})
	caller := startNode(t, callerConn)
	caller.mustCall(t, holder.peer, newGet(100))

	// The next call dials, because the first session is out of the table for the moment.
	caller.lock()
	established := caller.sessionsByKey[holder.peer.Key]
	delete(caller.sessionsByKey, holder.peer.Key)
	caller.mutex.Unlock()
	_, dialed := caller.startCall(holder.peer, newGet(100))
	<-isBlocked
	caller.lock()
	caller.sessionsByKey[holder.peer.Key].sendInitiation()
	caller.sessionsByKey[holder.peer.Key] = established
	caller.unlock()

	caller.mustCall(t, holder.peer, newGet(rangeSize))
	close(release)
	if result := <-dialed; result.err != nil {
		t.Fatal(result.err)
	}
	if _ = holder.Close(); authenticationCount.Load() != 2 {
		t.Errorf("Authenticate ran %d times for 2 sessions", authenticationCount.Load())
	}
}
