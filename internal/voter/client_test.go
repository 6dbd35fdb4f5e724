package voter

import (
	"slices"
	"testing"
)

func TestWriteThatSavesNATEntriesStillReachesAllVoters(t *testing.T) {
	const writeCount, expectedRequestCount = 20, 2*QuorumSize + spareVoterCount + 1
	c := newChecker(0, seatCount, QuorumSize)
	defer c.stopAll()
	c.startHosts(c.hosts, true)
	for range writeCount {
		c.startWrite()
	}
	c.advanceTime(3 * maxTickInterval)
	if !slices.ContainsFunc(c.clients, func(p *process) bool { return p.requestCount == expectedRequestCount }) {
		t.Errorf("no write took %d requests", expectedRequestCount)
	}
	if len(c.savedKeys) != writeCount {
		t.Fatalf("%d writes succeeded, expected %d", len(c.savedKeys), writeCount)
	}
	for _, h := range c.hosts {
		for _, index := range c.savedKeys {
			if !h.getShard().marks.contains(getPosition(makeKey(index))) {
				t.Errorf("voter %.4s lacks the mark of key %d", h.Key, index)
			}
		}
	}
}
