package voter

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"
)

func makeAddress(a, b, c int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{byte(a), byte(b), byte(c), 1}), 4747)
}

// expectStableList fails if the list changes in a network without faults.
func (c *checker) expectStableList() {
	before := c.mergeAllLists()
	c.advanceTime(5 * probeInterval)
	if after := c.mergeAllLists(); after.digest != before.digest || len(after.listVoters()) != seatCount {
		c.recordFailure("the list is not stable with %d voters", seatCount)
	}
}

func TestFoundersAtOneProviderKeepFewSeats(t *testing.T) {
	for _, test := range []struct{ prefixCount, otherAlwaysOnCount, maxSeatCount int }{{1, 25, 4}, {4, 25, 9}, {1, 0, 9}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := newChecker(0, 60, QuorumSize)
			defer c.stopAll()
			provider := c.hosts[:25]
			for index, h := range c.hosts {
				h.Address, h.AlwaysOn = makeAddress(20+index, 0, 0), index < len(provider)+test.otherAlwaysOnCount
				if index < len(provider) {
					h.Address = makeAddress(11, index%test.prefixCount, index)
					h.Key[0] &= 0x0f // The best rank.
				}
			}
			c.startHosts(provider, true)
			c.startHosts(c.hosts[len(provider):], false)
			c.advanceTime(5 * time.Minute)
			c.expectStableList()
			if seated := c.mergeAllLists().listNodes(func(s seat) bool { return s.isListed() && containsKey(listPeers(provider), s.Key) }); len(seated) > test.maxSeatCount {
				t.Errorf("the provider has %d seats, expected at most %d", len(seated), test.maxSeatCount)
			}
			c.stopHosts(provider)
			if newCatalogModel(c).expectCatalog("without the provider"); c.failure != nil {
				t.Error(c.failure)
			}
		})
	}
}

// No address shows the provider, and too few nodes are in the shard to replace all founders.
func TestFoundersKeepNoSeatBySeniority(t *testing.T) {
	c := newChecker(0, 80, QuorumSize)
	defer c.stopAll()
	for index, h := range c.hosts {
		h.AlwaysOn = true
		h.Key[0] = byte(15-index/5) << 4
	}
	c.startHosts(c.hosts[:seatCount], true)
	c.startHosts(c.hosts[seatCount:], false)
	c.advanceTime(5 * time.Minute)
	c.expectStableList()
	if count := len(c.mergeAllLists().listNodes(func(s seat) bool { return s.isListed() && s.Key[0] >= 0x40 })); count >= QuorumSize-1 || c.failure != nil {
		t.Errorf("%d voters are not among the 20 closest nodes, expected less than a batch (failure: %v)", count, c.failure)
	}
}

func TestSeatsSettleForRandomAddresses(t *testing.T) {
	runSeeds(t, func(seed uint64) error {
		c := newChecker(seed, 40, QuorumSize)
		defer c.stopAll()
		domainCount := 1 + int(seed%4)
		for _, h := range c.hosts {
			h.Address = makeAddress(11+c.random.IntN(domainCount), c.random.IntN(domainCount), c.random.IntN(2*domainCount))
			h.AlwaysOn = c.random.IntN(3) > 0
		}
		c.startHosts(c.hosts[:seatCount], true)
		c.startHosts(c.hosts[seatCount:], false)
		c.advanceTime(5 * time.Minute)
		c.expectStableList()
		return c.failure
	})
}

func TestVotersOfAnEarlierReleaseAreReplaced(t *testing.T) {
	c := startVotersAndCandidates(t, seatCount)
	earlier := c.hosts[2:seatCount]
	for _, h := range earlier {
		h.ignoresStatements = true
	}
	for range seatCount {
		c.startHost(c.addHost(), false)
	}
	c.advanceTime(10 * time.Minute)
	if slices.ContainsFunc(c.mergeAllLists().listVoters(), func(p peer) bool { return containsKey(listPeers(earlier), p.Key) }) {
		t.Error("a node of the earlier release has kept its seat")
	}
	newCatalogModel(c).expectCatalog("after the replacement")
}

// No upgraded node is left to take a seat.
func TestCatalogWorksWhileFortyPercentStayOnAnEarlierRelease(t *testing.T) {
	for _, hostCount := range []int{12, seatCount} {
		c := startVotersAndCandidates(t, hostCount)
		for _, h := range c.hosts[hostCount-(2*hostCount+4)/5:] {
			h.ignoresStatements = true
		}
		c.advanceTime(4 * probeInterval)
		for range 2 {
			isEarlier := func(s seat) bool { return s.isListed() && c.findHost(s.Key).ignoresStatements }
			if count := len(c.mergeAllLists().listNodes(isEarlier)); count >= QuorumSize {
				t.Errorf("%d nodes: %d voters run the earlier release, expected fewer than a write quorum", hostCount, count)
			}
			c.advanceTime(4 * probeInterval)
		}
		newCatalogModel(c).expectCatalog("beside the earlier release")
	}
}
