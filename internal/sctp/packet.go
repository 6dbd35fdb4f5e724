package sctp

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
)

// Chunk types, of RFC 9260 unless noted.
const (
	chunkData         = 0
	chunkInit         = 1
	chunkInitAck      = 2
	chunkSack         = 3
	chunkHeartbeat    = 4
	chunkHeartbeatAck = 5
	chunkAbort        = 6
	chunkShutdown     = 7
	chunkCookieEcho   = 10
	chunkCookieAck    = 11
	chunkReconfig     = 130 // RFC 6525.
	chunkForwardTSN   = 192 // RFC 3758.
)

// Flags of a DATA chunk.
const (
	flagEnd       = 1
	flagBeginning = 2
	flagUnordered = 4
)

// Parameter types of INIT and INIT ACK.
const (
	parameterCookie     = 7
	parameterExtensions = 0x8008
	parameterForwardTSN = 0xc000
)

const (
	commonHeaderSize  = 12
	elementHeaderSize = 4
	// These are the fixed parts of the chunks' values.
	dataHeaderSize = 12
	initHeaderSize = 16
	sackHeaderSize = 12
	tsnSize        = 4

	// payloadTypeBinary marks a binary message of a data channel (RFC 8831, section 8).
	payloadTypeBinary = 53

	// DataOverhead is what AppendData adds to a message, at most.
	DataOverhead = commonHeaderSize + 2*elementHeaderSize + tsnSize + dataHeaderSize + 3
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func pad(size int) int { return (size + 3) &^ 3 }

// iterateElements yields the first two bytes and the value of each chunk or parameter, up to a malformed one.
func iterateElements(data []byte) iter.Seq2[uint16, []byte] {
	return func(yield func(uint16, []byte) bool) {
		for len(data) >= elementHeaderSize {
			size := int(binary.BigEndian.Uint16(data[2:]))
			if size < elementHeaderSize || size > len(data) || !yield(binary.BigEndian.Uint16(data), data[elementHeaderSize:size:size]) {
				return
			}
			data = data[min(pad(size), len(data)):]
		}
	}
}

// appendElement appends a chunk or a parameter whose value is the concatenation of header and value.
func appendElement(buffer []byte, kind uint16, header, value []byte) []byte {
	var padding [3]byte
	size := elementHeaderSize + len(header) + len(value)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(kind)<<16|uint32(size))
	return append(append(append(buffer, header...), value...), padding[:pad(size)-size]...)
}

func appendChunk(buffer []byte, chunkType byte, value []byte) []byte {
	return appendElement(buffer, uint16(chunkType)<<8, nil, value)
}

// appendForwardTSN abandons every TSN up to tsn.
func appendForwardTSN(buffer []byte, tsn uint32) []byte {
	var value [tsnSize]byte
	binary.BigEndian.PutUint32(value[:], tsn)
	return appendChunk(buffer, chunkForwardTSN, value[:])
}

// appendCommonHeader leaves the checksum to setChecksum.
func appendCommonHeader(buffer []byte, tag uint32) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, Port<<16|Port)
	return binary.BigEndian.AppendUint64(buffer, uint64(tag)<<32)
}

func setChecksum(packet []byte) {
	binary.LittleEndian.PutUint32(packet[8:], crc32.Checksum(packet, castagnoliTable))
}

// isAfter compares TSNs, which wrap around.
func isAfter(tsn, other uint32) bool { return int32(tsn-other) > 0 }
