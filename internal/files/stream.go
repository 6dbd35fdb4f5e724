package files

import (
	"context"
	"errors"
	"math/bits"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

const (
	// firstRangeSize is fetched by itself after a seek, so that the first bytes do not wait for a
	// whole chunk.
	firstRangeSize = 256 << 10
	// socketBufferSize is about what a socket accepts before its peer has read anything.
	socketBufferSize = 256 << 10
	// A reader takes the verified blocks of a range that has been in flight for partialReadDelay, and then again at that
	// interval. Waking it for each block would cost more than its write.
	partialReadDelay = 200 * time.Millisecond
	// maxStreamRanges bounds the requests of a stream whose chunks are partly cached.
	maxStreamRanges = 256
)

// readPlan is what a caller has said about its reads.
type readPlan struct {
	// declaredEnd, if it is beyond the offset, ends the read-ahead.
	declaredEnd int64
	// isTentative means that the caller may well stop before declaredEnd.
	isTentative bool
	// isRemote means that the output is a socket.
	isRemote bool
	// readSize is the size of the caller's buffer.
	readSize int
}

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
	// isCounted means that the stream counts toward Memory.streamCount.
	isCounted bool
	// hasReservation means that Memory.waitCount includes the stream, which has no range yet.
	hasReservation bool

	rate readRate
	// The reader has waited for waitTime in all, and rate includes recordedWaitTime of that.
	waitTime, recordedWaitTime time.Duration
	// startCredit is the result of Memory.takeStartCredit, less the bytes that rate includes.
	startCredit int64
}

func (r *Resolver) newStream(item Item, offset int64) *stream {
	return &stream{resolver: r, item: item, id: GenerateStreamID(), start: offset, offset: offset, next: offset, rate: readRate{recordedAt: time.Now()}}
}

// take consumes 1 to maxLength bytes, or fails. The offset is less than the file's size. The caller must unpin the result.
func (s *stream) take(ctx context.Context, maxLength int, plan readPlan) (pinnedRange, error) {
	readyLength, err := s.loadHead(ctx, plan)
	if err != nil {
		return pinnedRange{}, err
	}
	// A takedown may have arrived since the range was pinned.
	head := s.ranges[0]
	if err := s.resolver.checkBlocklist(ctx, head.Extent, Extent.Overlaps, s.item.Root.CID, s.item.Path()); err != nil {
		return pinnedRange{}, err
	}
	if length := min(maxLength, readyLength); length < head.Length {
		head.Length = length
		s.resolver.memory.addPin(head.segment)
		s.advance(int64(length))
	} else {
		s.offset += int64(head.Length)
		s.removeHead()
	}
	return head, nil
}

// read copies at least one byte to buffer, or fails.
func (s *stream) read(ctx context.Context, buffer []byte, plan readPlan) (int, error) {
	plan.readSize = len(buffer)
	taken, err := s.take(ctx, len(buffer), plan)
	if err != nil {
		return 0, err
	}
	defer s.resolver.memory.unpin(taken.segment)
	return copy(buffer, taken.getData()), nil
}

// loadHead returns how many bytes of the first range are verified, which is at least one.
func (s *stream) loadHead(ctx context.Context, plan readPlan) (readyLength int, _ error) {
	callSequence := s.resolver.memory.segmentCount.Load()
	if s.offset == s.start { // The caller may have done other work since it started the stream.
		s.rate.recordedAt = time.Now()
		s.recordedWaitTime = s.waitTime
	}
	for {
		if err := s.ensureFilled(ctx, plan); err != nil {
			return 0, err
		}
		readyLength, err := s.waitForHead(ctx, callSequence)
		if err == nil {
			s.ranges[0] = s.resolver.memory.detachIfOversized(s.ranges[0], s.next-s.offset)
		}
		if !errors.Is(err, errStaleFailure) {
			return readyLength, err
		}
		s.trim(0)
	}
}

func (s *stream) waitForHead(ctx context.Context, callSequence uint64) (readyLength int, _ error) {
	head := s.ranges[0]
	if head.segment.isReadable() {
		return head.Length, nil
	}
	startTime := time.Now()
	defer func() { s.waitTime += time.Since(startTime) }()
	head.segment.awaited.set()
	if length := s.waitForPrefix(ctx, head); length > 0 {
		return length, nil
	}
	return head.Length, s.resolver.waitForSegmentSince(ctx, head.segment, head.Extent, callSequence, startTime)
}

// waitForPrefix returns 0 once the fetch of head has finished, its chunk is missing or ctx has ended.
func (s *stream) waitForPrefix(ctx context.Context, head pinnedRange) (readyLength int) {
	defer s.resolver.memory.countWait(head.segment)()
	for delay := partialReadDelay - time.Since(head.segment.createdAt); ; delay = partialReadDelay {
		if delay > 0 && !head.segment.outlasts(ctx, delay) {
			return 0
		}
		if length := head.countVerifiedPrefix(); length > 0 && !head.segment.supply.missing.isSet() {
			return length
		}
	}
}

// ensureFilled returns nil if the stream has a range. A failure to read ahead is reported when the reader reaches that offset.
func (s *stream) ensureFilled(ctx context.Context, plan readPlan) error {
	if !s.isFilled {
		if err := s.fill(ctx, plan); len(s.ranges) == 0 {
			return err
		}
		s.isFilled = true
	}
	return nil
}

// trim unpins the ranges that end more than keptBytes ahead. Those that are loaded stay in the cache.
func (s *stream) trim(keptBytes int64) {
	for s.next-s.offset > keptBytes {
		last := &s.ranges[len(s.ranges)-1]
		s.next -= int64(last.Length)
		s.resolver.memory.unpin(last.segment)
		last.segment = nil
		s.ranges = s.ranges[:len(s.ranges)-1]
		s.isFilled = false
	}
}

