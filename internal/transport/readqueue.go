package transport

import (
	"math"
	"time"
)

// journal/read-order.md compares this order with the alternatives.
const (
	// rotationShare of the bytes go to whichever reader has waited longest, so that none starves.
	rotationShare = 0.2
	// Once that wait exceeds maxRotationWait, overdueRotationShare do. With many readers, a rotation
	// would otherwise outlast their timeouts.
	overdueRotationShare = 0.5
	maxRotationWait      = 2 * time.Second
	// A reader that has waited for starvationWait gets a turn of one packet, which it counts as progress. A rotation
	// of whole segments can outlast its timeout after the uplink has fallen.
	starvationWait = 8 * time.Second
	// maxScannedParts bounds the work of finding a session's most urgent body.
	maxScannedParts = 16
)

// readFlow describes a session whose ClassRead bodies wait only for the uplink.
type readFlow struct {
	// remainingBytes is the least Message.RemainingBytes among them.
	remainingBytes uint64
	// waitTime is the time since its last turn.
	waitTime time.Duration
	// hasLoss is set if a retransmission would complete a segment that the uplink has already paid for.
	hasLoss bool
}

// chooseReader returns the index of the flow that gets the next turn, and how each byte of that turn
// changes owedBytes, the rotation's credit. flows is not empty, and sorted by descending waitTime.
func chooseReader(flows []readFlow, owedBytes float64) (chosen int, owedPerByte float64) {
	share := rotationShare
	if flows[0].waitTime > maxRotationWait {
		share = overdueRotationShare
	}
	if owedBytes > 0 {
		return 0, share - 1
	}
	for index, flow := range flows {
		if flow.hasLoss {
			return index, share
		}
		if flow.remainingBytes < flows[chosen].remainingBytes {
			chosen = index
		}
	}
	return chosen, share
}

// readQueue is the scheduler's state for ClassRead.
type readQueue struct {
	// These are chooseReader's.
	owedBytes, owedPerByte float64
	// turnLeft is what the first ready session may still send in its turn, in body bytes.
	turnLeft int
	// flows is scratch memory.
	flows []readFlow
	// flowCount averages the number of ready sessions.
	flowCount timeAverage
	// controlMeter measures ClassControl, and backgroundMeter ClassUpload and ClassRepair.
	controlMeter, backgroundMeter rateMeter
}

func (s *session) countFlow(change float64) {
	e := s.endpoint
	e.scheduler.reads.flowCount.addLevel(e.now, change)
	s.congestion.readShare.setLevel(e.now, max(change, 0))
}

func (s readySession) describeFlow() readFlow {
	flow := readFlow{remainingBytes: math.MaxUint64, waitTime: s.endpoint.now - s.readyAt}
	parts := &s.parts[ClassRead]
	front := s.getFrontPart(ClassRead)
	if front == nil {
		return readFlow{} // Its requests were canceled, and an empty turn removes it.
	}
	// A congested path has retransmissions without end.
	flow.hasLoss = len(front.lost) > 0 && !s.congestion.hasBottleneck()
	for index := max(parts.length-maxScannedParts, 0); index < parts.length; index++ {
		if part := *parts.getSlot(index); part.hasData() {
			flow.remainingBytes = min(flow.remainingBytes, part.message.remainingBytes)
		}
	}
	return flow
}

// sendReadTurn is sendTurn for ClassRead. A turn lasts to the end of a segment, over several bursts
// if need be, since a reader that cancels a request loses its incomplete segments.
func (e *Endpoint) sendReadTurn(limit int) (sentBytes int) {
	q, ready := &e.scheduler.reads, &e.scheduler.ready[ClassRead]
	if q.turnLeft <= 0 {
		e.beginReadTurn(limit)
	}
	s := ready.getFront()
	turnEnd := s.queuedBytes[ClassRead] - q.turnLeft
	sentBytes = s.sendSandwich(ClassRead)
	for sentBytes < limit && (sentBytes == 0 || s.queuedBytes[ClassRead] > turnEnd) && s.canSend(ClassRead) {
		sentBytes += s.sendRun(ClassRead, limit-sentBytes, s.queuedBytes[ClassRead]-turnEnd)
	}
	q.turnLeft = s.queuedBytes[ClassRead] - turnEnd
	q.owedBytes += q.owedPerByte * float64(sentBytes)
	if q.turnLeft <= 0 || !s.canSend(ClassRead) {
		q.turnLeft = 0
		s.countFlow(-1)
		e.endTurn(ClassRead)
	}
	return sentBytes
}

