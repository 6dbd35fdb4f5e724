package transport

import (
	"net/netip"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
)

func TestMappingBudgetBoundsLiveEntries(t *testing.T) {
	const rate, burst, duration = 2, 300, 10 * time.Minute
	for _, test := range []struct{ flowDuration, ttl time.Duration }{{time.Second, shortMappingTTL}, {3 * time.Second, streamMappingTTL}} {
		var budget mappingBudget
		var dialTimes []instant
		getAddress := func(index int) netip.AddrPort { return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index)) }
		finishedCount, expiredCount, peakCount := 0, 0, 0
		for now := time.Hour; now < time.Hour+duration; now += 10 * time.Millisecond {
			budget.setLimit(rate, burst, now) // Each reachability test repeats it.
			budget.update(now, 0)
			if now >= budget.getDeadline() {
				budget.recordDial(getAddress(len(dialTimes)), now)
				dialTimes = append(dialTimes, now)
			}
			for ; finishedCount < len(dialTimes) && dialTimes[finishedCount]+test.flowDuration <= now; finishedCount++ {
				budget.recordTraffic(getAddress(finishedCount), now)
			}
			for dialTimes[expiredCount]+test.flowDuration+test.ttl <= now {
				expiredCount++
			}
			peakCount = max(peakCount, len(dialTimes)-expiredCount)
		}
		lifetime := test.flowDuration + test.ttl
		maxCount, minDialCount := burst+rate*int(lifetime.Seconds()), burst*int(duration/lifetime)
		if peakCount > maxCount || len(dialTimes) < minDialCount {
			t.Errorf("flows of %v: %d entries and %d dials, expected at most %d and at least %d", test.flowDuration, peakCount, len(dialTimes), maxCount, minDialCount)
		}
	}
}

func TestSteadyDialsUseTheWholeMappingBudget(t *testing.T) {
	const rate, burst, flowDuration = 3, 640, 3 * time.Second
	const dialInterval = time.Second / 8 // This takes 984 of the 1,000 entries.
	var budget mappingBudget
	budget.setLimit(rate, burst, 0)
	getAddress := func(dialedAt instant) netip.AddrPort {
		return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(dialedAt/dialInterval))
	}
	for now := time.Hour; now < time.Hour+10*time.Minute; now += dialInterval {
		budget.update(now, 0)
		if delay := budget.getDelay(0, now); delay > 0 {
			t.Fatalf("a dial waits %v with %d entries, expected 0", delay, len(budget.live))
		}
		budget.recordDial(getAddress(now), now)
		budget.recordTraffic(getAddress(now-flowDuration), now)
	}
}

func TestDialsOnAHighLatencyLinkAreNotRepeated(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		link := netem.NewLink(netem.Mbit, netem.Mbit, 2*time.Second, 0)
		caller := n.addNode(link)
		countInitiations := func() int64 {
			before := caller.GetStats().SentInitiations
			caller.mustCall(t, n.addNode(link).peer, newGet(1))
			return caller.GetStats().SentInitiations - before
		}
		for range len(caller.dialer.roundTrips) {
			countInitiations()
		}
		if count := countInitiations(); count != 1 {
			t.Errorf("%d initiations for one dial, expected 1", count)
		}
	})
}

// runSteadyDials drives a client's budget for a caller that always has a dial waiting, and receives rate bytes a
// second. Dials are lost while the table has tableLimit entries. dialRate and lossCount are those of the second half.
func runSteadyDials(rate float64, tableLimit int) (dialRate, lossCount, peakCount int) {
	dialCount := 0
	const step, duration = 4 * time.Millisecond, 10 * time.Minute
	var budget mappingBudget
	budget.setLimit(3, 640, 0)
	var dialTimes []instant
	for now := time.Hour; now < time.Hour+duration; now += step {
		budget.update(now, int64(rate*(now-time.Hour).Seconds()))
		for len(dialTimes) > 0 && dialTimes[0]+shortMappingTTL <= now {
			dialTimes = dialTimes[1:]
		}
		if now < budget.getDeadline() {
			continue
		}
		budget.recordDial(netip.AddrPortFrom(netip.IPv6Loopback(), uint16(now/step%65521)), now)
		isLost := len(dialTimes) == tableLimit
		budget.recordDialOutcome(isLost, now)
		if !isLost {
			dialTimes = append(dialTimes, now)
		}
		peakCount = max(peakCount, len(dialTimes))
		if now > time.Hour+duration/2 && isLost {
			lossCount++
		} else if now > time.Hour+duration/2 {
			dialCount++
		}
	}
	return dialCount / int(duration.Seconds()/2), lossCount, peakCount
}

func TestMappingBudgetFollowsTheRouter(t *testing.T) {
	for name, test := range map[string]struct {
		rate                              float64
		tableLimit, minDialRate, maxCount int
	}{
		"50 Mbit/s":                {50e6 / 8, 16384, 20, 1000},
		"300 Mbit/s":               {300e6 / 8, 16384, 60, 3000},
		"10 Gbit/s":                {10e9 / 8, 16384, 150, 8000},
		"1 Gbit/s, table of 1,024": {1e9 / 8, 1024, 20, 1024},
		"1 Gbit/s, table of 4,096": {1e9 / 8, 4096, 40, 4096},
	} {
		dialRate, lossCount, peakCount := runSteadyDials(test.rate, test.tableLimit)
		if dialRate < test.minDialRate || lossCount > 0 || peakCount > test.maxCount {
			t.Errorf("%s: %d dials a second, %d lost and %d entries, expected at least %d, 0 and at most %d",
				name, dialRate, lossCount, peakCount, test.minDialRate, test.maxCount)
		}
	}
}
