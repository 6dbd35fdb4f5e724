package transport

import (
	"bytes"
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/udp"
)

func TestMessagesSurviveLossAndReordering(t *testing.T) {
	for seed := range uint64(4) {
		runEmulated(t, seed, func(t *testing.T, n testNetwork) {
			link := newLink(50, 0.15)
			link.ReorderRatio, link.ReorderDelay = 0.05, 30*time.Millisecond
			a, b := n.addNode(link), n.addNode(link)
			var releaseCount atomic.Int64
			var results []<-chan callResult
			sizes := []int{0, 1, 1100, 1300, SegmentSize - 1, SegmentSize, SegmentSize + 1, 300_000}
			for index, size := range sizes {
				call := newPut(size)
				call.Message.Header = testData()[:index*MaxHeaderSize/(len(sizes)-1)]
				call.Message.Release = func() { releaseCount.Add(1) }
				_, forward := a.startCall(b.peer, call)
				_, backward := b.startCall(a.peer, call)
				results = append(results, forward, backward)
			}
			for index, done := range results {
				result, size := <-done, sizes[index/2]
				if result.err != nil || !bytes.Equal(result.Body, testData()[:size]) || !bytes.Equal(result.Header, testData()[:index/2*MaxHeaderSize/(len(sizes)-1)]) {
					t.Errorf("seed %d, body of %d bytes: wrong response, error %v", seed, size, result.err)
				}
			}
			if count := releaseCount.Load(); count != int64(len(results)) {
				t.Errorf("Release ran %d times, expected %d", count, len(results))
			}
			time.Sleep(idleTimeout + 10*time.Second)
			for _, node := range []*testNode{a, b} {
				if stats, load := node.GetStats(), node.GetLoad(); stats.Sessions != 0 || load.QueuedBytes != [classCount]int64{} || node.unclaimedBytes != 0 {
					t.Errorf("state left after idleTimeout: %+v, %+v, %d unclaimed bytes", stats, load, node.unclaimedBytes)
				}
			}
		})
	}
}

func TestLargestBodyOnLoopback(t *testing.T) {
	a, b := startLoopbackNode(t), startLoopbackNode(t)
	a.mustCall(t, b.peer, newPut(MaxBodySize))
}

func startLoopbackNode(t testing.TB) *testNode {
	conn, err := udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	return startNode(t, conn)
}

func TestSegmentsFollowTheHeaderEvenIfItIsLost(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		a, b := n.addNode(newLink(50, 0)), n.addNode(newLink(50, 0))
		a.mustCall(t, b.peer, newGet(0))
		time.Sleep(time.Second)
		dropDatagrams(b, 0)
		const size = 5*SegmentSize + 7
		call, body := newGet(size), make([]byte, size)
		hasHeader, byteCount, progress := false, 0, 0
		call.OnHeader = func(response Response) { hasHeader = response.BodySize == size }
		call.OnProgress = func(receivedBytes int) { progress = receivedBytes }
		call.OnSegments = forEachSegment(func(offset int, data []byte) {
			if !hasHeader {
				t.Error("OnSegments preceded OnHeader")
			}
			byteCount += copy(body[offset:], data)
		})
		result := a.runCall(b.peer, call)
		if result.err != nil || result.Body != nil || byteCount != size || progress != size || !bytes.Equal(body, testData()[:size]) {
			t.Errorf("error %v, %d bytes in segments, progress %d, expected %d", result.err, byteCount, progress, size)
		}
	})
}

func TestUnadvertisedTypesAreNeverSent(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		asOldBuild := func(c *Config) { c.Types = testBaseTypes }
		responseErrors := make(chan error, 1)
		a := n.addNode(newLink(50, 0), func(c *Config) {
			c.Handler = func(r *Request) {
				responseErrors <- r.Respond(Message{Type: typeOptional})
				handleTestRequest(r)
			}
		})
		b := n.addNode(newLink(50, 0))
		optional := Call{Message: Message{Type: typeOptional}}
		a.mustCall(t, b.peer, optional)

		b = n.restartNode(b, asOldBuild)
		if err := a.runCall(b.peer, optional).err; !errors.Is(err, ErrReset) {
			t.Errorf("call on the dead session: %v, expected ErrReset", err)
		}
		for range 2 {
			if err := a.runCall(b.peer, optional).err; !errors.Is(err, ErrUnadvertised) {
				t.Errorf("call after the rollback: %v, expected ErrUnadvertised", err)
			}
		}
		b.mustCall(t, Peer{Key: a.peer.Key}, newGet(10))
		if err := <-responseErrors; !errors.Is(err, ErrUnadvertised) {
			t.Errorf("Respond: %v, expected ErrUnadvertised", err)
		}
		if count := b.GetStats().Drops.Undecodable; count != 0 {
			t.Errorf("the old build received %d undecodable messages", count)
		}

		control := n.addNode(newLink(50, 0), func(c *Config) { c.Controls.IgnoreCapabilities = true })
		_, done := control.startCall(b.peer, optional)
		time.Sleep(time.Minute)
		if count := b.GetStats().Drops.Undecodable; count != 1 || len(done) != 0 {
			t.Errorf("control run: %d undecodable messages and %d results, expected 1 and 0", count, len(done))
		}
	})
}

type recordingObserver struct{ outcomes chan Outcome }

func (recordingObserver) ObserveMessage(MessageType, int, bool) {}

func (o recordingObserver) ObserveRequest(MessageType, func() int) func(Outcome) {
	return func(outcome Outcome) { o.outcomes <- outcome }
}

