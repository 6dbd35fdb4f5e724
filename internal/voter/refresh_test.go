package voter

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

func TestClientWithAnotherListCausesNoProbeOfAllVoters(t *testing.T) {
	c := newChecker(0, 2*seatCount, QuorumSize)
	defer c.stopAll()
	c.startHosts(c.hosts[:QuorumSize], true)
	voter, nonVoter := c.hosts[0], c.hosts[len(c.hosts)-1]
	earlierDigest := voter.getShard().list.digest
	c.startHosts(c.hosts[QuorumSize:seatCount], false)
	c.startHosts(c.hosts[seatCount:], false)
	c.advanceTime(10 * probeInterval)
	for _, test := range []struct {
		name          string
		target        *host
		digest        uint64
		expectedCount int
	}{
		{"earlier list at a voter", voter, earlierDigest, 0},
		{"unknown list at a voter", voter, 1, 1},
		{"unknown list at another node", nonVoter, 1, 1},
	} {
		p := test.target.process
		c.advanceTime(probeInterval - (c.now-p.startTime)%probeInterval + time.Second) // Just after a periodic probe.
		p.requestCount = 0
		p.applyEvent(func() {
			test.target.getShard().handleRequest(caller{}, wire.ShardRequest{ListDigest: test.digest, Query: new(uint64)}, func(*wire.ShardAnswer) {})
		})
		c.advanceTime(probeInterval / 2)
		if p.requestCount != test.expectedCount {
			t.Errorf("%s: %d requests, expected %d", test.name, p.requestCount, test.expectedCount)
		}
	}
}
