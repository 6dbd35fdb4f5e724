package voter

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

// startRetirement makes h begin to retire any voter, as a wrong clock could.
func (c *checker) startRetirement(h, target *host) {
	isTarget := func(s seat) bool { return s.Key == target.Key && s.isVoting() }
	if h.isRunning() && h.getShard().isVoter() {
		h.changeList(h.getShard().list.updateSeats(isTarget, func(s *seat) { s.advanceStanding(standingRetiring) }))
	}
}

// runMajoritySeed has long lists, of which a majority is far from all but quorumSize - 1.
func runMajoritySeed(seed uint64) *randomRun {
	r := newRandomRun(seed, 7+int(seed%6), 2+int(seed%4)/3)
	defer r.stopAll()
	m := newCatalogModel(r.checker)
	r.retirementDelay = chooseOne(r.random, time.Millisecond, time.Second, 5*time.Second)
	r.faults = append(r.faults,
		fault{chooseOne(r.random, 0, 0.03), func(h *host) { r.startRetirement(h, chooseOne(r.random, r.hosts...)) }},
		fault{chooseOne(r.random, 0.01, 0.03), r.cutRandomLinks},
		fault{0.03, func(*host) { m.startPublication(true) }},
		fault{0.2, func(h *host) { m.runWorstWriter(r.histories[h].list) }},
		fault{1, func(*host) { m.checkWorstReader() }},
	)
	if r.runFaults(); r.failure != nil {
		return r
	}
	r.heal()
	if r.checkRecovery(); r.failure == nil && !m.waitUntilCatalogAvailable() {
		r.recordFailure("%s: marks are available, but the catalog is not", deadlock)
	}
	return r
}

func TestMajoritiesUnderRandomFaults(t *testing.T) {
	var retiredCount, reinstatedCount atomic.Int64
	runSeeds(t, func(seed uint64) error {
		r := runMajoritySeed(seed)
		hasSeat := func(isSelected func(seat) bool) bool {
			return slices.ContainsFunc(r.seenLists, func(l *list) bool { return slices.ContainsFunc(l.Seats, isSelected) })
		}
		if hasSeat(func(s seat) bool { return s.isActive() && !s.isCounted() }) {
			retiredCount.Add(1)
		}
		if hasSeat(func(s seat) bool { return s.getTerm() > 0 }) {
			reinstatedCount.Add(1)
		}
		return r.failure
	})
	t.Logf("%d seeds: %d with a retired voter, and %d with a reinstated one", *seedCount, retiredCount.Load(), reinstatedCount.Load())
}

func (m *catalogModel) expectCatalog(description string) {
	if !m.waitUntilAvailable("writes") {
		m.recordFailure("%s %s", writeRefused, description)
	} else if !m.waitUntilCatalogAvailable() {
		m.recordFailure("%s: the catalog is unavailable %s", deadlock, description)
	}
}

func TestCatalogSurvivesThreeLossesOfThirtyPercent(t *testing.T) {
	for _, hostCount := range []int{16, 20, 28, 60} {
		t.Run(fmt.Sprint(hostCount, " nodes"), func(t *testing.T) {
			c := startVotersAndCandidates(t, hostCount)
			c.setExpiryTimeout(defaultExpiryTimeout)
			m := newCatalogModel(c)
			for loss := 1; loss <= 3; loss++ {
				m.expectCatalog(fmt.Sprint("before loss ", loss))
				isVoting := func(h *host) bool { return c.mergeAllLists().hasSeat(h.Key, seat.isVoting) }
				voters := c.listHosts(func(h *host) bool { return h.isRunning() && isVoting(h) })
				others := c.listHosts(func(h *host) bool { return h.isRunning() && !isVoting(h) })
				c.stopHosts(slices.Concat(shuffleCopy(c.random, voters)[:(3*len(voters)+5)/10], others[:3*len(others)/10]))
				m.expectCatalog(fmt.Sprint("just after loss ", loss))
				c.advanceTime(16 * time.Minute)
			}

			// The lost nodes were only switched off.
			c.startHosts(c.listHosts(func(h *host) bool { return !h.isRunning() }), false)
			c.expectAvailable()
			c.advanceTime(10 * time.Minute)
			m.expectCatalog("after the return")
			if l := c.mergeAllLists(); len(l.listNodes(seat.isVoting)) != min(hostCount, seatCount) || len(l.listVoters()) > seatCount {
				t.Errorf("%d of %d voters vote, expected %d", len(l.listNodes(seat.isVoting)), len(l.listVoters()), min(hostCount, seatCount))
			}
		})
	}
}

var measuresLosses = flag.Bool("losses", false, "run TestMeasureIndependentLosses")

