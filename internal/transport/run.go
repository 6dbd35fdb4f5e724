package transport

import (
	"math/bits"
	"time"

	"github.com/lumen-archive/lumen/internal/udp"
)

// A run is consecutive full packets with new bytes of one body and nothing else. They share one
// sentPacket, so pacing, congestion control and ACK processing cost once for all of them. A run ends
// wherever sendPacket would have made a decision, so its packets are the ones that sendPacket would build.

// sendRun sends a run, or else one packet, and returns the IP bytes. The packet that reaches limit IP bytes or
// bodyLimit body bytes is the last.
func (s *session) sendRun(class Class, limit, bodyLimit int) int {
	part := s.getRunPart(class)
	size, isMTUProbe := s.chooseDatagramSize(class, false)
	if part == nil || isMTUProbe {
		return s.sendPacket(class, false)
	}
	e, r := s.endpoint, &s.recovery
	ipSize := size + getIPOverhead(s.address)
	payloadSize := size - packetOverhead - 1 - getVarintSize(part.message.exchangeID) - getVarintSize(part.next)
	count := min(
		divideUp(limit, ipSize),
		divideUp(bodyLimit, payloadSize),
		udp.MaxTrainSize/size,
		// A longer offset would shorten the payload.
		divideUp(1<<(7*getVarintSize(part.next))-part.next, payloadSize),
		// The last packet of a body or a window may need ackNow.
		(part.getLimit()-part.next-1)/payloadSize,
		(s.getWindow()-r.bytesInFlight-1)/ipSize,
		min(r.nextSkip, maxNumber)-r.nextNumber,
	)
	if count < 2 {
		return s.sendPacket(class, false)
	}
	p := newSentPacket(r.nextNumber, e.now)
	p.size, p.count, p.isAboveBaseSize = ipSize, count, size > s.getBaseSize()
	isProbeStart := s.recordSend(p, class)
	r.nextNumber += p.count
	r.addPacket(p, isProbeStart && p.count == 1)
	s.emitRun(p, part, size, isProbeStart)
	return p.getByteCount()
}

// getRunPart returns the body that the next packet would continue, if that packet would hold nothing else.
func (s *session) getRunPart(class Class) *outgoingPart {
	if class == ClassControl || s.accept != nil || s.acks.pendingCount > 0 || s.hasData(ClassControl) {
		return nil
	}
	if part := s.getFrontPart(class); part != nil && part == &part.message.body && len(part.lost) == 0 {
		return part
	}
	return nil
}

// emitRun builds the datagrams of p, each of size bytes. They are sealed when the output is flushed.
func (s *session) emitRun(p *sentPacket, part *outgoingPart, size int, isFirstAckNow bool) {
	e, start := s.endpoint, part.next
	f := fragment{isResponse: part.message.isResponse, exchangeID: part.message.exchangeID}
	for index := range p.count {
		datagram := e.reserveDatagram()[:dataHeaderSize]
		putDataHeader(datagram, s.peerID, p.number+index, isFirstAckNow && index == 0)
		f.offset, f.data = part.next, part.data[part.next:]
		datagram, payloadSize := f.appendTo(datagram, size-packetOverhead)
		part.next += payloadSize
		e.commitUnsealed(s.address, datagram, s.sealer.aead)
	}
	p.frames = append(p.frames, sentFrame{part: part, span: span{start, part.next}})
	s.addQueuedBytes(part.class, start-part.next)
	s.acks.sendTwice = false
	if part.class > ClassRead {
		e.stats.BackgroundBytes += int64(p.getByteCount())
	}
}

// split leaves the first count packets of the run p in it, and inserts a record of the others after it.
func (l *packetList) split(p *sentPacket, count int) {
	rest := newSentPacket(0, 0)
	frames := rest.frames
	*rest = *p
	rest.frames = append(frames, p.frames[0])
	rest.number += count
	rest.count -= count
	rest.pacedAt += time.Duration(count) * p.spacing
	head := &p.frames[0].span
	head.end = head.start + (head.end-head.start)/p.count*count
	rest.frames[0].span.start = head.end
	p.count = count
	p.next = rest
	if l.last == p {
		l.last = rest
	}
	l.length++
}

func divideUp[T int | time.Duration](dividend, divisor T) int {
	return int((dividend + divisor - 1) / divisor)
}

func getVarintSize(value int) int { return divideUp(bits.Len(uint(value|1)), 7) }
