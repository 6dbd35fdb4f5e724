package rpc

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func measureWait(t *testing.T, throttled *throttle, requestCount int) time.Duration {
	t.Helper()
	startTime := time.Now()
	if !throttled.wait(t.Context(), requestCount) {
		t.Fatal("wait returned false, expected true while its context lasts")
	}
	return time.Since(startTime)
}

func TestBackgroundWorkWaitsOnlyDuringAShortageAndIsNeverStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shortage time.Duration
		throttled := &throttle{measure: func() time.Duration { return shortage }}
		for _, step := range []struct {
			shortage     time.Duration
			requestCount int
			expected     time.Duration
		}{
			{0, 1000, 0}, {time.Hour, 1, maxFirstRequestDelay}, {time.Hour, 1000, maxYieldDelay}, {0, 1000, 0},
		} {
			time.Sleep(time.Minute)
			shortage = step.shortage
			if actual := measureWait(t, throttled, step.requestCount); actual != step.expected {
				t.Errorf("%d requests waited %v at a shortage of %v, expected %v", step.requestCount, actual, shortage, step.expected)
			}
		}
	})
}

func TestThrottledWaitEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		startTime, throttled := time.Now(), &throttle{measure: func() time.Duration { return time.Hour }}
		if isRunning := throttled.wait(ctx, 1000); isRunning || time.Since(startTime) != time.Second/2 {
			t.Errorf("wait = %t after %v, expected false after 500ms", isRunning, time.Since(startTime))
		}
	})
}
