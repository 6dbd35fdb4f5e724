package transport

import (
	"fmt"
	"sync"
)

// maxFragmentRanges bounds the holes in one message. It exceeds what losing every second packet
// of the largest body produces.
const maxFragmentRanges = 4096

var segmentPool = sync.Pool{New: func() any { return new([SegmentSize]byte) }}

func releaseSegment(segment []byte) {
	segmentPool.Put((*[SegmentSize]byte)(segment[:SegmentSize]))
}

// incomingMessage reassembles a message. Fragments are written at their offsets, so a hole delays
// nothing but its own segment.
type incomingMessage struct {
	hasEnvelope    bool
	envelope       envelope
	header         []byte
	headerReceived rangeSet
	hasHeader      bool

	// bodyLimit is the end of the body bytes that the peer may send.
	bodyLimit     int
	bodyReceived  rangeSet
	receivedCount int
	// Body bytes go to body once it is allocated, and to pooled segments before that or instead.
	body     []byte
	segments [][]byte
	// decoder is nil without Call.AcceptsRepair.
	decoder *repairDecoder
}

// addEnvelope takes the envelope of a header or repair fragment.
func (m *incomingMessage) addEnvelope(f *fragment) error {
	if !m.hasEnvelope {
		m.hasEnvelope, m.envelope, m.header = true, f.envelope, make([]byte, f.envelope.headerSize)
		m.bodyLimit = min(m.bodyLimit, f.envelope.bodySize)
	}
	if count := len(m.bodyReceived); f.envelope != m.envelope || count > 0 && m.bodyReceived[count-1].end > m.bodyLimit {
		return fmt.Errorf("%w: fragments of exchange %d disagree on the message's size", ErrProtocol, f.exchangeID)
	}
	return nil
}

// addHeaderFragment sets hasHeader when the header is complete.
func (m *incomingMessage) addHeaderFragment(f *fragment, stats *Stats) error {
	if err := m.addEnvelope(f); err != nil {
		return err
	}
	if m.hasHeader {
		stats.DuplicateBytes += int64(len(f.data))
		return nil
	}
	copy(m.header[f.offset:], f.data)
	if len(f.data) < len(m.header) {
		m.headerReceived.add(f.offset, f.offset+len(f.data))
	}
	m.hasHeader = len(f.data) == len(m.header) || m.headerReceived.contains(0, len(m.header))
	if len(m.headerReceived) > MaxHeaderSize/64 {
		return fmt.Errorf("%w: the header of exchange %d has too many holes", ErrProtocol, f.exchangeID)
	}
	return nil
}

// addBodyFragment passes each new segment that lies wholly in f to onWholeSegment instead of copying it, unless that is nil.
func (m *incomingMessage) addBodyFragment(f *fragment, stats *Stats, onWholeSegment func(offset int, segment []byte)) error {
	if end := f.offset + len(f.data); end > m.bodyLimit || len(m.bodyReceived) >= maxFragmentRanges {
		return fmt.Errorf("%w: body fragment of exchange %d ends at %d (limit %d), with %d holes",
			ErrProtocol, f.exchangeID, end, m.bodyLimit, len(m.bodyReceived))
	}
	for offset, data := f.offset, f.data; len(data) > 0; {
		segmentData := data[:min(len(data), SegmentSize-offset%SegmentSize)]
		addedCount := m.bodyReceived.add(offset, offset+len(segmentData))
		m.receivedCount += addedCount
		stats.DuplicateBytes += int64(len(segmentData) - addedCount)
		if addedCount == SegmentSize && onWholeSegment != nil {
			onWholeSegment(offset, segmentData)
		} else if addedCount > 0 {
			copy(m.getDestination(offset), segmentData)
		}
		offset, data = offset+len(segmentData), data[len(segmentData):]
	}
	return nil
}

func (m *incomingMessage) getDestination(offset int) []byte {
	if m.body != nil {
		return m.body[offset:]
	}
	index := offset / SegmentSize
	if index >= len(m.segments) {
		count := max(index+1, (m.envelope.bodySize+SegmentSize-1)/SegmentSize)
		m.segments = append(m.segments, make([][]byte, count-len(m.segments))...)
	}
	if m.segments[index] == nil {
		m.segments[index] = segmentPool.Get().(*[SegmentSize]byte)[:]
	}
	return m.segments[index][offset%SegmentSize:]
}

// setBody makes body, of the envelope's size, the destination of past and future fragments.
func (m *incomingMessage) setBody(body []byte) {
	m.body = body
	for index, segment := range m.segments {
		if segment != nil {
			copy(body[index*SegmentSize:], segment)
		}
	}
	m.releaseSegments()
}

// takeSegment returns the segment with the given index once, when it is complete.
func (m *incomingMessage) takeSegment(index int) []byte {
	start := index * SegmentSize
	end := min(start+SegmentSize, m.envelope.bodySize)
	if index >= len(m.segments) || m.segments[index] == nil || !m.bodyReceived.contains(start, end) {
		return nil
	}
	segment := m.segments[index][:end-start]
	m.segments[index] = nil
	return segment
}

func (m *incomingMessage) releaseSegments() {
	for _, segment := range m.segments {
		if segment != nil {
			releaseSegment(segment)
		}
	}
	m.segments = nil
}

func (m *incomingMessage) isComplete() bool {
	return m.hasHeader && m.receivedCount == m.envelope.bodySize
}

// observeMessage counts a received header and reports whether its type is decodable.
func (e *Endpoint) observeMessage(m *incomingMessage) bool {
	messageType, size := m.envelope.messageType, len(m.header)+m.envelope.bodySize
	isDecodable := e.config.Types.Has(messageType)
	if !isDecodable {
		e.stats.Drops.Undecodable++
	}
	if observer := e.config.Observer; observer != nil {
		e.queueCallback(func() { observer.ObserveMessage(messageType, size, isDecodable) })
	}
	return isDecodable
}
