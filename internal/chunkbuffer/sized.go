package chunkbuffer

import (
	"math/bits"
	"sync"
	"unsafe"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// sizedPools holds the first byte of each buffer, by its number of blocks. A slice would cost an allocation.
var sizedPools [chunk.MaxBlockCount]sync.Pool

// GetSizedWeight returns the capacity that AcquireSized gives to size bytes. From one block on, it has three
// significant bits, so that few pools serve all sizes and waste at most a fifth.
func GetSizedWeight(size int) int {
	if size < chunk.BlockSize {
		return size
	}
	step := max(1<<(bits.Len(uint(size))-3), chunk.BlockSize)
	return (size + step - 1) / step * step
}

// AcquireSized returns size bytes, at most chunk.MaxSize, with arbitrary contents.
func AcquireSized(size int) []byte {
	capacity := GetSizedWeight(size)
	if capacity == chunk.MaxSize {
		return Acquire(size)
	}
	if capacity >= chunk.BlockSize {
		if first, isPooled := sizedPools[capacity/chunk.BlockSize].Get().(*byte); isPooled {
			return unsafe.Slice(first, capacity)[:size]
		}
	}
	return make([]byte, size, capacity)
}

// ReleaseSized recycles a result of AcquireSized, or nil.
func ReleaseSized(buffer []byte) {
	if cap(buffer) == chunk.MaxSize {
		Release(buffer)
	} else if cap(buffer) >= chunk.BlockSize {
		sizedPools[cap(buffer)/chunk.BlockSize].Put(unsafe.SliceData(buffer))
	}
}
