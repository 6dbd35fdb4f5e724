package transport

import (
	"net/netip"
	"time"
)

// mtuCandidates are the IP packet sizes of Ethernet, PPPoE and common tunnels, in the order probed.
var mtuCandidates = [...]int{1500, 1492, 1420, 1380, 1320}

const (
	maxMTUProbeLosses = 3
	// maxLargeLosses is the number of losses at different times, with no large packet acknowledged
	// in between, after which the path is assumed to have shrunk.
	maxLargeLosses  = 4
	confirmedMTUTTL = time.Minute
	// minMTUProbeBacklog keeps a probe from delaying a reply that fits the first flight.
	minMTUProbeBacklog = amplificationFactor * baseDatagramSize
)

// confirmedMTU is the best candidate that any session confirmed lately. The node's own link is the
// usual limit, so new sessions start probing there.
type confirmedMTU struct {
	index     int
	expiresAt instant
}

func (m *confirmedMTU) newState(now instant) mtuState {
	if now >= m.expiresAt {
		return mtuState{}
	}
	return mtuState{index: m.index}
}

// mtuState discovers the path MTU (RFC 8899). A probe carries ordinary data, so it costs nothing
// when it arrives, and a responder's first flight confirms the size before the bulk is sent.
type mtuState struct {
	// index is the candidate being probed or in use, or len(mtuCandidates) if all failed.
	index           int
	isConfirmed     bool
	isProbeInFlight bool
	lossCount       int
	lastLossAt      instant
	largestAcked    int
}

func (m *mtuState) getCandidateSize(address netip.AddrPort) int {
	return mtuCandidates[m.index] - getIPOverhead(address)
}

func (m *mtuState) canProbe() bool {
	return !m.isConfirmed && !m.isProbeInFlight && m.index < len(mtuCandidates)
}

func (m *mtuState) handleAck(p *sentPacket, memory *confirmedMTU, now instant) {
	if p.isMTUProbe {
		m.isProbeInFlight = false
	}
	if m.index == len(mtuCandidates) || p.size < mtuCandidates[m.index] {
		return
	}
	m.lossCount, m.largestAcked = 0, max(m.largestAcked, p.getLastNumber())
	if !m.isConfirmed && (now >= memory.expiresAt || m.index < memory.index) {
		*memory = confirmedMTU{m.index, now + confirmedMTUTTL}
	}
	m.isConfirmed = true
}

func (m *mtuState) handleLoss(p *sentPacket, memory *confirmedMTU, now instant) {
	switch {
	case p.isMTUProbe && !m.isConfirmed:
		m.isProbeInFlight = false
		if m.lossCount++; m.lossCount == maxMTUProbeLosses {
			m.index, m.lossCount = min(m.index+1, len(mtuCandidates)), 0
		}
	case m.isConfirmed && p.isAboveBaseSize && p.number > m.largestAcked && p.sentAt > m.lastLossAt:
		m.lastLossAt = now
		if m.lossCount++; m.lossCount == maxLargeLosses {
			*m = memory.newState(now)
		}
	}
}
