package transport

import (
	"context"
	"errors"
	"time"
)

// dispersionMeter measures the rate at which packets arrive that were sent closer together: that of
// the slowest link on their path.
type dispersionMeter struct {
	// sentAt and receivedAt describe the newest packet of the previous ACK.
	sentAt     instant
	receivedAt uint32
	byteCount  int
	duration   time.Duration
}

func getElapsed(from, to uint32) time.Duration {
	return time.Duration(int32(to-from)) * time.Microsecond
}

func (l packetList) countBytes() (byteCount int) {
	for p := l.first; p != nil; p = p.next {
		byteCount += p.getByteCount()
	}
	return byteCount
}

func (m *dispersionMeter) addArrivals(acked packetList, receivedAt uint32) {
	if m.byteCount > 2*SegmentSize {
		m.byteCount /= 2
		m.duration /= 2
	}
	if elapsed := getElapsed(m.receivedAt, receivedAt); m.sentAt != 0 && elapsed > 2*(acked.last.sentAt-m.sentAt) {
		m.byteCount += acked.countBytes()
		m.duration += elapsed
	}
	m.sentAt = acked.last.sentAt
	m.receivedAt = receivedAt
}

// getRate returns unlimitedRate until a few packets have been dispersed.
func (m *dispersionMeter) getRate() float64 {
	if m.byteCount < 2*baseDatagramSize || m.duration <= 0 {
		return unlimitedRate
	}
	return float64(m.byteCount) / m.duration.Seconds()
}

const (
	// A train grows fourfold from minTrainPackets, until it takes minTrainDuration to arrive.
	minTrainPackets, maxTrainPackets = 12, 384
	minTrainDuration                 = 16 * time.Millisecond
	// trainAckInterval is the number of packets for each timestamp.
	trainAckInterval = 4
)

var errInconclusive = errors.New("too few packets of the train have arrived")

// packetTrain is a run of packets that are sent without pacing.
type packetTrain struct {
	packetCount int
	outcomes    lossCount
	// byteCount bytes have arrived after startedAt and up to endedAt, on the receiver's clock.
	byteCount          int
	startedAt, endedAt uint32
	// lastIndex is the trainIndex of the packet that arrived at endedAt.
	lastIndex  int
	hasStarted bool
	// onDone runs under the endpoint's mutex once every packet has an outcome.
	onDone func()
}

func (t *packetTrain) getDuration() time.Duration { return getElapsed(t.startedAt, t.endedAt) }

func (t *packetTrain) addArrivals(acked packetList, receivedAt uint32) {
	if t.hasStarted {
		t.byteCount += acked.countBytes()
		// A queue drops the tail of a short train. A gap before that is random loss, which took the link's time too.
		if acked.last.isPadding && acked.last.trainIndex < minTrainPackets {
			t.byteCount += max(acked.last.trainIndex-t.lastIndex-acked.length, 0) * acked.last.size
		}
	} else {
		t.startedAt = receivedAt
		t.hasStarted = true
	}
	t.endedAt = receivedAt
	t.lastIndex = acked.last.trainIndex
}

func (t *packetTrain) resolvePacket(isAcked bool) {
	t.outcomes.addPackets(1, isAcked)
	if t.outcomes.packetCount == t.packetCount {
		t.onDone()
	}
}

// MeasurePath returns the rate of the slowest link towards the peer with key, in IP bytes per second.
// It needs an established session, takes up to four round trips, and sends about 50 ms of padding at
// that rate, or 800 kB at most. ctx must have a deadline.
func (e *Endpoint) MeasurePath(ctx context.Context, key [32]byte) (int64, error) {
	for packetCount := minTrainPackets; ; packetCount = min(4*packetCount, maxTrainPackets) {
		done := make(chan struct{})
		train := &packetTrain{packetCount: packetCount, onDone: func() { close(done) }}
		if !e.sendTrain(key, train) {
			return 0, ErrNoSession
		}
		select {
		case <-done:
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
		duration := train.getDuration()
		hasOverflowed := train.outcomes.exceedsChance(maxRandomLoss, 2, 1)
		// A train must not take more than a tenth of a second of the operator's cap.
		isCapped := e.config.UploadRate > 0 && int64(4*packetCount*maxDatagramSize) > e.config.UploadRate/10
		canGrow := packetCount < maxTrainPackets && !isCapped
		switch {
		case duration < minTrainDuration && !hasOverflowed && canGrow:
		case train.byteCount == 0 || hasOverflowed && duration < minTrainDuration/8:
			return 0, errInconclusive // A policer drops packets without spacing the others.
		default:
			return int64(float64(train.byteCount) / max(duration, time.Millisecond).Seconds()), nil
		}
	}
}

func (e *Endpoint) sendTrain(key [32]byte, train *packetTrain) (isSent bool) {
	e.lock()
	defer e.unlock()
	s := e.sessionsByKey[key]
	if s == nil || !s.getSnapshot().Validated || s.isExpiring() {
		return false
	}
	for index := range train.packetCount {
		// A slow link's queue may hold only the first few packets.
		s.sendPadding(train, baseDatagramSize, index < minTrainPackets || (train.packetCount-1-index)%trainAckInterval == 0)
		s.recovery.inFlight.last.trainIndex = index
		e.uplink.chargeCap(e.now, baseDatagramSize+getIPOverhead(s.address), false)
	}
	return true
}

// sendPadding sends a datagram of size bytes that no pacer or window delays. If isTimed is set, it has a
// PING, and so gets an ACK of its own.
func (s *session) sendPadding(train *packetTrain, size int, isTimed bool) {
	e := s.endpoint
	s.touch()
	datagram := e.reserveDatagram()[:size-tagSize]
	clear(datagram)
	if isTimed {
		datagram[dataHeaderSize] = byte(framePing)
	}
	packet := newSentPacket(s.recovery.takeNumber(), e.now)
	packet.size = size + getIPOverhead(s.address)
	packet.train = train
	packet.isPadding = true
	e.stats.BackgroundBytes += int64(packet.size)
	s.recovery.addPacket(packet, isTimed)
	putDataHeader(datagram, s.peerID, packet.number, isTimed)
	s.emitDatagram(s.sealer.sealPacket(datagram), false)
}

// SetNominalRate tells the estimator what the uplink carries in its usual state, in IP bytes per second.
func (e *Endpoint) SetNominalRate(rate int64) {
	e.lock()
	defer e.unlock()
	e.uplink.apply(e.now, evidence{kind: evidenceNominal, rate: float64(rate)})
}
