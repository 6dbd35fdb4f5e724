package voter

import (
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// derivedRun adds the writers and the reader of derived marks to a randomRun.
type derivedRun struct {
	*randomRun
	derivedKeys []int
	// smallQuorumCount is the number of checked read quorums that could not deny the mark of a chunk.
	smallQuorumCount int
}

func newDerivedRun(seed uint64) *derivedRun {
	size := []struct{ hostCount, quorumSize int }{{5, 2}, {5, 2}, {6, 2}, {7, 3}, {8, 2}}[seed%5]
	r := &derivedRun{randomRun: newRandomRun(seed, size.hostCount, size.quorumSize)}
	r.faults = append(r.faults, fault{0.05, r.startDerivedWrite}, fault{0.2, r.runWorstDerivedWriter}, fault{1, r.checkWorstDerivedReader})
	return r
}

func (r *derivedRun) predictDerivedRound(l *list) *round {
	predicted := r.predictRound(l)
	predicted.replica.seatCount = r.seatCount
	return predicted
}

// writeDerivedMarks writes the marks of a name, as release a5fea08 did.
func (c *clientShard) writeDerivedMarks(t *task, keys []wire.SavedKey) error {
	return c.retry(t, func() error {
		first := &round{request: wire.ShardRequest{Saved: keys}, hasQuorum: (*round).hasDerivedWriteQuorum}
		if c.write(t, first) {
			return nil
		}
		return first.createQuorumError("confirmed", isOpen)
	})
}

func (r *derivedRun) startDerivedWrite(*host) {
	index := r.allocateKey()
	r.startOperation(func(t *task, state *clientShard) {
		if state.writeDerivedMarks(t, []wire.SavedKey{{Key: makeKey(index)}}) == nil {
			r.derivedKeys = append(r.derivedKeys, index)
		}
	})
}

// runWorstDerivedWriter completes a write at once, on a minimal quorum.
func (r *derivedRun) runWorstDerivedWriter(source *host) {
	write := r.predictDerivedRound(r.histories[source].list)
	if write.countAnswers(isOpen) < r.quorumSize || !write.hasDerivedWriteQuorum() {
		return
	}
	index := r.allocateKey()
	request := r.attachList(wire.ShardRequest{Saved: []wire.SavedKey{{Key: makeKey(index)}}}, write.list)
	for _, voter := range shuffleCopy(r.random, write.listTargets(hasAnswered)) {
		answer := write.answers[voter.Key]
		delete(write.answers, voter.Key)
		if write.hasDerivedWriteQuorum() {
			continue
		}
		write.answers[voter.Key] = answer
		h := r.findHost(voter.Key)
		h.getShard().handleRequest(caller{isRepair: true}, request, func(*wire.ShardAnswer) {})
		h.process.syncNow()
		h.process.applyEvent(func() {})
	}
	r.derivedKeys = append(r.derivedKeys, index)
}

// checkWorstDerivedReader requires that the voters without a mark are no read quorum of any node's list.
func (r *derivedRun) checkWorstDerivedReader(*host) {
	var digests []uint64
	for _, h := range r.listHosts((*host).isRunning) {
		l := h.getShard().list
		if r.isBeyondAssumptions || slices.Contains(digests, l.digest) {
			continue
		}
		digests = append(digests, l.digest)
		read := r.predictDerivedRound(l)
		if !read.hasDerivedReadQuorum() {
			continue
		}
		if !read.intersectsWrites() {
			r.smallQuorumCount++
		}
		for _, index := range r.derivedKeys {
			worst := *read
			worst.answers = maps.Clone(read.answers)
			maps.DeleteFunc(worst.answers, func(key identity.PublicKey, _ *wire.ShardAnswer) bool {
				return r.findHost(key).getShard().marks.contains(getPosition(makeKey(index)))
			})
			if worst.hasDerivedReadQuorum() {
				r.recordFailure("false denial: a read quorum lacks derived key %d", index)
			}
		}
	}
}

func TestDerivedMarksUnderRandomFaults(t *testing.T) {
	var writeCount, smallQuorumCount atomic.Int64
	runSeeds(t, func(seed uint64) error {
		r := newDerivedRun(seed)
		defer r.stopAll()
		r.runFaults()
		writeCount.Add(int64(len(r.derivedKeys)))
		smallQuorumCount.Add(int64(r.smallQuorumCount))
		return r.failure
	})
	t.Logf("%d seeds: %d writes, and %d read quorums that were smaller than a chunk's", *seedCount, writeCount.Load(), smallQuorumCount.Load())
}

func TestListOfAnUpgradeServesNamesOnlyIfItSeatedMostBootstrapPeers(t *testing.T) {
	for epoch, servesNames := range map[uint64]bool{earlyUpgradeEpoch: false, upgradeEpoch: true} {
		c := newChecker(0, 7, QuorumSize)
		c.startHosts(c.hosts, false)
		first := c.hosts[0]
		first.process.applyEvent(func() {
			first.getShard().adoptList(newList(listContents{Epoch: epoch}).addSeats(listPeers(c.hosts), epoch))
		})
		c.advanceTime(probeInterval)
		probe := c.predictRound(c.mergeAllLists())
		if !probe.hasWriteQuorum() || probe.hasDerivedWriteQuorum() != servesNames || probe.hasDerivedReadQuorum() != servesNames {
			t.Errorf("quorums for chunks %t, for derived writes %t and reads %t, expected true, %t and %[4]t",
				probe.hasWriteQuorum(), probe.hasDerivedWriteQuorum(), probe.hasDerivedReadQuorum(), servesNames)
		}
		c.stopAll()
	}
}
