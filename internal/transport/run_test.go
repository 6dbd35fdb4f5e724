package transport

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// singlePacket is what a sentPacket says about one of its packets.
type singlePacket struct {
	number  int
	span    span
	pacedAt instant
}

func listSinglePackets(l packetList) (packets []singlePacket) {
	for p := l.first; p != nil; p = p.next {
		sent := p.frames[0].span
		size := (sent.end - sent.start) / p.count
		for index := range p.count {
			start := sent.start + index*size
			packets = append(packets, singlePacket{p.number + index, span{start, start + size}, p.pacedAt + time.Duration(index)*p.spacing})
		}
	}
	return packets
}

func TestAcknowledgingRunsEqualsAcknowledgingTheirPackets(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var inFlight packetList
		for number := 0; number < 100; number += rapid.IntRange(0, 1).Draw(t, "skipped count") {
			p := newSentPacket(number, 1)
			p.count, p.pacedAt, p.spacing = rapid.IntRange(1, 38).Draw(t, "count"), instant(1000*number), 7
			p.frames = append(p.frames, sentFrame{span: span{1440 * number, 1440 * (number + p.count)}})
			inFlight.pushBack(p)
			number += p.count
		}
		for range 4 {
			var ranges rangeSet
			for _, start := range rapid.SliceOfN(rapid.IntRange(0, 140), 1, 4).Draw(t, "starts") {
				ranges.add(start, start+rapid.IntRange(1, 30).Draw(t, "length"))
			}
			var expectedAcked, expectedLeft []singlePacket
			for _, p := range listSinglePackets(inFlight) {
				if ranges.contains(p.number, p.number+1) {
					expectedAcked = append(expectedAcked, p)
				} else {
					expectedLeft = append(expectedLeft, p)
				}
			}
			acked, left := listSinglePackets(inFlight.removeRanges(ranges)), listSinglePackets(inFlight)
			if !slices.Equal(acked, expectedAcked) || !slices.Equal(left, expectedLeft) {
				t.Fatalf("ACK of %v removed %v and left %v, expected %v and %v", ranges, acked, left, expectedAcked, expectedLeft)
			}
			if len(left) > 0 && inFlight.last.getLastNumber() != left[len(left)-1].number {
				t.Fatalf("the list ends with packet %d, expected %d", inFlight.last.getLastNumber(), left[len(left)-1].number)
			}
		}
	})
}
