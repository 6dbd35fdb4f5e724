package transport

import (
	"fmt"

	"github.com/lumen-archive/lumen/internal/fec"
)

// repairDecoder recovers the lost parts of one response. Its memory is about 1.25 times Call.MaxResponseBody.
type repairDecoder struct {
	// message is the body followed by the header, with zeros for missing bytes. It is a copy, because
	// the body's complete segments have been delivered by the time that the repair rows arrive.
	message []byte
	// The other fields are set with the first repair fragment.
	code          fec.Code
	rows          []byte
	received      rangeSet
	receivedCount int
	attemptCount  int
}

// addFragment takes a fragment that incomingMessage has accepted.
func (d *repairDecoder) addFragment(f *fragment, m *incomingMessage, maxBodySize int) error {
	if d.message == nil && m.hasEnvelope {
		d.message = make([]byte, m.envelope.bodySize+m.envelope.headerSize)
	} else if d.message == nil {
		d.message = make([]byte, maxBodySize+MaxHeaderSize)
	}
	if f.isRepair {
		return d.addRepairFragment(f)
	}
	if !f.isHeader {
		copy(d.message[f.offset:], f.data)
	}
	return nil
}

func (d *repairDecoder) addRepairFragment(f *fragment) error {
	if d.rows == nil {
		d.message = d.message[:f.envelope.bodySize+f.envelope.headerSize]
		d.code = fec.NewCode(len(d.message))
		d.rows = make([]byte, d.code.GetMaxRepairSize())
	}
	end := f.offset + len(f.data)
	if end > len(d.rows) || len(d.received) >= maxFragmentRanges {
		return fmt.Errorf("%w: repair fragment of exchange %d ends at %d (limit %d), with %d holes",
			ErrProtocol, f.exchangeID, end, len(d.rows), len(d.received))
	}
	copy(d.rows[f.offset:], f.data)
	d.receivedCount += d.received.add(f.offset, end)
	return nil
}

// recoverFragments returns the fragments that complete m, or nil if too much is missing.
func (d *repairDecoder) recoverFragments(m *incomingMessage, exchangeID int) (fragments []fragment) {
	// A plan costs far more than a fragment, and a peer can send hundreds of those in one packet.
	const maxAttempts = 256
	bodySize := m.envelope.bodySize
	if d.receivedCount == 0 || d.receivedCount < bodySize-m.receivedCount || d.attemptCount == maxAttempts {
		return nil
	}
	d.attemptCount++
	missing := listGaps(m.bodyReceived, 0, bodySize)
	if !m.hasHeader {
		missing = append(missing, listGaps(m.headerReceived, bodySize, len(m.header))...)
	}
	received := make([]fec.Span, len(d.received))
	for index, current := range d.received {
		received[index] = fec.Span{Start: current.start, End: current.end}
	}
	plan := d.code.PlanRecovery(missing, received)
	if plan == nil {
		return nil
	}
	copy(d.message[bodySize:], m.header)
	plan.Recover(d.message, d.rows)
	if !m.hasHeader {
		fragments = append(fragments, fragment{isResponse: true, isHeader: true, exchangeID: exchangeID, envelope: m.envelope, data: d.message[bodySize:]})
	}
	for _, gap := range missing {
		if gap.Start < bodySize {
			fragments = append(fragments, fragment{isResponse: true, exchangeID: exchangeID, offset: gap.Start, data: d.message[gap.Start:gap.End]})
		}
	}
	return fragments
}

// listGaps returns the spans of [0, size) that received lacks, shifted by base.
func listGaps(received rangeSet, base, size int) (gaps []fec.Span) {
	start := 0
	for _, current := range received {
		if start < current.start {
			gaps = append(gaps, fec.Span{Start: base + start, End: base + current.start})
		}
		start = current.end
	}
	if start < size {
		gaps = append(gaps, fec.Span{Start: base + start, End: base + size})
	}
	return gaps
}

// applyRepair passes an accepted fragment of an incomplete response to the decoder, and completes the response if it can.
func (x *Exchange) applyRepair(f *fragment) error {
	m := &x.response
	if err := m.decoder.addFragment(f, m, x.call.MaxResponseBody); err != nil {
		return err
	}
	fragments := m.decoder.recoverFragments(m, x.id)
	if fragments == nil {
		return nil
	}
	for _, recovered := range fragments {
		if err := x.receiveFragment(&recovered); err != nil {
			return err
		}
	}
	x.endpoint.stats.RecoveredResponses++
	// The peer would otherwise retransmit what the ACKs report missing.
	x.session.queueControlFrame(controlFrame{frameType: frameCancel, id: x.id})
	return nil
}
