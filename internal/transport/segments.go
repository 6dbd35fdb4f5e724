package transport

// Segment is a part of a response's body that begins at a multiple of SegmentSize.
type Segment struct {
	Offset int
	Data   []byte
	// isBorrowed is set if Data is in the socket's buffer, which stays valid until the events of its read have run.
	// Otherwise it is from segmentPool.
	isBorrowed bool
}

// segmentBatch is the argument of one Call.OnSegments.
type segmentBatch struct {
	exchange *Exchange
	segments []Segment
}

// queueSegment must be called in a pass. The segments of one read share an event, and so their receiver's locks.
func (x *Exchange) queueSegment(segment Segment) {
	if len(x.segments) == 0 {
		x.endpoint.events = append(x.endpoint.events, event{exchange: x, hasSegments: true})
	}
	x.segments = append(x.segments, segment)
}

func (x *Exchange) queueBorrowedSegment(offset int, data []byte) {
	x.queueSegment(Segment{Offset: offset, Data: data, isBorrowed: true})
}

// queueCompleteSegments queues the reassembled segments that overlap [start, end).
func (x *Exchange) queueCompleteSegments(start, end int) {
	for index := start / SegmentSize; index*SegmentSize < end; index++ {
		if data := x.response.takeSegment(index); data != nil {
			x.queueSegment(Segment{Offset: index * SegmentSize, Data: data})
		}
	}
}

// runSegmentEvent delivers the queued segments, or leaves that to the receiver of a parallel input.
func (x *Exchange) runSegmentEvent(in *input) {
	batch := segmentBatch{x, x.segments}
	if in.isParallel {
		x.segments = nil
		x.deferredBatchCount.Add(1)
		in.batches = append(in.batches, batch)
		return
	}
	batch.deliver()
	x.segments = x.segments[:0]
}

func (b segmentBatch) deliver() {
	b.exchange.call.OnSegments(b.segments)
	for _, segment := range b.segments {
		if !segment.isBorrowed {
			releaseSegment(segment.Data)
		}
	}
	clear(b.segments)
}

// releaseOnDone is called once after each deferred batch, and once when OnDone is due. The last call runs it.
func (x *Exchange) releaseOnDone() {
	if x.deferredBatchCount.Add(-1) < 0 {
		x.runOnDone()
	}
}
