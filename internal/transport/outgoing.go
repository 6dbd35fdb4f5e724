package transport

import (
	"bytes"
	"fmt"
)

// outgoingMessage is a request or response that the peer has not fully acknowledged.
type outgoingMessage struct {
	session      *session
	exchangeID   int
	isResponse   bool
	envelope     envelope
	header, body outgoingPart
	// repair is nil without repair rows.
	repair         *outgoingRepair
	isStopped      bool
	remainingBytes uint64
	isCrowded      bool
	// onAcknowledged, if set, runs when the peer has the whole message.
	onAcknowledged func()
}

// outgoingPart is the header, the body or the repair rows of an outgoingMessage.
type outgoingPart struct {
	message *outgoingMessage
	class   Class
	data    []byte
	// source, if set, is the request from which data is still arriving.
	source *Request
	// next is the offset of the first byte never sent, grant the end of what the peer allows, and
	// available the end of what source has supplied.
	next, grant, available int
	// needsEnvelope is set for an empty header, which must be sent although it has no bytes.
	needsEnvelope bool
	lost, acked   rangeSet
	ackedCount    int
	isComplete    bool
	isQueued      bool
}

// checkMessage rejects what no session could carry.
func checkMessage(m *Message) error {
	if len(m.Header) > MaxHeaderSize || len(m.Body) > MaxBodySize {
		return fmt.Errorf("%w: header of %d bytes (limit %d), body of %d bytes (limit %d)",
			ErrTooLarge, len(m.Header), MaxHeaderSize, len(m.Body), MaxBodySize)
	}
	if m.Type >= 64 || m.Class >= classCount {
		return fmt.Errorf("message type %d or class %d is out of range", m.Type, m.Class)
	}
	return nil
}

// copyHeader detaches m from the caller's header buffer.
func (m *Message) copyHeader() { m.Header = bytes.Clone(m.Header) }

// sendMessage is the only way for a message to leave the endpoint, so it enforces the promise that
// a peer never receives a type that it has not advertised in this session.
func (s *session) sendMessage(m *Message, exchangeID int, isResponse bool) (*outgoingMessage, error) {
	if !s.peerTypes.Has(m.Type) && !s.endpoint.config.Controls.IgnoreCapabilities {
		return nil, fmt.Errorf("message type %d: %w", m.Type, ErrUnadvertised)
	}
	o := &outgoingMessage{session: s, exchangeID: exchangeID, isResponse: isResponse, envelope: envelope{m.Type, len(m.Header), len(m.Body)}}
	o.remainingBytes = m.RemainingBytes
	o.isCrowded = m.IsCrowded
	o.header = outgoingPart{message: o, data: m.Header, grant: len(m.Header), available: len(m.Header), needsEnvelope: len(m.Header) == 0}
	o.body = outgoingPart{message: o, class: m.Class, data: m.Body, source: m.Source, isComplete: len(m.Body) == 0}
	o.body.updateAvailable()
	o.header.enqueue(false)
	if isResponse || len(m.Body) <= SegmentSize {
		o.body.raiseLimit(len(m.Body))
	}
	return o, nil
}

// stop ends all use of the message's data. Queues and sent packets drop their references lazily.
func (o *outgoingMessage) stop() {
	if o == nil || o.isStopped {
		return
	}
	o.isStopped = true
	o.session.addQueuedBytes(o.body.class, o.body.next-o.body.available)
	o.header.data, o.body.data = nil, nil
	if r := o.repair; r != nil {
		o.session.addQueuedBytes(r.class, r.next-r.available)
		r.data = nil
	}
}

func (p *outgoingPart) hasData() bool {
	return !p.message.isStopped && (p.next < p.getLimit() || len(p.lost) > 0 || p.needsEnvelope)
}

func (p *outgoingPart) enqueue(isRetransmission bool) {
	if p.isQueued || !p.hasData() {
		return
	}
	s := p.message.session
	if p.isQueued = true; isRetransmission {
		s.parts[p.class].pushFront(p)
	} else {
		s.parts[p.class].pushBack(p)
	}
	s.schedule()
}

// getLimit returns the end of the bytes that may be sent.
func (p *outgoingPart) getLimit() int { return min(p.grant, p.available) }

func (p *outgoingPart) raiseLimit(grant int) {
	p.grant = max(p.grant, min(grant, len(p.data)))
	p.enqueue(false)
}

// updateAvailable queues the new bytes of a body. Those that have not arrived delay no other message.
func (p *outgoingPart) updateAvailable() {
	previous := p.available
	if p.available = len(p.data); p.source != nil {
		p.available = p.source.message.getContiguousSize()
	}
	p.message.session.addQueuedBytes(p.class, p.available-previous)
	p.enqueue(false)
}

// appendFragment appends one frame of at most room bytes, lost data first.
func (p *outgoingPart) appendFragment(buffer []byte, room int, packet *sentPacket) []byte {
	o := p.message
	pending := span{p.next, p.getLimit()}
	if len(p.lost) > 0 {
		pending = p.lost[0]
	}
	f := fragment{o.isResponse, p == &o.header, p.isRepair(), o.exchangeID, o.envelope, pending.start, p.data[pending.start:pending.end]}
	buffer, size := f.appendTo(buffer, room)
	sent := span{pending.start, pending.start + size}
	packet.frames = append(packet.frames, sentFrame{part: p, span: sent})
	p.needsEnvelope = false
	if len(p.lost) > 0 {
		p.lost.remove(sent.start, sent.end)
		o.session.endpoint.stats.RetransmittedBytes += int64(size)
		packet.isRetransmission = true
	} else if p.next += size; !f.isHeader {
		o.session.addQueuedBytes(p.class, -size)
	}
	if f.isRepair {
		o.session.endpoint.stats.RepairBytes += int64(size)
		o.session.recovery.tailPingCount = tailPingCount
	}
	return buffer
}

func (p *outgoingPart) isAcknowledged(sent span) bool {
	return p.message.isStopped || p.isComplete || sent.start < sent.end && p.acked.contains(sent.start, sent.end)
}

func (p *outgoingPart) acknowledge(sent span) {
	o := p.message
	if o.isStopped || p.isComplete {
		return
	}
	if p.isRepair() && sent.end == len(p.data) {
		o.repair.endDeferral()
	}
	p.lost.remove(sent.start, sent.end)
	p.needsEnvelope = false
	if sent.end-sent.start == len(p.data) {
		p.ackedCount = len(p.data)
	} else {
		p.ackedCount += p.acked.add(sent.start, sent.end)
	}
	p.isComplete = p.ackedCount == len(p.data)
	if o.header.isComplete && o.body.isComplete && o.onAcknowledged != nil {
		o.onAcknowledged()
	}
}

// requeue marks the unacknowledged bytes of sent for retransmission.
func (p *outgoingPart) requeue(sent span) {
	if p.isAcknowledged(sent) {
		return
	}
	p.needsEnvelope = len(p.data) == 0
	p.lost.add(sent.start, sent.end)
	for _, acked := range p.acked[p.acked.findSpan(sent.start):] {
		if acked.start >= sent.end {
			break
		}
		p.lost.remove(acked.start, acked.end)
	}
	p.enqueue(true)
}
