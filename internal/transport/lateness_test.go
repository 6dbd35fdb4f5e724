package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/udp"
)

// lateConn returns each read after a delay, as a process does that waits for a core.
type lateConn struct {
	udp.Conn
	delay atomic.Int64
}

func (c *lateConn) Read() ([]udp.Train, error) {
	trains, err := c.Conn.Read()
	time.Sleep(time.Duration(c.delay.Load()))
	return trains, err
}

func TestLateProcessProlongsItsTimeouts(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, network testNetwork) {
		conn := &lateConn{Conn: network.addHost(netem.HostConfig{Link: newLink(50, 0)})}
		reader, holder := startNode(t, conn), network.addNode(newLink(50, 0))
		runCalls := func(count int, delay time.Duration) {
			conn.delay.Store(int64(delay))
			for range count {
				reader.mustCall(t, holder.peer, newGet(100))
			}
		}
		runCalls(20, 5*time.Millisecond)
		runCalls(1, 60*time.Millisecond)
		if margin := reader.GetTimeoutMargin(); margin != 0 {
			t.Errorf("the margin after one stall is %v, expected 0", margin)
		}

		const lateness = 200 * time.Millisecond
		runCalls(10, lateness)
		retransmittedBytes := reader.GetStats().RetransmittedBytes
		runCalls(20, lateness)
		if margin := reader.GetTimeoutMargin(); margin < 2*lateness {
			t.Errorf("the margin is %v, expected at least %v", margin, 2*lateness)
		}
		if added := reader.GetStats().RetransmittedBytes - retransmittedBytes; added > 0 {
			t.Errorf("%d bytes were retransmitted on a lossless path", added)
		}

		runCalls(25, 0)
		if margin := reader.GetTimeoutMargin(); margin != 0 {
			t.Errorf("the margin after the shortage is %v, expected 0", margin)
		}
	})
}

func TestOnlyRepeatedStallsAreStarvation(t *testing.T) {
	const stall = 6 * time.Second
	var meter latenessMeter
	now := time.Hour
	for index, test := range []struct{ gap, expected time.Duration }{{0, 0}, {time.Millisecond, 0}, {time.Minute, 0}, {stall, stall}} {
		now += test.gap
		meter.addSample(now, stall)
		if starvationTime := meter.getStarvationTime(now); starvationTime != test.expected {
			t.Errorf("sample %d: starvation of %v, expected %v", index, starvationTime, test.expected)
		}
	}
	if starvationTime := meter.getStarvationTime(now + 3*stall); starvationTime != 0 {
		t.Errorf("starvation of %v after the stalls have ended, expected 0", starvationTime)
	}
}
