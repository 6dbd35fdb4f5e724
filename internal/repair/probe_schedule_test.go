package repair

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/wire"
)

// probeSimulation runs the rounds of one state on a tracker, with no network.
type probeSimulation struct {
	*presenceTracker
	keys       []identity.PublicKey
	clock      time.Time
	result     probeResult
	membership membership
}

// newProbeSimulation tracks count co-holders, each of which has answered one probe with result.
func newProbeSimulation(count int, result probeResult) *probeSimulation {
	s := &probeSimulation{presenceTracker: newPresenceTracker(Config{}.WithDefaults()), keys: makeHolderKeys(count), clock: time.Unix(0, 0), result: result}
	s.setHolders(nil, s.keys)
	for _, key := range s.keys {
		s.recordResult(probe{contact: newContact(key)})
	}
	s.setHolders(nil, s.keys)
	return s
}

func (s *probeSimulation) recordResult(probed probe) {
	result := s.result
	result.membership = s.membership
	result.route.Key, result.route.ID = probed.contact.Key, probed.contact.ID
	s.recordProbe(probed, result, s.clock)
}

// runRounds returns the holders that are probed in duration.
func (s *probeSimulation) runRounds(state placement.State, duration time.Duration) (probed []identity.PublicKey) {
	tick := s.config.getProbeTick()
	for range duration / tick {
		s.clock = s.clock.Add(tick)
		s.advanceClock(tick)
		for _, due := range s.takeDueProbes(state, maxPresentProbes, s.clock, func(identity.NodeID) membership { return s.membership }) {
			probed = append(probed, due.contact.Key)
			s.recordResult(due)
		}
	}
	return probed
}

var relayedRoute = wire.Contact{Via: new(wire.Contact)}

func TestProbeRateIsBoundedOnBothSidesOfAPair(t *testing.T) {
	const duration = 2 * time.Hour
	for _, test := range []struct{ ownCount, peerCount, expectedCount int }{
		{ownCount: 4, peerCount: 4, expectedCount: 4 * 54},
		{ownCount: 150, peerCount: maxFrequentPeers, expectedCount: 150 * 54},
		{ownCount: 3000, peerCount: 4, expectedCount: 3000 * 2},
		{ownCount: 4, peerCount: 6000, expectedCount: 4},
	} {
		s := newProbeSimulation(test.ownCount, probeResult{route: relayedRoute, coholderCount: test.peerCount})
		if count := len(s.runRounds(placement.Verified, duration)); count != test.expectedCount {
			t.Errorf("%+v: %d probes in %v", test, count, duration)
		}
	}
}

func TestHintsBringAnInfrequentProbeForwardOnce(t *testing.T) {
	s := newProbeSimulation(1, probeResult{route: relayedRoute, bootID: 1, coholderCount: 12_000})
	for _, test := range []struct {
		name          string
		applyHint     func()
		expectedCount int
	}{
		{"probe from the same process", func() { s.observeProbe(s.keys[0], 1) }, 0},
		{"probe after a restart", func() { s.observeProbe(s.keys[0], 2) }, 1},
		{"alert", func() { s.suspectHolder(s.keys[0], nil) }, 1},
		{"new node record", func() { s.membership.sequence++ }, 1},
		{"departure from the routing table", func() { s.membership.state = placement.Absent }, 1},
	} {
		test.applyHint()
		if count := len(s.runRounds(placement.Verified, time.Minute)); count != test.expectedCount {
			t.Errorf("%s: %d probes, expected %d", test.name, count, test.expectedCount)
		}
	}
}

func TestAbsentCoholderIsProbedOftenOnlyWhileItsReturnCanBeUnseenAndMatters(t *testing.T) {
	s := newProbeSimulation(1, probeResult{})
	s.restoreAddress(s.keys[0], netip.MustParseAddrPort("192.0.2.1:4747"))
	for _, test := range []struct {
		absence       time.Duration
		isCovered     bool
		expectedCount int
	}{
		{8 * time.Hour, false, 32},
		{time.Hour, true, 2},
		{day, false, 2},
	} {
		s.membership.isCovered = test.isCovered
		s.runRounds(placement.Absent, test.absence)
		if count := len(s.runRounds(placement.Absent, 2*time.Hour)); count != test.expectedCount {
			t.Errorf("%+v: %d probes in 2 hours", test, count)
		}
	}
}

func TestAbsentHoldersDisplaceNoProbeOfAPresentOne(t *testing.T) {
	s := newProbeSimulation(5000, probeResult{})
	s.result.route = relayedRoute
	s.recordResult(probe{contact: newContact(s.keys[7])})
	s.setHolders(nil, s.keys)
	if probed := s.runRounds(placement.Verified, s.config.GetScanInterval()); !slices.Equal(probed, s.keys[7:8]) {
		t.Errorf("%d probes in a scan interval, expected that of the present holder", len(probed))
	}
}
