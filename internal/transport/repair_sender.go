package transport

import "github.com/lumen-archive/lumen/internal/fec"

// outgoingRepair is the repair rows of a response. They follow its body, and are never sent again.
//
// While they are expected to replace the body's lost packets, those are not retransmitted either, so the rows cost
// only what exceeds the loss. A peer that has recovered the response cancels it.
type outgoingRepair struct {
	outgoingPart
	// spareBytes is how much more may be lost before the rows cannot suffice. It is negative once deferral has ended.
	spareBytes int
	// deferred are the lost spans of the body that have not been queued again.
	deferred []span
}

// encodeRepair returns the repair rows of a response, or nil. It is slow, so mutex should not be held.
func (s *session) encodeRepair(m *Message) []byte {
	if m.RepairRowCount <= 0 || !s.peerDecodesRepair || len(m.Body) == 0 || checkMessage(m) != nil {
		return nil
	}
	return fec.NewCode(len(m.Body)+len(m.Header)).Encode(m.RepairRowCount, m.Body, m.Header)
}

// queueRepair directly follows sendMessage.
func (o *outgoingMessage) queueRepair(rows []byte) {
	if len(rows) == 0 {
		return
	}
	part := outgoingPart{message: o, class: o.body.class, data: rows, grant: len(rows)}
	o.repair = &outgoingRepair{outgoingPart: part, spareBytes: len(rows)}
	o.repair.updateAvailable()
}

func (p *outgoingPart) isRepair() bool {
	return p.message.repair != nil && p == &p.message.repair.outgoingPart
}

// absorbLoss reports whether the repair rows take the place of a retransmission of the span lost of p.
func (p *outgoingPart) absorbLoss(lost span) bool {
	r := p.message.repair
	if r == nil || p == &p.message.header || p.isAcknowledged(lost) {
		return false
	}
	r.spareBytes -= lost.end - lost.start
	if r.spareBytes < 0 || p.isRepair() && lost.end == len(p.data) {
		r.endDeferral()
		return false
	}
	if !p.isRepair() {
		r.deferred = append(r.deferred, lost)
	}
	return true
}

// endDeferral retransmits the deferred spans. It runs at the latest when the last row is acknowledged, lost or
// probed for, so no response depends on its peer's decoder.
func (r *outgoingRepair) endDeferral() {
	for _, lost := range r.deferred {
		r.message.body.requeue(lost)
	}
	r.spareBytes = -1
	r.deferred = nil
}

// requeueLostFrames is requeueFrames for a packet that is known to be lost.
func (s *session) requeueLostFrames(p *sentPacket) {
	for _, frame := range p.frames {
		if frame.part == nil || !frame.part.absorbLoss(frame.span) {
			s.requeueFrame(frame)
		}
	}
}

// endDeferrals ends the deferral of each response whose repair rows are in p, which has timed out.
func (p *sentPacket) endDeferrals() {
	for _, frame := range p.frames {
		if frame.part != nil && frame.part.isRepair() {
			frame.part.message.repair.endDeferral()
		}
	}
}
