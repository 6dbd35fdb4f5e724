package download

import (
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxBackoff bounds the exponential part of the wait after a rejection.
	maxBackoff = time.Second
	// overloadDelay is more than lost packets delay the answer to a probe.
	overloadDelay = time.Second
	// senderQueueBytes is the queue of a busy uplink. On a slow one it would pass for the downlink's.
	senderQueueBytes = 3 * 1500
)

// timing is what the transport had measured of a session when an answer arrived.
type timing struct {
	// roundTrip is the least RTT, or 0 if it is unknown.
	roundTrip time.Duration
	// queueDelay is how long the latest packet waited on its way to this node.
	queueDelay time.Duration
}

// recordAnswer runs for every answer, before the handler of its type.
func (x *exchange) recordAnswer(now time.Time, measured timing) {
	path := x.source.path
	switch {
	case !x.source.isRelayed() && measured.roundTrip > 0:
		path.roundTrip = measured.roundTrip
	case x.source.isRelayed() && (path.lastSeenAt.IsZero() || now.Sub(x.sentAt) < path.roundTrip):
		path.roundTrip = now.Sub(x.sentAt) // The session ends at the relay.
	}
	path.lastSeenAt = now
	path.isRejecting = false
	x.fetch.locator.receiveAnswer(now, x)
}

// limitBlockCount returns the part of get that data answers.
func limitBlockCount(get wire.Get, data *wire.Data) *wire.Get {
	if data.BlockCount != 0 {
		get.BlockCount = min(get.BlockCount, data.BlockCount)
	}
	return &get
}

// receiveData handles the header of DATA, whose body has bodySize bytes.
func (x *exchange) receiveData(now time.Time, data *wire.Data, bodySize int, measured timing) {
	f, s := x.fetch, x.source
	x.recordAnswer(now, measured)
	x.get = *limitBlockCount(x.get, data)
	x.size = int(min(data.Size, chunk.MaxSize+1))
	blockBytes, hashBytes := x.get.GetBodyLayout(x.size)
	hasChangedSize := s.state == sourceConfirmed && s.size != x.size
	if x.size > chunk.MaxSize || bodySize != blockBytes+hashBytes || hasChangedSize {
		f.failSource(now, s, sourceFaulty)
		return
	}
	// A probe may have waited for its handshake.
	isLate := !x.isProbe() && now.Sub(x.sentAt) > 2*s.path.getLatency()+f.engine.downlink.queueDelay
	s.path.applyReport(now, data.LoadReport, data.SpareRate, isLate || s.wasConfirmed && s.isOverdue())
	f.engine.downlink.observeSourceLoad(now, s.path)
	if x.isProbe() {
		// On a new session the body follows one round trip later, after address validation.
		x.setDeadlines(now, bodySize)
		x.setOverdue(false)
		if e := f.engine; s.contact.AlwaysOn && !s.isRelayed() {
			e.alwaysOnRate = max(s.path.rate, e.alwaysOnRate*7/8)
		}
	} else {
		f.engine.downlink.addQueueSample(s.path, measured.queueDelay-s.path.getSendTime(senderQueueBytes))
	}
	x.pathBytes = s.path.receivedBytes
	if !s.isRelayed() { // A relay sends the header only once it has the body.
		x.queuedAt = now
	}
	x.setProgress(bodySize, x.receivedBytes)
	f.locator.receiveData(now, x, data)
	if bodySize > 0 {
		f.observeAdmission(s)
	}

	if f.trace.FirstHolder == 0 {
		f.trace.FirstHolder = max(now.Sub(f.trace.Start), 1)
		f.trace.RoundTripCount = x.round
	}
	f.offerAuthorization(data.Authorization)
	if f.assembly == nil {
		f.assumeSize(x.size)
	}
	if x.size == 0 {
		x.receiveBlock(now, 0, nil)
	}
}

func (f *fetch) offerAuthorization(authorization []byte) {
	if f.request.Authorize != nil && f.request.Authorize(authorization) {
		f.request.Authorize = nil
	}
}

// receiveSegment handles a part of the body that starts at a multiple of chunk.BlockSize.
func (x *exchange) receiveSegment(now time.Time, offset int, data []byte) {
	f := x.fetch
	if x.size == UnknownSize {
		f.failSource(now, x.source, sourceFaulty) // Only DATA has a body.
		return
	}
	blockBytes, hashBytes := x.get.GetBodyLayout(x.size)
	firstBlock, tailOffset := int(x.get.FirstBlock), blockBytes/chunk.BlockSize*chunk.BlockSize
	if offset < tailOffset {
		x.receiveBlock(now, firstBlock+offset/chunk.BlockSize, data)
		return
	}
	if x.tail == nil {
		x.tail = make([]byte, blockBytes+hashBytes-tailOffset)
	}
	x.tailReceived += copy(x.tail[offset-tailOffset:], data)
	if x.tailReceived < len(x.tail) {
		return
	}
	lastBlock, hashes := x.tail[:blockBytes-tailOffset], x.tail[blockBytes-tailOffset:]
	if len(lastBlock) > 0 {
		x.receiveBlock(now, firstBlock+tailOffset/chunk.BlockSize, lastBlock)
	}
	if len(hashes) > 0 && f.assembly.size == x.size && f.assembly.needsHashes() {
		for _, faulty := range f.assembly.addHashes(hashes, x.source) {
			f.failSource(now, faulty, sourceFaulty)
		}
	}
}

