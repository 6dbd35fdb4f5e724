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
		"never answered":  {[]int{0, 0}, silenceFactor * time.Second},
		"stopped":         {[]int{2000, 2000, 2000, 2000}, (4 + 2*silenceFactor) * time.Second},
		"syncing":         {[]int{size, size}, 0},
		"receipt overdue": {[]int{size, size, size}, silenceFactor * time.Second},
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

func TestHedgeTimeFollowsAnUplinkThatHasBecomeSlow(t *testing.T) {
	var u Uploader
	now, load := time.Now(), transport.Load{UplinkRate: 1e7, SendRate: 11_000}
	u.bodyRate.addSample(1e7, now)
	if hedgeTime := u.estimateHedgeTime(1e6, load, now); hedgeTime > time.Second {
		t.Errorf("a hedge on the fast uplink takes %v, expected 0.1 s", hedgeTime)
	}
	now = now.Add(sampleTTL + time.Second)
	u.bodyRate.addSample(10_000, now)
	if hedgeTime := u.estimateHedgeTime(1e6, load, now); hedgeTime < time.Hour {
		t.Errorf("a hedge on the full uplink takes %v, expected that it never ends", hedgeTime)
	}
}