func TestSlowHandlerAndCancel(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		requests, observer := make(chan *Request, 1), recordingObserver{make(chan Outcome, 2)}
		a := n.addNode(newLink(5, 0.03))
		b := n.addNode(newLink(5, 0.03), func(c *Config) { c.Handler, c.Observer = func(r *Request) { requests <- r }, observer })

		x, done := a.startCall(b.peer, newGet(MaxBodySize))
		request, released := <-requests, make(chan struct{})
		time.Sleep(time.Minute)
		if err := request.Respond(Message{Type: typeData, Body: testData(), Class: ClassRead, Release: func() { close(released) }}); err != nil {
			t.Fatal(err)
		}
		// The uplink's estimate converges from above, and after 1 s is still 50% too high for 1 loss pattern in 200.
		time.Sleep(1500 * time.Millisecond)
		if request.GetReadPosition(0).OwnBytes == 0 || b.GetLoad().ReadDelay < 4*time.Second {
			t.Errorf("load = %+v, expected several seconds of queue", b.GetLoad())
		}
		x.Cancel()
		<-released
		if err := (<-done).err; !errors.Is(err, ErrCanceled) || b.GetStats().SentBytes > MaxBodySize/2 {
			t.Errorf("error %v after %d sent bytes", err, b.GetStats().SentBytes)
		}

		x, _ = a.startCall(b.peer, newGet(1))
		request = <-requests
		x.Cancel()
		<-request.Context().Done()
		if err := request.Respond(Message{Type: typeData}); !errors.Is(err, ErrCanceled) {
			t.Errorf("Respond after the cancel: %v", err)
		}
		if outcomes := []Outcome{<-observer.outcomes, <-observer.outcomes}; !slices.Equal(outcomes, []Outcome{Answered, Aborted}) {
			t.Errorf("outcomes = %v", outcomes)
		}
	})
}

func TestRejectedBodyIsNotSent(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		a := n.addNode(newLink(50, 0))
		b := n.addNode(newLink(50, 0), func(c *Config) { c.Handler = func(r *Request) { _ = r.Respond(Message{Type: typeData}) } })
		if result := a.runCall(b.peer, newPut(MaxBodySize)); result.err != nil || a.GetStats().SentBytes > 2000 {
			t.Errorf("error %v after %d sent bytes", result.err, a.GetStats().SentBytes)
		}
	})
}

func TestReadBodyFailsWhenTheCallerDies(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		requests := make(chan *Request, 1)
		a, b := n.addNode(newLink(5, 0)), n.addNode(newLink(5, 0), func(c *Config) { c.Handler = func(r *Request) { requests <- r } })
		x, _ := a.startCall(b.peer, newPut(MaxBodySize))
		time.AfterFunc(2*time.Second, func() { _ = a.host.Close() })
		if _, err := (<-requests).ReadBody(context.Background()); !errors.Is(err, ErrUnresponsive) {
			t.Errorf("ReadBody: %v, expected ErrUnresponsive", err)
		}
		if count := x.GetAcknowledgedBytes(); count == 0 || count == MaxBodySize {
			t.Errorf("GetAcknowledgedBytes = %d, expected a part of the body", count)
		}
	})
}

func TestCallErrors(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		a, b := n.addNode(newLink(50, 0)), n.addNode(newLink(50, 0))
		checkError := func(peer Peer, call Call, expected error) {
			t.Helper()
			if result := a.runCall(peer, call); !errors.Is(result.err, expected) || result.elapsed > ackTimeout {
				t.Errorf("error %v after %v, expected %v", result.err, result.elapsed, expected)
			}
		}
		checkError(Peer{Key: b.peer.Key}, newGet(1), ErrNoSession)
		checkError(Peer{Key: a.peer.Key, Address: b.peer.Address}, newGet(1), ErrUnresponsive)
		checkError(b.peer, Call{Message: Message{Header: make([]byte, MaxHeaderSize+1)}}, ErrTooLarge)
		limited := newGet(100)
		limited.MaxResponseBody = 99
		checkError(b.peer, limited, ErrTooLarge)
		setLink(t, b, func(l *netem.Link) { l.Outage = true })
		checkError(b.peer, newGet(1), ErrUnresponsive)
		_, done := a.startCall(b.peer, newGet(1))
		_ = a.Close()
		if err := (<-done).err; !errors.Is(err, ErrClosed) {
			t.Errorf("call during Close: %v", err)
		}
		checkError(b.peer, newGet(1), ErrClosed)
	})
}

func TestExchangeLimitAnswersBusy(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		a, b := n.addNode(newLink(50, 0)), n.addNode(newLink(50, 0), func(c *Config) { c.Handler = func(*Request) {} })
		for range maxOpenRequests {
			a.Start(b.peer, newGet(1))
		}
		synctest.Wait()
		if busy, ok := errors.AsType[*BusyError](a.runCall(b.peer, newGet(1)).err); !ok || busy.RetryAfter != requestRetryAfter {
			t.Errorf("error %v, expected a BusyError", busy)
		}
	})
}

func TestAckOfARequestSharesADatagramWithAPromptResponse(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int64{time.Millisecond: 1, time.Second / 2: 2} {
		runEmulated(t, 1, func(t *testing.T, n testNetwork) {
			caller := n.addNode(newLink(50, 0))
			holder := n.addNode(newLink(50, 0), func(c *Config) {
				c.Handler = func(r *Request) { time.AfterFunc(delay, func() { handleTestRequest(r) }) }
			})
			caller.mustCall(t, holder.peer, newGet(100))
			time.Sleep(time.Second)
			previousCount := holder.GetStats().SentPackets
			caller.mustCall(t, holder.peer, newGet(100))
			if count := holder.GetStats().SentPackets - previousCount; count != expectedCount || caller.GetStats().RetransmittedBytes > 0 {
				t.Errorf("a response after %v took %d packets, expected %d and no retransmitted request", delay, count, expectedCount)
			}
		})
	}
}
