package download

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// supply says whether the direct sources of a fetch can deliver it before it is due. Every costlier
// means depends on it: further caches, relays, requested copies and the caller's parity.
type supply uint8

const (
	supplySufficient supply = iota // They can, or have not been measured yet.
	supplyLimited                  // They are too slow, or busy.
	supplyNone                     // There is none that answers.
)

const (
	// Sufficient sources need at most supplyRatio of the time that is left, since their rates vary.
	supplyRatio = 0.8
	// A fetch requests a copy, and calls Request.OnLate, after limitedDelay plus two round trips of
	// insufficient supply.
	limitedDelay        = 400 * time.Millisecond
	copyRequestInterval = time.Second
	maxCopyRefusals     = 8
)

// updateSupply compares the time that the direct sources need with the time that f has.
func (f *fetch) updateSupply(now time.Time) {
	var directRate, relayedRate, pipelineBytes float64
	isAlive, isPending := false, len(f.replicas) == 0 && !f.isStalled()
	for _, s := range f.sources {
		switch {
		case !s.mayHaveChunk() || !s.isListed && s.state != sourceConfirmed:
		case s.isRelayed():
			if f.isServing(s) {
				relayedRate += s.path.rate
			}
		case !s.damaged.isEmpty() && !f.mayDeliver(s):
		case s.rejectionCount > 0:
			isAlive = true
		case s.state == sourceConfirmed:
			isAlive = true
			directRate += s.path.rate
			pipelineBytes += s.path.rate * s.path.roundTrip.Seconds()
		case !f.isOverdue(s) || f.stallTime < limitedDelay+4*s.path.roundTrip:
			isPending = true
		}
	}
	f.roundTrip = toDuration(pipelineBytes / max(directRate, 1))
	// Another source takes about four round trips to find and to start.
	roundTrip := f.engine.host.roundTrip
	requiredRate := float64(f.getMissingBytes()) / max(supplyRatio*f.getDueTime().Seconds(), 4*(roundTrip+sourceQueueDelay).Seconds())
	// Sources are not judged before their first answer, or by a process that is itself the bottleneck.
	isUnmeasured := isPending
	if isAlive {
		isUnmeasured = f.engine.host.isCPUBound()
	}
	switch {
	case directRate >= requiredRate, isUnmeasured && !f.isStalled():
		f.supply = supplySufficient
		f.limitedTime = 0
	case isAlive:
		f.supply = supplyLimited
	default:
		f.supply = supplyNone
	}
	if f.stallTime > limitedDelay+8*roundTrip+f.engine.host.dialDelay && !slices.ContainsFunc(f.sources, f.mayDeliver) {
		callOnce(&f.request.OnMissing)
	}
	if f.limitedTime < limitedDelay+2*roundTrip || directRate+relayedRate >= requiredRate/2 {
		return
	}
	if isAlive {
		f.requestCopy(now)
	}
	callOnce(&f.request.OnLate)
}

// callOnce clears *callback and calls it, unless it is nil.
func callOnce(callback *func()) {
	if call := *callback; call != nil {
		*callback = nil
		call()
	}
}

// copyRequest is the state of asking another node to cache a chunk whose holders cannot offer copies.
type copyRequest struct {
	target   *source
	nextAt   time.Time
	refusals []identity.NodeID
}

func (c *copyRequest) recordRefusal(s *source) {
	if s == c.target {
		c.refusals = append(c.refusals, s.contact.ID)
		c.target = nil
		c.nextAt = time.Time{}
	}
}

// requestCopy asks the closest node of version 3 that does not refuse. All readers choose the same
// node, so that their requests add up and only one copy is taken from the slow holders.
func (f *fetch) requestCopy(now time.Time) {
	c := &f.copyRequest
	if f.isCopy || now.Before(c.nextAt) || len(c.refusals) >= maxCopyRefusals {
		return
	}
	c.nextAt = now.Add(copyRequestInterval)
	canOfferCopies := func(s *source) bool {
		return s.contact.Version >= 3 && !s.isRelayed() && (s.state == sourceConfirmed || s.rejectionCount > 0)
	}
	if f.engine.host.dialDelay > 0 || slices.ContainsFunc(f.sources, canOfferCopies) {
		return
	}
	for _, contact := range f.engine.directory.listCopyTargets(f.request.Key) {
		if slices.Contains(c.refusals, contact.ID) || slices.Contains(f.replicas, contact.ID) {
			continue
		}
		c.target = f.ensureSource(contact)
		if c.target.state == sourceUnconfirmed || c.target.state == sourceDenied {
			c.target.state = sourceProbing
			f.openExchange(now, c.target, wire.Get{Providers: true, Starved: true})
		} else {
			c.recordRefusal(c.target) // It has failed, or has still not answered the last request.
		}
		return
	}
}
