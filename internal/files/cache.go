package files

import (
	"container/list"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/manifest"
)

const (
	// segmentOverhead is the memory of a segment apart from its content, in bytes.
	segmentOverhead = 2 << 10
	// A stream copies its part of a segment that is over oversizeFactor times its read-ahead.
	oversizeFactor = 4
)

// segment is the unit of the cache: a decoded manifest, or consecutive blocks of a raw chunk.
// Segments do not overlap, so everyone who needs a block shares one fetch of it. A segment that is
// pinned is never evicted, and its fetch is canceled when the last pin is released.
type segment struct {
	// extent changes only when a chunk of unknown size arrives.
	Extent
	// sequence is Memory.segmentCount just after the creation, which precedes the fetch.
	sequence  uint64
	cancel    context.CancelFunc
	supply    supply
	createdAt time.Time
	// buffer, if not nil, is the result of chunkbuffer.AcquireSized that the fetch fills. It is recycled once the fetch
	// has ended, and the segment is neither pinned nor cached.
	buffer []byte
	// blocks has those that the fetch has verified.
	blocks *chunk.BlockTracker
	// awaited is set once a reader is blocked by the segment, and finished once content and err are set.
	awaited, finished *latch
	segmentContent
	err error
	// isCounted is set while a wait for the segment counts toward Memory.waitCount.
	isCounted atomic.Bool
	// isDetached marks a copy that only its one stream can find.
	isDetached bool

	// Guarded by Memory.mutex.
	isLoaded, hasEnded bool
	pinCount           int
	weight             int
	// requestedBytes is the total of the ranges for which the segment was pinned.
	requestedBytes int64
	// element is the segment's entry in evictionList, while it is evictable.
	element      *list.Element
	evictionList *evictionList
}

type segmentContent struct {
	manifest *manifest.Manifest
	// data is valid only while the segment is pinned, because eviction recycles it.
	data      []byte
	chunkSize int
	fetchTime time.Duration
}

func (c segmentContent) estimateWeight() int {
	if c.manifest == nil {
		return segmentOverhead + cap(c.data)
	}
	const elementSize = 136
	return segmentOverhead + c.chunkSize + elementSize*len(c.manifest.Offsets)
}

// isReadable reports whether the fetch has succeeded.
func (s *segment) isReadable() bool { return s.finished.isSet() && s.err == nil }

// outlasts reports whether duration passes before the fetch finishes, its chunk is missing or ctx ends.
func (s *segment) outlasts(ctx context.Context, duration time.Duration) bool {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-s.finished.done:
	case <-s.supply.missing.done:
	case <-ctx.Done():
	}
	return false
}

// contains reports whether the segment has the first byte of e. A caller whose manifest lists
// another chunk size gets a segment of its own, so that a false size fails no other caller. So does one
// whose parity the fetch of a missing chunk does not use, or that needs none of its missing blocks.
func (s *segment) contains(e Extent) bool {
	if e.Link.Size != download.UnknownSize && (e.Offset < s.Offset || s.Offset+s.Length <= e.Offset) {
		return false
	}
	if !s.isLoaded && s.supply.missing.isSet() && (s.ignoresScope(e.Scope) || s.lacksOnlyOtherBlocks(e)) {
		return false
	}
	if e.Link.Size == download.UnknownSize {
		return s.Link == e.Link || (s.isLoaded && s.Offset+s.Length == s.Link.Size) // The last block proves the size.
	}
	return s.Link == e.Link
}

// ignoresScope reports whether scope can have parity that the segment's fetch does not search.
func (s *segment) ignoresScope(scope manifest.CID) bool { return scope.IsManifest && scope != s.Scope }

// exceedsExtent reports whether the segment has blocks outside e, whose failure must not fail a reader of e.
func (s *segment) exceedsExtent(e Extent) bool {
	if e.IsWhole() { // The chunk's size may be unknown.
		return false
	}
	e = e.alignToBlocks()
	return s.Link == e.Link && (s.Offset < e.Offset || s.Offset+s.Length > e.Offset+e.Length)
}

// lacksOnlyOtherBlocks reports whether the segment exceeds e, and its fetch has verified their common blocks.
func (s *segment) lacksOnlyOtherBlocks(e Extent) bool {
	return s.exceedsExtent(e) && s.blocks.IsRangeVerified(e.Offset, min(e.Offset+e.Length, s.Offset+s.Length))
}

