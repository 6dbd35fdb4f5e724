package identity

import "math"

const (
	// These bound the errors of a Space to 9%, and a node's announcements until it is 97% full to 40.
	capacityCodesPerDoubling, fillCodesPerDoubling = 4, 8
	// A node with fullCode refuses all uploads, and one with smallRoomCode those of large chunks.
	smallRoomCode, fullCode = math.MaxUint8 - 1, math.MaxUint8
)

// Space is what a storage node states about its room for large chunks. 0 means unknown. The high byte is the
// logarithm of its capacity, and the low byte that of the capacity over the free bytes, or one of those two codes.
type Space uint16

// NewSpace returns the Space of a node that has freeBytes left of capacityBytes.
func NewSpace(capacityBytes, freeBytes int64) Space {
	capacity := float64(max(capacityBytes, freeBytes, 2))
	fillCode := float64(fullCode)
	if freeBytes > 0 {
		fillCode = min(fillCodesPerDoubling*math.Log2(capacity/float64(freeBytes)), smallRoomCode-1)
	}
	return Space(math.Round(capacityCodesPerDoubling*math.Log2(capacity)))<<8 | Space(fillCode)
}

// These have the value of each code, because a reader decodes dozens for each chunk.
var capacities, freeRatios = listPowers(1.0 / capacityCodesPerDoubling), listPowers(-1.0 / fillCodesPerDoubling)

func listPowers(exponentStep float64) (powers [256]float64) {
	for code := range powers {
		powers[code] = math.Exp2(float64(code) * exponentStep)
	}
	return powers
}

// IsKnown is false for a client, and for a node of a release up to a5fea08.
func (s Space) IsKnown() bool { return s != 0 }

// IsFull reports whether the node refuses uploads of large chunks.
func (s Space) IsFull() bool { return uint8(s) >= smallRoomCode }

// WithSmallRoom returns s as the Space of a full node that still takes small chunks.
func (s Space) WithSmallRoom() Space { return s&^fullCode | smallRoomCode }

// HasSmallRoom reports whether the node is full, but takes small chunks.
func (s Space) HasSmallRoom() bool { return uint8(s) == smallRoomCode }

// IsCloseTo reports whether s differs from announced by no more than a value at the boundary of two codes can.
func (s Space) IsCloseTo(announced Space) bool {
	capacityChange, fillChange := int(s>>8)-int(announced>>8), int(uint8(s))-int(uint8(announced))
	return max(capacityChange, -capacityChange) <= 1 && (fillChange == 0 || fillChange == -1 && !announced.IsFull())
}

// GetCapacity returns the bytes that uploads may use on the empty node.
func (s Space) GetCapacity() float64 { return capacities[s>>8] }

// GetFreeRatio returns the free share of the capacity, rounded up.
func (s Space) GetFreeRatio() float64 {
	if s.IsFull() {
		return 0
	}
	return freeRatios[uint8(s)]
}
