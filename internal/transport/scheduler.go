package transport

import "time"

const (
	// controlLead is how far control traffic may run ahead of the pacer, so that it does not wait
	// for the burst before it.
	controlLead = 25 * time.Millisecond
	// After maxControlStreak bytes of control traffic, a waiting read sends one packet. A crowd's handshakes
	// and rejections would otherwise keep a holder from sending the copy that ends them.
	maxControlStreak = 3 * baseDatagramSize
	// maxBytesPerPass lets the reader run between the passes of a sender that is short of CPU.
	maxBytesPerPass = 512 << 10
)

// classWeights are the shares of the bulk classes while all of them have data.
var classWeights = [classCount]int64{ClassRead: 12, ClassUpload: 4, ClassMaintenance: 1, ClassRepair: 1}

// scheduler shares the uplink: control first, then weighted fair queueing between the classes,
// turns between the sessions of a class, and FIFO within a session. chooseReader assigns the turns
// of ClassRead; those of the other classes rotate.
type scheduler struct {
	// ready holds the sessions that wait only for the uplink, the longest wait first.
	ready [classCount]deque[readySession]
	reads readQueue
	// finishTags is each class's service so far, divided by its weight; currentTag is the latest served.
	finishTags [classCount]int64
	currentTag int64
	// controlStreak is the bytes of ClassControl that have been sent while the next read packet waited.
	controlStreak int
	// deadline is when the pacer next allows a waiting session to send.
	deadline instant

	queuedBytes [classCount]int64
	// stalledBytes is the part of queuedBytes whose peers do not acknowledge.
	stalledBytes [classCount]int64
}

type readySession struct {
	*session
	readyAt instant
}

// pickBulkClass returns ClassControl if no bulk class has a session ready.
func (q *scheduler) pickBulkClass() (picked Class) {
	for class := ClassRead; class < classCount; class++ {
		q.finishTags[class] = max(q.finishTags[class], q.currentTag)
		if q.ready[class].length > 0 && (picked == ClassControl || q.finishTags[class] < q.finishTags[picked]) {
			picked = class
		}
	}
	return picked
}

func (s *session) addQueuedBytes(class Class, byteCount int) {
	q := &s.endpoint.scheduler
	s.queuedBytes[class] += byteCount
	q.queuedBytes[class] += int64(byteCount)
	if s.isStalled {
		q.stalledBytes[class] += int64(byteCount)
	}
}

func (s *session) getQueuedBytes() (byteCount int) {
	for _, queued := range s.queuedBytes {
		byteCount += queued
	}
	return byteCount
}

func (s *session) setStalled(isStalled bool) {
	if s.isStalled == isStalled {
		return
	}
	s.isStalled = isStalled
	for class, byteCount := range s.queuedBytes {
		if !isStalled {
			byteCount = -byteCount
		}
		s.endpoint.scheduler.stalledBytes[class] += int64(byteCount)
	}
}

// getFrontPart returns the next part to send in class, or nil.
func (s *session) getFrontPart(class Class) *outgoingPart {
	for queue := &s.parts[class]; queue.length > 0; queue.popFront().isQueued = false {
		if part := queue.getFront(); part.hasData() {
			return part
		}
	}
	return nil
}

func (s *session) hasData(class Class) bool {
	return class == ClassControl && (s.needsPing || s.controlFrames.length > 0) || s.getFrontPart(class) != nil
}

// canSend reports whether the session has data of class and nothing but the uplink holds it back.
func (s *session) canSend(class Class) bool {
	const minUsefulSize = 128
	return !s.isClosed && s.dial == nil && s.hasData(class) &&
		(s.accept == nil || s.accept.allowance >= minUsefulSize) &&
		(s.migration == nil || !s.migration.isOldAddressClosed) && s.isWindowOpen(class)
}

// schedule is called whenever canSend may have become true.
func (s *session) schedule() {
	e := s.endpoint
	s.touch()
	for class := range classCount {
		if !s.isScheduled[class] && s.canSend(class) {
			s.isScheduled[class] = true
			if class == ClassRead {
				s.countFlow(1)
			}
			e.scheduler.ready[class].pushBack(readySession{s, e.now})
		}
	}
}

