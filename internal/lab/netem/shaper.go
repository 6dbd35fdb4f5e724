package netem

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// instant is a time, measured from the creation of the Network.
type instant = time.Duration

const never instant = 1<<63 - 1

type verdict uint8

const (
	forwarded verdict = iota
	droppedByQueue
	droppedByLoss
)

// shaper models one Direction in virtual time. It stores no datagram: it only computes when each
// one leaves, and simulates competing traffic lazily, up to the arrival of the next datagram.
type shaper struct {
	config Direction
	random *rand.Rand
	// burstRandom drives only this direction's loss bursts, so that the seed determines their
	// lengths, however the packets of the two directions interleave.
	burstRandom *rand.Rand
	stats       DirectionStats

	clock instant // the latest arrival; never decreases
	// busyUntil is when the queue is empty, or when the policer's bucket is full.
	busyUntil instant
	isInBurst bool
	nextCross instant
	flows     []*cubicFlow
}

func (s *shaper) configure(now instant, config Direction) {
	s.advance(now)
	config.Queue = cmp.Or(config.Queue, defaultQueue)
	config.BurstLength = cmp.Or(config.BurstLength, defaultBurstLength)
	config.CubicRTT = cmp.Or(config.CubicRTT, defaultCubicRTT)
	if config.CrossRate != s.config.CrossRate {
		s.nextCross = now
	}
	s.config = config
	s.flows = s.flows[:min(len(s.flows), config.CubicFlows)]
	for len(s.flows) < config.CubicFlows {
		flow := newCubicFlow()
		flow.fillWindow(s, now)
		s.flows = append(s.flows, flow)
	}
}

func getTransmitTime(size int, rate int64) time.Duration {
	if rate == 0 {
		return 0
	}
	return time.Duration(int64(size) * 8 * int64(time.Second) / rate)
}

// forward passes a datagram of the host, of size IP bytes, and returns when it leaves the link.
func (s *shaper) forward(arrival instant, size int) (departure instant, ok bool) {
	s.advance(arrival)
	departure, result := s.enqueue(s.clock, size)
	switch result {
	case droppedByQueue:
		s.stats.QueueDrops++
	case droppedByLoss:
		s.stats.LossDrops++
	case forwarded:
		s.stats.QueueDelay.Record(departure - s.clock - s.getServiceTime(size))
	}
	return departure, result == forwarded
}

// getServiceTime returns how long a datagram takes on an idle link.
func (s *shaper) getServiceTime(size int) time.Duration {
	if s.config.PolicerBurst > 0 {
		return 0
	}
	return getTransmitTime(size, s.config.Rate)
}

func (s *shaper) enqueue(now instant, size int) (departure instant, result verdict) {
	start := max(now, s.busyUntil)
	end := start + getTransmitTime(size, s.config.Rate)
	switch {
	case s.config.Rate == 0:
		departure = now
	case s.config.PolicerBurst > 0:
		if end-now > getTransmitTime(max(s.config.PolicerBurst, size), s.config.Rate) {
			return now, droppedByQueue
		}
		departure, s.busyUntil = now, end
	case start-now > s.drawQueueLimit():
		return start, droppedByQueue
	default:
		departure, s.busyUntil = end, end
	}
	if s.drawLoss() {
		return departure, droppedByLoss
	}
	return departure, forwarded
}

// drawQueueLimit varies the limit by a few datagrams when there is competing traffic. With a fixed
// limit, a periodic sender locks phase with the departures and takes every slot that becomes free.
func (s *shaper) drawQueueLimit() time.Duration {
	if s.config.CrossRate == 0 && len(s.flows) == 0 {
		return s.config.Queue
	}
	spread := min(4*getTransmitTime(maxMTU, s.config.Rate), s.config.Queue)
	return s.config.Queue + time.Duration((s.random.Float64()-0.5)*float64(spread))
}

func (s *shaper) drawLoss() bool {
	if ratio := s.config.BurstLoss; ratio > 0 {
		exitProbability := 1 / s.config.BurstLength
		if s.isInBurst {
			s.isInBurst = s.burstRandom.Float64() >= exitProbability
		} else {
			s.isInBurst = s.burstRandom.Float64()*(1-ratio) < exitProbability*ratio
		}
		if s.isInBurst {
			return true
		}
	}
	return s.config.Loss > 0 && s.random.Float64() < s.config.Loss
}

// advance runs the competing traffic, in time order, up to now.
func (s *shaper) advance(now instant) {
	s.clock = max(s.clock, now)
	for {
		next, nextFlow := never, (*cubicFlow)(nil)
		if s.config.CrossRate > 0 {
			next = s.nextCross
		}
		for _, flow := range s.flows {
			if flow.inFlight[0].time < next {
				next, nextFlow = flow.inFlight[0].time, flow
			}
		}
		switch {
		case next > s.clock:
			return
		case nextFlow != nil:
			nextFlow.handleFeedback(s)
		default:
			s.enqueue(next, maxMTU)
			gap := float64(getTransmitTime(maxMTU, s.config.CrossRate)) * (0.5 + s.random.Float64())
			s.nextCross += max(time.Duration(gap), 1)
		}
	}
}

func (s *shaper) getStats(now instant) DirectionStats {
	s.advance(now)
	stats := s.stats
	stats.QueueDelay = slices.Clone(stats.QueueDelay)
	return stats
}
