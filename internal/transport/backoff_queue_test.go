package transport

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestBusyRespondersDelayAnotherDialByABoundedTime(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		caller := n.addNode(newLink(50, 0))
		var isStopped atomic.Bool
		var retries sync.WaitGroup
		for range 20 {
			responder := n.addNode(newLink(50, 0))
			responder.lock()
			responder.handshakeLoad.charge(responder.now, time.Hour)
			responder.unlock()
			retries.Go(func() {
				for !isStopped.Load() {
					caller.runCall(responder.peer, newGet(1))
					time.Sleep(time.Second)
				}
			})
		}
		time.Sleep(5 * time.Second)
		startTime := time.Now()
		caller.mustCall(t, n.addNode(newLink(50, 0)).peer, newGet(1))
		if elapsed, limit := time.Since(startTime), ackTimeout+time.Second; elapsed > limit {
			t.Errorf("the call to an idle peer took %v, expected at most %v", elapsed, limit)
		}
		isStopped.Store(true)
		retries.Wait()
	})
}
