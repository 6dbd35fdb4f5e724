package download

import (
	"cmp"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

// exchangeTimeout ends a request to a peer that stays alive and sends none of its answer, which the
// transport would await for ever.
const exchangeTimeout = 20 * time.Second

// exchange is one GET and its response.
type exchange struct {
	fetch  *fetch
	source *source
	get    wire.Get
	// round is 1 more than that of the last answer before the request.
	round int
	// isUrgent is set if two rounds of retransmissions would delay the stream, so that the request asks for repair rows.
	isUrgent bool

	sentAt, progressAt time.Time
	// dueAt is when the response should be complete. From overdueAt on, other sources may be asked for
	// its blocks, and its charge fades with overdueAge, the time since sentAt.
	dueAt, overdueAt    time.Time
	overdueAge          time.Duration
	isOverdue, isClosed bool
	// lagTime is the estimateLagTime of the last tick if that would delay the stream, and otherwise 0.
	lagTime time.Duration

	// size is the chunk's size according to the response, or UnknownSize before its header.
	size                         int
	expectedBytes, receivedBytes int
	// expectedRate is the rate of its path when it was sent.
	expectedRate float64
	// charge and chargedBytes are its parts of downlink.chargedRate and downlink.chargedBytes.
	charge       float64
	chargedBytes int
	// needsSample is set until the exchange has measured its path, which had delivered pathBytes at
	// queuedAt, when the header showed that the body had begun to wait.
	needsSample bool
	pathBytes   int64
	queuedAt    time.Time

	// tail collects the body from the last, short block on, where hashes are not aligned.
	tail         []byte
	tailReceived int
}

// isProbe reports whether x is the first request to its source, which also looks up the chunk.
func (x *exchange) isProbe() bool { return x.get.Providers }

// isAdmitted reports whether the holder itself has sent the header, and so has queued the body.
func (x *exchange) isAdmitted() bool { return x.size != UnknownSize && !x.source.isRelayed() }

// getTimeout returns how long x may receive nothing. To repeat an admitted request would lose its turn.
func (x *exchange) getTimeout() time.Duration {
	if x.isAdmitted() {
		return max(exchangeTimeout, x.fetch.request.Timeout)
	}
	return exchangeTimeout
}

// getBlocks returns the blocks that x is expected to deliver.
func (x *exchange) getBlocks() blockSet {
	if x.get.MaxSize != 0 {
		return blockSet{}
	}
	return newBlockRange(int(x.get.FirstBlock), int(x.get.BlockCount))
}

func (x *exchange) getOutstandingBytes() int { return max(x.expectedBytes-x.receivedBytes, 0) }

// setOverdue is the only writer of isOverdue, so source.overdueCount stays its sum.
func (x *exchange) setOverdue(isOverdue bool) {
	if x.isOverdue {
		x.source.overdueCount--
	}
	x.isOverdue = isOverdue
	if isOverdue {
		x.source.overdueCount++
	}
}

// setProgress is the only writer of the byte counts, so the totals of the path and the downlink stay
// their sums.
func (x *exchange) setProgress(expectedBytes, receivedBytes int) {
	path, downlink := x.source.path, &x.fetch.engine.downlink
	downlink.tokens -= float64(expectedBytes - x.expectedBytes)
	downlink.chargedRate -= x.charge
	downlink.chargedBytes -= x.chargedBytes
	downlink.outstandingBytes -= x.getOutstandingBytes()
	path.outstandingBytes -= x.getOutstandingBytes()

	x.expectedBytes = expectedBytes
	x.receivedBytes = receivedBytes
	expectedTime := x.dueAt.Sub(x.sentAt)
	if !path.isStream {
		expectedTime /= 2 // The source may be faster than its estimate, and only TCP would keep it from overflowing the link.
	}
	x.charge = float64(x.getOutstandingBytes()) / max(path.getLatency(), expectedTime, x.overdueAge).Seconds()
	x.chargedBytes = int(x.charge * path.getLatency().Seconds())

	path.outstandingBytes += x.getOutstandingBytes()
	downlink.outstandingBytes += x.getOutstandingBytes()
	downlink.chargedBytes += x.chargedBytes
	downlink.chargedRate += x.charge
	x.fetch.engine.streams.notifyPath(path)
}

// addProbePayload makes the lookup a part of the transfer: until a holder has answered, the probes of a
// stream's first chunk also ask for a block.
func (f *fetch) addProbePayload(now time.Time, s *source, get wire.Get) wire.Get {
	e := f.engine
	f.coveredSequence = cmp.Or(f.coveredSequence, e.fetchCount)
	if f.getSize() <= chunk.BlockSize {
		get.BlockCount = 1
		get.Hashes = f.assembly == nil
		if s.damaged.has(0) && f.assembly == nil || f.expectsBody() || e.downlink.isHeldByCap() {
			get.MaxSize = duplicateSizeLimit
		}
	} else if f.mayProbeWithRange(now, s) && e.downlink.admitRequest(now) {
		first, count := f.getUnrequested().subtract(s.damaged).findRun(f.getRangeBlocks(now, s))
		get.FirstBlock = uint16(first)
		get.BlockCount = uint16(count)
		get.Hashes = f.needsHashesFrom(s)
	} else if f.trace.FirstHolder == 0 && f.precedingBytes == 0 && !f.isBulk() && !e.downlink.isHeldByCap() {
		first, count := f.getUnrequested().subtract(s.damaged).findRun(1)
		get.FirstBlock = uint16(first)
		get.BlockCount = uint16(count)
		// No block verifies without the hashes, so two probes ask for them.
		get.Hashes = f.needsHashesFrom(s) || f.assembly.needsHashes() && len(f.exchanges) == 1
	}
	if f.request.Authorize != nil {
		// Only an answer with a body has the authorization.
		get.Hashes = true
		get.MaxSize = 0
	}
	return get
}

// mayProbeWithRange reports whether s is a measured path with a session, on which a range saves a round trip. On a new
// session, the body would wait as long for the validation of this node's address.
func (f *fetch) mayProbeWithRange(now time.Time, s *source) bool {
	isMeasured := now.Sub(s.path.deliveredAt) < 2*sessionTTL && !s.isRelayed()
	isNeededNow := f.request.IsUnordered || f.precedingBytes == 0
	return isMeasured && isNeededNow && f.trace.FirstHolder == 0 && !f.isHot && s.hasRoom(now)
}

// openExchange sends get to s.
func (f *fetch) openExchange(now time.Time, s *source, get wire.Get) *exchange {
	get.Key = f.request.Key
	get.RemainingBytes = uint64(f.getPriority(s.path))
	get.Copy = f.isCopy
	get.Authorization = f.isCopy
	if f.request.SignRewrite != nil {
		get.Rewrite = f.request.SignRewrite(s.contact.Key)
	}
	x := &exchange{
		fetch: f, source: s, get: get, size: UnknownSize, round: f.locator.answeredRound + 1,
		sentAt: now, progressAt: now, needsSample: !get.Providers,
		expectedRate: s.path.rate, pathBytes: s.path.receivedBytes, queuedAt: now.Add(s.path.roundTrip),
	}
	bodySize := 0
	if f.assembly != nil {
		blockBytes, hashBytes := get.GetBodyLayout(f.assembly.size)
		bodySize = blockBytes + hashBytes
	}
	x.isUrgent = bodySize > 0 && f.isUrgent(now, s.path)
	x.setDeadlines(now, bodySize)
	s.path.recordRequest(now)
	x.setProgress(bodySize, 0)
	x.get.MaxDelayMs = f.chooseMaxDelayMs(now, x)
	x.get.MaxRate = f.engine.downlink.getSenderLimit(s.path)
	s.path.maxRate = x.get.MaxRate
	f.addExchange(x)
	f.engine.streams.recordRequest(f.stream, bodySize)
	f.trace.RequestCount++
	if s.isRelayed() && f.supply.level != supplyNone {
		f.engine.spendOverhead(bodySize)
	}
	f.engine.emit(sendRequest{x})
	return x
}

// estimateLinkDelay returns how long the downlink delays the last of size bytes that reach it at once.
func (e *engine) estimateLinkDelay(size int) time.Duration {
	return e.downlink.queueDelay + toDuration(float64(size)/e.downlink.capacity)
}

// setDeadlines expects a body of bodySize bytes that is requested now. One loss costs one more round
// trip, and is no reason to ask another source.
func (x *exchange) setDeadlines(now time.Time, bodySize int) {
	path, linkDelay := x.source.path, x.fetch.engine.estimateLinkDelay(bodySize)
	x.dueAt = now.Add(max(path.estimateDelay(now, bodySize), path.roundTrip+linkDelay))
	x.overdueAt = now.Add(2 * (path.getLatency() + linkDelay))
}

func (x *exchange) close() {
	x.isClosed = true
	x.setProgress(x.receivedBytes, x.receivedBytes)
	path := x.source.path
	path.openCount--
	if path.openCount == 0 {
		path.rate = max(path.rate, minIdleRate)
	}
	x.fetch.removeExchange(x)
	x.fetch.engine.streams.notifyPath(path)
	x.fetch.engine.streams.wake(x.fetch.stream)
}

// cancel closes an exchange that is no longer needed.
func (x *exchange) cancel(now time.Time) {
	e, path := x.fetch.engine, x.source.path
	isUnanswered := path.lastSeenAt.Before(x.sentAt)
	if isUnanswered && x.isOverdue {
		path.retryAt = now.Add(min(now.Sub(x.sentAt), 2*time.Second))
	}
	x.close()
	// An unanswered probe costs one block at most, and tells the routing table if the peer is gone.
	e.emit(cancelRequest{exchange: x, mayLinger: isUnanswered && x.isProbe() && e.host.dialDelay == 0})
}

// isNeeded reports whether x can still deliver anything that its fetch lacks.
func (x *exchange) isNeeded() bool {
	a := x.fetch.assembly
	if x.source.state != sourceConfirmed || x.isProbe() && x.size == UnknownSize || x.get.Hashes && a.needsHashes() {
		return true
	}
	return !newBlockRange(int(x.get.FirstBlock), int(x.get.BlockCount)).intersect(a.getMissing()).isEmpty()
}

// checkDeadlines runs at each tick.
func (x *exchange) checkDeadlines(now time.Time) {
	f := x.fetch
	if x.source.state == sourceConfirmed && f.engine.downlink.needsNewLimit(x.source.path) {
		f.openExchange(now, x.source, wire.Get{}) // It only states the limit.
	}
	switch {
	case !x.isNeeded(), x.isOverdue && x.needsSample && f.engine.downlink.isOvercommitted():
		x.cancel(now)
	case now.Sub(x.progressAt) > x.getTimeout()+f.engine.host.dialDelay:
		x.cancel(now)
		f.failSource(now, x.source, sourceUnreachable)
	case now.Sub(x.overdueAt) > f.engine.host.timeoutMargin:
		if !x.isOverdue {
			f.locator.receiveOverdue(x)
		}
		x.setOverdue(true)
		x.overdueAge = now.Sub(x.sentAt)
		x.setProgress(x.expectedBytes, x.receivedBytes)
		if x.needsSample {
			x.limitPathRate(now)
		}
	}
}

// limitPathRate applies what an overdue exchange has measured so far. Without a header that is a stalled
// disk or a lost request, which the next report ends, and not the rate of the uplink.
func (x *exchange) limitPathRate(now time.Time) {
	path := x.source.path
	rate := float64(path.receivedBytes-x.pathBytes+chunk.BlockSize) / now.Sub(x.queuedAt).Seconds()
	path.rate = max(min(path.rate, rate), minPathRate)
	path.sampledAt = now
	if x.size == UnknownSize {
		path.sampledAt = time.Time{}
	}
}

// failSource stops using s.
func (f *fetch) failSource(now time.Time, s *source, state sourceState) {
	f.locator.markFailed(now, s, state)
	for _, x := range slices.Clone(f.exchanges) {
		if x.source == s {
			x.cancel(now)
		}
	}
}
