package download

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// lossReader passes the packets of several paths to one downlink.
type lossReader struct {
	downlink
	current arrivals
}

// newRestrictedReader returns a reader whose first source, lossy, has dropped most of a burst.
func newRestrictedReader(t *testing.T) (r *lossReader, lossy *path) {
	r, lossy = &lossReader{downlink: newDownlink()}, new(path)
	r.resume(r.getTime(), r.current, testRoundTrip)
	r.receivePackets(lossy, 10, 80)
	r.assertLimit(t, true)
	return r, lossy
}

func (r *lossReader) getTime() time.Time { return time.Unix(0, 0).Add(r.current.lastAt) }

// receivePackets takes minIntervalDuration.
func (r *lossReader) receivePackets(p *path, receivedCount, missedCount int64) {
	r.current.byteCount += 1500 * receivedCount
	r.current.packetCount += receivedCount
	r.current.missedCount += missedCount
	r.current.lastAt += minIntervalDuration
	r.observePathLoss(r.getTime(), p, receivedCount+missedCount, missedCount)
	r.observeArrivals(r.getTime(), r.current)
}

func (r *lossReader) assertLimit(t *testing.T, isExpected bool) {
	t.Helper()
	if r.lossLimiter.isActive() != isExpected {
		t.Fatalf("linkRate is %.0f bytes/s, expected an active limit: %t", r.lossLimiter.linkRate, isExpected)
	}
}

func TestWitnessEndsTheLossLimitOfAnotherSource(t *testing.T) {
	r, lossy := newRestrictedReader(t)
	r.receivePackets(new(path), minWitnessPackets, 0)
	r.assertLimit(t, false)
	r.receivePackets(lossy, 10, 80)
	r.assertLimit(t, false)

	r.current.lastAt += witnessTTL
	r.receivePackets(lossy, 10, 80)
	r.assertLimit(t, true)
}

func TestLossOfAWitnessRestoresTheLossLimit(t *testing.T) {
	r, _ := newRestrictedReader(t)
	witness := new(path)
	r.receivePackets(witness, minWitnessPackets, 0)
	r.receivePackets(witness, 10, 10) // This alone is below minLossDebt.
	r.assertLimit(t, true)
	r.receivePackets(new(path), minWitnessPackets, 0)
	r.assertLimit(t, true)

	r.current.lastAt += refutationTTL
	r.receivePackets(new(path), minWitnessPackets, 0)
	r.assertLimit(t, false)
}

func TestCollapsedRateAdmitsAWitnessAfterARefutation(t *testing.T) {
	r, _ := newRestrictedReader(t)
	r.sourceLoss.refutedAt, r.lossLimiter.linkRate = r.getTime(), minCapacity
	r.receivePackets(new(path), minWitnessPackets, 0)
	r.assertLimit(t, false)
}

func TestPathThatTheLossLimitHasRelievedIsNoWitness(t *testing.T) {
	r, lossy := newRestrictedReader(t)
	r.receivePackets(lossy, lossWindowPackets, 0)
	r.assertLimit(t, true)
}

func TestRelayServesWhileAllDirectSourcesHaveSevereLoss(t *testing.T) {
	m := newModel(t, 50*megabit, newHolder(100*megabit), newHolder(100*megabit))
	f := m.startFile(1, true)[0]
	m.runFor(3 * testRoundTrip)
	relayed := f.ensureSource(wire.Contact{ID: identity.NodeID{9}, Via: &wire.Contact{ID: identity.NodeID{255}}})
	m.engine.downlink.capacity = minCapacity
	for _, n := range m.nodes {
		if f.mayUse(relayed) {
			t.Fatal("the fetch may use a relay, although a direct source has no severe loss")
		}
		for _, other := range m.nodes {
			f.findSource(other.contact).path.losses.addPackets(1, 0)
		}
		f.findSource(n.contact).path.losses.addPackets(lossWindowPackets, lossWindowPackets/2)
	}
	if !f.mayUse(relayed) {
		t.Error("the fetch may not use a relay, although all direct sources have 50% loss")
	}
	m.engine.downlink.capacity = 0.128 * megabit
	if f.mayUse(relayed) {
		t.Error("the fetch may use a relay, although a slow downlink explains the loss")
	}
	m.engine.downlink.sourceLoss.witnessedAt = m.now
	if !f.mayUse(relayed) {
		t.Error("the fetch may no longer use a relay once a witness has raised the capacity")
	}
}
