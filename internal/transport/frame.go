package transport

import (
	"encoding/binary"
	"fmt"
	"time"
)

type frameType byte

const (
	// framePadding extends to the end of the packet.
	framePadding frameType = iota
	framePing
	frameAck
	frameCancel        // id: the sender's exchange
	frameBusy          // id: the receiver's exchange; value: retry-after in milliseconds
	frameGrant         // id: the receiver's exchange; value: body bytes that it may send
	frameChallenge     // id, value: random
	frameChallengeEcho // id, value: those of the challenge
	// Each fragment type is followed by its counterpart with responseFlag set.
	frameHeader   frameType = 8
	frameBody     frameType = 10
	frameLastBody frameType = 12 // has no length and extends to the end of the packet
	// frameRepair exists only with responseFlag, and is sent only to a peer that has set repairFlag.
	frameRepair frameType = 14

	responseFlag frameType = 1
)

const (
	// maxControlFrameSize is a type and two varints.
	maxControlFrameSize = 1 + 2*5
	// maxFragmentOverhead is the size of the largest header or repair fragment without its data.
	maxFragmentOverhead = 1 + 5 + 1 + 2 + 4 + 3 + 2
	// maxAckRanges covers eight ACKs' worth of holes at 10% loss and 64 packets per ACK.
	maxAckRanges = 64
	// maxAckFrameSize bounds an encoded ACK; the oldest ranges are omitted beyond it.
	maxAckFrameSize = 192
)

var errMalformedFrame = fmt.Errorf("%w: malformed frame", ErrProtocol)

// controlFrame is any frame from frameCancel to frameChallengeEcho.
type controlFrame struct {
	frameType frameType
	id, value int
}

func (f controlFrame) appendTo(buffer []byte) []byte {
	return appendVarint(appendVarint(append(buffer, byte(f.frameType)), f.id), f.value)
}

// envelope describes a message. Every fragment of the message's header and repair rows repeats it.
type envelope struct {
	messageType          MessageType
	headerSize, bodySize int
}

// fragment is a part of a message's header, body or repair rows.
type fragment struct {
	isResponse, isHeader, isRepair bool
	exchangeID                     int
	envelope                       envelope // only if hasEnvelope
	offset                         int
	data                           []byte
}

func (f *fragment) hasEnvelope() bool { return f.isHeader || f.isRepair }

// getBodyEnd returns the offset after a body fragment's data, or 0 for any other fragment.
func (f *fragment) getBodyEnd() int {
	if f.hasEnvelope() {
		return 0
	}
	return f.offset + len(f.data)
}

// appendTo appends as much of f.data as fits in room bytes, which must exceed
// maxFragmentOverhead, and returns that count. Nothing may follow a frame that fills room.
func (f *fragment) appendTo(buffer []byte, room int) ([]byte, int) {
	start := len(buffer)
	var direction frameType
	if f.isResponse {
		direction = responseFlag
	}
	baseType := frameBody
	if f.isHeader {
		baseType = frameHeader
	} else if f.isRepair {
		baseType = frameRepair
	}
	buffer = appendVarint(appendVarint(append(buffer, byte(baseType|direction)), f.exchangeID), f.offset)
	if f.hasEnvelope() {
		buffer = append(buffer, byte(f.envelope.messageType))
		buffer = appendVarint(appendVarint(buffer, f.envelope.headerSize), f.envelope.bodySize)
	}
	room -= len(buffer) - start
	if !f.hasEnvelope() && len(f.data) >= room {
		buffer[start] = byte(frameLastBody | direction)
		return append(buffer, f.data[:room]...), room
	}
	size := min(len(f.data), room-2)
	return append(appendVarint(buffer, size), f.data[:size]...), size
}

// ackFrame lists received packet numbers.
type ackFrame struct {
	// receivedAt is when the largest packet arrived, in wrapping microseconds of the receiver's
	// clock. Only differences between such values are used.
	receivedAt uint32
	// delay is the time from that arrival to the sending of this frame.
	delay time.Duration
	// ranges is in ascending order and not empty.
	ranges rangeSet
	// isShared is set while other sessions take much of the receiver's downlink.
	isShared bool
}

// ackSharedFlag is in the byte that holds the range count.
const ackSharedFlag = 0x80

