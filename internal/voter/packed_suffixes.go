package voter

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/lumen-archive/lumen/internal/wire"
)

// packedSuffixes is an immutable set in Elias-Fano coding (Vigna, "Quasi-succinct indices", section 4).
// At 60 million keys, a suffix takes 20 bits in place of 32. The zero value is empty.
type packedSuffixes struct {
	count int
	// The suffix at index i has its last getLowWidth() bits at bit i*getLowWidth() of data. Its other
	// bits, plus i, are the number of a set bit in the part of data from getHighOffset() on.
	data []byte
}

func (p packedSuffixes) getLowWidth() int { return 32 - bits.Len(uint(p.count)) }

// getHighOffset leaves padding, so that any low part can be accessed as a uint64.
func (p packedSuffixes) getHighOffset() int { return p.count*p.getLowWidth()/8 + 8 }

// packSuffixes requires ascending order.
func packSuffixes(suffixes wire.MarkSuffixes) packedSuffixes {
	p := packedSuffixes{count: len(suffixes)}
	width := p.getLowWidth()
	highWordCount := (p.count+1<<(32-width))/64 + 1
	p.data = make([]byte, p.getHighOffset()+8*highWordCount)
	highParts := p.data[p.getHighOffset():]
	for index, suffix := range suffixes {
		word, low := p.data[index*width/8:], uint64(suffix)&(1<<width-1)
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|low<<(index*width%8))
		highBit := int(suffix>>width) + index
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
			if !yield(uint32(high)<<width | uint32(low)) {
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
