package voter

import (
	"fmt"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

// canPublishName reports whether a derived mark can be denied, and then written.
func (c *checker) canPublishName() (isPublished bool) {
	key := makeKey(c.allocateKey())
	c.startOperation(func(t *task, state *clientShard) {
		isMarked, err := state.findMark(t, getPosition(key), (*round).hasDerivedReadQuorum)
		isPublished = err == nil && !isMarked && state.writeDerivedMarks(t, []wire.SavedKey{{Key: key}}) == nil
	})
	c.advanceTime(2 * clientTimeout)
	return isPublished
}

func TestNamesWorkAfterARestartWhileVotersAreDown(t *testing.T) {
	for _, test := range []struct{ voterCount, downCount, batchLength int }{{20, 1, 19}, {20, 6, 14}, {20, 4, 1}, {12, 1, 11}, {12, 4, 1}, {10, 1, 9}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := startVotersAndCandidates(t, test.voterCount)
			c.stopHosts(c.hosts[:test.downCount])
			for index := test.downCount; index < test.voterCount; index += test.batchLength {
				c.startHosts(c.hosts[index:][:test.batchLength], false)
			}
			if !c.canPublishName() {
				t.Error("a name times out")
			}
			if last := c.hosts[test.voterCount-1]; test.downCount < QuorumSize && last.process.member.isCaughtUp != last.getShard().isMerged {
				t.Error("a voter that has not merged reports that it has caught up")
			}
		})
	}
}

// A client of the previous release writes to 5 of 12 voters. Then 4 of them get old disks, and the fifth stops.
func TestNarrowWriteIsNotDeniedAfterARestart(t *testing.T) {
	r := &derivedRun{randomRun: &randomRun{checker: startVotersAndCandidates(t, 12)}}
	var oldDisks [][]byte
	for _, h := range r.hosts[1:QuorumSize] {
		oldDisks = append(oldDisks, h.disk)
	}
	index := r.allocateKey()
	sendRequest := func(hosts []*host, request wire.ShardRequest) {
		for _, h := range hosts {
			request.ListDigest = h.getShard().list.digest
			h.process.applyEvent(func() { h.getShard().handleRequest(caller{}, request, func(*wire.ShardAnswer) {}) })
		}
		r.advanceTime(time.Second)
	}
	sendRequest(r.hosts[:8], wire.ShardRequest{Query: new(uint64(getPosition(makeKey(index))))})
	sendRequest(r.hosts[:QuorumSize], wire.ShardRequest{Saved: []wire.SavedKey{{Key: makeKey(index)}}})
	r.derivedKeys = []int{index}
	r.stopHosts(r.hosts)
	for offset, contents := range oldDisks {
		r.hosts[1+offset].disk = contents
	}
	r.startHosts(r.hosts[1:], false)
	r.checkWorstDerivedReader(nil)
}

func startAndDrainWithOneVoterDown(t *testing.T) *checker {
	c := startVotersAndCandidates(t, 14)
	c.stopHost(c.hosts[5])
	for _, h := range c.hosts[10:] {
		c.startDrain(h)
		c.advanceTime(probeInterval)
	}
	return c
}

func TestNamesWorkAfterDrainsWhileAVoterIsDown(t *testing.T) {
	if !startAndDrainWithOneVoterDown(t).canPublishName() {
		t.Error("a name times out")
	}
}
