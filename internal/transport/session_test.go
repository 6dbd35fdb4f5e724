package transport

import (
	"bytes"
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/udp"
)

func TestRoundTripsOnANewSession(t *testing.T) {
	tests := []struct {
		name                        string
		call                        Call
		callerDrops, responderDrops []int
		roundTrips                  float64
	}{
		{"small reply", newGet(3300), nil, nil, 1},
		{"reply above the amplification limit", newGet(8192), nil, nil, 2},
		{"request that is not replay-safe", newPut(100), nil, nil, 2},
		{"lost initiation", newGet(100), []int{0}, nil, 3.8},
		{"lost response", newGet(100), nil, []int{0}, 3.8},
		{"lost response with more behind it", newGet(3300), nil, []int{0}, 2},
		{"lost validating packet", newGet(8192), []int{1}, nil, 2},
		{"lost last packet", newGet(3300), nil, []int{2}, 2.4},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			runEmulated(t, 1, func(t *testing.T, n testNetwork) {
				a, b := n.addNode(newLink(50, 0)), n.addNode(newLink(50, 0))
				dropDatagrams(a, test.callerDrops...)
				dropDatagrams(b, test.responderDrops...)
				checkRoundTrips(t, a.mustCall(t, b.peer, test.call), test.roundTrips)
			})
		})
	}
}

func TestAuthentication(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		errRefused := errors.New("refused")
		withHello := func(hello string) func(*Config) {
			return func(c *Config) {
				c.Hello = func() []byte { return []byte(hello) }
				c.Authenticate = func(_ [32]byte, hello []byte) (any, error) {
					if string(hello) == "bad" {
						return nil, errRefused
					}
					return string(hello), nil
				}
			}
		}
		link := newLink(50, 0)
		a, b, bad := n.addNode(link, withHello("a")), n.addNode(link, withHello("b")), n.addNode(link, withHello("bad"))
		foreign := n.addNode(link, func(c *Config) { c.Prologue = []byte("another network") })
		if session := a.mustCall(t, b.peer, newPut(1)).Session; session.Value != "b" || session.Inbound || !session.Validated {
			t.Errorf("caller's session = %+v", session)
		}
		if session, _ := b.GetSession(a.peer.Key); session.Value != "a" || !session.Inbound || session.Address != a.peer.Address {
			t.Errorf("responder's session = %+v", session)
		}
		if err := a.runCall(bad.peer, newGet(1)).err; !errors.Is(err, errRefused) {
			t.Errorf("call to a refused peer: %v", err)
		}
		for _, caller := range []*testNode{bad, foreign} {
			if err := caller.runCall(b.peer, newGet(1)).err; !errors.Is(err, ErrUnresponsive) || b.GetStats().Sessions != 1 {
				t.Errorf("call from a refused peer: error %v, %d sessions", err, b.GetStats().Sessions)
			}
		}
	})
}

func TestRestartCostsOneRoundTrip(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		a, b := n.addNode(newLink(50, 0)), n.addNode(newLink(50, 0))
		a.mustCall(t, b.peer, newGet(1))
		time.Sleep(time.Second)
		b = n.restartNode(b)
		checkRoundTrips(t, a.mustCall(t, Peer{Key: b.peer.Key}, newGet(1)), 2)
	})
}

func TestExpiredNATMappingCostsOneRoundTrip(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		a := startNode(t, n.addHost(netem.HostConfig{Link: newLink(50, 0), NAT: netem.NAT{Type: netem.NATStrict}}))
		b := n.addNode(newLink(50, 0))
		a.mustCall(t, b.peer, newGet(1))
		time.Sleep(time.Second)
		sentPackets := a.GetStats().SentPackets + b.GetStats().SentPackets
		time.Sleep(time.Minute)
		if count := a.GetStats().SentPackets + b.GetStats().SentPackets - sentPackets; count != 0 {
			t.Errorf("an idle session sent %d packets", count)
		}
		checkRoundTrips(t, a.mustCall(t, b.peer, newGet(20_000)), 2)

		time.AfterFunc(300*time.Millisecond, a.host.Rebind)
		a.mustCall(t, b.peer, newGet(MaxBodySize))
		if count := b.GetStats().Handshakes; count != 1 {
			t.Errorf("%d handshakes, expected 1", count)
		}
	})
}