// measureRate returns s.rate as of now.
func (s *stream) measureRate(now time.Time) readRate {
	rate := s.rate
	rate.record(now, s.offset-s.start-rate.totalBytes, s.waitTime-s.recordedWaitTime)
	return rate
}

func (s *stream) updateRate() {
	byteCount := s.offset - s.start - s.rate.totalBytes
	if byteCount == 0 {
		return
	}
	s.rate = s.measureRate(time.Now())
	s.recordedWaitTime = s.waitTime
	s.resolver.memory.recordRead(s.rate.recordedAt, byteCount, min(byteCount, s.startCredit))
	s.startCredit = max(s.startCredit-byteCount, 0)
}

func (s *stream) computeDemand(rate *readRate, plan readPlan) int64 {
	var initialBytes, unprovenBytes int64 = minReadAhead, 0
	if plan.declaredEnd > s.offset {
		initialBytes = firstRangeSize
	}
	if plan.isRemote {
		unprovenBytes = socketBufferSize
	}
	return max(rate.computeDemand(s.resolver.memory.getLatency(), initialBytes, unprovenBytes), int64(plan.readSize))
}

// computeReadAhead returns how many of remainingBytes the stream should hold, and how many it could use.
func (s *stream) computeReadAhead(plan readPlan, remainingBytes int64) (readAhead, demand int64) {
	if remainingBytes <= minReadAhead && s.next == s.start {
		return minReadAhead, minReadAhead
	}
	memory := s.resolver.memory
	if !s.isCounted {
		s.isCounted = true
		memory.addStreams(1)
	}
	s.updateRate()
	demand, allowance := s.computeDemand(&s.rate, plan), memory.computeAllowance(&s.rate, s.next-s.offset)
	if isCommitted := plan.declaredEnd > s.offset && !plan.isTentative; isCommitted && s.next == s.start && demand < min(remainingBytes, allowance) {
		s.startCredit += memory.takeStartCredit(time.Now(), min(remainingBytes, allowance))
		demand = max(demand, s.startCredit)
	}
	return max(min(demand, allowance), minReadAhead), demand
}

// chooseRangeSize returns at most half of readAhead, so that one range arrives while another is read. It has two
// significant bits, so that streams recycle each other's buffers.
func chooseRangeSize(readAhead int64) int {
	size := int(min(readAhead/2, chunk.MaxSize))
	step := 1 << (bits.Len(uint(size)) - 2)
	return size / step * step
}

// fill pins the ranges of the read-ahead.
func (s *stream) fill(ctx context.Context, plan readPlan) error {
	limit := plan.declaredEnd
	if limit <= s.offset {
		limit = s.item.Content.Size
	}
	if s.next >= limit {
		return nil
	}
	readAhead, demand := s.computeReadAhead(plan, limit-s.offset)
	if turnSize := s.resolver.memory.chooseTurnSize(&s.rate, demand, readAhead); turnSize > 0 {
		if len(s.ranges) > 0 {
			return nil
		}
		return s.takeTurn(ctx, limit, turnSize)
	}
	rangeSize := chooseRangeSize(readAhead)
	for s.next < limit && len(s.ranges) < maxStreamRanges {
		e, err := s.findNextRange(ctx, limit, readAhead, rangeSize)
		if err != nil {
			return err
		}
		heldBytes := s.next - s.offset + int64(e.Length)
		if heldBytes > minReadAhead && !s.resolver.memory.hasStreamCapacity(e.Length) {
			if len(s.ranges) > 0 {
				return nil
			}
			e.Length = minReadAhead - e.Offset%chunk.BlockSize
		} else if heldBytes > readAhead && len(s.ranges) > 0 {
			return nil
		}
		s.addRange(ctx, e, readAhead)
	}
	return nil
}

func (s *stream) addRange(ctx context.Context, e Extent, readAhead int64) {
	pinned := s.resolver.pinRange(ctx, e, s.id)
	s.passReservation(pinned.segment)
	s.next += int64(pinned.Length)
	s.ranges = append(s.ranges, s.resolver.memory.detachIfOversized(pinned, readAhead))
}

// findNextRange returns the extent that follows the stream's ranges. Unless it reaches limit, it ends with a block.
func (s *stream) findNextRange(ctx context.Context, limit, readAhead int64, rangeSize int) (Extent, error) {
	if s.item.Content.Link.CID.IsManifest {
		defer func(startTime time.Time) { s.waitTime += time.Since(startTime) }(time.Now())
	}
	e, err := s.resolver.FindAllowedExtent(ctx, s.item, s.next)
	e.Length = int(min(int64(e.Length), limit-s.next))
	if s.next == s.start {
		if e.Length <= int(min(readAhead, 4*firstRangeSize)) {
			return e, err
		}
		rangeSize = int(min(readAhead, firstRangeSize)) / chunk.BlockSize * chunk.BlockSize
	}
	if e.Length > rangeSize {
		e.Length = rangeSize - e.Offset%chunk.BlockSize
	}
	return e, err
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
		s.removeHead()
	}
}

func (s *stream) removeHead() {
	s.ranges[0].segment = nil
	s.ranges = s.ranges[1:]
	s.isFilled = false
}

// release returns the stream's memory. It can be read again afterwards.
func (s *stream) release() {
	s.trim(0)
	if s.isCounted {
		s.updateRate()
		s.isCounted = false
		s.resolver.memory.addStreams(-1)
	}
}