// ackDelayUnit keeps a prompt ACK's delay field at one byte.
const ackDelayUnit = 16 * time.Microsecond

// appendTo encodes the newest range first, so that truncation drops only old information.
func (f *ackFrame) appendTo(buffer []byte) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint32(append(buffer, byte(frameAck), 0), f.receivedAt)
	buffer = appendVarint(buffer, int(min(f.delay/ackDelayUnit, maxNumber)))
	for index := len(f.ranges) - 1; index >= 0 && len(buffer)-start <= maxAckFrameSize-10; index-- {
		current := f.ranges[index]
		if index == len(f.ranges)-1 {
			buffer = appendVarint(buffer, current.end-1)
		} else {
			buffer = appendVarint(buffer, f.ranges[index+1].start-current.end-1)
		}
		buffer = appendVarint(buffer, current.end-current.start-1)
		buffer[start+1]++
	}
	if f.isShared {
		buffer[start+1] |= ackSharedFlag
	}
	return buffer
}

func appendVarint(buffer []byte, value int) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

// frameParser decodes a packet's frames without allocating. After parseFrame, the field that
// matches the returned type holds the frame.
type frameParser struct {
	input  []byte
	failed bool

	control  controlFrame
	fragment fragment
	ack      ackFrame
	spans    [maxAckRanges]span
}

// parseFrame requires that p.input is not empty. It reports every fragment as frameBody.
func (p *frameParser) parseFrame() (frameType, error) {
	p.failed = false
	parsedType := frameType(p.readByte())
	switch {
	case parsedType == framePadding:
		p.input = nil
	case parsedType == framePing:
	case parsedType == frameAck:
		p.parseAck()
	case parsedType <= frameChallengeEcho:
		p.control = controlFrame{parsedType, p.readVarint(), p.readVarint()}
	case parsedType <= frameLastBody|responseFlag, parsedType == frameRepair|responseFlag:
		p.parseFragment(parsedType)
		parsedType = frameBody
	default:
		p.failed = true
	}
	if p.failed {
		return 0, errMalformedFrame
	}
	return parsedType, nil
}

func (p *frameParser) parseFragment(parsedType frameType) {
	f, baseType := &p.fragment, parsedType&^responseFlag
	*f = fragment{isResponse: parsedType != baseType, isHeader: baseType == frameHeader, isRepair: baseType == frameRepair}
	f.exchangeID = p.readVarint()
	f.offset = p.readVarint()
	if f.hasEnvelope() {
		f.envelope = envelope{MessageType(p.readByte()), p.readVarint(), p.readVarint()}
	}
	limit := MaxBodySize
	if f.isHeader {
		limit = f.envelope.headerSize
	}
	size := len(p.input)
	if baseType != frameLastBody {
		size = p.readVarint()
	}
	f.data = p.readBytes(size)
	if f.offset+size > limit || f.envelope.headerSize > MaxHeaderSize || f.envelope.bodySize > MaxBodySize {
		p.failed = true
	}
}

func (p *frameParser) parseAck() {
	flags, timestamp := p.readByte(), p.readBytes(4)
	rangeCount := int(flags &^ ackSharedFlag)
	if p.failed || rangeCount == 0 || rangeCount > maxAckRanges {
		p.failed = true
		return
	}
	p.ack = ackFrame{binary.BigEndian.Uint32(timestamp), time.Duration(p.readVarint()) * ackDelayUnit, p.spans[:rangeCount], flags&ackSharedFlag != 0}
	for index := rangeCount - 1; index >= 0 && !p.failed; index-- {
		end := p.readVarint() + 1
		if index < rangeCount-1 {
			end = p.spans[index+1].start - end
		}
		p.spans[index] = span{end - p.readVarint() - 1, end}
		p.failed = p.failed || p.spans[index].start < 0
	}
}

func (p *frameParser) readBytes(size int) []byte {
	if size > len(p.input) {
		p.failed = true
		return nil
	}
	data := p.input[:size]
	p.input = p.input[size:]
	return data
}

func (p *frameParser) readByte() byte {
	if data := p.readBytes(1); data != nil {
		return data[0]
	}
	return 0
}

func (p *frameParser) readVarint() int {
	value, size := binary.Uvarint(p.input)
	if size <= 0 || value > maxNumber {
		p.failed = true
		return 0
	}
	p.input = p.input[size:]
	return int(value)
}
