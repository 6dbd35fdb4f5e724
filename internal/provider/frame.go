package provider

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// A file is a sequence of frames, of which the last one of a key replaces the others:
//
//	magic (2) ‖ CRC-32C of the rest (4) ‖ frame size (2) ‖ withdrawnAt (4) ‖ group with its authorization
const (
	frameMagic      = "\xc5\x52"
	frameHeaderSize = 12
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// storedGroup is the content of a frame. One with no records deletes its key.
type storedGroup struct {
	Group
	// withdrawnAt is this node's Unix time at the group's latest withdrawal, in seconds.
	withdrawnAt uint32
}

func (g storedGroup) isEqual(other storedGroup) bool {
	return slices.Equal(g.Records, other.Records) && bytes.Equal(g.Authorization, other.Authorization)
}

func (g storedGroup) getFrameSize() int {
	return frameHeaderSize + groupHeaderSize + len(g.Records)*recordSize + 1 + len(g.Authorization)
}

// summarize returns the index entry of g.
func (g storedGroup) summarize() *IndexEntry {
	if len(g.Records) == 0 {
		return &IndexEntry{Key: g.Key}
	}
	holders := g.ListHolders()
	return &IndexEntry{
		Key: g.Key, Holders: holders, WithdrawalCount: len(g.Records) - len(holders),
		Publisher: g.Authorization.GetPublisher(), frameSize: g.getFrameSize(),
	}
}

func appendFrame(buffer []byte, group storedGroup) []byte {
	start := len(buffer)
	buffer = append(append(buffer, frameMagic...), 0, 0, 0, 0)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(group.getFrameSize()))
	buffer = binary.BigEndian.AppendUint32(buffer, group.withdrawnAt)
	buffer = AppendGroup(buffer, group.Group)
	binary.BigEndian.PutUint32(buffer[start+2:], crc32.Checksum(buffer[start+6:], checksumTable))
	return buffer
}

// decodeFrame parses the frame at the start of data.
func decodeFrame(data []byte) (_ storedGroup, isValid bool) {
	if len(data) < frameHeaderSize || string(data[:2]) != frameMagic {
		return storedGroup{}, false
	}
	size := int(binary.BigEndian.Uint16(data[6:]))
	if size < frameHeaderSize || size > min(len(data), frameHeaderSize+MaxGroupSize) {
		return storedGroup{}, false
	}
	if crc32.Checksum(data[6:size], checksumTable) != binary.BigEndian.Uint32(data[2:]) {
		return storedGroup{}, false
	}
	group, rest, err := decodeGroup(data[frameHeaderSize:size])
	return storedGroup{Group: group, withdrawnAt: binary.BigEndian.Uint32(data[8:])}, err == nil && len(rest) == 0
}