// sendPackets adds to the output what the pacer allows and the ACKs that are due, and updates the deadlines.
func (e *Endpoint) sendPackets() {
	q, pacer := &e.scheduler, &e.uplink.pacer
	q.deadline = never
	// burstLeft lets several short turns share one wakeup.
	for burstLeft, sentBytes := 0, 0; ; {
		class, allowedAt := ClassControl, pacer.next-controlLead
		if q.ready[ClassControl].length == 0 {
			if class, allowedAt = q.pickBulkClass(), pacer.next; class == ClassControl {
				break
			}
		}
		if burstLeft <= 0 {
			if allowedAt > e.now || sentBytes >= maxBytesPerPass {
				q.deadline = allowedAt
				break
			}
			if burstLeft = 1; class != ClassControl {
				burstLeft = e.uplink.getBurstSize(e.uplink.getPacingRate(e.now))
			}
		}
		var turnBytes int
		switch class {
		case ClassControl:
			turnBytes = e.sendControlTurn(burstLeft)
		case ClassRead:
			turnBytes = e.sendReadTurn(burstLeft)
			q.controlStreak = 0
		default:
			turnBytes = e.sendTurn(class, burstLeft)
		}
		burstLeft -= turnBytes
		sentBytes += turnBytes
		if class != ClassControl {
			q.currentTag = q.finishTags[class]
			q.finishTags[class] += int64(turnBytes) * classWeights[ClassRead] / classWeights[class]
		}
	}
	pacer.isBacklogged = q.deadline != never
	for _, s := range e.touched {
		if s.acks.getDeadline() <= e.now && !s.isClosed {
			s.sendAck()
		}
		s.updateDeadline()
	}
	clear(e.touched)
	e.touched = e.touched[:0]
}

// sendTurn sends about limit bytes of the first ready session of class, and returns the exact count.
func (e *Endpoint) sendTurn(class Class, limit int) int {
	sentBytes := e.scheduler.ready[class].getFront().sendTrain(class, limit)
	if class == ClassControl {
		e.scheduler.reads.controlMeter.addBytes(e.now, sentBytes)
	} else {
		e.scheduler.reads.backgroundMeter.addBytes(e.now, sentBytes)
	}
	e.endTurn(class)
	return sentBytes
}

func (e *Endpoint) sendControlTurn(limit int) int {
	q, sentBytes := &e.scheduler, e.sendTurn(ClassControl, limit)
	if q.ready[ClassRead].length == 0 {
		return sentBytes
	}
	q.controlStreak += sentBytes
	if q.controlStreak < maxControlStreak {
		return sentBytes
	}
	q.controlStreak = 0
	// A session that has closed or stalled since it became ready sends nothing, and must not use up the turn.
	readBytes := 0
	for readBytes == 0 && q.ready[ClassRead].length > 0 {
		readBytes = e.sendReadTurn(1)
	}
	return sentBytes + readBytes
}

func (s *session) sendTrain(class Class, limit int) (sentBytes int) {
	if class != ClassControl {
		sentBytes = s.sendSandwich(class)
	}
	for sentBytes < limit && s.canSend(class) {
		sentBytes += s.sendRun(class, limit-sentBytes, MaxBodySize)
	}
	return sentBytes
}

// endTurn moves the first ready session of class to the back, or removes it if it cannot send.
func (e *Endpoint) endTurn(class Class) {
	s := e.scheduler.ready[class].popFront()
	s.isScheduled[class] = false
	s.schedule()
}

// getControlDelay estimates how long a new control packet would wait for the uplink.
func (e *Endpoint) getControlDelay() time.Duration {
	backlog := e.scheduler.ready[ClassControl].length * baseDatagramSize / 2
	return max(e.uplink.pacer.next-e.now, 0) + getDuration(backlog, e.uplink.getCapacity())
}

// GetLoad returns the state of the uplink.
func (e *Endpoint) GetLoad() Load {
	e.lock()
	defer e.mutex.Unlock()
	q := &e.scheduler
	load := Load{SendRate: int64(e.uplink.meter.getRate(e.now)), QueuedBytes: q.queuedBytes}
	e.uplink.recover(e.now)
	load.NominalRate = int64(e.uplink.nominalRate)
	if e.uplink.isKnown() {
		load.UplinkRate = int64(e.uplink.getCapacity())
	}
	load.DialDelay, load.AnswerDelay = e.dialer.getDelay(e.now), e.getControlDelay()
	load.IsCPUBound = e.lateness.getLateness(e.now) > 0
	load.FlowCount = q.reads.flowCount.getAverage(e.now)
	var readBytes int64
	for index := range q.ready[ClassRead].length {
		if s := q.ready[ClassRead].getSlot(index); !s.isStalled {
			readBytes += int64(s.queuedBytes[ClassRead])
		}
	}
	aheadBytes := readBytes + q.queuedBytes[ClassControl] - q.stalledBytes[ClassControl]
	for class := ClassRead + 1; class < classCount; class++ {
		aheadBytes += min(q.queuedBytes[class]-q.stalledBytes[class], readBytes*classWeights[class]/classWeights[ClassRead])
	}
	load.ReadDelay = load.AnswerDelay + time.Duration(float64(aheadBytes)/e.uplink.getCapacity()*float64(time.Second))
	return load
}
