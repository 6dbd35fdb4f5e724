package transport

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/lumen-archive/lumen/internal/udp"
)

// The first byte of a datagram is one of these types, or has dataFlag set.
const (
	typeInitiation = 1
	typeResponse   = 2
	typeBusy       = 3
	typeReset      = 4

	dataFlag = 0x80
	// ackNowFlag asks the receiver of a data packet not to delay its ACK.
	ackNowFlag = 0x40
)

const (
	// baseDatagramSize fits the minimum IPv6 MTU. Initiations are padded to it.
	baseDatagramSize = 1232
	// amplificationFactor bounds the bytes sent to an unvalidated address per byte received.
	amplificationFactor = 3

	tagSize        = 16
	dataHeaderSize = 8
	packetOverhead = dataHeaderSize + tagSize

	// handshakeHeaderSize covers the type, the initiator's session ID and the attempt index.
	handshakeHeaderSize = 6
	// initiationOverhead is Noise IK's first message without its payload.
	initiationOverhead = 96
	// echoSize is the length of the ephemeral key's prefix that identifies an initiation.
	echoSize = 16

	// maxNumber bounds session IDs, packet numbers and every varint, so that they fit an int.
	maxNumber = 1<<30 - 1
)

type (
	sessionID  uint32
	resetToken [16]byte
)

// getIPOverhead returns the size of the headers below a datagram to or from address.
func getIPOverhead(address netip.AddrPort) int { return udp.GetIPOverhead(address) }

// handshakeHeader starts an initiation, a response and a busy datagram. The latter two echo it.
type handshakeHeader struct {
	initiatorID sessionID
	// attempt counts retransmissions, which makes the first RTT sample unambiguous.
	attempt byte
}

func (h handshakeHeader) appendTo(buffer []byte, datagramType byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(buffer, datagramType), uint32(h.initiatorID)), h.attempt)
}

// parseHandshakeHeader requires at least handshakeHeaderSize bytes.
func parseHandshakeHeader(datagram []byte) (header handshakeHeader, rest []byte) {
	return handshakeHeader{sessionID(binary.BigEndian.Uint32(datagram[1:])), datagram[5]}, datagram[handshakeHeaderSize:]
}

// parameters start the encrypted payload of both handshake messages.
type parameters struct {
	id     sessionID
	types  TypeSet
	hasAES bool
	// decodesRepair is only parsed: this build always sends it.
	decodesRepair bool
	// isStarved says that the sender is so short of CPU that its acknowledgements can take longer than ackTimeout.
	isStarved  bool
	resetToken resetToken
	hello      []byte
}

// The bits of the flags in parameters.
const (
	aesFlag     = 1 << 0
	repairFlag  = 1 << 1
	starvedFlag = 1 << 2
)

const parametersFixedSize = 4 + 8 + 1 + len(resetToken{}) + 2

func (p parameters) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(p.id))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(p.types))
	flags := byte(repairFlag)
	if p.hasAES {
		flags |= aesFlag
	}
	if p.isStarved {
		flags |= starvedFlag
	}
	buffer = append(append(buffer, flags), p.resetToken[:]...)
	return append(binary.BigEndian.AppendUint16(buffer, uint16(len(p.hello))), p.hello...)
}

func parseParameters(payload []byte) (p parameters, rest []byte, ok bool) {
	if len(payload) < parametersFixedSize {
		return p, nil, false
	}
	p.id = sessionID(binary.BigEndian.Uint32(payload))
	p.types = TypeSet(binary.BigEndian.Uint64(payload[4:]))
	p.hasAES = payload[12]&aesFlag != 0
	p.decodesRepair = payload[12]&repairFlag != 0
	p.isStarved = payload[12]&starvedFlag != 0
	p.resetToken = resetToken(payload[13:])
	helloSize, rest := int(binary.BigEndian.Uint16(payload[parametersFixedSize-2:])), payload[parametersFixedSize:]
	if p.id > maxNumber || helloSize > min(len(rest), MaxHelloSize) {
		return p, nil, false
	}
	p.hello = rest[:helloSize:helloSize]
	return p, rest[helloSize:], true
}

func putDataHeader(packet []byte, receiverID sessionID, number int, ackNow bool) {
	binary.BigEndian.PutUint32(packet, uint32(receiverID))
	binary.BigEndian.PutUint32(packet[4:], uint32(number))
	packet[0] |= dataFlag
	if ackNow {
		packet[0] |= ackNowFlag
	}
}

// parseDataHeader requires at least dataHeaderSize bytes.
func parseDataHeader(packet []byte) (receiverID sessionID, number int, ackNow bool) {
	return sessionID(binary.BigEndian.Uint32(packet) & maxNumber), int(binary.BigEndian.Uint32(packet[4:]) & maxNumber), packet[0]&ackNowFlag != 0
}

// maxRetryAfter bounds how long a peer, or a forged busy datagram, can ask a caller to wait.
const maxRetryAfter = 5 * time.Second

func newBusyError(retryAfterMilliseconds int) *BusyError {
	return &BusyError{RetryAfter: min(time.Duration(retryAfterMilliseconds)*time.Millisecond, maxRetryAfter)}
}