func (x *exchange) receiveBlock(now time.Time, index int, block []byte) {
	f := x.fetch
	if f.assembly.size != x.size {
		return
	}
	if w, isReserved := f.assembly.reserveBlock(index); isReserved {
		w.store(block)
		x.commitBlock(now, w)
	} else {
		f.trace.DuplicateBytes += len(block)
	}
}

// commitBlock takes a stored block. x may have been closed since the reservation.
func (x *exchange) commitBlock(now time.Time, w blockWrite) {
	f, s := x.fetch, x.source
	switch {
	case f.phase == phaseDone || f.assembly != w.assembly:
	case f.assembly.commitBlock(w, s):
		f.clock.recordBlock(s.isRelayed())
		s.hasDelivered = true
		s.queuePosition = 0
		s.wasAdmitted = false
		s.partialBytes = 0
		s.streakCount++
		s.rejectionCount = 0
		s.backoff = 0
		s.path.deliveredAt = now
		s.path.deliveredStream = f.stream.id
		s.path.deliveredSequence = f.sequence
		f.earnOverhead(len(f.assembly.getBlock(w.index)))
	default:
		f.failSource(now, s, sourceFaulty)
	}
}

// receiveProgress takes the count of body bytes that have arrived, in whole blocks or not.
func (x *exchange) receiveProgress(now time.Time, receivedBytes int) {
	if receivedBytes <= x.receivedBytes {
		return
	}
	path := x.source.path
	path.lastSeenAt = now
	path.receivedBytes += int64(receivedBytes - x.receivedBytes)
	x.fetch.engine.downlink.receivedBytes += float64(receivedBytes - x.receivedBytes)
	x.fetch.engine.downlink.progressAt = now
	x.progressAt = now
	x.fetch.observePartialBlock(x.source, receivedBytes)
	x.setProgress(x.expectedBytes, receivedBytes)
	// The last fifth may be waiting for retransmissions, which say nothing about the rate.
	if x.needsSample && 5*receivedBytes >= 4*x.expectedBytes {
		x.needsSample = false
		byteCount, duration := path.receivedBytes-x.pathBytes, now.Sub(x.queuedAt)
		path.addRateSample(now, byteCount, duration, duration <= x.fetch.engine.estimateLinkDelay(int(byteCount))*5/4)
	}
}

// receiveEnd handles the end of the body of DATA.
func (x *exchange) receiveEnd(now time.Time) {
	x.receiveProgress(now, x.expectedBytes)
	x.close()
}

func (x *exchange) receivePeers(now time.Time, peers *wire.Peers, measured timing) {
	f, s := x.fetch, x.source
	if s.isRelayed() {
		// A relayed answer is not authenticated, and any node can pose as a relay, so it is never a denial.
		f.locator.receiveRelayedTable(now, s.contact.ID, peers.Contacts)
		x.receiveFailure(now)
		return
	}
	x.recordAnswer(now, measured)
	x.close()
	f.locator.receivePeers(now, s, peers)
}

func (x *exchange) receiveRejection(now time.Time, rejection *wire.Reject, measured timing) {
	f, s := x.fetch, x.source
	f.locator.receiveReferrals(now, rejection)
	if len(rejection.Authorization) > 0 {
		f.offerAuthorization(rejection.Authorization)
	}
	isDamaged := rejection.Reason == wire.ReasonDamaged
	if !isDamaged && !rejection.IsBusy() {
		x.receiveFailure(now)
		return
	}
	x.recordAnswer(now, measured)
	x.close()
	f.trace.RejectionCount++
	f.observeQueuePosition(s, rejection.QueuePosition)
	f.engine.spendOverhead(rejectionCost)
	s.streakCount = 0
	f.isHot = f.isHot || rejection.Hot
	if f.assembly == nil && !f.isHot && f.trace.RejectionCount > 2 {
		f.engine.arePeersOverloaded = true
	}
	if isDamaged && x.get.BlockCount > 0 && !s.damaged.has(int(x.get.FirstBlock)) {
		s.damaged.add(int(x.get.FirstBlock))
		s.damagedAt = now
	} else {
		x.backOff(now, rejection)
	}
	f.locator.receiveRejection(now, s)
}

func (x *exchange) backOff(now time.Time, rejection *wire.Reject) {
	s, retryAfter := x.source, rejection.GetRetryAfter()
	s.path.applyReport(now, rejection.LoadReport, 0, s.isOverdue())
	if s.rejectionCount == 0 || now.After(s.path.retryAt) {
		s.rejectionCount++ // The rejections of one window count once.
	}
	backoff := min(retryAfter<<min(s.rejectionCount, 8)/4, maxBackoff)
	s.backoff = backoff/2 + x.fetch.engine.drawDuration(backoff/2)
	s.path.retryAt = now.Add(retryAfter)
	s.path.isRejecting = true
	x.fetch.engine.downlink.observeSourceLoad(now, s.path)
}

func (x *exchange) receiveFailure(now time.Time) {
	x.close()
	x.fetch.failSource(now, x.source, sourceUnreachable)
	x.fetch.locator.receiveFailure(x.source)
}
