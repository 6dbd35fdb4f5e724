package voter

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

// joinTimeout is shorter than lockDuration, and than two waits of throttled maintenance.
const joinTimeout = 30 * time.Second

// startFounders returns a network of QuorumSize voters, and more stopped nodes than it has vacancies.
func startFounders(seed uint64) (c *checker, joiners []*host) {
	c = newChecker(seed, seatCount+10, QuorumSize)
	for index, h := range c.hosts {
		h.Address = makeAddress(20+index, 0, 0)
	}
	c.startHosts(c.hosts[:QuorumSize], true)
	return c, c.hosts[QuorumSize:]
}

// joinAll starts joiners at once, and returns an error unless expectedCount nodes have caught up within joinTimeout.
func (c *checker) joinAll(joiners []*host, expectedCount int) error {
	for _, h := range joiners {
		c.startHost(h, false)
	}
	count := 0
	for deadline := c.now + joinTimeout; c.now < deadline && count < expectedCount; {
		c.advanceTime(time.Second)
		count = len(c.listHosts(func(h *host) bool { return h.isRunning() && h.process.member.isCaughtUp }))
	}
	if count < expectedCount {
		return fmt.Errorf("%d nodes have caught up after %v, expected %d; the list has %d voters",
			count, joinTimeout, expectedCount, len(c.mergeAllLists().listVoters()))
	}
	return nil
}

func TestMassJoinWithThrottledMaintenance(t *testing.T) {
	runSeeds(t, func(seed uint64) error {
		c, joiners := startFounders(seed)
		defer c.stopAll()
		c.throttleDelay = joinTimeout
		c.advanceTime(time.Duration(c.random.Int64N(int64(3 * probeInterval))))
		return c.joinAll(joiners, len(c.hosts))
	})
}

func TestMassJoinWithIncompleteRoutingTables(t *testing.T) {
	runSeeds(t, func(seed uint64) error {
		c, joiners := startFounders(seed)
		defer c.stopAll()
		c.advanceTime(probeInterval)
		c.missingRoutes = make(map[[2]*host]bool)
		for _, owner := range c.hosts {
			for _, joiner := range joiners {
				c.missingRoutes[[2]*host{owner, joiner}] = c.random.IntN(2) == 0
			}
		}
		return c.joinAll(joiners, len(c.hosts))
	})
}

func TestRecruitThatOneVoterNeverKnowsBlocksNoOther(t *testing.T) {
	c, joiners := startFounders(0)
	defer c.stopAll()
	c.advanceTime(probeInterval)
	cheapest := c.findHost(selectBest(listPeers(joiners), 0, 1)[0].Key)
	voter := c.listHosts(func(h *host) bool { return h.isRunning() && !h.getShard().isLeader() })[0]
	c.missingRoutes = map[[2]*host]bool{{voter, cheapest}: true}
	c.cutLinks = map[[2]*host]bool{{cheapest, voter}: true}
	if err := c.joinAll(joiners, len(c.hosts)-1); err != nil {
		t.Error(err)
	}
}

func TestMassJoinAfterALostEndorsementOfTheFirstCertificate(t *testing.T) {
	c, joiners := startFounders(0)
	defer c.stopAll()
	voter := c.listHosts(func(h *host) bool { return h.isRunning() && !h.getShard().isLeader() })[0]
	voter.forgeAnswer = func(answer *wire.ShardAnswer) {
		if answer.Endorsement != nil {
			voter.isolatedUntil, voter.forgeAnswer = c.now+time.Second, nil
		}
	}
	c.advanceTime(probeInterval + 2*time.Second - c.now)
	if !voter.getShard().isLocked() {
		t.Fatal("the list is not locked")
	}
	if err := c.joinAll(joiners, len(c.hosts)); err != nil {
		t.Error(err)
	}
}

