// Package sctp is as much of SCTP (RFC 9260) as one unordered data channel without retransmissions needs, on top
// of DTLS (RFC 8261). It has no queue, timer or congestion control, since the datagrams that it carries belong
// to a transport that has them. A complete stack takes many times the CPU (journal/carriers.md).
//
// DTLS authenticates each packet, so received checksums and verification tags are not checked.
package sctp

import (
	"bytes"
	"encoding/binary"
)

const (
	// Port is that of both ends.
	Port = 5000
	// MaxMessageSize bounds a received message.
	MaxMessageSize = 1472

	// localTag and firstTSN may be constant, because no packet outlives the DTLS keys of its association.
	localTag = 0x6c756d65
	firstTSN = 1
	// receiveWindow never fills, because messages are delivered at once.
	receiveWindow = 16 << 20
	// maxEchoSize bounds the peer's cookie and heartbeat, which are sent back.
	maxEchoSize = 1024
)

// Association is one end of an association. It does no I/O, and is not safe for concurrent use. The zero value is ready.
type Association struct {
	peerTag uint32
	sender  sender
	// receivedTSN is the highest so far. Acknowledging everything up to it hides losses from the peer, whose
	// congestion control would otherwise slow down the transport's ACKs.
	receivedTSN             uint32
	isEstablished, isClosed bool

	// partial has the fragments of a message up to partialTSN. A reordered fragment loses its message.
	partial    []byte
	partialTSN uint32

	// These are the replies that AppendReply has yet to return.
	needsInitAck, needsCookieAck, needsSack, needsForward bool
	cookie, heartbeat                                     []byte
}

// IsClosed reports whether the peer has ended the association, or closed its only channel.
func (a *Association) IsClosed() bool { return a.isClosed }

// Receive handles a packet, and calls deliver with each message that it completes. A message is a part of packet
// or a new allocation. The caller then has to send the results of AppendReply.
func (a *Association) Receive(packet []byte, deliver func(message []byte)) {
	for kind, value := range iterateElements(packet[min(commonHeaderSize, len(packet)):]) {
		switch chunkType := kind >> 8; chunkType {
		case chunkData:
			a.isEstablished = true
			a.receiveData(byte(kind), value, deliver)
		case chunkSack:
			a.needsForward = a.sender.receiveSack(value) || a.needsForward
		case chunkForwardTSN:
			a.receiveTSN(value)
		case chunkInit, chunkInitAck:
			a.receiveInit(value, chunkType == chunkInitAck)
		case chunkCookieEcho:
			a.needsCookieAck = true
		case chunkCookieAck:
			a.isEstablished = true
		case chunkHeartbeat:
			a.heartbeat = cloneEcho(value)
		case chunkAbort, chunkShutdown, chunkReconfig:
			a.isClosed = true
		}
	}
}

func cloneEcho(value []byte) []byte {
	if len(value) > maxEchoSize {
		return nil
	}
	return bytes.Clone(value)
}

// receiveInit also handles the usual case that both ends send INIT (RFC 9260, section 5.2.1).
func (a *Association) receiveInit(value []byte, isAck bool) {
	if len(value) < initHeaderSize {
		return
	}
	if tag := binary.BigEndian.Uint32(value); tag != a.peerTag {
		a.peerTag = tag
		a.receivedTSN = binary.BigEndian.Uint32(value[12:]) - 1
	}
	if !isAck {
		a.needsInitAck = true
		return
	}
	for parameterType, parameter := range iterateElements(value[initHeaderSize:]) {
		if parameterType == parameterCookie {
			a.cookie = cloneEcho(parameter)
		}
	}
}

// receiveTSN takes the TSN at the start of a DATA or FORWARD TSN chunk.
func (a *Association) receiveTSN(value []byte) {
	if len(value) < tsnSize {
		return
	}
	if tsn := binary.BigEndian.Uint32(value); isAfter(tsn, a.receivedTSN) {
		a.receivedTSN = tsn
	}
	a.needsSack = true
}

