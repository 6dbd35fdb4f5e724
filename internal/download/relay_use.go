package download

import (
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// A relay is exempt from the overhead budget if all direct sources together are below minDirectRate, in bytes per
// second, and it is relayAdvantage times faster. Above that rate, which carries a chunk in a quarter of the
// default timeout, the limit on the send ratio takes precedence over speed.
const (
	minDirectRate  = chunk.MaxSize / float64(DefaultTimeout/time.Second) * 4
	relayAdvantage = 2
)

// mayUse is false for a relayed source that is not worth twice the bytes.
func (f *fetch) mayUse(s *source) bool {
	if !s.isRelayed() {
		return true
	}
	if f.needsRelayedWitness(s) {
		return !f.isRedundant(s)
	}
	if f.supply.level == supplySufficient || f.isRedundant(s) {
		return false
	}
	if f.supply.level == supplyNone || f.clock.directStallTime > f.request.Timeout/4 {
		return true // The budget never causes a timeout.
	}
	return !f.isThrottled() && (f.engine.overheadBudget > 0 || f.outrunsDirectSources(s))
}

// outrunsDirectSources reports whether the direct sources are so slow that f would fare far better if they had
// stopped, and relayed were all that it had. The extra bytes then use only uplinks that no other reader waits for.
func (f *fetch) outrunsDirectSources(relayed *source) bool {
	p := relayed.path
	// Direct sources that all reject have no rate, and show an overload.
	isContended := f.isHot || f.supply.directRate == 0 || p.isRejecting || p.flowCount >= 1
	if isContended || f.supply.limitedTime < limitedDelay {
		return false
	}
	// The queues and the loss of the direct sources may have lowered the downlink's estimate.
	relayedRate := min(p.rate, max(f.engine.downlink.getRate(), p.latestRate))
	return f.supply.directRate < min(minDirectRate, relayedRate/relayAdvantage)
}

// needsRelayedWitness reports whether relayed may be a witness that the direct sources' loss is their own.
func (f *fetch) needsRelayedWitness(relayed *source) bool {
	return f.hasOnlyLossySources() && f.engine.downlink.mayWitness(f.clock.tickedAt, relayed.path)
}

// hasOnlyLossySources reports whether every direct source that has sent data has severe loss, which a slow downlink
// need not explain. Those cost about as much as a relay, and would count as sufficient at the rate that their loss leaves.
func (f *fetch) hasOnlyLossySources() (isLossy bool) {
	d := &f.engine.downlink
	hasEvidence := d.isCollapsed() || f.clock.tickedAt.Sub(d.sourceLoss.witnessedAt) < refutationTTL || f.needsRelayedTrial()
	if !hasEvidence || f.isHot || f.isThrottled() {
		return false
	}
	for _, s := range f.sources {
		if s.isRelayed() || s.state != sourceConfirmed || s.path.losses.packetCount == 0 {
			continue
		}
		if isLossy = s.path.hasSevereLoss(); !isLossy {
			break
		}
	}
	return isLossy
}