// Any voter may lead for one tick, and collect the first certificate while the leader adds seats.
func TestMassJoinDuringTheFirstCertificate(t *testing.T) {
	runSeeds(t, func(seed uint64) error {
		c, joiners := startFounders(seed)
		defer c.stopAll()
		c.delays = []time.Duration{5 * time.Millisecond, 20 * time.Millisecond, 100 * time.Millisecond}
		remainingCount := 1 + c.random.IntN(3)
		c.afterEvent = func(h *host) {
			if leader := h.getShard(); remainingCount == 0 || leader.list.includes(leader.proposal) {
				return
			}
			remainingCount--
			p := chooseOne(c.random, c.hosts[:QuorumSize]...).process
			c.schedule(0, func() {
				p.applyEvent(func() {
					if state := p.member.shards[0]; state.needsCertificate() {
						p.startTask(func(t *task) { state.certifyList(t) })
					}
				})
			})
		}
		return c.joinAll(joiners, len(c.hosts))
	})
}

func TestNodeWithoutASeatDiscardsAnUncertifiedChange(t *testing.T) {
	c, joiners := startFounders(0)
	defer c.stopAll()
	c.advanceTime(probeInterval)
	h := joiners[0]
	h.role = RoleUndetermined
	c.startHost(h, false)
	h.getShard().setList(c.hosts[0].getShard().list.expireSeats([]peer{c.hosts[0].peer}))
	c.advanceTime(2 * probeInterval)
	h.role = RoleEligible
	c.startHosts([]*host{h}, false)
	if state := h.getShard(); state.list.digest != c.hosts[0].getShard().list.digest || !state.hasJoined() {
		t.Errorf("the node has not joined with the certified list:\n%s", c.describeHosts())
	}
}

func TestCandidateWithAnUncertifiedChangeGetsNoSeat(t *testing.T) {
	c, joiners := startFounders(0)
	defer c.stopAll()
	c.advanceTime(probeInterval)
	h, voter := joiners[0], c.hosts[0].getShard()
	c.startHost(h, false)
	h.getShard().setList(voter.list.addSeats([]peer{h.peer}, 2).expireSeats([]peer{c.hosts[0].peer}))
	c.advanceTime(2 * probeInterval)
	if voter.list.hasSeat(h.Key, seat.isListed) {
		t.Errorf("the node has a seat, but not the list of the other voters:\n%s", c.describeHosts())
	}
}

func TestCertificateOfOneSubnetDiscardsNoSeats(t *testing.T) {
	c := newChecker(0, seatCount, QuorumSize)
	defer c.stopAll()
	a := startAttack(c, QuorumSize)
	original, ownPeers := a.getHonestList(), listPeers(a.dishonest[:QuorumSize])
	contents := original.listContents
	contents.Seats = slices.DeleteFunc(slices.Clone(contents.Seats), func(s seat) bool { return !containsKey(ownPeers, s.Key) })
	forged := certificate{list: newList(contents)}
	for _, p := range ownPeers {
		forged.endorsements = append(forged.endorsements, wire.Endorsement{Key: p.Key, Signature: signAs(p.Key, getEndorsedValue(0, forged.list))})
	}
	h := c.addHost()
	c.startHost(h, false)
	h.getShard().setList(original)
	if h.getShard().receiveCertificates(certificates{forged}); h.getShard().list != original {
		t.Errorf("the list has %d seats, expected %d", len(h.getShard().list.Seats), len(original.Seats))
	}
}

func TestFirstCertificateWaitsForAStableList(t *testing.T) {
	c, joiners := startFounders(0)
	defer c.stopAll()
	for _, h := range c.hosts[:QuorumSize] {
		h.process.member.certificateDelay = defaultCertificateDelay
	}
	c.advanceTime(probeInterval - defaultCertificateDelay/2 - c.now)
	c.startHost(joiners[0], false)
	joiners[0].process.member.certificateDelay = defaultCertificateDelay
	if c.advanceTime(defaultCertificateDelay); c.hosts[0].getShard().requiresCertificates() {
		t.Error("the list was locked within certificateDelay of a change")
	}
	if c.advanceTime(probeInterval); !c.hosts[0].getShard().isCertified() {
		t.Error("the stable list has no certificate")
	}
}