func (a *Association) receiveData(flags byte, value []byte, deliver func([]byte)) {
	a.receiveTSN(value)
	if len(value) <= dataHeaderSize || binary.BigEndian.Uint32(value[8:]) != payloadTypeBinary {
		return
	}
	tsn, message := binary.BigEndian.Uint32(value), value[dataHeaderSize:]
	if flags&flagBeginning == 0 {
		if a.partial == nil || tsn != a.partialTSN+1 {
			return
		}
		message = append(a.partial, message...)
		a.partial = nil
	}
	switch {
	case len(message) > MaxMessageSize:
	case flags&flagEnd != 0:
		deliver(message)
	default:
		a.partial = append(make([]byte, 0, MaxMessageSize), message...)
		a.partialTSN = tsn
	}
}

// AppendData appends the packet that carries message.
func (a *Association) AppendData(buffer, message []byte) []byte {
	start := len(buffer)
	buffer = a.sender.appendChunks(appendCommonHeader(buffer, a.peerTag), message)
	setChecksum(buffer[start:])
	return buffer
}

// IsEstablished reports whether the peer has shown that its end is ready for data.
func (a *Association) IsEstablished() bool { return a.isEstablished }

// HasReply reports whether AppendReply has a packet.
func (a *Association) HasReply() bool {
	return a.needsInitAck || a.needsCookieAck || a.needsSack || a.needsForward || a.cookie != nil || a.heartbeat != nil
}

// AppendReply appends the next packet that answers received ones. It requires HasReply. A lost reply is not
// repeated, because the peer repeats its request.
func (a *Association) AppendReply(buffer []byte) []byte {
	start := len(buffer)
	buffer = appendCommonHeader(buffer, a.peerTag)
	switch {
	case a.needsInitAck:
		a.needsInitAck = false
		buffer = appendInit(buffer, chunkInitAck)
	case a.cookie != nil:
		buffer = appendChunk(buffer, chunkCookieEcho, a.cookie)
		a.cookie = nil
	case a.needsCookieAck:
		a.needsCookieAck = false
		buffer = appendChunk(buffer, chunkCookieAck, nil)
	case a.heartbeat != nil:
		buffer = appendChunk(buffer, chunkHeartbeatAck, a.heartbeat)
		a.heartbeat = nil
	default:
		buffer = a.appendAcknowledgements(buffer)
	}
	setChecksum(buffer[start:])
	return buffer
}

func (a *Association) appendAcknowledgements(buffer []byte) []byte {
	var value [sackHeaderSize]byte
	if a.needsSack {
		binary.BigEndian.PutUint32(value[:], a.receivedTSN)
		binary.BigEndian.PutUint32(value[4:], receiveWindow)
		buffer = appendChunk(buffer, chunkSack, value[:])
	}
	if a.needsForward {
		buffer = appendForwardTSN(buffer, a.sender.forwardedTSN)
	}
	a.needsSack, a.needsForward = false, false
	return buffer
}

// AppendInit appends an INIT packet. Sending one saves a round trip over waiting for the peer's.
func (a *Association) AppendInit(buffer []byte) []byte {
	start := len(buffer)
	buffer = appendInit(appendCommonHeader(buffer, 0), chunkInit)
	setChecksum(buffer[start:])
	return buffer
}

// AppendAbort appends the packet that ends the association.
func (a *Association) AppendAbort(buffer []byte) []byte {
	start := len(buffer)
	buffer = appendChunk(appendCommonHeader(buffer, a.peerTag), chunkAbort, nil)
	setChecksum(buffer[start:])
	return buffer
}

func appendInit(buffer []byte, chunkType byte) []byte {
	const streamCounts = 1<<16 | 1
	var value []byte
	for _, field := range [...]uint32{localTag, receiveWindow, streamCounts, firstTSN} {
		value = binary.BigEndian.AppendUint32(value, field)
	}
	value = appendElement(value, parameterExtensions, nil, []byte{chunkForwardTSN, chunkReconfig})
	if chunkType == chunkInitAck {
		value = appendElement(value, parameterCookie, nil, make([]byte, 4)) // This end keeps its state instead.
	}
	return appendChunk(buffer, chunkType, appendElement(value, parameterForwardTSN, nil, nil))
}
