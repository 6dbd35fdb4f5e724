package identity

import "math"

const (
	// spaceCodesPerDoubling bounds the error of a Space to 19%, and a node's announcements while it fills to about 30.
	spaceCodesPerDoubling = 4
	fullCode              = math.MaxUint8
)

// Space is what a storage node states about its room for large chunks. 0 means unknown. The high byte is the
// logarithm of its capacity, and the low byte that of the capacity over the free bytes, or fullCode.
type Space uint16

// NewSpace returns the Space of a node that has freeBytes left of capacityBytes.
func NewSpace(capacityBytes, freeBytes int64) Space {
	capacity := float64(max(capacityBytes, freeBytes, 2))
	fillCode := float64(fullCode)
	if freeBytes > 0 {
		fillCode = spaceCodesPerDoubling * math.Log2(capacity/float64(freeBytes))
	}
	return Space(math.Round(spaceCodesPerDoubling*math.Log2(capacity)))<<8 | Space(fillCode)
}

// powers has the value of each code, because a reader decodes dozens for each chunk.
var powers = func() (table [256]float64) {
	for code := range table {
		table[code] = math.Exp2(float64(code) / spaceCodesPerDoubling)
	}
	return table
}()

// IsKnown is false for a client, and for a node of a release up to a5fea08.
func (s Space) IsKnown() bool { return s != 0 }

// IsFull reports whether the node refuses uploads of large chunks.
func (s Space) IsFull() bool { return uint8(s) == fullCode }

// GetCapacity returns the bytes that uploads may use on the empty node.
func (s Space) GetCapacity() float64 { return powers[s>>8] }

// GetFreeRatio returns the free share of the capacity, rounded up.
func (s Space) GetFreeRatio() float64 {
	if s.IsFull() {
		return 0
	}
	return 1 / powers[uint8(s)]
}
