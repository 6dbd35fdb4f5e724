package download

import (
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/wire"
)

// locatorDriver runs a locator without a transfer. Of its model it uses only the nodes and the directory.
type locatorDriver struct {
	locator
	model             *model
	absenceCheckCount int
	// baseDemand has the supply and the followingBytes of every round.
	baseDemand demand
}

func newLocatorDriver(t *testing.T, nodes ...*modelNode) *locatorDriver {
	m := newModel(t, 0, nodes...)
	m.engine.host = m.getHostState()
	d := &locatorDriver{model: m}
	d.locator = locator{sourceSet: &sourceSet{network: &m.engine.network}, transfer: d}
	d.start(m.now, nil)
	return d
}

func (*locatorDriver) canServe(s *source) bool                                       { return s.state == sourceConfirmed }
func (d *locatorDriver) isServing(s *source) bool                                    { return d.canServe(s) && !s.isOverdue() }
func (*locatorDriver) isRedundant(*source) bool                                      { return false }
func (*locatorDriver) mayUse(s *source) bool                                         { return !s.isRelayed() }
func (*locatorDriver) addProbePayload(_ time.Time, _ *source, get wire.Get) wire.Get { return get }
func (d *locatorDriver) requestAbsenceCheck()                                        { d.absenceCheckCount++ }

func (d *locatorDriver) openExchange(now time.Time, s *source, get wire.Get) *exchange {
	x := &exchange{source: s, get: get, sentAt: now, size: UnknownSize}
	d.addExchange(x)
	return x
}

// runRounds lets the locator send its probes, and answers them all, roundCount times.
func (d *locatorDriver) runRounds(roundCount int) {
	m := d.model
	for range roundCount {
		d.advance(m.now, demand{
			statedSize: chunk.MaxSize, size: chunk.MaxSize, missingBytes: chunk.MaxSize, dueTime: time.Second,
			clock: progressClock{timeout: DefaultTimeout}, supply: d.baseDemand.supply, downlinkRate: 1000 * megabit,
			followingBytes: d.baseDemand.followingBytes,
		})
		m.now = m.now.Add(testRoundTrip)
		holders := m.listContacts(func(n *modelNode) bool { return n.isHolder })
		for _, x := range slices.Clone(d.exchanges) {
			d.receiveAnswer(m.now, x)
			d.removeExchange(x)
			if m.nodes[x.source.contact.ID[0]-1].isHolder {
				x.size = chunk.MaxSize
				d.receiveData(m.now, x, &wire.Data{Providers: holders})
			} else {
				d.receivePeers(m.now, x.source, &wire.Peers{Contacts: holders, Wide: true})
			}
		}
	}
}

func TestLocatorConfirmsAllListedHoldersInTwoRounds(t *testing.T) {
	nodes := newNonHolders(20)
	for range placement.ReplicaCount {
		nodes = append(nodes, newUnknownHolder())
	}
	d := newLocatorDriver(t, nodes...)
	d.runRounds(2)
	if count := d.countSources(d.canServe); count != placement.ReplicaCount || d.absenceCheckCount != 0 {
		t.Errorf("%d confirmed sources and %d absence checks, expected %d and 0", count, d.absenceCheckCount, placement.ReplicaCount)
	}
}

func TestLocatorRulesAChunkOutOnlyAfterTheAbsenceCheck(t *testing.T) {
	for _, isAbsent := range []bool{true, false} {
		d := newLocatorDriver(t, newNonHolders(20)...)
		d.runRounds(5)
		if d.isNotFound || d.absenceCheckCount != 1 {
			t.Fatalf("isNotFound is %t with %d unanswered absence checks, expected false and 1", d.isNotFound, d.absenceCheckCount)
		}
		d.receiveAbsence(isAbsent)
		d.runRounds(1)
		if d.isNotFound != isAbsent {
			t.Errorf("isNotFound is %t after an absence check with the result %t", d.isNotFound, isAbsent)
		}
	}
}

func TestChunkOfALongDownloadAddsSourcesOnlyWhileTheyAreTheBottleneck(t *testing.T) {
	for isSourceBound, expected := range map[bool]int{false: 1, true: stripedSourceCount} {
		d := newLocatorDriver(t, newHolders(8)...)
		d.baseDemand = demand{followingBytes: 2 * longDownloadBytes, supply: supply{isSourceBound: isSourceBound}}
		d.runRounds(8)
		if count := d.countSources(d.canServe); count != expected {
			t.Errorf("%d sources with isSourceBound %t, expected %d", count, isSourceBound, expected)
		}
	}
}

func TestProbeAsksForARangeOnlyOnAMeasuredPath(t *testing.T) {
	holder := newHolder(100 * megabit)
	m := newModel(t, 100*megabit, holder)
	for _, isMeasured := range []bool{false, true} {
		holder.requests = nil
		m.startFile(1, true)
		m.finishWithin(5 * time.Second)
		if probe := holder.requests[0]; !probe.Providers || probe.BlockCount > 1 != isMeasured {
			t.Errorf("isMeasured %t: the first request asks for %d blocks", isMeasured, probe.BlockCount)
		}
		m.now = m.now.Add(time.Second)
	}
}
