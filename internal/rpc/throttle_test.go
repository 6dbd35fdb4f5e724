package rpc

import (
	"context"
	"fmt"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"
)

func TestThrottleWaitsForTheCallsOfThePrecedingStep(t *testing.T) {
	for name, test := range map[string]struct {
		queueLength              float64
		callCount                int64
		delay, loadTime, timeout time.Duration
		expected                 time.Duration
	}{
		"busy host":          {minQueueLength, 1000, 0, time.Hour, time.Hour, 0},
		"half saturated":     {12, 3, 0, time.Hour, time.Hour, time.Second},
		"saturated":          {100, 9, 0, time.Hour, time.Hour, 10 * time.Second},
		"paid during delay":  {100, 9, time.Minute, time.Hour, time.Hour, time.Minute + maxCallInterval},
		"debt is bounded":    {100, 1000, 0, time.Hour, time.Hour, 30 * time.Second},
		"load ends":          {100, 1000, 0, 2500 * time.Millisecond, time.Hour, 4 * time.Second},
		"context ends first": {100, 1000, 0, time.Hour, 1500 * time.Millisecond, 1500 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			throttle := newThrottle(func() bool { return false })
			throttle.MeasureRunQueue = func() float64 {
				if time.Since(startTime) > test.loadTime {
					return 0
				}
				return test.queueLength
			}
			throttle.callCount.Add(test.callCount)
			ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
			defer cancel()
			hasTurn := throttle.Wait(ctx, test.delay)
			if elapsed := time.Since(startTime); elapsed != test.expected || hasTurn != (elapsed < test.timeout) {
				t.Errorf("%s: Wait returned %t after %v, expected %v", name, hasTurn, elapsed, test.expected)
			}
		})
	}
}

func TestRunQueueLength(t *testing.T) {
	for name, test := range map[string]struct {
		runnableCount, waitTime int
		expected                float64
	}{
		"saturated host":           {60, 4000, 20},
		"load on other cores":      {60, 100, 0.5},
		"two busy threads per CPU": {4, 9000, 2},
		"idle core":                {2, 9000, 0},
	} {
		statistics := &fstest.MapFile{Data: fmt.Appendf(nil, "100 %d 7\n", test.waitTime/2)}
		meter := RunQueueMeter{coreCount: 2, proc: fstest.MapFS{
			"loadavg":               {Data: fmt.Appendf(nil, "0.50 1.25 3.00 %d/900 12345\n", test.runnableCount)},
			"self/task/1/schedstat": statistics,
			"self/task/2/schedstat": statistics,
		}}
		if length := meter.MeasureLength(); length != test.expected {
			t.Errorf("%s: length %v, expected %v", name, length, test.expected)
		}
	}
	if length := (&RunQueueMeter{coreCount: 2, proc: fstest.MapFS{}}).MeasureLength(); length != 0 {
		t.Errorf("length %v without /proc, expected 0", length)
	}
}
