package parity

import (
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
)

const (
	// MaxMemberCount and MaxParityCount are the dimensions of the code. A smaller group has zeros for
	// its other members and stores the first parity rows, so encoding need not know its size.
	MaxMemberCount = 60
	MaxParityCount = 6
)

// ErrTooManyErasures means that a group has lost more chunks than it has parity.
var ErrTooManyErasures = errors.New("too few chunks of the parity group are available")

var getCode = sync.OnceValue(func() reedsolomon.Encoder {
	return createCode(MaxMemberCount, reedsolomon.WithCauchyMatrix())
})

func createCode(memberCount int, matrix reedsolomon.Option) reedsolomon.Encoder {
	code, err := reedsolomon.New(memberCount, MaxParityCount, matrix, reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(fmt.Sprintf("create the Reed-Solomon code of %d members: %v", memberCount, err))
	}
	return code
}

// Decoder reconstructs one range of a chunk from the same range of the rest of its group. It keeps
// only sums, so its memory does not depend on the number of members.
type Decoder struct {
	size        int
	memberCount int
	sums        *rows
	// isAdded is indexed like Group.ListShards.
	isAdded []bool
}

// NewDecoder returns a decoder for ranges of size bytes.
func NewDecoder(group Group, size int) *Decoder {
	return &Decoder{size: size, memberCount: len(group.Members), sums: newRows(size), isAdded: make([]bool, len(group.ListShards()))}
}

// Add adds the bytes at offset in the range of the shard at index. A shard is padded with zeros, and
// must be added completely or not at all.
func (d *Decoder) Add(index, offset int, data []byte) {
	d.isAdded[index] = true
	if index < d.memberCount {
		d.sums.addMembers(index, offset, data)
		return
	}
	sum := d.sums[index-d.memberCount][offset:]
	subtle.XORBytes(sum, sum, data)
}

// Decode returns the range of the shard at index, which has not been added. It needs as many other
// shards as the group has members.
func (d *Decoder) Decode(index int) ([]byte, error) {
	// The code is linear, so a parity row less the sum of the known members is the parity of a
	// codeword in which those members are zero.
	shards := append(slices.Repeat([][]byte{make([]byte, d.size)}, MaxMemberCount), make([][]byte, MaxParityCount)...)
	required := make([]bool, MaxMemberCount)
	for shard, isAdded := range d.isAdded {
		switch row := shard - d.memberCount; {
		case row < 0 && !isAdded:
			shards[shard] = nil
			required[shard] = shard == index || index >= d.memberCount
		case row >= 0 && isAdded:
			shards[MaxMemberCount+row] = d.sums[row]
		}
	}
	if err := getCode().ReconstructSome(shards, required); err != nil {
		return nil, ErrTooManyErasures
	}
	if index < d.memberCount {
		return shards[index], nil
	}
	for member, isRequired := range required {
		if isRequired {
			d.sums.addMembers(member, 0, shards[member])
		}
	}
	return d.sums[index-d.memberCount], nil
}
