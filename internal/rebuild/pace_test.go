package rebuild

import (
	"testing"
	"time"
)

func TestMassLossRaisesTheProbeRateForABoundedNumberOfProbes(t *testing.T) {
	var pace probePace
	now, probeCount := time.Now(), 0.0
	for range 24 * 60 {
		probeCount += 60 * float64(pace.updateRate(true, now))
		now = now.Add(time.Minute)
	}
	if probeCount < 100_000 || probeCount > 120_000 {
		t.Errorf("a day of a mass loss allows %.0f probes, expected about 110,000", probeCount)
	}
	if idle, next := pace.updateRate(false, now), pace.updateRate(true, now); idle != probeRate || next != massLossProbeRate {
		t.Errorf("the rates are %v afterwards and %v in the next mass loss, expected %v and %v", idle, next, probeRate, massLossProbeRate)
	}
}
