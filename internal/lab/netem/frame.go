package netem

import (
	"encoding/binary"
	"net/netip"
	"time"
)

// A frame is one real datagram. All integers are big-endian:
//
//	frame  = version:1 runID:4 record*
//	record = source:6 destination:6 region:1 delayMicroseconds:4 length:2 payload
//
// The delay is relative to the frame's arrival, so machines need no common clock. The region byte also
// holds reorderedFlag.
const (
	frameVersion     = 1
	frameHeaderSize  = 5
	recordHeaderSize = 19
	minFrameSize     = frameHeaderSize + recordHeaderSize + maxPayloadSize
	maxFrameSize     = 65507
	reorderedFlag    = 0x80
)

// record is a datagram that has passed its sender's uplink.
type record struct {
	source, destination netip.AddrPort
	region              uint8         // of the sender
	delay               time.Duration // until it leaves the sender's access link
	isReordered         bool          // by Link.ReorderRatio, so later datagrams may overtake it
	payload             []byte
}

func appendFrameHeader(frame []byte, runID uint32) []byte {
	return binary.BigEndian.AppendUint32(append(frame, frameVersion), runID)
}

func appendRecord(frame []byte, r record) []byte {
	if r.isReordered {
		r.region |= reorderedFlag
	}
	frame = appendAddress(appendAddress(frame, r.source), r.destination)
	frame = binary.BigEndian.AppendUint32(append(frame, r.region), uint32(r.delay/time.Microsecond))
	frame = binary.BigEndian.AppendUint16(frame, uint16(len(r.payload)))
	return append(frame, r.payload...)
}

func appendAddress(frame []byte, address netip.AddrPort) []byte {
	octets := address.Addr().As4()
	return binary.BigEndian.AppendUint16(append(frame, octets[:]...), address.Port())
}

// parseFrame calls handle for each record, and reports whether the whole frame was valid.
func parseFrame(frame []byte, runID uint32, handle func(record)) bool {
	if len(frame) < frameHeaderSize || frame[0] != frameVersion || binary.BigEndian.Uint32(frame[1:]) != runID {
		return false
	}
	rest := frame[frameHeaderSize:]
	for len(rest) >= recordHeaderSize {
		length := int(binary.BigEndian.Uint16(rest[17:]))
		if length > min(maxPayloadSize, len(rest)-recordHeaderSize) {
			return false
		}
		handle(record{
			source:      parseAddress(rest),
			destination: parseAddress(rest[6:]),
			region:      rest[12] &^ reorderedFlag,
			isReordered: rest[12]&reorderedFlag != 0,
			delay:       time.Duration(binary.BigEndian.Uint32(rest[13:])) * time.Microsecond,
			payload:     rest[recordHeaderSize : recordHeaderSize+length],
		})
		rest = rest[recordHeaderSize+length:]
	}
	return len(rest) == 0
}

func parseAddress(data []byte) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(data)), binary.BigEndian.Uint16(data[4:]))
}
