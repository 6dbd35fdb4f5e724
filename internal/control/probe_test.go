package control

import (
	"testing"
	"time"
)

func TestProbesTolerateAPauseForTheClientTimeout(t *testing.T) {
	for _, timeout := range []time.Duration{3 * time.Second, 10 * time.Second, 17 * time.Second, 5 * time.Minute} {
		interval, missedLimit := NewClient("").WithTimeout(timeout).getProbeSchedule()
		if pause := time.Duration(missedLimit)*(interval+pingTimeout) - interval; pause < timeout || pause-timeout > interval+pingTimeout {
			t.Errorf("timeout %v tolerates a pause of %v", timeout, pause)
		}
	}
}
