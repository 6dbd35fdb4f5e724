package transport

import (
	"testing"
	"time"
)

// The echoed headers alone need four times the uplink.
func TestReadProgressesWhileControlTrafficExceedsTheUplink(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		const floodDuration, floodInterval = 10 * time.Second, 100 * time.Millisecond
		holder := n.addNode(newLink(50, 0), func(c *Config) { c.UploadRate = 40_000 })
		reader := n.addNode(newLink(50, 0))
		reader.mustCall(t, holder.peer, newGet(0))
		callers := make([]*testNode, 8)
		for index := range callers {
			callers[index] = n.addNode(newLink(50, 0))
			callers[index].mustCall(t, holder.peer, newGet(0))
		}
		var done <-chan callResult
		for elapsed := time.Duration(0); elapsed < floodDuration && len(done) == 0; elapsed += floodInterval {
			for index := range 16 {
				callers[index%len(callers)].startCall(holder.peer, Call{Message: Message{Type: typeGet, Header: make([]byte, 1000)}})
			}
			if elapsed == time.Second {
				_, done = reader.startCall(holder.peer, newGet(8<<10))
			}
			time.Sleep(floodInterval)
		}
		if result := <-done; result.err != nil || result.elapsed > 2*time.Second {
			t.Errorf("the read ended after %v with error %v, expected its body within 2 s", result.elapsed, result.err)
		}
	})
}
