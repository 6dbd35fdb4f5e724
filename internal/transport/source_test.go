package transport

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
)

// addProxy returns a node that streams each request body to target, starting after delay, and the
// channel of those calls' results.
func (n testNetwork) addProxy(link netem.Link, target Peer, delay time.Duration) (*testNode, <-chan callResult) {
	requests, results := make(chan *Request, 1), make(chan callResult, 1)
	proxy := n.addNode(link, func(c *Config) { c.Handler = func(r *Request) { requests <- r } })
	go func() {
		r := <-requests
		message := Message{Type: typePut, Body: r.OpenBody(), Source: r, Class: ClassUpload}
		time.Sleep(delay)
		results <- proxy.runCall(target, Call{Message: message, MaxResponseBody: r.BodySize})
	}()
	return proxy, results
}

func TestStreamedBodySurvivesLossAndReordering(t *testing.T) {
	for _, size := range []int{0, 1, SegmentSize, SegmentSize + 1, 1_500_000} {
		runEmulated(t, 1, func(t *testing.T, n testNetwork) {
			link := newLink(50, 0.1)
			link.ReorderRatio, link.ReorderDelay = 0.05, 30*time.Millisecond
			proxy, results := n.addProxy(link, n.addNode(link).peer, 0)
			n.addNode(newLink(5, 0.1)).startCall(proxy.peer, newPut(size))
			if result := <-results; result.err != nil || !bytes.Equal(result.Body, testData()[:size]) {
				t.Errorf("body of %d bytes: wrong response, error %v", size, result.err)
			}
		})
	}
}

func TestStreamedBodyIsSentEarlyAndAbortedWithItsSource(t *testing.T) {
	const cancelTime = 2 * time.Second
	for delay, minReceivedBytes := range map[time.Duration]int64{0: 500_000, 2 * cancelTime: 0} {
		runEmulated(t, 1, func(t *testing.T, n testNetwork) {
			target := n.addNode(newLink(50, 0))
			proxy, results := n.addProxy(newLink(50, 0), target.peer, delay)
			exchange, _ := n.addNode(newLink(5, 0)).startCall(proxy.peer, newPut(MaxBodySize))
			time.Sleep(cancelTime)
			if received := target.GetStats().ReceivedBytes; received < minReceivedBytes {
				t.Errorf("delay %v: the target received %d bytes, expected at least %d", delay, received, minReceivedBytes)
			}
			exchange.Cancel()
			if err := (<-results).err; !errors.Is(err, ErrSourceAborted) {
				t.Errorf("delay %v: error %v, expected ErrSourceAborted", delay, err)
			}
			if queued := proxy.GetLoad().QueuedBytes[ClassUpload]; queued != 0 {
				t.Errorf("delay %v: %d bytes are still queued", delay, queued)
			}
		})
	}
}
