package parity

import (
	"bytes"
	"crypto/subtle"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
)

const (
	// The rows exceed the processor's cache, so each pass over them is limited by memory. One pass adds batchLength members.
	batchLength = 4
	// A tile of each member and row stays in the cache. Its size is no power of two, so that they use different cache sets.
	tileSize = 64<<10 + 64
	// One core would delay the end of a download that decodes a chunk.
	maxWorkerCount = 4
)

// rows holds the sum of the members that have been added, for each parity row.
type rows [MaxParityCount][]byte

func newRows(size int) *rows {
	r := new(rows)
	for index := range r {
		r[index] = make([]byte, size)
	}
	return r
}

// getBatchCode[first][count-1] returns the columns of the code for count members from index first. The library's EncodeIdx
// would need none, but uses no kernel for several rows.
var getBatchCode = func() (getters [MaxMemberCount][batchLength]func() reedsolomon.Encoder) {
	for first := range getters {
		for index := range batchLength {
			getters[first][index] = sync.OnceValue(func() reedsolomon.Encoder { return createBatchCode(first, index+1) })
		}
	}
	return getters
}()

// createBatchCode obtains the coefficients as the parity of unit vectors.
func createBatchCode(first, count int) reedsolomon.Encoder {
	matrix := newRows(count)
	for column := range count {
		unit := make([]byte, count)
		unit[column] = 1
		if err := getCode().EncodeIdx(unit, first+column, matrix[:]); err != nil {
			panic(fmt.Sprintf("encode member %d: %v", first+column, err))
		}
	}
	return createCode(count, reedsolomon.WithCustomMatrix(matrix[:]))
}

// tilePool has room for the padded members of a batch, and for their parity.
var tilePool = sync.Pool{New: func() any { return new([batchLength + MaxParityCount][tileSize]byte) }}

// addMembers adds up to batchLength members from index first. Their bytes are those from offset.
func (r *rows) addMembers(first, offset int, members ...[]byte) {
	code, size := getBatchCode[first][len(members)-1](), 0
	for _, member := range members {
		size = max(size, len(member))
	}
	var workers errgroup.Group
	for worker := range min(maxWorkerCount, (size+tileSize-1)/tileSize) {
		workers.Go(func() (err error) {
			for start := worker * tileSize; start < size && err == nil; start += maxWorkerCount * tileSize {
				err = r.addTile(code, members, offset, start, min(start+tileSize, size))
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		panic(fmt.Sprintf("encode %d members from index %d: %v", len(members), first, err))
	}
}

func (r *rows) addTile(code reedsolomon.Encoder, members [][]byte, offset, start, end int) error {
	tiles := tilePool.Get().(*[batchLength + MaxParityCount][tileSize]byte)
	defer tilePool.Put(tiles)
	shards := make([][]byte, len(members)+MaxParityCount)
	for index := range shards {
		shards[index] = tiles[index][:end-start]
	}
	for index, member := range members {
		if len(member) >= end {
			shards[index] = member[start:end]
		} else {
			clear(shards[index][copy(shards[index], member[min(start, len(member)):]):])
		}
	}
	err := code.Encode(shards)
	for index, product := range shards[len(members):] {
		sum := r[index][offset+start:]
		subtle.XORBytes(sum, sum, product)
	}
	return err
}

// encoder computes the rows of one group from its members in order. It keeps copies of under batchLength of them.
type encoder struct {
	sums       *rows
	addedCount int
	pending    [][]byte
}

// newEncoder takes its rows from the pool of chunks.
func newEncoder(size int) *encoder {
	e := &encoder{sums: new(rows)}
	for index := range e.sums {
		e.sums[index] = chunkbuffer.Allocate(size)
		clear(e.sums[index])
	}
	return e
}

// copyChunk returns a copy for chunkbuffer.Release. Only a full chunk takes a pooled buffer, because many smaller ones can be deferred.
func copyChunk(data []byte) []byte {
	if len(data) < chunk.MaxSize {
		return bytes.Clone(data)
	}
	return append(chunkbuffer.Allocate(len(data))[:0], data...)
}

// addMember takes over data if it is a result of copyChunk, as isCopy says, and otherwise does not keep it.
func (e *encoder) addMember(data []byte, isCopy bool) {
	switch {
	case isCopy:
		e.pending = append(e.pending, data)
	case len(e.pending) < batchLength-1:
		e.pending = append(e.pending, copyChunk(data))
	default:
		e.flushBatch(data)
	}
	if len(e.pending) == batchLength {
		e.flushBatch()
	}
}

// flushBatch adds the pending members, followed by last.
func (e *encoder) flushBatch(last ...[]byte) {
	batch := slices.Concat(e.pending, last)
	e.sums.addMembers(e.addedCount, 0, batch...)
	e.addedCount += len(batch)
	for _, data := range e.pending {
		chunkbuffer.Release(data)
	}
	e.pending = nil
}

// finishRows returns the parity of all members.
func (e *encoder) finishRows() *rows {
	if len(e.pending) > 0 {
		e.flushBatch()
	}
	return e.sums
}
