package transport

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
)

// 400 busy datagrams a second exceed the estimate of the uplink, which a collapse has left far too low.
func TestResponderServesWhileRefusalsExceedItsUplinkEstimate(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		const callerCount, floodDuration = 40, 10 * time.Second
		holder := n.addNode(newLink(40, 0))
		holder.SetNominalRate(5e6)
		holder.lock()
		holder.uplink.apply(holder.now, evidence{kind: evidenceCollapse, rate: 15e3, weight: fullWeight})
		holder.uplink.pacer.charge(holder.now, 2*maxControlDelay)
		holder.unlock()

		var servedCount atomic.Int64
		var callers sync.WaitGroup
		startTime := time.Now()
		for range callerCount {
			caller := n.addNode(newLink(50, 0))
			callers.Go(func() {
				for time.Since(startTime) < floodDuration {
					if caller.runCall(holder.peer, newGet(100)).err == nil {
						servedCount.Add(1)
						return
					}
					// It stands for many callers, or for one whose other peers answer.
					caller.lock()
					caller.dialer.backoff.recordAnswer(caller.now)
					caller.unlock()
				}
			})
		}
		callers.Wait()
		if count := servedCount.Load(); count != callerCount {
			t.Errorf("%d callers were served in %v, expected %d", count, floodDuration, callerCount)
		}
	})
}

// The probes of a few sessions exceed the uplink. If they held back the others, the sessions would time out in turn.
func TestResponderServesAfterManySessionsHaveTimedOut(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		const callerCount = 30
		holder := n.addNode(newLink(40, 0), func(c *Config) { c.UploadRate = 20_000 })
		callers := make([]*testNode, callerCount)
		for index := range callers {
			callers[index] = n.addNode(newLink(50, 0))
			callers[index].mustCall(t, holder.peer, newGet(0))
		}
		for _, caller := range callers {
			caller.host.SetPartition(netem.Partition{Inbound: true})
			caller.startCall(holder.peer, newGet(1000))
		}
		time.Sleep(testRTT)
		for _, caller := range callers {
			caller.host.SetPartition(netem.Partition{Inbound: true, Outbound: true})
		}
		time.Sleep(2*ackTimeout + time.Second)
		n.addNode(newLink(50, 0)).mustCall(t, holder.peer, newGet(1000))
	})
}

// Dials are paced at the whole estimate of the uplink, and a download that stalls keeps dialing.
func TestDialsDoNotStopCallsOnAnEstablishedSession(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		const dialCount, rangeCount = 150, 10
		reader, holder := n.addNode(newLink(50, 0)), n.addNode(newLink(50, 0))
		reader.mustCall(t, holder.peer, newGet(0))
		reader.lock()
		reader.uplink.apply(reader.now, evidence{kind: evidenceCollapse, rate: minCapacity, weight: fullWeight})
		reader.unlock()
		for range dialCount {
			reader.startCall(n.addNode(newLink(50, 0)).peer, newGet(0))
		}
		time.Sleep(time.Second)
		startTime := time.Now()
		for range rangeCount {
			reader.mustCall(t, holder.peer, newGet(SegmentSize))
		}
		if elapsed := time.Since(startTime); elapsed > 3*time.Second {
			t.Errorf("%d ranges took %v beside %d dials, expected at most 3 s", rangeCount, elapsed, dialCount)
		}
	})
}
