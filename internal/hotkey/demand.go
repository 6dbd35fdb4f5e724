package hotkey

import (
	"math/bits"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/transport"
)

const (
	demandWindow = 500 * time.Millisecond
	// A chunk is hot if minCallerCount readers want it from a congested uplink, or if that many
	// ask for it hotRequestRate times a second, which loads the CPU and the downlink. One reader,
	// however fast, gains nothing from more copies.
	minCallerCount = 6
	hotRequestRate = 300
	congestedDelay = 150 * time.Millisecond
	// hotLifetime is how long a chunk counts as hot after the last sign of it.
	hotLifetime = 5 * time.Second
)

// demand measures the requests for one chunk over the current and the previous window.
type demand struct {
	windowStart time.Time
	// callers has one bit for each caller, chosen by its ID.
	callers      [2]uint64
	requestCount [2]int
	// overloadedAt is when demand last exceeded what this node can serve.
	overloadedAt time.Time

	// starvedCallers is like callers, for the reports of starvation up to starvedAt.
	starvedCallers uint64
	starvedAt      time.Time

	// authorization is set for a pushed copy, because the cache does not keep it.
	authorization identity.Authorization
}

func getCallerBit(caller identity.NodeID) uint64 { return 1 << (caller[len(caller)-1] % 64) }

func (d *demand) addRequest(caller identity.NodeID, load transport.Load, now time.Time) {
	if age := now.Sub(d.windowStart); age > 2*demandWindow {
		d.windowStart, d.callers, d.requestCount = now, [2]uint64{}, [2]int{}
	} else if age > demandWindow {
		d.windowStart, d.callers, d.requestCount = now, [2]uint64{0, d.callers[0]}, [2]int{0, d.requestCount[0]}
	}
	d.callers[0] |= getCallerBit(caller)
	d.requestCount[0]++
	isFrequent := float64(max(d.requestCount[0], d.requestCount[1])) > hotRequestRate*demandWindow.Seconds()
	if d.countCallers() >= minCallerCount && (isFrequent || load.ReadDelay > congestedDelay) {
		d.overloadedAt = now
	}
}

func (d *demand) isHot(now time.Time) bool { return now.Sub(d.overloadedAt) < hotLifetime }

func (d *demand) countCallers() int { return bits.OnesCount64(d.callers[0] | d.callers[1]) }

// isBusy reports whether an uplink has too little room to serve a new copy.
func isBusy(load transport.Load) bool {
	return load.ReadDelay > congestedDelay/2 || load.UplinkRate != 0 && load.SendRate > load.UplinkRate*2/3
}