func TestDialToPresumedDownPeerIsSparse(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		a, b := n.addNode(newLink(50, 0)), n.addNode(newLink(50, 0))
		presumedDown := Peer{Key: b.peer.Key, Address: b.peer.Address, IsPresumedDown: true}
		b.host.SetPartition(netem.Partition{Inbound: true})
		_, done := a.startCall(presumedDown, newGet(10))
		if result := <-done; !errors.Is(result.err, ErrUnresponsive) || a.GetStats().SentInitiations != 2 {
			t.Errorf("error %v after %d initiations, expected ErrUnresponsive after 2", result.err, a.GetStats().SentInitiations)
		}
		a.startCall(presumedDown, newGet(10))
		time.Sleep(time.Second)
		b.host.SetPartition(netem.Partition{})
		checkRoundTrips(t, a.mustCall(t, b.peer, newGet(10)), 2)
	})
}

func TestInboundSessionTakesOverABlockedDial(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		hidden := startNode(t, n.addHost(netem.HostConfig{Link: newLink(50, 0), NAT: netem.NAT{Type: netem.NATStrict}}))
		reader := n.addNode(newLink(50, 0))
		_, done := reader.startCall(Peer{Key: hidden.peer.Key, Address: netip.AddrPortFrom(hidden.host.GetPublicAddress(), 9)}, newGet(10))
		hidden.mustCall(t, reader.peer, newGet(0))
		result := <-done
		if checkRoundTrips(t, result, 2.5); result.err != nil {
			t.Error(result.err)
		}
	})
}

// Datagrams that are copied and sent again from another host must not move or replace the session,
// and must not draw more than three times their size.
func TestReplayedDatagramsDoNotAmplifyOrRedirect(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		a, b, other := n.addNode(newLink(50, 0)), n.addNode(newLink(50, 0)), n.addHost(netem.HostConfig{})
		a.host.SetDropHook(func(destination netip.AddrPort, payload []byte) bool {
			trains := []udp.Train{{Address: destination, Data: bytes.Clone(payload), SegmentSize: len(payload)}}
			go func() { _ = other.Write(trains) }()
			return false
		})
		a.mustCall(t, b.peer, newGet(rangeSize))
		time.Sleep(2 * ackTimeout)
		if session, _ := b.GetSession(a.peer.Key); session.Address != a.peer.Address || b.GetStats().Sessions != 1 {
			t.Errorf("session = %+v, %d sessions", session, b.GetStats().Sessions)
		}
		if stats := other.GetStats(); stats.ReceivedBytes == 0 || stats.ReceivedBytes > amplificationFactor*stats.SentBytes {
			t.Errorf("the other host sent %d bytes and received %d", stats.SentBytes, stats.ReceivedBytes)
		}
	})
}

func TestAmplificationLimit(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		a, b := n.addNode(newLink(50, 0)), n.addNode(newLink(50, 0))
		a.host.SetDropHook(func(_ netip.AddrPort, payload []byte) bool { return payload[0] != typeInitiation })
		a.startCall(b.peer, newGet(MaxBodySize))
		time.Sleep(time.Second)
		if delay := b.GetLoad().ReadDelay; delay > 10*time.Millisecond {
			t.Errorf("ReadDelay = %v, although the only queued reply cannot be sent", delay)
		}
		time.Sleep(ackTimeout)
		time.Sleep(ackTimeout)
		if stats := b.GetStats(); stats.SentBytes > amplificationFactor*stats.ReceivedBytes || stats.Sessions != 0 {
			t.Errorf("stats = %+v", stats)
		}
	})
}

