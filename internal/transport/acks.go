package transport

import (
	"slices"
	"time"
)

const (
	// An ACK is due after packetsPerAck packets, at the end of the socket read, and is sent in
	// the middle of a read after maxPacketsPerAck.
	packetsPerAck    = 16
	maxPacketsPerAck = 64
	minAckDelay      = 5 * time.Millisecond
	maxAckDelay      = 25 * time.Millisecond
	// The ACKs of gaps and of packetsPerAck are at least one in ackSpacingDivisor of the RTT apart, up to minAckDelay.
	// A download of 1,000 Mbit/s with 3% loss would otherwise need an uplink of 5 Mbit/s for them.
	ackSpacingDivisor = 8
	// responseAckDelay is how long the ACK of a request waits to share a datagram with the response. The peer's
	// probe timeout has a margin of 10 ms.
	responseAckDelay = 3 * time.Millisecond
	// ackRepeatCount is the number of ACKs that report each packet. It takes the place of QUIC's
	// acknowledgement of ACKs, which needs a PING per round trip from a pure receiver. A longer
	// burst of lost ACKs makes the sender retransmit packets that arrived.
	ackRepeatCount = 32
)

// ackState records the received packet numbers and decides when to report them.
type ackState struct {
	// received holds the newest maxAckRanges ranges. Numbers below floor count as duplicates.
	received          rangeSet
	floor             int
	largestReceivedAt instant
	// missedCount is the session's part of Stats.MissedPackets.
	missedCount int
	// takenPacketCount and takenMissedCount are the totals that takeCounts has returned.
	takenPacketCount, takenMissedCount int

	// pendingCount is the number of ack-eliciting packets since the last ACK.
	pendingCount int
	deadline     instant
	// sentAt is the time of the last ACK.
	sentAt    instant
	hasNewGap bool
	// hasNewRequest is set from the arrival of a request without a body to the addPackets of its packet.
	hasNewRequest bool
	// hasPing is set while a PING is unacknowledged.
	hasPing bool
	// sendTwice duplicates the next packet, if it is small: its loss would cost a probe timeout.
	sendTwice bool
	// lowestNew holds the lowest number that was new in each of the latest ACKs.
	lowestNew   [ackRepeatCount]int32
	lowestIndex uint8

	// totalPacketCount is the endpoint's count of received packets at this session's latest one.
	totalPacketCount int64
	sharedUntil      instant
}

func (a *ackState) getLargest() int {
	if len(a.received) == 0 {
		return -1
	}
	return a.received[len(a.received)-1].end - 1
}

// isDuplicate is false if one of numbers is new. The others can then only be in a run, which repeats bytes harmlessly.
func (a *ackState) isDuplicate(numbers span) bool {
	return numbers.start <= a.getLargest() && (numbers.start < a.floor || a.received.contains(numbers.start, numbers.end))
}

// updateMissedCount precedes addPackets, and returns the change of missedCount, which is -1 for each reordered
// packet. The limit on a gap keeps an outage, or one peer, from outweighing all other losses.
func (a *ackState) updateMissedCount(numbers span) int {
	change := min(max(numbers.start-a.getLargest()-1, numbers.start-numbers.end, -a.missedCount), maxPacketsPerAck)
	a.missedCount += change
	return change
}

// takeCounts returns the growth of the packet numbers and of missedCount since its last call.
func (a *ackState) takeCounts() (packetCount, missedCount int64) {
	packetCount, missedCount = int64(a.getLargest()+1-a.takenPacketCount), int64(a.missedCount-a.takenMissedCount)
	a.takenPacketCount, a.takenMissedCount = a.getLargest()+1, a.missedCount
	return packetCount, missedCount
}

// detectSharing notes when a train of another session arrives between two packets of one flight.
func (a *ackState) detectSharing(now instant, ownCount int, totalPacketCount int64) {
	const minOtherPackets, maxFlightGap, lifetime = 4, 20 * time.Millisecond, 500 * time.Millisecond
	if totalPacketCount-a.totalPacketCount-int64(ownCount) >= minOtherPackets && now-a.largestReceivedAt < maxFlightGap {
		a.sharedUntil = now + lifetime
	}
	a.totalPacketCount = totalPacketCount
}

func (a *ackState) addPackets(numbers span, now instant, isAckEliciting, ackNow bool, rtt time.Duration) {
	number, largest := numbers.start, a.getLargest()
	if numbers.end-1 > largest {
		a.largestReceivedAt = now
	}
	a.received.add(numbers.start, numbers.end)
	if len(a.received) > maxAckRanges {
		a.floor = a.received[0].end
		a.received = slices.Delete(a.received, 0, 1)
	}
	a.hasNewGap = a.hasNewGap || number > largest+1 && largest >= 0
	if !isAckEliciting {
		return
	}
	lowest := &a.lowestNew[a.lowestIndex]
	if a.pendingCount == 0 {
		*lowest, a.deadline = int32(number), now+min(max(rtt/4, minAckDelay), maxAckDelay)
	}
	*lowest = min(*lowest, int32(number))
	a.pendingCount += numbers.end - numbers.start
	switch {
	case ackNow && (a.hasNewGap || !a.hasNewRequest):
		a.deadline = now
	case a.hasNewGap || a.pendingCount >= packetsPerAck:
		a.deadline = min(a.deadline, max(now, a.sentAt+min(rtt/ackSpacingDivisor, minAckDelay)))
	case ackNow:
		a.deadline = min(a.deadline, now+responseAckDelay)
	}
	a.hasNewRequest = false
	// No later ACK would repeat the news of a loss near the end of a flight.
	a.sendTwice = a.sendTwice || ackNow && a.hasNewGap
}

func (a *ackState) getDeadline() instant {
	if a.pendingCount == 0 {
		return never
	}
	return a.deadline
}

// appendAck requires that pendingCount is positive.
func (a *ackState) appendAck(buffer []byte, now instant) []byte {
	first := a.received.findSpan(int(slices.Min(a.lowestNew[:])) + 1)
	frame := ackFrame{uint32(a.largestReceivedAt.Microseconds()), now - a.largestReceivedAt, a.received[first:], now < a.sharedUntil}
	a.pendingCount, a.hasNewGap, a.hasPing, a.lowestIndex = 0, false, false, (a.lowestIndex+1)%ackRepeatCount
	a.sentAt = now
	return frame.appendTo(buffer)
}
