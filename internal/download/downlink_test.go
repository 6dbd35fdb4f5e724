package download

import (
	"math"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/transport"
)

// fullLink feeds a downlink whose link is always full, while its holders keep rejecting requests.
type fullLink struct {
	downlink
	rate  float64
	now   time.Time
	stats transport.Stats
}

func newFullLink(rate float64) *fullLink {
	l := &fullLink{rate: rate, now: time.Unix(1000, 0)}
	l.downlink = newDownlink(0, func() transport.Stats { return l.stats })
	l.resume(l.now)
	return l
}

// runInterval reads the packets that arrived during arrivalSpan within one sampleInterval.
func (l *fullLink) runInterval(arrivalSpan, queueDelay time.Duration, isLimited bool) {
	byteCount := l.rate * arrivalSpan.Seconds()
	l.now = l.now.Add(sampleInterval)
	l.stats.ReceivedAt += arrivalSpan
	l.stats.ReceivedBytes += int64(byteCount / transport.PayloadRatio)
	l.recordBytes(int(byteCount))
	for range 4 {
		l.queue.addSample(queueDelay)
	}
	l.isLimited, l.holdersBusyAt = isLimited, l.now
	l.update(l.now)
}

func (l *fullLink) checkCapacity(t *testing.T) {
	t.Helper()
	if math.Abs(l.capacity/l.rate-1) > 0.01 {
		t.Errorf("capacity = %.0f, expected %.0f", l.capacity, l.rate)
	}
}

func TestLateWakeupsDoNotRaiseTheCapacity(t *testing.T) {
	l := newFullLink(6e6)
	for range 30 {
		l.runInterval(sampleInterval, 0, true)
	}
	for _, milliseconds := range []int{60, 60, 100, 100, 100, 140, 140} {
		l.runInterval(time.Duration(milliseconds)*time.Millisecond, 0, true)
	}
	l.checkCapacity(t)
}

func TestSlowLinkIsMeasuredWhileHoldersAreBusy(t *testing.T) {
	for _, isLimited := range []bool{true, false} {
		l := newFullLink(initialCapacity / 4)
		for range 2 * startupSamples {
			l.runInterval(sampleInterval, targetQueue, isLimited)
		}
		l.checkCapacity(t)
	}
}

func TestQueueLowersTheGainOfAnOverestimatedLink(t *testing.T) {
	l := newFullLink(6.6e6)
	for range 30 {
		l.runInterval(sampleInterval, 0, true)
	}
	l.rate, l.gain = 6e6, maxGain
	for range 10 {
		l.runInterval(sampleInterval, 2*targetQueue, true)
	}
	if l.gain > 1.3 {
		t.Errorf("gain = %.2f after 1 s with a long queue, expected at most 1.3", l.gain)
	}
}
