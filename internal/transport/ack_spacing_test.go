package transport

import (
	"testing"
	"time"
)

func TestAcksOfAFastLossySessionAreSpaced(t *testing.T) {
	// 100 Mbit/s for 1 s, with a gap after every 30th packet.
	const packetCount, packetSpacing = 8333, 120 * time.Microsecond
	for rtt, expected := range map[time.Duration][2]int{100 * time.Millisecond: {190, 210}, time.Millisecond: {500, 800}} {
		var acks ackState
		ackCount := 0
		for index := range packetCount {
			now, number := time.Duration(index+1)*packetSpacing, index+index/30
			acks.addPackets(span{number, number + 1}, now, true, false, rtt)
			if acks.getDeadline() <= now {
				acks.appendAck(nil, now)
				ackCount++
			}
		}
		if ackCount < expected[0] || ackCount > expected[1] {
			t.Errorf("%d ACKs at an RTT of %v, expected %d to %d", ackCount, rtt, expected[0], expected[1])
		}
	}
}
