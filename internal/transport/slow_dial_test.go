package transport

import (
	"errors"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
)

func TestLateHandshakeResponseLengthensTheNextDial(t *testing.T) {
	for _, roundTrip := range []time.Duration{6 * time.Second, 9 * time.Second} {
		runEmulated(t, 1, func(t *testing.T, n testNetwork) {
			link := newLink(50, 0)
			link.Delay = roundTrip / 2
			caller, holder := n.addNode(newLink(50, 0)), n.addNode(link)
			if result := caller.runCall(holder.peer, newGet(0)); !errors.Is(result.err, ErrUnresponsive) || result.elapsed != ackTimeout {
				t.Fatalf("the first call ended with %v after %v, expected ErrUnresponsive after %v", result.err, result.elapsed, ackTimeout)
			}
			// The body needs the validation of the caller's address.
			caller.mustCall(t, holder.peer, newGet(100_000))

			dead := n.addNode(newLink(50, 0))
			dead.host.SetPartition(netem.Partition{Inbound: true})
			if result := caller.runCall(dead.peer, newGet(0)); result.elapsed != ackTimeout {
				t.Errorf("the dial of another peer took %v, expected %v", result.elapsed, ackTimeout)
			}
		})
	}
}
