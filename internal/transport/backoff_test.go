package transport

import (
	"errors"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
)

// dialUnresponsivePeers starts calls to peerCount peers that receive nothing.
func dialUnresponsivePeers(n testNetwork, caller *testNode, peerCount int) (results []<-chan callResult) {
	for range peerCount {
		unresponsive := n.addNode(newLink(50, 0))
		unresponsive.host.SetPartition(netem.Partition{Inbound: true})
		_, done := caller.startCall(unresponsive.peer, newGet(10))
		results = append(results, done)
	}
	return results
}

func TestUnansweredDialsShareARetransmissionBudget(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		const peerCount = 10
		caller := n.addNode(newLink(50, 0))
		for _, done := range dialUnresponsivePeers(n, caller, peerCount) {
			if err := (<-done).err; !errors.Is(err, ErrUnresponsive) {
				t.Errorf("error %v, expected ErrUnresponsive", err)
			}
		}
		maxCount := int64(2*peerCount + retryBurstCount + ackTimeout/retryInterval)
		if count := caller.GetStats().SentInitiations; count < 2*peerCount || count > maxCount {
			t.Errorf("%d initiations, expected %d to %d", count, 2*peerCount, maxCount)
		}
	})
}

func TestUnresponsivePeersDoNotDelayARetransmissionWhileOthersAnswer(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		caller, lossy := n.addNode(newLink(50, 0)), n.addNode(newLink(50, 0))
		dialUnresponsivePeers(n, caller, 10)
		time.Sleep(time.Second)
		caller.mustCall(t, n.addNode(newLink(50, 0)).peer, newGet(10))
		lossy.host.SetPartition(netem.Partition{Inbound: true})
		time.AfterFunc(firstDialTimeout/2, func() { lossy.host.SetPartition(netem.Partition{}) })
		checkRoundTrips(t, caller.mustCall(t, lossy.peer, newGet(10)), 3.8)
	})
}

func TestBusyResponderSlowsDials(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		const overloadDuration = 10 * time.Second
		caller, responder := n.addNode(newLink(50, 0)), n.addNode(newLink(50, 0))
		responder.lock()
		responder.handshakeLoad.charge(responder.now, overloadDuration)
		responder.unlock()
		startTime := time.Now()
		for caller.runCall(responder.peer, newGet(1)).err != nil {
		}
		if count := caller.GetStats().SentInitiations; count > 16 {
			t.Errorf("%d initiations in %v, expected at most 16", count, overloadDuration)
		}
		if elapsed := time.Since(startTime); elapsed > overloadDuration+2*maxBusyBackoff {
			t.Errorf("the call succeeded after %v, expected within %v", elapsed, overloadDuration+2*maxBusyBackoff)
		}
		checkRoundTrips(t, caller.mustCall(t, n.addNode(newLink(50, 0)).peer, newGet(1)), 1)
	})
}

func TestBusyRespondersDoNotDelayDialsWhileAnotherPeerAnswers(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		caller, busy, idle := n.addNode(newLink(50, 0)), n.addNode(newLink(50, 0)), n.addNode(newLink(50, 0))
		busy.lock()
		busy.handshakeLoad.charge(busy.now, time.Minute)
		busy.unlock()
		caller.mustCall(t, idle.peer, newGet(1))
		for range maxBusyCount {
			caller.runCall(busy.peer, newGet(1))
		}
		caller.mustCall(t, idle.peer, newGet(1))
		checkRoundTrips(t, caller.mustCall(t, n.addNode(newLink(50, 0)).peer, newGet(1)), 1)
	})
}

func TestBusyDatagramsThatArriveAfterAnAnswerDoNotDelayDials(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		caller := n.addNode(newLink(50, 0))
		var results []<-chan callResult
		for range maxBusyCount {
			busy := n.addNode(netem.NewLink(50*netem.Mbit, 50*netem.Mbit, 3*testRTT, 0))
			busy.lock()
			busy.handshakeLoad.charge(busy.now, time.Minute)
			busy.unlock()
			_, done := caller.startCall(busy.peer, newGet(1))
			results = append(results, done)
		}
		caller.mustCall(t, n.addNode(newLink(50, 0)).peer, newGet(1))
		for _, done := range results {
			<-done
		}
		checkRoundTrips(t, caller.mustCall(t, n.addNode(newLink(50, 0)).peer, newGet(1)), 1)
	})
}
