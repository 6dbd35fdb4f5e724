package sctp

import "encoding/binary"

const (
	// A path reorders if more than minReorderedCount packets, and one in reorderedRatio, have come too late.
	minReorderedCount, reorderedRatio = 4, 64
	// forwardInterval is the least number of TSNs between two FORWARD TSN chunks on such a path.
	forwardInterval = 16
)

// sender numbers messages, and abandons the lost ones.
//
// A peer that sees a gap in the TSNs acknowledges every packet, and lists all gaps, which at 3% loss costs a ninth of
// the data. So each packet abandons all earlier TSNs, and the peer never sees one. It also skips a TSN, because a FORWARD
// TSN that changes nothing is acknowledged at once too. The peer then discards a reordered packet as a duplicate. If it
// reports many of those, the sender leaves each gap open for a round trip instead.
type sender struct {
	// sentTSN and forwardedTSN are the latest of each kind, or firstTSN-1.
	sentTSN, forwardedTSN     uint32
	sentCount, duplicateCount int64
	isReordering              bool
}

func (s *sender) appendChunks(buffer, message []byte) []byte {
	if !s.isReordering {
		s.sentTSN++
		s.forwardedTSN = s.sentTSN
		buffer = appendForwardTSN(buffer, s.forwardedTSN)
	}
	s.sentTSN++
	s.sentCount++
	var header [dataHeaderSize]byte // Stream 0, and no sequence number.
	binary.BigEndian.PutUint32(header[:], s.sentTSN)
	binary.BigEndian.PutUint32(header[8:], payloadTypeBinary)
	return appendElement(buffer, chunkData<<8|flagUnordered|flagBeginning|flagEnd, header[:], message)
}

// receiveSack reports whether forwardedTSN has advanced, and has to be sent.
func (s *sender) receiveSack(value []byte) (hasAdvanced bool) {
	if len(value) < sackHeaderSize {
		return false
	}
	s.duplicateCount += int64(binary.BigEndian.Uint16(value[10:]))
	if s.duplicateCount > minReorderedCount+s.sentCount/reorderedRatio {
		s.isReordering = true
	}
	gapCount := int(binary.BigEndian.Uint16(value[8:]))
	end := sackHeaderSize + 4*gapCount
	if gapCount == 0 || len(value) < end {
		return false
	}
	highestTSN := binary.BigEndian.Uint32(value) + uint32(binary.BigEndian.Uint16(value[end-2:]))
	if isAfter(s.forwardedTSN+forwardInterval, highestTSN) || isAfter(highestTSN, s.sentTSN) {
		return false
	}
	s.forwardedTSN = highestTSN
	return true
}
