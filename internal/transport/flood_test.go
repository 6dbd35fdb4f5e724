package transport

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
)

// startDialFlood has callerCount callers each call holder on a new session, twice a second and without a
// backoff, for the given duration. The result counts the calls that have succeeded.
func startDialFlood(n testNetwork, callers *sync.WaitGroup, holder Peer, callerCount int, duration time.Duration) *atomic.Int64 {
	const interval = 500 * time.Millisecond
	servedCount, endTime := new(atomic.Int64), time.Now().Add(duration)
	for index := range callerCount {
		caller := n.addNode(newLink(50, 0))
		callers.Go(func() {
			time.Sleep(interval * time.Duration(index) / time.Duration(callerCount))
			for time.Now().Before(endTime) {
				result := caller.runCall(holder, newGet(8<<10))
				if result.err == nil {
					servedCount.Add(1)
				}
				time.Sleep(max(interval-result.elapsed, testRTT))
				caller.DropSessions()
				caller.lock()
				caller.dialer.backoff.recordAnswer(caller.now)
				caller.unlock()
			}
		})
	}
	return servedCount
}

func TestFloodOfDialsDoesNotExceedTheUploadCap(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		const uploadRate, seconds = 10_000, 20
		holder := n.addNode(newLink(40, 0), func(c *Config) { c.UploadRate = uploadRate })
		var callers sync.WaitGroup
		servedCount := startDialFlood(n, &callers, holder.peer, 200, seconds*time.Second)
		time.Sleep(seconds * time.Second)
		if sentBytes := holder.GetStats().SentBytes; sentBytes > uploadRate*(seconds+1) {
			t.Errorf("%d bytes were sent in %d s, expected at most %d a second and a burst of 1 s", sentBytes, seconds, uploadRate)
		}
		callers.Wait()
		if servedCount.Load() == 0 {
			t.Error("no call was served")
		}
	})
}

func TestFloodOfRequestsDoesNotExceedTheUploadCap(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		const uploadRate, seconds = 10_000, 10
		holder, caller := n.addNode(newLink(40, 0), func(c *Config) { c.UploadRate = uploadRate }), n.addNode(newLink(50, 0))
		caller.mustCall(t, holder.peer, newGet(0))
		for range 500 * seconds {
			exchange, _ := caller.startCall(holder.peer, newGet(0))
			time.Sleep(2 * time.Millisecond)
			exchange.Cancel()
		}
		if sentBytes := holder.GetStats().SentBytes; sentBytes > uploadRate*(seconds+1) {
			t.Errorf("%d bytes were sent in %d s, expected at most %d a second and a burst of 1 s", sentBytes, seconds, uploadRate)
		}
		caller.mustCall(t, holder.peer, newGet(1000))
	})
}

// The link falls from 40 to 1 Mbit/s, which is 125 kB/s, for the first 10 s of the flood.
func TestUplinkEstimateSurvivesAFloodOnALimitedLink(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		const minRate = 40_000
		holder := n.addNode(newLink(1, 0))
		holder.SetNominalRate(5e6)
		var callers sync.WaitGroup
		servedCount := startDialFlood(n, &callers, holder.peer, 500, 14*time.Second)
		defer callers.Wait()
		for second := range 10 {
			time.Sleep(time.Second)
			if rate := holder.GetLoad().UplinkRate; rate < minRate {
				t.Errorf("the estimate is %d bytes/s after %d s, expected at least %d", rate, second+1, minRate)
			}
		}
		setLink(t, holder, func(link *netem.Link) { *link = newLink(40, 0) })
		servedCount.Store(0)
		time.Sleep(4 * time.Second)
		if count := servedCount.Load(); count < 100 {
			t.Errorf("%d calls were served within 4 s of the link's return, expected at least 100", count)
		}
	})
}
