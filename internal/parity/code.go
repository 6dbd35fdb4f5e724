// Package parity protects groups of chunks with a Reed-Solomon code, and defines the chunks that
// describe those groups. It does no I/O. docs/parity.md specifies the code and the formats.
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
	MaxParityCount = 5
)

// ErrTooManyErasures means that a group has lost more chunks than it has parity.
var ErrTooManyErasures = errors.New("too few chunks of the parity group are available")

var getCode = sync.OnceValue(func() reedsolomon.Encoder {
	code, err := reedsolomon.New(MaxMemberCount, MaxParityCount,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(fmt.Sprintf("create the Reed-Solomon code: %v", err))
	}
	return code
})

// rows holds the sum of the members that have been added, for each parity row.
type rows [MaxParityCount][]byte

func newRows(size int) *rows {
	r := new(rows)
	for index := range r {
		r[index] = make([]byte, size)
	}
	return r
}

// addMember adds data, which is at offset in the member at index.
func (r *rows) addMember(index, offset int, data []byte) {
	// A tile stays in the processor's cache while it is added to each row.
	const tileSize = 128 << 10
	for tile := range slices.Chunk(data, tileSize) {
		var parts rows
		for row := range r {
			parts[row] = r[row][offset:][:len(tile)]
		}
		if err := getCode().EncodeIdx(tile, index, parts[:]); err != nil {
			panic(fmt.Sprintf("encode member %d: %v", index, err))
		}
		offset += len(tile)
	}
}

// Decoder reconstructs one range of a chunk from the same range of the rest of its group. It keeps
// only sums, so its memory does not depend on the number of members.
type Decoder struct {
	size        int
	memberCount int
	sums        *rows
	isErased    [MaxMemberCount]bool
	hasRow      [MaxParityCount]bool
	// deficit is the number of erased members less the number of parity rows.
	deficit int
}

// NewDecoder returns a decoder for ranges of size bytes. Each member must then be added or erased.
func NewDecoder(group Group, size int) *Decoder {
	return &Decoder{size: size, memberCount: len(group.Members), sums: newRows(size)}
}

// AddMember adds the bytes at offset in the range of the member at index. A member is padded with zeros.
func (d *Decoder) AddMember(index, offset int, data []byte) { d.sums.addMember(index, offset, data) }

// Erase records that no byte of the member at index is added.
func (d *Decoder) Erase(index int) {
	d.isErased[index] = true
	d.deficit++
}

// CountRequiredRows returns how many more parity rows Decode needs.
func (d *Decoder) CountRequiredRows() int { return d.deficit }

// AddParity adds the whole range of one parity row.
func (d *Decoder) AddParity(row int, data []byte) {
	subtle.XORBytes(d.sums[row], d.sums[row], data)
	d.hasRow[row] = true
	d.deficit--
}

// Decode returns the range of the chunk at index in Group.ListShards, which has not been added.
func (d *Decoder) Decode(index int) ([]byte, error) {
	if d.deficit > 0 {
		return nil, ErrTooManyErasures
	}
	// The code is linear, so a parity row less the sum of the known members is the parity of a
	// codeword in which those members are zero.
	zeros := make([]byte, d.size)
	shards := make([][]byte, MaxMemberCount+MaxParityCount)
	required := make([]bool, MaxMemberCount)
	for member, isErased := range d.isErased {
		required[member] = isErased && (member == index || index >= d.memberCount)
		if !isErased {
			shards[member] = zeros
		}
	}
	for row, hasRow := range d.hasRow {
		if hasRow {
			shards[MaxMemberCount+row] = d.sums[row]
		}
	}
	if err := getCode().ReconstructSome(shards, required); err != nil || index < d.memberCount {
		return shards[index], err
	}
	for member, isErased := range d.isErased {
		if isErased {
			d.sums.addMember(member, 0, shards[member])
		}
	}
	return d.sums[index-d.memberCount], nil
}
