// Package chunkbuffer recycles the memory of large chunks.
package chunkbuffer

import (
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
)

var pool = sync.Pool{New: func() any { return new([chunk.MaxSize]byte) }}

// IsPooled is false for a chunk so small that allocating is cheaper than occupying a buffer.
func IsPooled(size int) bool { return size > chunk.MaxSize/4 && size <= chunk.MaxSize }

// Acquire returns size bytes with arbitrary contents, or nil if size is not pooled.
func Acquire(size int) []byte {
	if !IsPooled(size) {
		return nil
	}
	return pool.Get().(*[chunk.MaxSize]byte)[:size]
}

// Allocate is Acquire for any size.
func Allocate(size int) []byte {
	if IsPooled(size) {
		return Acquire(size)
	}
	return make([]byte, size)
}

// GetWeight returns the memory that Allocate takes for size bytes.
func GetWeight(size int) int {
	if IsPooled(size) {
		return chunk.MaxSize
	}
	return size
}

// Release recycles a buffer that nothing uses any more. It ignores one of another capacity.
func Release(buffer []byte) {
	if cap(buffer) == chunk.MaxSize {
		pool.Put((*[chunk.MaxSize]byte)(buffer[:chunk.MaxSize]))
	}
}
