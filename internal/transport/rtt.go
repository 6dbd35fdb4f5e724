package transport

import "time"

// rttEstimator follows RFC 9002, section 5. All values are zero until the first sample.
type rttEstimator struct {
	minimum, smoothed, variation, latest time.Duration
}

func (r *rttEstimator) addSample(sample, ackDelay time.Duration) {
	sample = max(sample, time.Microsecond)
	if r.minimum == 0 {
		// The RFC's variation of half the sample would triple the first probe timeout, which is
		// the only one that a short exchange ever uses.
		*r = rttEstimator{minimum: sample, smoothed: sample, variation: sample / 12, latest: sample}
		return
	}
	r.minimum = min(r.minimum, sample)
	r.latest = max(sample-min(ackDelay, maxAckDelay), r.minimum)
	r.variation += ((r.smoothed - r.latest).Abs() - r.variation) / 4
	r.smoothed += (r.latest - r.smoothed) / 8
}

// getProbeTimeout excludes the peer's ACK delay.
func (r *rttEstimator) getProbeTimeout() time.Duration {
	if r.smoothed == 0 {
		return firstDialTimeout
	}
	return max(r.smoothed+4*r.variation, max(r.smoothed, r.latest)*9/8+10*time.Millisecond)
}

// baseDelayWindow bounds the effect of clock drift and of a route change on the base delay.
const baseDelayWindow = 10 * time.Second

// delayEstimator measures the queueing delay towards the peer: the one-way delay above its recent
// minimum. The offset between the clocks cancels, and a queue on the return path has no effect.
type delayEstimator struct {
	offset uint32
	// bases holds the minimum of the current and the previous window.
	bases       [2]time.Duration
	windowEndAt instant
	// oneWay is the latest one-way delay plus an unknown constant.
	oneWay, queue time.Duration
}

func (d *delayEstimator) addSample(sentAt instant, receivedAt uint32) {
	difference := receivedAt - uint32(sentAt.Microseconds())
	if sentAt > d.windowEndAt+6*baseDelayWindow {
		*d = delayEstimator{offset: difference}
	}
	d.oneWay = time.Duration(int32(difference-d.offset)) * time.Microsecond
	if sentAt > d.windowEndAt {
		d.bases, d.windowEndAt = [2]time.Duration{d.oneWay, d.bases[0]}, sentAt+baseDelayWindow
	}
	d.bases[0] = min(d.bases[0], d.oneWay)
	d.queue = d.oneWay - min(d.bases[0], d.bases[1])
}
