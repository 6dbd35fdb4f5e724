package download

import (
	"container/heap"
	"slices"
)

// A tick visits minTickFetches fetches, and one in tickStride of the streams beyond that. So thousands of streams
// cost a small share of a core, and their hedges and timeouts have a resolution of tickStride ticks at worst.
const minTickFetches, tickStride = 256, 10

// streamQueue decides which stream the scheduler examines next, at a cost that is logarithmic in their number.
//
// A stream is ready until it has been found unable to send a request. It is then parked until one of its own
// events, its next tick, or its turn at a path that has gained room.
type streamQueue struct {
	all  []*stream
	byID map[uint64]*stream
	// tickIndex is the index in all at which the next tick starts.
	tickIndex int

	ready streamHeap
	// servedBytes is the highest stream.requestedBytes at which a stream has been served. One that becomes
	// ready starts there, not with credit for the time in which it could not use the downlink.
	servedBytes int64
	// openPaths have waiting streams, and may have room.
	openPaths []*path
}

// queueEntry is the part of a stream that streamQueue owns.
type queueEntry struct {
	// requestedBytes decides which ready stream's turn it is.
	requestedBytes int64
	// index is that in streamQueue.all, and readyIndex that in streamQueue.ready while isReady.
	index, readyIndex  int
	isReady, isRemoved bool
	// awaitedPaths are those in whose waitQueue it is.
	awaitedPaths []*path
}

// waitQueue has the streams that wait for room on one path, in order of arrival.
type waitQueue struct {
	streams []*stream
	// isOpen is set while the path is in streamQueue.openPaths.
	isOpen bool
}

func (q *streamQueue) add(s *stream) {
	if q.byID == nil {
		q.byID = make(map[uint64]*stream)
	}
	q.byID[s.id] = s
	s.index = len(q.all)
	q.all = append(q.all, s)
}

func (q *streamQueue) remove(s *stream) {
	q.park(s)
	s.isRemoved = true
	delete(q.byID, s.id)
	last := q.all[len(q.all)-1]
	last.index = s.index
	q.all[s.index] = last
	q.all = slices.Delete(q.all, len(q.all)-1, len(q.all))
}

// listDueForTick returns the next streams in rotation.
func (q *streamQueue) listDueForTick() (due []*stream) {
	for fetchCount := 0; len(due) < len(q.all) && (fetchCount < minTickFetches || len(due)*tickStride < len(q.all)); {
		s := q.all[(q.tickIndex+len(due))%len(q.all)]
		due = append(due, s)
		fetchCount += len(s.fetches)
	}
	q.tickIndex = (q.tickIndex + len(due)) % max(len(q.all), 1)
	return due
}

// wake makes s ready.
func (q *streamQueue) wake(s *stream) {
	if !s.isReady && !s.isRemoved {
		s.isReady = true
		s.requestedBytes = max(s.requestedBytes, q.servedBytes)
		heap.Push(&q.ready, s)
	}
}

func (q *streamQueue) park(s *stream) {
	if s.isReady {
		s.isReady = false
		heap.Remove(&q.ready, s.readyIndex)
	}
}

// waitForPath wakes s when it is its turn at p, which has no room now.
func (*streamQueue) waitForPath(s *stream, p *path) {
	if !slices.Contains(s.awaitedPaths, p) {
		s.awaitedPaths = append(s.awaitedPaths, p)
		p.waiting.streams = append(p.waiting.streams, s)
	}
}

// notifyPath must follow each change that can give p room.
func (q *streamQueue) notifyPath(p *path) {
	if !p.waiting.isOpen && len(p.waiting.streams) > 0 && p.hasRoom() {
		p.waiting.isOpen = true
		q.openPaths = append(q.openPaths, p)
	}
}

// chooseNext returns the least served ready stream, or nil. Each path with room wakes only one stream a
// call, since that one will probably take the room.
func (q *streamQueue) chooseNext() *stream {
	q.openPaths = slices.DeleteFunc(q.openPaths, func(p *path) bool {
		p.waiting.isOpen = p.hasRoom() && q.wakeWaitingStream(p)
		return !p.waiting.isOpen
	})
	if len(q.ready) == 0 {
		return nil
	}
	return q.ready[0]
}

// wakeWaitingStream reports whether a stream was waiting for p.
func (q *streamQueue) wakeWaitingStream(p *path) bool {
	for len(p.waiting.streams) > 0 {
		s := p.waiting.streams[0]
		p.waiting.streams[0] = nil
		p.waiting.streams = p.waiting.streams[1:]
		s.awaitedPaths = slices.DeleteFunc(s.awaitedPaths, func(other *path) bool { return other == p })
		if !s.isRemoved {
			q.wake(s)
			return true
		}
	}
	return false
}

// recordTurn takes the stream that chooseNext has returned, before it sends a request.
func (q *streamQueue) recordTurn(s *stream) { q.servedBytes = max(q.servedBytes, s.requestedBytes) }

// recordRequest charges s for a request of size bytes.
func (q *streamQueue) recordRequest(s *stream, size int) {
	s.requestedBytes += int64(size)
	if s.isReady {
		heap.Fix(&q.ready, s.readyIndex)
	}
}

// streamHeap implements heap.Interface, by stream.requestedBytes.
type streamHeap []*stream

func (h *streamHeap) Len() int           { return len(*h) }
func (h *streamHeap) Less(i, j int) bool { return (*h)[i].requestedBytes < (*h)[j].requestedBytes }

func (h *streamHeap) Swap(i, j int) {
	streams := *h
	streams[i], streams[j] = streams[j], streams[i]
	streams[i].readyIndex = i
	streams[j].readyIndex = j
}

func (h *streamHeap) Push(element any) {
	s, _ := element.(*stream)
	s.readyIndex = len(*h)
	*h = append(*h, s)
}

func (h *streamHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}
