package hotkey

import (
	"math/bits"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	demandWindow = 500 * time.Millisecond
	// A chunk is hot if minCallerCount readers want it from a congested uplink, or if that many
	// ask for it hotRequestRate times a second, which loads the CPU and the downlink. One reader,
	// however fast, gains nothing from more copies.
	minCallerCount = 6
	hotRequestRate = 300
	congestedDelay = 150 * time.Millisecond
	// From crowdCallerCount callers on, a shorter backlog counts: holders shed reads before it grows.
	crowdCallerCount    = 20
	crowdCongestedDelay = 70 * time.Millisecond
	// hotLifetime is how long a chunk counts as hot after the last sign of it.
	hotLifetime = 5 * time.Second
)

// callerSet has one bit for each caller, chosen by its ID. It undercounts from about 100 callers on.
type callerSet [4]uint64

func (s *callerSet) add(caller identity.NodeID) {
	bit := caller[len(caller)-1]
	s[bit/64] |= 1 << (bit % 64)
}

func (s callerSet) countUnion(other callerSet) (count int) {
	for word := range s {
		count += bits.OnesCount64(s[word] | other[word])
	}
	return count
}

// requestCounts describes the requests of one window.
type requestCounts struct {
	callers      callerSet
	requestCount int
	// starvedLead is the number of range requests that set Get.Starved, minus the number that could
	// have and did not.
	starvedLead int
}

// demand measures the requests for one chunk over the current and the previous window.
type demand struct {
	windowStart       time.Time
	current, previous requestCounts
	// overloadedAt is when demand last exceeded what this node can serve.
	overloadedAt time.Time

	// starvedCallers have asked this node to pull the chunk, the last of them at starvedAt.
	starvedCallers callerSet
	starvedAt      time.Time

	// authorization is set for a copy, because the cache does not keep it.
	authorization identity.Authorization
	pushState
}

func (d *demand) addRequest(caller wire.Contact, get *wire.Get, load transport.Load, now time.Time) {
	if age := now.Sub(d.windowStart); age > 2*demandWindow {
		d.windowStart, d.current, d.previous = now, requestCounts{}, requestCounts{}
	} else if age > demandWindow {
		d.windowStart, d.current, d.previous = now, requestCounts{}, d.current
	}
	d.current.callers.add(caller.ID)
	d.current.requestCount++
	if get.Starved {
		d.current.starvedLead++
	} else if caller.Version >= 3 && !get.Providers {
		d.current.starvedLead--
	}
	isFrequent := float64(max(d.current.requestCount, d.previous.requestCount)) > hotRequestRate*demandWindow.Seconds()
	if d.countCallers() >= minCallerCount && (isFrequent || d.isCongested(load)) {
		d.overloadedAt = now
	}
}

func (d *demand) isCongested(load transport.Load) bool {
	return load.ReadDelay > congestedDelay || load.ReadDelay > crowdCongestedDelay && d.countCallers() >= crowdCallerCount
}

func (d *demand) isHot(now time.Time) bool { return now.Sub(d.overloadedAt) < hotLifetime }

func (d *demand) countCallers() int { return d.current.callers.countUnion(d.previous.callers) }

// isBottleneck is false if most readers say that something else limits them. More copies would
// then take the idle nodes that another chunk of the file needs.
func (d *demand) isBottleneck() bool { return d.current.starvedLead+d.previous.starvedLead >= 0 }

// isBusy reports whether an uplink has too little room to serve a new copy.
func isBusy(load transport.Load) bool {
	return load.ReadDelay > congestedDelay/2 || load.UplinkRate != 0 && load.SendRate > load.UplinkRate*2/3
}
