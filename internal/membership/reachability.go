package membership

import (
	"net/netip"
	"time"

	"github.com/lumen-archive/lumen/internal/nat"
)

const (
	// A router can lose a port forward at any time. Other addresses change their state more rarely.
	forwardTestInterval = 30 * time.Second
	testInterval        = 2 * time.Minute
	// An inconclusive test is repeated after minTestInterval, and then after twice as long each time.
	minTestInterval = 5 * time.Second
	// A verdict expires at the maxInconclusiveCount'th inconclusive test in a row.
	maxInconclusiveCount = 2
)

// Reachability says whether other nodes can dial this one.
type Reachability uint32

// Reachabilities.
const (
	// ReachabilityUnknown means that no recent test was conclusive, or that no peer answers.
	ReachabilityUnknown Reachability = iota
	ReachabilityDirect
	ReachabilityNAT
)

func (r Reachability) String() string { return [...]string{"unknown", "direct", "nat"}[r] }

// MarshalText implements encoding.TextMarshaler.
func (r Reachability) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// AddressState is the conclusion from the reachability tests.
type AddressState struct {
	Reachability Reachability
	// Published is the address for the node's record, or the zero value.
	Published netip.AddrPort
	// Lost is an address that fails the test, although it was stated or has passed it before.
	Lost netip.AddrPort
}

// addressCandidate is an address at which the node may be reachable.
type addressCandidate struct {
	address netip.AddrPort
	// isTranslated is set if the socket itself does not have address.
	isTranslated bool
	// isStated is set if address comes from the operator, the network file or the router.
	isStated bool
}

// verdictHistory holds the results of the tests of one address.
type verdictHistory struct {
	address           netip.AddrPort
	verdict           nat.Verdict
	wasReachable      bool
	inconclusiveCount int
}

func (h *verdictHistory) getExpected(address netip.AddrPort) nat.Verdict {
	if address != h.address {
		return nat.Inconclusive
	}
	return h.verdict
}

// addVerdict returns the state after a test of candidate, and the delay until the next test.
func (h *verdictHistory) addVerdict(candidate addressCandidate, verdict nat.Verdict) (state AddressState, delay time.Duration) {
	if candidate.address != h.address {
		*h = verdictHistory{address: candidate.address}
	}
	h.wasReachable = h.wasReachable || verdict == nat.Reachable
	// The first nodes of a network have nobody to test them, so a plausible address is published untested.
	isPlausible := !candidate.isTranslated || candidate.isStated || h.wasReachable
	if verdict != nat.Inconclusive {
		h.verdict = verdict
		h.inconclusiveCount = 0
	} else {
		h.inconclusiveCount++
	}
	if h.inconclusiveCount >= maxInconclusiveCount && isPlausible {
		h.verdict = nat.Inconclusive
	}

	switch {
	case h.verdict == nat.Reachable:
		state = AddressState{Reachability: ReachabilityDirect, Published: h.address}
	case h.verdict == nat.Unreachable && (candidate.isStated || h.wasReachable):
		state = AddressState{Reachability: ReachabilityNAT, Lost: h.address}
	case h.verdict == nat.Unreachable:
		state = AddressState{Reachability: ReachabilityNAT}
	case isPlausible:
		state = AddressState{Published: h.address}
	}

	delay = testInterval
	if candidate.isTranslated && isPlausible || state.Lost.IsValid() {
		delay = forwardTestInterval
	}
	if h.inconclusiveCount > 0 {
		const maxDoublingCount = 8
		delay = min(delay, minTestInterval<<min(h.inconclusiveCount-1, maxDoublingCount))
	}
	return state, delay
}
