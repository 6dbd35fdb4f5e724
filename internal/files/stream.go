package files

import (
	"context"
	"errors"

	"github.com/lumen-archive/lumen/internal/chunk"
)

const (
	// firstRangeSize is fetched by itself after a seek, so that the first bytes do not wait for a
	// whole chunk.
	firstRangeSize = 256 << 10
	// The read-ahead starts at initialReadAhead if the caller has declared how far it will read, and
	// otherwise at minRangeSize. It grows with the bytes that were read in sequence, so a reader that
	// soon seeks again wastes little.
	initialReadAhead = 2 * chunk.MaxSize
	maxReadAhead     = 64 << 20
	// maxStreamRanges bounds the requests of a stream whose chunks are partly cached.
	maxStreamRanges = 128
)

// stream reads a file in sequence from one offset, and keeps the segments ahead of it pinned.
type stream struct {
	resolver *Resolver
	item     Item
	id       uint64
	// ranges covers the file from offset to next, in order.
	start, offset, next int64
	ranges              []pinnedRange
	// isFilled means that no range has been consumed since the last fill.
	isFilled bool
	// isTransfer means that the stream counts toward Memory.transferCount.
	isTransfer bool
}

func (r *Resolver) newStream(item Item, offset int64) *stream {
	return &stream{resolver: r, item: item, id: GenerateStreamID(), start: offset, offset: offset, next: offset}
}

// read copies at least one byte to buffer, or fails. The offset is less than the file's size.
func (s *stream) read(ctx context.Context, buffer []byte, declaredEnd int64) (int, error) {
	if err := s.loadHead(ctx, len(buffer), declaredEnd); err != nil {
		return 0, err
	}
	// A takedown may have arrived since the range was pinned.
	head := s.ranges[0]
	if err := s.resolver.checkBlocklist(ctx, head.Extent, Extent.Overlaps, s.item.Root.CID, s.item.Path()); err != nil {
		return 0, err
	}
	count := copy(buffer, head.getData())
	s.advance(int64(count))
	return count, nil
}

// loadHead returns nil once the segment of the first range is loaded.
func (s *stream) loadHead(ctx context.Context, readSize int, declaredEnd int64) error {
	callSequence := s.resolver.memory.segmentCount.Load()
	for {
		if !s.isFilled {
			// A failure to read ahead is reported when the reader reaches that offset.
			if err := s.fill(ctx, readSize, declaredEnd); len(s.ranges) == 0 {
				return err
			}
			s.isFilled = true
		}
		head := s.ranges[0].segment
		head.awaited.set()
		if err := s.resolver.waitForSegment(ctx, head, s.ranges[0].Extent, callSequence); !errors.Is(err, errStaleFailure) {
			return err
		}
		s.dropReadAhead()
	}
}

// dropReadAhead unpins every range. Those that are loaded stay in the cache.
func (s *stream) dropReadAhead() {
	offset := s.offset
	s.advance(s.next - offset)
	s.offset, s.next = offset, offset
}

// fill pins the ranges of the read-ahead, as far as the stream's share of the memory allows.
func (s *stream) fill(ctx context.Context, readSize int, declaredEnd int64) error {
	memory := s.resolver.memory
	consumedBytes := s.offset - s.start
	readAhead := min(max(initialReadAhead, int64(readSize))+4*consumedBytes, maxReadAhead)
	limit := declaredEnd
	if declaredEnd <= s.offset {
		readAhead = min(readAhead, max(minRangeSize, int64(readSize))+16*consumedBytes)
		limit = s.item.Content.Size
	}
	if readAhead < chunk.MaxSize {
		limit = min(limit, s.offset+readAhead)
	}
	if !s.isTransfer && limit-s.offset > firstRangeSize {
		s.isTransfer = true
		memory.addTransfers(1)
	}
	rangeSize := memory.getRangeSize()
	ownBytes := memory.getChargedBytes(s.ranges...)
	for s.next < min(limit, s.offset+readAhead) && len(s.ranges) < maxStreamRanges {
		e, err := s.resolver.FindAllowedExtent(ctx, s.item, s.next)
		if err != nil {
			return err
		}
		e.Length = int(min(int64(e.Length), int64(rangeSize-e.Offset%rangeSize), limit-s.next))
		if s.next == s.start && e.Length > 4*firstRangeSize {
			e.Length = firstRangeSize
		}
		if !memory.hasCapacity(ownBytes, e.Length) {
			if len(s.ranges) > 0 {
				return nil
			}
			e.Length = min(e.Length, minRangeSize)
		}
		pinned := s.resolver.pinRange(ctx, e, s.id)
		s.ranges = append(s.ranges, pinned)
		s.next += int64(pinned.Length)
		ownBytes += memory.getChargedBytes(pinned)
	}
	return nil
}

// advance discards count bytes, which ranges must cover.
func (s *stream) advance(count int64) {
	s.offset += count
	for count > 0 {
		head := &s.ranges[0]
		if count < int64(head.Length) {
			head.Offset += int(count)
			head.Length -= int(count)
			return
		}
		count -= int64(head.Length)
		s.resolver.memory.unpin(head.segment)
		head.segment = nil
		s.ranges = s.ranges[1:]
		s.isFilled = false
	}
}

func (s *stream) close() {
	s.dropReadAhead()
	if s.isTransfer {
		s.resolver.memory.addTransfers(-1)
	}
}