// runIndependentLosses stops each node with a probability of 30%, three times. It returns the number of the loss
// that ended the catalog and that of the one that ended the uploads, or 0.
func runIndependentLosses(t *testing.T, seed uint64) (catalogLoss, uploadLoss int) {
	c := newChecker(seed, 4*seatCount, QuorumSize)
	defer c.stopAll()
	c.startHosts(c.hosts[:seatCount], true)
	c.startHosts(c.hosts[seatCount:], false)
	c.advanceTime(5 * time.Minute)
	c.setExpiryTimeout(defaultExpiryTimeout)
	m := newCatalogModel(c)
	for loss := 1; loss <= 3 && uploadLoss == 0; loss++ {
		voting := c.mergeAllLists().listNodes(seat.isVoting)
		c.stopHosts(c.listHosts(func(*host) bool { return c.random.Float64() < 0.3 }))
		remainingCount := len(c.listHosts(func(h *host) bool { return h.isRunning() && containsKey(voting, h.Key) }))
		c.advanceTime(16 * time.Minute)
		if !m.waitUntilAvailable("writes") {
			uploadLoss = loss
		}
		if catalogLoss == 0 && !m.waitUntilCatalogAvailable() {
			catalogLoss = loss
			if t.Logf("seed %d, loss %d: %d of %d voters remain", seed, loss, remainingCount, len(voting)); 2*remainingCount > len(voting) {
				t.Errorf("seed %d: the catalog is unavailable with a majority", seed)
			}
		}
	}
	if c.failure != nil {
		t.Error(c.failure)
	}
	return catalogLoss, uploadLoss
}

func TestMeasureIndependentLosses(t *testing.T) {
	if !*measuresLosses {
		t.Skip("needs -losses")
	}
	var countsMutex sync.Mutex
	var catalogCounts, uploadCounts [4]int
	runSeeds(t, func(seed uint64) error {
		catalogLoss, uploadLoss := runIndependentLosses(t, seed)
		countsMutex.Lock()
		defer countsMutex.Unlock()
		catalogCounts[catalogLoss]++
		uploadCounts[uploadLoss]++
		return nil
	})
	t.Logf("runs that survived, and that ended at each loss: catalog %v, uploads %v", catalogCounts, uploadCounts)
}

// runRetirementsOnBothSides splits 11 voters from 9 and the spare nodes, and then splits the 11.
func runRetirementsOnBothSides(c *checker) {
	c.retirementDelay = time.Minute
	c.startHosts(c.hosts[:seatCount], true)
	m := newCatalogModel(c)
	checkSides := func(first, second *host) {
		for range 20 {
			c.advanceTime(10 * time.Second)
			m.runWorstWriter(first.getShard().list)
			m.runWorstWriter(second.getShard().list)
			m.checkWorstReader()
		}
	}
	c.splitNetwork(c.hosts[:11])
	c.startHosts(c.hosts[seatCount:], false)
	checkSides(c.hosts[0], c.hosts[11])
	c.splitNetwork(c.hosts[:6])
	checkSides(c.hosts[0], c.hosts[11])
	c.splitNetwork(nil)
	checkSides(c.hosts[0], c.hosts[11])
	m.expectCatalog("after the partitions")
}

// runLossAfterRecruitsInAMinority has the recruits of a minority outnumber the majority that returns.
func runLossAfterRecruitsInAMinority(c *checker) {
	c.retirementDelay = time.Minute
	c.startHosts(c.hosts[:seatCount], true)
	c.splitNetwork(c.hosts[:12])
	for _, h := range c.hosts[:12] {
		h.pausedUntil = c.now + 10*time.Minute
	}
	c.startHosts(c.hosts[seatCount:], false)
	c.advanceTime(9 * time.Minute)
	c.stopHosts(c.hosts[:6])
	c.splitNetwork(nil)
	newCatalogModel(c).expectCatalog("with 14 of the first 20 voters")
}

// writeEntryAt completes the write of an entry on exactly holders.
func (m *catalogModel) writeEntryAt(holders []*host) {
	entry := m.sign(subjectCount, ownSigner, wire.KindListed, 0)
	for _, h := range holders {
		m.storeAt(h, h.getShard().list, entry)
	}
	m.written = append(m.written, entry)
}

// runRetirementOfMostHolders retires 9 of the 11 voters that have an entry.
func runRetirementOfMostHolders(c *checker) {
	c.startHosts(c.hosts, true)
	m, leader := newCatalogModel(c), c.hosts[0]
	m.writeEntryAt(c.hosts[9:])
	c.stopHosts(c.hosts[11:])
	for _, lost := range c.hosts[11:] {
		c.startRetirement(leader, lost)
	}
	leader.process.applyEvent(func() { leader.process.startTask(leader.getShard().retire) })
	c.advanceTime(time.Second)
	if count := len(c.mergeAllLists().listNodes(seat.isCounted)); count != 11 {
		c.recordFailure("%s: %d voters count in a majority, expected 11", deadlock, count)
	}
	m.checkWorstReader()
}

// runVotingRecruitsInAMinority has 6 of 14 voters add 4 seats with votes, as an earlier release does.
func runVotingRecruitsInAMinority(c *checker) {
	c.startHosts(c.hosts[:14], true)
	m, recruits := newCatalogModel(c), c.hosts[14:]
	c.splitNetwork(c.hosts[:8])
	m.writeEntryAt(c.hosts[:8])
	author := c.hosts[8]
	for batch := range slices.Chunk(recruits, 1) {
		author.changeList(author.getShard().list.addSeats(listPeers(batch), 1))
		c.startHosts(batch, false)
		c.advanceTime(probeInterval)
	}
	c.stopHosts(c.hosts[:8])
	m.checkWorstReader()
}