func TestOverloadedResponderAnswersBusy(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		a, b := n.addNode(newLink(50, 0)), n.addNode(newLink(50, 0))
		b.lock()
		b.handshakeLoad.charge(b.now, time.Second)
		b.unlock()
		result := a.runCall(b.peer, newGet(1))
		if _, ok := errors.AsType[*BusyError](result.err); !ok || b.GetStats().Handshakes != 0 {
			t.Errorf("error %v, stats %+v", result.err, b.GetStats())
		}
		checkRoundTrips(t, result, 1)
		time.Sleep(time.Second)
		a.mustCall(t, b.peer, newGet(1))
	})
}

func TestNewDestinationRate(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		a := n.addNode(newLink(50, 0))
		a.SetNewDestinationRate(2, 3)
		var results []<-chan callResult
		for range 5 {
			_, done := a.startCall(n.addNode(newLink(50, 0)).peer, newGet(1))
			results = append(results, done)
		}
		for index, roundTrips := range []float64{1, 1, 1, 6, 11} {
			checkRoundTrips(t, <-results[index], roundTrips)
		}
	})
}

func TestFalseAckClosesTheSession(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		a, b := n.addNode(newLink(50, 0)), n.addNode(newLink(50, 0))
		_, done := a.startCall(b.peer, newGet(MaxBodySize))
		// Claim every number up to the largest received, as a receiver that hides loss would.
		for ; len(done) == 0; time.Sleep(time.Millisecond) {
			a.lock()
			if s := a.sessionsByKey[b.peer.Key]; s != nil {
				s.acks.received.add(0, s.acks.getLargest())
			}
			a.unlock()
		}
		if err := (<-done).err; !errors.Is(err, ErrReset) || b.GetStats().Drops.Malformed != 1 {
			t.Errorf("error %v, stats %+v", err, b.GetStats())
		}
	})
}

func TestSessionIsReplacedBeforeItsKeysWearOut(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		a, b := n.addNode(newLink(50, 0)), n.addNode(newLink(50, 0))
		a.mustCall(t, b.peer, newGet(1))
		b.lock()
		b.sessionsByKey[a.peer.Key].recovery.nextNumber = rekeyThreshold
		b.unlock()
		for range 3 {
			a.mustCall(t, Peer{Key: b.peer.Key}, newGet(10))
		}
		if count := a.GetStats().Handshakes; count != 2 {
			t.Errorf("%d handshakes, expected 2", count)
		}
	})
}

func TestSessionSurvivesBurstOfLostAcks(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, network testNetwork) {
		reader, holder := network.addNode(newLink(50, 0)), network.addNode(newLink(50, 0))
		reader.mustCall(t, holder.peer, newGet(100))
		time.Sleep(time.Second)
		// The request passes. The response exceeds the holder's window, so it needs ACKs.
		lostIndexes := make([]int, 40)
		for index := range lostIndexes {
			lostIndexes[index] = index + 1
		}
		dropDatagrams(reader, lostIndexes...)
		reader.mustCall(t, holder.peer, newGet(1<<20))
	})
}

// A relay calls an attached node by key alone, so it needs the session that carries the keepalives.
func TestLiveSessionIsFoundByKeyAfterSimultaneousOpen(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		relay, attached := n.addNode(newLink(100, 0)), n.addNode(newLink(100, 0))
		relay.startCall(attached.peer, newGet(10))
		for startTime := time.Now(); time.Since(startTime) < 2*idleTimeout; {
			attached.mustCall(t, relay.peer, newGet(10))
			time.Sleep(5 * time.Second)
			if _, isFound := relay.GetSession(attached.peer.Key); !isFound {
				t.Fatalf("no session by key after %v", time.Since(startTime))
			}
		}
		relay.mustCall(t, Peer{Key: attached.peer.Key}, newGet(10))
	})
}

func TestBusyDatagramIsUnauthenticated(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		caller, responder := n.addNode(newLink(50, 0)), n.addNode(newLink(50, 0))
		responder.lock()
		responder.handshakeLoad.charge(responder.now, time.Hour)
		responder.unlock()
		err := caller.runCall(responder.peer, newGet(1)).err
		if _, isBusy := errors.AsType[*BusyError](err); !isBusy || !errors.Is(err, ErrUnauthenticated) {
			t.Errorf("error %v, expected a BusyError and ErrUnauthenticated", err)
		}
	})
}
