package voter

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/lumen-archive/lumen/internal/wire"
)

// packedSuffixes is an immutable set in Elias-Fano coding (Vigna, "Quasi-succinct indices", section 4).
// A suffix takes 20 bits in place of 32 at 60 million keys, and 16 at a billion. The zero value is empty.
type packedSuffixes struct {
	count int
	// base is the smallest suffix, and rangeWidth the number of bits of the largest difference from it.
	base       uint32
	rangeWidth uint8
	// The difference at index i has its last getLowWidth() bits at bit i*getLowWidth() of data. Its other
	// bits, plus i, are the number of a set bit in the part of data from getHighOffset() on.
	data []byte
}

func (p packedSuffixes) getLowWidth() int { return max(0, int(p.rangeWidth)-bits.Len(uint(p.count))) }

// getHighOffset leaves padding, so that any low part can be accessed as a uint64.
func (p packedSuffixes) getHighOffset() int { return p.count*p.getLowWidth()/8 + 8 }

func (p packedSuffixes) getDataSize() int {
	highWordCount := (p.count+1<<(int(p.rangeWidth)-p.getLowWidth()))/64 + 1
	return p.getHighOffset() + 8*highWordCount
}

// packSuffixes requires ascending order.
func packSuffixes(suffixes wire.MarkSuffixes) packedSuffixes {
	if len(suffixes) == 0 {
		return packedSuffixes{}
	}
	p := packedSuffixes{count: len(suffixes), base: suffixes[0], rangeWidth: uint8(bits.Len32(suffixes[len(suffixes)-1] - suffixes[0]))}
	width := p.getLowWidth()
	p.data = make([]byte, p.getDataSize())
	highParts := p.data[p.getHighOffset():]
	for index, suffix := range suffixes {
		difference := suffix - p.base
		word, low := p.data[index*width/8:], uint64(difference)&(1<<width-1)
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|low<<(index*width%8))
		highBit := int(difference>>width) + index
		highParts[highBit/8] |= 1 << (highBit % 8)
	}
	return p
}

// visitAll is an iterator in ascending order.
func (p packedSuffixes) visitAll(yield func(suffix uint32) bool) {
	width, highOffset := p.getLowWidth(), p.getHighOffset()
	for index, firstBit := 0, 0; index < p.count; firstBit += 64 {
		for word := binary.LittleEndian.Uint64(p.data[highOffset+firstBit/8:]); word != 0; word &= word - 1 {
			high := firstBit + bits.TrailingZeros64(word) - index
			low := binary.LittleEndian.Uint64(p.data[index*width/8:]) >> (index * width % 8) & (1<<width - 1)
			if !yield(p.base + (uint32(high)<<width | uint32(low))) {
				return
			}
			index++
		}
	}
}

func (p packedSuffixes) unpack() wire.MarkSuffixes {
	return slices.AppendSeq(make(wire.MarkSuffixes, 0, p.count), p.visitAll)
}

func (p packedSuffixes) contains(target uint32) bool {
	for suffix := range p.visitAll {
		if suffix >= target {
			return suffix == target
		}
	}
	return false
}

// packedHeaderSize is that of count (4), base (4) and rangeWidth (1), which precede data in the journal.
const packedHeaderSize = 9

func (p packedSuffixes) appendHeader(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(p.count))
	return append(binary.BigEndian.AppendUint32(buffer, p.base), p.rangeWidth)
}

// decodePackedSuffixes returns false unless encoded is a header and the data of a set.
func decodePackedSuffixes(encoded []byte) (suffixes wire.MarkSuffixes, isValid bool) {
	if len(encoded) < packedHeaderSize || int64(binary.BigEndian.Uint32(encoded)) > 8*int64(len(encoded)) {
		return nil, false
	}
	p := packedSuffixes{count: int(binary.BigEndian.Uint32(encoded)), base: binary.BigEndian.Uint32(encoded[4:]), rangeWidth: encoded[8], data: encoded[packedHeaderSize:]}
	if p.rangeWidth > 32 || len(p.data) != p.getDataSize() {
		return nil, false
	}
	setBitCount := 0
	for word := range slices.Chunk(p.data[p.getHighOffset():], 8) {
		setBitCount += bits.OnesCount64(binary.LittleEndian.Uint64(word))
	}
	if setBitCount != p.count {
		return nil, false
	}
	suffixes = p.unpack()
	for index := 1; index < len(suffixes); index++ {
		if suffixes[index] <= suffixes[index-1] {
			return nil, false
		}
	}
	return suffixes, true
}
