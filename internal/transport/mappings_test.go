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
			budget.setLimit(rate, burst) // Each reachability test repeats it.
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
	budget.setLimit(rate, burst)
	getAddress := func(dialedAt instant) netip.AddrPort {
		return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(dialedAt/dialInterval))
	}
	for now := time.Hour; now < time.Hour+10*time.Minute; now += dialInterval {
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
