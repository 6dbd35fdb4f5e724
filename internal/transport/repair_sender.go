package transport

import "github.com/lumen-archive/lumen/internal/fec"

// tailPingCount PINGs, a quarter of the RTT apart, outlast most overflows of a queue.
const tailPingCount = 2

// outgoingRepair is the repair rows of a response. They follow its body.
//
// While they are expected to replace its lost packets, those are not retransmitted, so the rows cost
// only what exceeds the loss. A peer that has recovered the response cancels it.
type outgoingRepair struct {
	outgoingPart
	// spareBytes is how much more may be lost before the rows cannot suffice. It is negative once deferral has ended.
	spareBytes int
	// deferred are the lost frames that have not been queued again.
	deferred []sentFrame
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
	o.session.congestion.transient.isPeerFast = true
}

func (p *outgoingPart) isRepair() bool {
	return p.message.repair != nil && p == &p.message.repair.outgoingPart
}

// deferLoss reports whether the repair rows take the place of a retransmission of the frame lost.
func (r *outgoingRepair) deferLoss(lost sentFrame) bool {
	if r == nil || lost.part == &r.message.header || lost.part.isAcknowledged(lost.span) {
		return false
	}
	r.spareBytes -= lost.span.end - lost.span.start
	if r.spareBytes < 0 || lost.part.isRepair() && lost.span.end == len(r.data) {
		r.endDeferral()
		return false
	}
	r.deferred = append(r.deferred, lost)
	return true
}

// endDeferral retransmits the deferred frames, those of rows included, so that the second round has the same redundancy. It
// runs at the latest when the last row is acknowledged, lost or probed for, so no response depends on its peer's decoder.
func (r *outgoingRepair) endDeferral() {
	for _, lost := range r.deferred {
		lost.part.requeue(lost.span)
	}
	r.spareBytes = -1
	r.deferred = nil
}

// requeueLostFrames is requeueFrames for a packet that is known to be lost.
func (s *session) requeueLostFrames(p *sentPacket) {
	for _, frame := range p.frames {
		if frame.part == nil || !frame.part.message.repair.deferLoss(frame) {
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
