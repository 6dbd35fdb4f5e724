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
	"golang.org/x/sync/errgroup"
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
	// A tile stays in the processor's cache while it is added to each row. One core adds only about
	// 1 GB/s, which would limit an upload on a fast link.
	const tileSize, maxConcurrentTiles = 256 << 10, 4
	var tiles errgroup.Group
	tiles.SetLimit(maxConcurrentTiles)
	for tile := range slices.Chunk(data, tileSize) {
		var parts rows
		for row := range r {
			parts[row] = r[row][offset:][:len(tile)]
		}
		tiles.Go(func() error { return getCode().EncodeIdx(tile, index, parts[:]) })
		offset += len(tile)
	}
	if err := tiles.Wait(); err != nil {
		panic(fmt.Sprintf("encode member %d: %v", index, err))
	}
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
		d.sums.addMember(index, offset, data)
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
			d.sums.addMember(member, 0, shards[member])
		}
	}
	return d.sums[index-d.memberCount], nil
}
