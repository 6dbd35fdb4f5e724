package download

import (
	"testing"
	"time"
)

func TestProgressClockExpiresByWaitCause(t *testing.T) {
	const timeout, limit = 10 * time.Second, time.Minute
	for name, c := range map[string]struct {
		cause        waitCause
		isCPUBound   bool
		expectedTime time.Duration
		isStalled    bool
	}{
		"sources":              {waitForSources, false, timeout, true},
		"CPU-bound":            {waitForSources, true, 4 * timeout, true},
		"downlink":             {waitForDownlink, false, 2 * timeout, true},
		"turn and late source": {waitForTurnAndLateSource, false, limit, true},
		"own requests":         {waitForOwnRequests, false, limit, false},
	} {
		startTime := time.Unix(1e9, 0)
		clock := progressClock{timeout: timeout, tickedAt: startTime}
		for !clock.hasExpired() && clock.tickedAt.Sub(startTime) < limit {
			elapsed, _ := clock.tick(clock.tickedAt.Add(tickInterval), c.isCPUBound)
			clock.addTime(elapsed, c.cause)
		}
		if elapsed := clock.tickedAt.Sub(startTime).Round(time.Second); elapsed != c.expectedTime || clock.isStalled() != c.isStalled {
			t.Errorf("%s: ran for %v with isStalled %t, expected %v and %t", name, elapsed, clock.isStalled(), c.expectedTime, c.isStalled)
		}
	}
}

func TestLateReportOfACrowdRestoresTheWholeTimeout(t *testing.T) {
	clock := progressClock{timeout: DefaultTimeout}
	clock.addTime(25*time.Second, waitForSources)
	clock.addTime(tickInterval, waitForCrowd)
	if remainingTime := clock.getRemainingTime(); remainingTime != DefaultTimeout {
		t.Errorf("%v remain, expected %v", remainingTime, DefaultTimeout)
	}
}
