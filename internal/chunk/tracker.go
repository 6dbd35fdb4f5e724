package chunk

import (
	"iter"
	"sync/atomic"
)

// BlockTracker passes a chunk's verified blocks to one consumer, without blocking the producer. The
// zero value has no blocks.
type BlockTracker struct {
	isVerified [MaxBlockCount]atomic.Bool
	isTaken    [MaxBlockCount]bool // Belongs to the consumer.
}

// MarkVerified records the block at index.
func (t *BlockTracker) MarkVerified(index int) { t.isVerified[index].Store(true) }

// MarkIfInBuffer records a verified block if its data is the block's own memory in buffer, which
// holds the chunk from bufferOffset on. So the consumer never takes bytes that were not verified.
func (t *BlockTracker) MarkIfInBuffer(index int, data, buffer []byte, bufferOffset int) {
	start := index*BlockSize - bufferOffset
	isInRange := start >= 0 && start < len(buffer)
	if isInRange && len(data) > 0 && &data[0] == &buffer[start] {
		t.MarkVerified(index)
	}
}

// MarkRangeVerified records the blocks that cover the chunk's bytes from start to end.
func (t *BlockTracker) MarkRangeVerified(start, end int) {
	for index := start / BlockSize; index < CountBlocks(end); index++ {
		t.MarkVerified(index)
	}
}

// IsVerified reports whether the block at index has been recorded.
func (t *BlockTracker) IsVerified(index int) bool { return t.isVerified[index].Load() }

// TakeRuns yields the start and end offset of each run of verified blocks that it has not yielded
// before, in a chunk of size bytes.
func (t *BlockTracker) TakeRuns(size int) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		for first := range MaxBlockCount {
			end := first
			for ; end < MaxBlockCount && !t.isTaken[end] && t.IsVerified(end); end++ {
				t.isTaken[end] = true
			}
			if end > first && !yield(first*BlockSize, min(end*BlockSize, size)) {
				return
			}
		}
	}
}

// IsRangeVerified reports whether every block that covers the chunk's bytes from start to end has been recorded.
func (t *BlockTracker) IsRangeVerified(start, end int) bool {
	for index := start / BlockSize; index < CountBlocks(end); index++ {
		if !t.IsVerified(index) {
			return false
		}
	}
	return true
}
