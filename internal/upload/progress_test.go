package upload

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/transport"
)

func TestEstimateRemainingTime(t *testing.T) {
	const size, lateDelay = 4000, time.Second
	for name, test := range map[string]struct {
		// acknowledged has the acknowledged bytes after each second.
		acknowledged []int
		expected     time.Duration
	}{
		"starting":        {[]int{10}, 0},
		"advancing":       {[]int{500, 1000}, 6 * time.Second},
		"never answered":  {[]int{0, 0}, ackGapFactor * time.Second},
		"stopped":         {[]int{2000, 2000, 2000, 2000}, (4 + 2*ackGapFactor) * time.Second},
		"syncing":         {[]int{size, size}, 0},
		"receipt overdue": {[]int{size, size, size}, ackGapFactor * time.Second},
	} {
		now := time.Now()
		progress := newBodyProgress(size, now)
		for _, byteCount := range test.acknowledged {
			now = now.Add(time.Second)
			progress.recordAcknowledged(byteCount, 1, now)
		}
		if actual := progress.estimateRemainingTime(lateDelay); actual != test.expected {
			t.Errorf("%s: remaining time is %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestUplinkRateFollowsALinkThatHasBecomeSlow(t *testing.T) {
	var u Uploader
	now := time.Now()
	for _, expected := range []int64{1e7, 10_000} {
		u.bodyRate.addSample(expected, now)
		now = now.Add(sampleTTL + time.Second)
		if actual := u.estimateUplinkRate(transport.Load{UplinkRate: 1e8}, now); actual != expected {
			t.Errorf("the uplink rate is %d, expected %d", actual, expected)
		}
	}
}

func TestOnlyLastingIdlenessShortensAHedge(t *testing.T) {
	const size, uplinkRate = 1_000_000, 10_000
	progress := newBodyProgress(size, time.Now())
	for _, step := range []struct {
		duration      time.Duration
		sendRate      int64
		expectedShort bool
	}{{2 * time.Second, 0, false}, {time.Minute, 0, true}, {progressInterval, uplinkRate, false}} {
		for range step.duration / progressInterval {
			progress.recordLoad(uplinkRate, step.sendRate)
		}
		if hedgeTime := progress.estimateHedgeTime(); (hedgeTime < 2*computeDuration(size, uplinkRate)) != step.expectedShort {
			t.Errorf("after %+v, a hedge takes %v", step, hedgeTime)
		}
	}
}
