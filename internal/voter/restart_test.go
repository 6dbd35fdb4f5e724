package voter

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/knownbug"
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
	for _, h := range r.hosts[:8] {
		h.process.applyEvent(func() { h.getShard().storeFlag(flagNarrowWriter) }) // As an earlier release did before a denial.
	}
	r.advanceTime(time.Second)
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

func (c *checker) checkNotFound() error {
	if c.waitUntilAvailable("not_found") {
		return nil
	}
	return errors.New("an absent key times out with under 5 voters down")
}

func TestNotFoundAfterARebootWhileAVoterIsDown(t *testing.T) {
	c := startVotersAndCandidates(t, 12)
	c.stopHost(c.hosts[0])
	c.startHosts(c.hosts[1:], false)
	knownbug.ExpectFailure(t, "F57", c.checkNotFound())
}

func TestNotFoundAfterDrainsWhileAVoterIsDown(t *testing.T) {
	knownbug.ExpectFailure(t, "F65", startAndDrainWithOneVoterDown(t).checkNotFound())
}

// takeDenial returns the result of checkWorstReader without failing the test.
func (c *checker) takeDenial() (violation error) {
	earlierFailure := c.failure
	c.checkWorstReader()
	violation, c.failure = c.failure, earlierFailure
	return violation
}

func TestNoDenialAfterAWriteQuorumGetsOldDisks(t *testing.T) {
	c := startVotersAndCandidates(t, 12)
	holders := c.hosts[:QuorumSize]
	c.writeAndRestore(holders, holders)
	c.startHosts(holders, false)
	knownbug.ExpectFailure(t, "K10", c.takeDenial())
}

func TestNoDenialAfterEmptiedBootstrapPeersAreCutOff(t *testing.T) {
	c := startVotersAndCandidates(t, 12)
	c.stopHosts(c.bootstrapHosts)
	for _, h := range c.bootstrapHosts {
		h.disk = nil
	}
	c.splitNetwork(c.bootstrapHosts)
	c.startHosts(c.bootstrapHosts, true)
	c.checkReadQuorums(2 * probeInterval)
	c.splitNetwork(nil)
	c.expectAvailable()
}

func TestRestartsDoNotPostponeAnExpiry(t *testing.T) {
	c := startVotersAndCandidates(t, 7)
	c.setExpiryTimeout(time.Hour)
	lost := c.hosts[0]
	c.stopHost(lost)
	for elapsed := 20 * time.Minute; elapsed <= 80*time.Minute; elapsed += 20 * time.Minute {
		c.advanceTime(20*time.Minute - probeInterval*4)
		if isListed := containsKey(c.mergeAllLists().listVoters(), lost.Key); isListed != (elapsed <= time.Hour) {
			t.Fatalf("after about %v, the lost voter is listed: %t", elapsed, isListed)
		}
		for _, h := range c.hosts[1:] {
			c.startHosts([]*host{h}, false)
		}
	}
}

func TestNewVoterThatCannotMergeCatchesUp(t *testing.T) {
	c := startVotersAndCandidates(t, 11)
	c.stopHosts(c.hosts[7:])
	recruit := c.addHost()
	c.startHosts([]*host{recruit}, false)
	c.advanceTime(2 * probeInterval)
	if state := recruit.getShard(); !state.hasJoined() || state.isMerged || !state.member.isCaughtUp {
		t.Errorf("joined %t, merged %t and caught up %t, expected true, false and true", state.hasJoined(), state.isMerged, state.member.isCaughtUp)
	}
}

// upgradeWithVotersDown restarts all but 4 voters in batches of batchLength, with journals of the second release.
func upgradeWithVotersDown(t *testing.T, batchLength int) error {
	c := startVotersAndCandidates(t, seatCount)
	for _, h := range c.hosts {
		h.getShard().storeFlag(flagNarrowWriter)
		h.process.syncNow()
	}
	c.stopHosts(c.hosts[:QuorumSize-1])
	for batch := range slices.Chunk(c.hosts[QuorumSize-1:], batchLength) {
		for _, h := range batch {
			state := h.getShard()
			h.disk = appendRecord(h.disk, journalRecord{List: state.list.encode(), OpenNonce: state.openNonce})
		}
		c.startHosts(batch, false)
	}
	if !c.canPublishName() {
		return errors.New("a name times out with 4 voters down")
	}
	return nil
}

func TestNamesWorkAfterAnUpgradeWhileVotersAreDown(t *testing.T) {
	for _, batchLength := range []int{1, 6} {
		if err := upgradeWithVotersDown(t, batchLength); err != nil {
			t.Errorf("batch length %d: %v", batchLength, err)
		}
	}
}

func TestNamesWorkAfterASimultaneousUpgradeWhileVotersAreDown(t *testing.T) {
	knownbug.ExpectFailure(t, "F156", upgradeWithVotersDown(t, seatCount))
}

func TestNotFoundAfterACrashDuringAWriteWhileVotersAreDown(t *testing.T) {
	for _, test := range []struct {
		isSnapshot  bool
		missingSize int
	}{{false, 0}, {false, 1}, {true, 0}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := startVotersWithCheckpoints(t, seatCount)
			crashed, state := c.hosts[0], c.hosts[0].getShard()
			crashed.process.applyEvent(func() {
				state.member.journal.needsSnapshot = test.isSnapshot
				for range 2 {
					state.storeMarks(maxSavedMarkCount, getPosition(makeKey(c.allocateKey())).getMark())
				}
			})
			write := *crashed.unsyncedWrite
			crashed.unsyncedWrite = nil // stopHost would choose the written part at random.
			c.stopHosts(c.hosts[:QuorumSize])
			crashed.applyWrite(journalWrite{offset: write.offset, data: write.data[:len(write.data)-test.missingSize], marks: write.marks})
			crashed.interruptedWrite, crashed.interruptedDisk = newPendingWrite(write), crashed.disk
			c.startHosts([]*host{crashed}, false)
			if err := c.checkNotFound(); err != nil {
				t.Error(err)
			}
		})
	}
}

// A holder of a mark gets an old disk, and leaves while the other holders are cut off from it.
func TestVoterWithAnOldDiskDoesNotLeaveBeforeItHasMerged(t *testing.T) {
	for partitionDuration, expected := range map[time.Duration]seatState{3 * time.Second: seatLeft, time.Minute: seatExpired} {
		c := startVotersAndCandidates(t, 12)
		leaver := c.hosts[0]
		c.writeAndRestore(c.hosts[:1], []*host{leaver, c.hosts[11]}) // A stopped voter prevents the compaction.
		c.splitNetwork(c.hosts[1:QuorumSize])
		leaver.role = RoleIneligible
		c.startHost(leaver, false)
		c.advanceTime(partitionDuration)
		c.splitNetwork(nil)
		c.advanceTime(probeInterval)
		mark := getPosition(makeKey(c.savedKeys[len(c.savedKeys)-1]))
		holders := c.listHosts(func(h *host) bool { return h != leaver && h.isRunning() && h.getShard().marks.contains(mark) })
		hasState := c.mergeAllLists().hasSeat(leaver.Key, func(s seat) bool { return s.State == expected })
		if !hasState || expected == seatLeft && len(holders) < QuorumSize {
			t.Errorf("after a partition of %v, %d other voters have the mark, and the seat has state %d: %t", partitionDuration, len(holders), expected, hasState)
		}
	}
}