func (m *Memory) findSegmentLocked(e Extent) *segment {
	for _, s := range m.segments[e.Link.CID] {
		if s.contains(e) {
			return s
		}
	}
	return nil
}

// hasSegment reports whether the first byte of e is cached or being fetched.
func (m *Memory) hasSegment(e Extent) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.findSegmentLocked(e) != nil
}

// findLoaded returns the manifest and the size of a chunk, if the cache has them.
func (m *Memory) findLoaded(link manifest.Link) (content segmentContent, isFound bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	s := m.findSegmentLocked(NewWholeExtent(link))
	if s == nil || !s.isLoaded {
		return segmentContent{}, false
	}
	if s.element != nil {
		s.evictionList.order.MoveToFront(s.element)
	}
	return s.segmentContent, true
}

// copyIfLoaded copies e to buffer if one loaded segment has all of it.
func (m *Memory) copyIfLoaded(e Extent, buffer []byte) bool {
	m.mutex.Lock()
	s := m.findSegmentLocked(e)
	if s == nil || !s.isLoaded || e.Offset+e.Length > s.Offset+s.Length {
		m.mutex.Unlock()
		return false
	}
	m.addPinLocked(s)
	m.mutex.Unlock()
	defer m.unpin(s)
	copy(buffer, s.data[e.Offset-s.Offset:])
	return true
}

// countSuppliedBytes returns how much of e is loaded, or is being fetched and is not late.
func (m *Memory) countSuppliedBytes(e Extent) (total int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, s := range m.segments[e.Link.CID] {
		if s.Link == e.Link && (s.isLoaded || !s.supply.late.isSet()) {
			total += max(min(s.Offset+s.Length, e.Offset+e.Length)-max(s.Offset, e.Offset), 0)
		}
	}
	return min(total, e.Length)
}

// pin returns the segment that has the first byte of e. If it is new, fetchCtx is not nil, and the
// caller must fetch its extent and call complete.
func (m *Memory) pin(ctx context.Context, e Extent) (s *segment, fetchCtx context.Context) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	s = m.findSegmentLocked(e)
	if s == nil {
		s = &segment{Extent: m.alignLocked(e), createdAt: time.Now(), sequence: m.segmentCount.Add(1), blocks: new(chunk.BlockTracker), supply: newSupply(), awaited: newLatch(), finished: newLatch()}
		s.weight = segmentOverhead + chunkbuffer.GetSizedWeight(s.Length)
		// The fetch can outlive this caller.
		fetchCtx, s.cancel = context.WithCancel(context.WithoutCancel(ctx))
		m.segments[e.Link.CID] = append(m.segments[e.Link.CID], s)
	}
	s.requestedBytes += int64(min(e.Length, s.Offset+s.Length-e.Offset))
	m.addPinLocked(s)
	return s, fetchCtx
}

// addPin requires s to be pinned.
func (m *Memory) addPin(s *segment) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.addPinLocked(s)
}

// isWorthUnpinning is false while memory is plentiful, and for a segment whose readers' copies would take as much.
func (m *Memory) isWorthUnpinning(s *segment, readAhead int64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.reservedBytes > m.getStreamBudgetLocked()/4 && int64(s.weight/s.pinCount) > oversizeFactor*max(readAhead, minReadAhead)
}

// detachIfOversized returns pinned or, in its place, a copy. A slow reader would otherwise keep the whole
// segment of a fast one from being evicted.
func (m *Memory) detachIfOversized(pinned pinnedRange, readAhead int64) pinnedRange {
	s := pinned.segment
	if !s.isReadable() || int64(len(s.data)) <= oversizeFactor*max(readAhead, minReadAhead) || !m.isWorthUnpinning(s, readAhead) {
		return pinned
	}
	buffer := chunkbuffer.AcquireSized(pinned.Length)
	copy(buffer, pinned.getData())
	detached := &segment{Extent: pinned.Extent, finished: s.finished, isDetached: true, isLoaded: true, weight: segmentOverhead + cap(buffer)}
	detached.buffer = buffer
	detached.data = buffer
	m.unpin(s)
	m.addPin(detached)
	return pinnedRange{segment: detached, Extent: pinned.Extent}
}