// beginReadTurn moves the chosen session to the front. A turn for a retransmission is one packet.
func (e *Endpoint) beginReadTurn(burstSize int) {
	q, ready := &e.scheduler.reads, &e.scheduler.ready[ClassRead]
	q.flows = q.flows[:0]
	for index := range ready.length {
		q.flows = append(q.flows, ready.getSlot(index).describeFlow())
	}
	chosen, owedPerByte := chooseReader(q.flows, q.owedBytes)
	q.owedPerByte = owedPerByte
	ready.moveToFront(chosen)
	if part := ready.getFront().getFrontPart(ClassRead); part != nil && len(part.lost) == 0 && q.flows[chosen].waitTime < starvationWait {
		end := (part.next/SegmentSize + max(burstSize/SegmentSize, 1)) * SegmentSize
		q.turnLeft = min(end, len(part.data)) - part.next
	}
}

// ReadPosition describes where a new ClassRead response would stand. Rates are body bytes per second.
type ReadPosition struct {
	// UplinkRate is what the other classes leave of the uplink, or 0 while that is unknown.
	UplinkRate int64
	// FlowCount is the number of other sessions that wait for the uplink, averaged over a second.
	FlowCount float64
	// Rate is what the request's session can expect. It is positive.
	Rate float64
	// OwnBytes is what the session already has queued.
	OwnBytes int
	// DelayByOthers is the expected wait behind other sessions' bodies that are at least as urgent, and Delay adds that behind OwnBytes.
	DelayByOthers, Delay time.Duration
}

// GetReadPosition returns the position of a response with the given Message.RemainingBytes.
func (r *Request) GetReadPosition(remainingBytes uint64) ReadPosition {
	e := r.session.endpoint
	e.lock()
	defer e.mutex.Unlock()
	q, ready := &e.scheduler.reads, &e.scheduler.ready[ClassRead]
	var aheadCount, aheadBytes int
	for index := range ready.length {
		s := ready.getSlot(index)
		if s.session != r.session && !s.isStalled && s.describeFlow().remainingBytes <= remainingBytes {
			aheadCount++
			aheadBytes += s.queuedBytes[ClassRead]
		}
	}
	capacity := max(e.uplink.getCapacity()-q.controlMeter.getRate(e.now), e.uplink.getCapacity()/16)
	minReadShare := float64(classWeights[ClassRead]) / float64(classWeights[ClassRead]+classWeights[ClassUpload])
	uplinkRate := PayloadRatio * max(capacity-q.backgroundMeter.getRate(e.now), minReadShare*capacity)
	pathRate := min(uplinkRate, PayloadRatio*r.session.congestion.getCapacity(e.now))
	position := ReadPosition{
		FlowCount: max(q.flowCount.getAverage(e.now)-r.session.congestion.readShare.getAverage(e.now), 0),
		Rate:      min(uplinkRate/float64(1+aheadCount), pathRate),
		OwnBytes:  r.session.queuedBytes[ClassRead],
	}
	position.DelayByOthers = e.getControlDelay() + getDuration(aheadBytes, uplinkRate)
	position.Delay = position.DelayByOthers + getDuration(position.OwnBytes, pathRate)
	if e.uplink.isKnown() {
		position.UplinkRate = int64(uplinkRate)
	}
	return position
}

// timeAverage is the exponentially weighted average of a step function, with a time constant of 1 s.
type timeAverage struct {
	level, average float64
	changedAt      instant
}

func (a *timeAverage) getAverage(now instant) float64 {
	if now == a.changedAt {
		return a.average
	}
	return a.level + (a.average-a.level)*math.Exp(-(now-a.changedAt).Seconds())
}

func (a *timeAverage) setLevel(now instant, level float64) {
	*a = timeAverage{level: level, average: a.getAverage(now), changedAt: now}
}

func (a *timeAverage) addLevel(now instant, change float64) { a.setLevel(now, a.level+change) }
