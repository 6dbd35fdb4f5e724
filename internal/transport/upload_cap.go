package transport

import "time"

// Under an upload cap, the packets that bypass the pacer get maxUnpacedShare of it. Beyond these bursts
// they are not sent, so that no flood of requests can exceed the cap.
const (
	// refusalBurstTime applies to busy datagrams, resets and repetitions, which yield to the others.
	refusalBurstTime = 250 * time.Millisecond
	// essentialBurstTime applies to ACKs, probes, initiations and address challenges.
	essentialBurstTime = time.Second
	// cappedAckDelay is the wait of an ACK for which the cap has no room.
	cappedAckDelay = 100 * time.Millisecond
)

func (u *uplink) isCapped() bool { return u.rateLimit < unlimitedRate }

// hasCapRoom reports whether a packet may bypass the pacer.
func (u *uplink) hasCapRoom(now instant, burstTime time.Duration) bool {
	return !u.isCapped() || u.cappedLoad.next-now <= burstTime
}

// chargeCap counts size bytes that have bypassed the pacer. Unless the pacer has them already, it
// gets what they cost of the cap.
func (u *uplink) chargeCap(now instant, size int, isPacerCharged bool) {
	if !u.isCapped() {
		return
	}
	u.cappedLoad.charge(now, getDuration(size, maxUnpacedShare*u.rateLimit))
	if !isPacerCharged {
		u.pacer.charge(now, getDuration(size, u.rateLimit))
	}
}