func (m *Memory) addPinLocked(s *segment) {
	s.pinCount++
	if s.pinCount == 1 {
		m.removeEvictableLocked(s)
		m.reservedBytes += s.weight
		m.evictLocked()
	}
}

// alignLocked extends e to whole blocks, and ends it before the next segment of its chunk.
func (m *Memory) alignLocked(e Extent) Extent {
	if e.Link.Size == download.UnknownSize {
		return e
	}
	e = e.alignToBlocks()
	for _, next := range m.segments[e.Link.CID] {
		if next.Offset > e.Offset && next.Link.Size == e.Link.Size {
			e.Length = min(e.Length, next.Offset-e.Offset)
		}
	}
	return e
}

// complete stores the result of a segment's fetch. The cache keeps no failures.
func (m *Memory) complete(s *segment, content segmentContent, err error) {
	defer s.cancel()
	defer s.finished.set()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	s.err = err
	s.hasEnded = true
	if err != nil || s.pinCount == 0 {
		m.removeFromIndexLocked(s)
		if s.pinCount == 0 {
			chunkbuffer.ReleaseSized(s.buffer)
		}
		return
	}
	s.segmentContent = content
	s.isLoaded = true
	if s.Link.Size == download.UnknownSize {
		s.Link.Size, s.Length = content.chunkSize, content.chunkSize
		if content.manifest == nil && len(content.data) < content.chunkSize { // The segment has only the size.
			s.Offset, s.Length = content.chunkSize, 0
		}
	}
	weight := content.estimateWeight()
	if len(s.buffer) > 0 && &s.buffer[0] != &content.data[0] { // A reconstruction has a buffer of its own.
		weight += cap(s.buffer)
	}
	m.reservedBytes += weight - s.weight
	s.weight = weight
	m.evictLocked()
}

func (m *Memory) unpin(s *segment) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	s.pinCount--
	if s.pinCount > 0 {
		return
	}
	m.reservedBytes -= s.weight
	m.grantTurnsLocked()
	if !s.isLoaded {
		s.cancel()
		m.removeFromIndexLocked(s)
		if s.hasEnded {
			chunkbuffer.ReleaseSized(s.buffer)
		}
		return
	}
	if s.isDetached {
		chunkbuffer.ReleaseSized(s.buffer)
		return
	}
	s.evictionList = m.chooseEvictionList(s)
	s.element = s.evictionList.order.PushFront(s)
	s.evictionList.weight += s.weight
	m.evictLocked()
}

func (m *Memory) chooseEvictionList(s *segment) *evictionList {
	switch {
	case s.Link.CID.IsManifest:
		return &m.evictableManifests
	case s.requestedBytes > 2*int64(s.Length): // A prefetch and its one reader request it twice.
		return &m.evictablePopular
	}
	return &m.evictableData
}

func (m *Memory) getEvictableBytesLocked() int {
	return m.evictableData.weight + m.evictablePopular.weight + m.evictableManifests.weight
}

func (m *Memory) evictLocked() {
	for m.getEvictableBytesLocked() > min(m.getContentLimitLocked()-m.reservedBytes, m.cacheLimit) {
		evictable := &m.evictableData
		if m.evictableManifests.weight > m.cacheLimit/4 {
			evictable = &m.evictableManifests
		} else if m.evictablePopular.weight > m.evictableData.weight {
			evictable = &m.evictablePopular
		}
		if evictable.weight == 0 {
			return
		}
		oldest := evictable.order.Back().Value.(*segment)
		m.removeEvictableLocked(oldest)
		m.removeFromIndexLocked(oldest)
		chunkbuffer.ReleaseSized(oldest.buffer)
	}
}

func (m *Memory) removeEvictableLocked(s *segment) {
	if s.element == nil {
		return
	}
	s.evictionList.order.Remove(s.element)
	s.evictionList.weight -= s.weight
	s.element = nil
}

func (m *Memory) removeFromIndexLocked(s *segment) {
	cid := s.Link.CID
	m.segments[cid] = slices.DeleteFunc(m.segments[cid], func(other *segment) bool { return other == s })
	if len(m.segments[cid]) == 0 {
		delete(m.segments, cid)
	}
}
