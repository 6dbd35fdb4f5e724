package voter

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// repairStepTimeout is how long a step of a repair is retried.
const repairStepTimeout = time.Minute

// ErrVotersMayBeRunning means that a repair needs RepairOptions.AssumeStopped.
var ErrVotersMayBeRunning = errors.New("the voters that did not answer could deny later uploads if they are running but cut off")

// shardRepair restores one shard. Its steps are survey and checkPreconditions, which change nothing,
// then reset and complete. Between the last two, the caller adds the marks of all stored chunks.
//
// A healthy shard keeps its list. In another, every old voter that answers has a seat in the new list.
// No voter of a new list opens or merges before all have answered with it, so the old voters have
// stopped denying by the first write, and their marks survive, wherever the repair is interrupted.
type shardRepair struct {
	replica
	// assumesStopped is the operator's statement that the voters that miss the survey are stopped.
	assumesStopped bool
	// census has the answers of all nodes. probe has those of the voters and candidates that can sync.
	census, probe *round
	// unresponsiveVoters missed the survey.
	unresponsiveVoters []peer
	// hasUnknownVoters means that nodes have lists, but only empty or invalid ones.
	hasUnknownVoters bool
	isHealthy        bool
	// epoch is that of the list at the end of reset.
	epoch uint64
	// isComplete is the result of complete.
	isComplete bool
}

func newShardRepair(m *machine, index uint8, assumesStopped bool) *shardRepair {
	return &shardRepair{replica: replica{machine: m, index: index, list: noList}, assumesStopped: assumesStopped}
}

// retry calls attempt until it succeeds, or has failed for repairStepTimeout after its first failure.
func (r *shardRepair) retry(t *task, description string, attempt func() bool) error {
	if attempt() {
		return nil
	}
	for startTime := r.now; r.now < startTime+repairStepTimeout && t.backOff(startTime); {
		if attempt() {
			return nil
		}
	}
	return fmt.Errorf("shard %d: too few nodes answered within %v to %s", r.index, repairStepTimeout, description)
}

// survey collects the lists of nodes, which is not empty, and probes the voters.
func (r *shardRepair) survey(t *task, nodes []peer) error {
	r.census = &round{targets: nodes, acceptsAnyList: true}
	r.runRound(t, r.census)
	if r.list == noList {
		// No two nodes agree, and a list that one has is better than none.
		for _, node := range nodes {
			r.adoptList(cmp.Or(r.reportedLists[node.Key], noList))
		}
	}
	r.sendsLists = true
	if err := r.retry(t, "probe the voters", func() bool { return r.runProbe(t, transferNone, nil) }); err != nil {
		return err
	}
	for _, node := range r.probe.listTargets(hasAnswered) {
		r.census.answers[node.Key] = r.probe.answers[node.Key]
		if !containsKey(r.census.targets, node.Key) {
			r.census.targets = append(slices.Clip(r.census.targets), node)
		}
	}
	voters := r.probe.selectVoters(seatLeft)
	maps.DeleteFunc(voters.answers, func(_ identity.PublicKey, answer *wire.ShardAnswer) bool { return answer.IsPreempted })
	r.unresponsiveVoters = slices.DeleteFunc(r.list.listVoters(), func(p peer) bool { return hasAnswered(r.census.answers[p.Key]) })
	r.hasUnknownVoters = r.list == noList && r.census.countAnswers(func(answer *wire.ShardAnswer) bool { return answer.ListDigest != 0 }) > 0
	r.isHealthy = r.list.getCondition(voters.getCondition()) == ConditionHealthy && r.highestEpoch <= r.list.Epoch
	if r.census.countAnswers(r.exceedsEpochLimit) > 0 {
		r.highestEpoch = max(r.highestEpoch, minRecoveryEpoch)
	}
	return nil
}

func (r *shardRepair) exceedsEpochLimit(answer *wire.ShardAnswer) bool {
	if answer.ListDigest == r.list.digest {
		return false
	}
	other, err := decodeList(answer.List)
	return err == nil && other.Epoch >= r.getEpochLimit()
}

// runProbe sends a durable request to the voters, and to the best candidates for a seat. It returns false if the list changes.
func (r *shardRepair) runProbe(t *task, transfer transferMode, reservation *wire.EpochReservation) bool {
	targets := slices.DeleteFunc(r.list.listVoters(), func(p peer) bool { return containsKey(r.unresponsiveVoters, p.Key) })
	if r.list == noList {
		// A concurrent founding seats most bootstrap peers, so one of them gets the reservation.
		targets = r.listFoundingBootstrapPeers()
	}
	candidates := slices.DeleteFunc(r.census.listTargets(isEligible), func(p peer) bool { return containsKey(targets, p.Key) })
	targets = append(targets, newSeating(r.index, nil, nil).addCheapest(candidates, r.seatCount)...)
	r.probe = &round{targets: targets, request: wire.ShardRequest{IsDurable: true, Reservation: reservation}, transfer: transfer, acceptsAnyList: true}
	return r.runRound(t, r.probe) && r.list == r.probe.list
}

// getLastEpoch returns the highest epoch that is known to be used or reserved, and the key that signed it.
func (r *shardRepair) getLastEpoch() (epoch uint64, signer identity.PublicKey) {
	if r.reservation.Epoch > r.highestEpoch {
		return r.reservation.Epoch, r.reservation.Authorization.GetPublisher()
	}
	return max(r.highestEpoch, r.list.Epoch), r.highestEpochSigner
}

// reserveEpoch chooses the epoch of the new list, and repeats the probe with its reservation.
func (r *shardRepair) reserveEpoch(t *task, authorize func(statement chunk.Key) identity.Authorization) error {
	return r.retry(t, "reserve an epoch", func() bool {
		lastEpoch, _ := r.getLastEpoch()
		r.epoch = r.createEpoch(lastEpoch)
		isProbed := r.runProbe(t, transferPull, &wire.EpochReservation{Epoch: r.epoch, Authorization: authorize(deriveReservationStatement(r.epoch))})
		lastEpoch, _ = r.getLastEpoch()
		return isProbed && lastEpoch <= r.epoch
	})
}

// selectVoters returns the part of a finished round that covers the nodes with a seat in at most maxState.
func (r *round) selectVoters(maxState seatState) *round {
	part := *r
	part.targets = r.list.listNodes(func(s seat) bool { return s.State <= maxState })
	part.answers = maps.Clone(r.answers)
	maps.DeleteFunc(part.answers, func(key identity.PublicKey, answer *wire.ShardAnswer) bool {
		return !containsKey(part.targets, key) || answer.ListDigest != r.list.digest
	})
	return &part
}

// chooseVoters returns the old voters that answered the probe, and the best candidates for the vacancies.
func (r *shardRepair) chooseVoters() []peer {
	voters := r.probe.list.listNodes(func(s seat) bool { return s.State < seatLeft && hasAnswered(r.probe.answers[s.Key]) })
	candidates := slices.DeleteFunc(r.probe.listTargets(isEligible), func(p peer) bool { return containsKey(voters, p.Key) })
	eligibleVoterCount := r.probe.countAnswers(isEligible) - len(candidates)
	return append(voters, newSeating(r.index, voters, nil).addCheapest(candidates, r.seatCount-eligibleVoterCount)...)
}

// mayKeepRunning reports whether the node with key can go on in an old epoch once voters have a new one.
func (r *shardRepair) mayKeepRunning(key identity.PublicKey, voters []peer) bool {
	return !containsKey(voters, key) && (!r.assumesStopped || !containsKey(r.unresponsiveVoters, key))
}

// listUnfenced returns the voters of old for which mayKeepRunning holds, except those that have left.
func (r *shardRepair) listUnfenced(old *list, voters []peer) []peer {
	return old.listNodes(func(s seat) bool { return s.State < seatLeft && r.mayKeepRunning(s.Key, voters) })
}

// canStillDeny reports whether old keeps a read quorum, of chunks or of derived marks, once voters have a new epoch.
func (r *shardRepair) canStillDeny(old *list, voters []peer) bool {
	unfencedCount := len(r.listUnfenced(old, voters))
	fencedCount := len(old.listNodes(func(s seat) bool {
		// The other voters may have a list without a seat that has not joined.
		isJoining := old == r.probe.list && containsKey(voters, s.Key) && !isOpen(r.probe.answers[s.Key])
		return s.isActive() && !isJoining && !r.mayKeepRunning(s.Key, voters)
	}))
	majorityCount := max(r.quorumSize, len(old.listNodes(seat.isCounted))/2+1)
	return unfencedCount >= min(r.getDenialCount(), majorityCount) || unfencedCount > 0 && fencedCount < r.quorumSize
}

// checkPreconditions returns an error if reset would be unsafe, or would leave the shard without voters.
func (r *shardRepair) checkPreconditions() error {
	if r.isHealthy {
		return nil
	}
	old, voters := r.probe.list, r.chooseVoters()
	if count := r.probe.countAnswers(isEligible); count < r.quorumSize {
		return fmt.Errorf("%d directly reachable nodes can vote, expected at least %d: start or upgrade more nodes", count, r.quorumSize)
	}
	if old == noList && !r.probe.hasBootstrapMajority() {
		return errors.New("no node has a voter list, and most bootstrap peers did not answer: start them, or remove them from the network file")
	}
	if lastEpoch, signer := r.getLastEpoch(); (r.epoch == 0 || lastEpoch > r.epoch) && lastEpoch>>epochSuffixBits+1 >= r.getEpochLimit()>>epochSuffixBits {
		return fmt.Errorf("publisher key %s has signed the highest valid epoch of shard %d: revoke that key, announce it, and repeat the repair", signer, r.index)
	}
	if err := r.checkInventories(); err != nil {
		return err
	}
	// Until a voter has opened, an earlier list or one of a concurrent founding may be in use.
	unfenced := r.listUnfenced(old, voters)
	mayHavePredecessor := r.probe.selectVoters(seatLeft).countAnswers(isOpen) == 0 && len(unfenced) > 0
	if !r.canStillDeny(old, voters) && !mayHavePredecessor {
		return nil
	}
	return r.createRefusal(unfenced)
}

func (r *shardRepair) createRefusal(unfenced []peer) error {
	return fmt.Errorf("%w; in shard %d, these did not answer or cannot write to their disks: %v", ErrVotersMayBeRunning, r.index, unfenced)
}

// canRecoverMarks reports whether the voters that answered have every mark, and the others can write none.
func (r *shardRepair) canRecoverMarks() bool {
	if r.probe.list == noList {
		return !r.hasUnknownVoters
	}
	// If all answer, the inventories have what is left of the marks that their disks have lost.
	return r.probe.list.isCompletable() && (r.hasAllMarks() || r.probe.selectVoters(seatExpired).isUnanimous())
}

// needsConfirmation reports whether a new list would lack marks that the operator has not given up. The old
// list then stays: a repair that passes checkPreconditions has reached enough of its voters for a write.
func (r *shardRepair) needsConfirmation() bool {
	return !r.isHealthy && !r.assumesStopped && !r.canRecoverMarks()
}

// dependsOnInventories reports whether saved keys may have a mark on no voter.
func (r *shardRepair) dependsOnInventories() bool {
	old := r.probe.list
	return !old.IsComplete && !old.hasInherited(inheritsAllMarks) || r.probe.selectVoters(seatLeft).hasGapQuorum()
}

// checkInventories returns an error if the marks come from inventories, and some may be missing. No answer
// shows that the nodes which a repair reaches are the whole network.
func (r *shardRepair) checkInventories() error {
	// A writer of the first release uses only tables of its address family, so no share of the nodes covers its keys.
	outdatedCount := len(r.census.answers) - r.census.countAnswers(hasAnswered)
	if old := r.probe.list; outdatedCount > 0 && (old == noList || old.isOfUpgrade()) {
		return fmt.Errorf("%d nodes run an outdated release, which cannot list its chunks: upgrade or stop them", outdatedCount)
	}
	if r.dependsOnInventories() && !r.assumesStopped {
		return fmt.Errorf("%w; shard %d has no list or lacks marks, and gets only those of the %d nodes that answered",
			ErrVotersMayBeRunning, r.index, len(r.census.answers))
	}
	return nil
}

// hasAllMarks counts the voters that have left, unless all others answered. One of them may have left with an
// old disk, so that an unresponsive voter is the last holder of a mark.
func (r *shardRepair) hasAllMarks() bool {
	remaining := r.probe.selectVoters(seatExpired)
	return r.probe.selectVoters(seatLeft).hasRecoveryQuorum() || remaining.isUnanimous() && remaining.hasRecoveryQuorum()
}

// getInheritance returns what a list of voters is known to take over from the probed one.
func (r *shardRepair) getInheritance(voters []peer) (inherited inheritance) {
	old := r.probe.list
	if old.hasDerivedMarks() && (r.hasAllMarks() || r.probe.selectVoters(seatLeft).hasDerivedMergeQuorum()) {
		inherited |= inheritsDerivedMarks
	}
	if r.canRecoverMarks() || r.assumesStopped && len(r.listUnfenced(old, voters)) < r.quorumSize {
		inherited |= inheritsChunkMarks
	}
	if !r.dependsOnInventories() && r.hasAllMarks() {
		inherited |= inheritsAllMarks
	}
	return inherited | r.probe.getStatementInheritance(inherited)
}

// reset copies the marks of all nodes. Unless the shard is healthy, it then installs a list of a new epoch.
func (r *shardRepair) reset(t *task, authorize func(statement chunk.Key) identity.Authorization) error {
	if r.needsConfirmation() {
		return r.createRefusal(r.unresponsiveVoters)
	}
	// Former voters keep their marks until a list is complete.
	r.runRound(t, &round{targets: r.census.listTargets(hasAnswered), transfer: transferPull, acceptsAnyList: true})
	if r.isHealthy {
		r.epoch = r.probe.list.Epoch
		return nil
	}
	if err := r.reserveEpoch(t, authorize); err != nil {
		return err
	}
	// Further attempts take adjacent epochs, between which no other repair has a list.
	for ; ; r.epoch += ShardCount {
		if err := r.checkPreconditions(); err != nil {
			return err
		}
		voters := r.chooseVoters()
		if r.canStillDeny(r.list, voters) || r.needsConfirmation() {
			return r.createRefusal(r.listUnfenced(r.list, voters))
		}
		contents := listContents{Epoch: r.epoch, Authorization: authorize(deriveEpochStatement(r.epoch)), Generation: uint64(r.getInheritance(voters))}
		r.adoptList(newList(contents).addSeats(voters, r.epoch))
		failed := r.installList(t)
		if err := r.checkEpoch(t); err != nil {
			return err
		}
		if r.reservation.Epoch > r.epoch {
			return fmt.Errorf("shard %d: another repair has reserved a higher epoch", r.index)
		}
		if len(failed) == 0 {
			return r.publishList(t)
		}
		// No voter opens without the others, so the next list omits those that failed.
		for _, voter := range failed {
			delete(r.probe.answers, voter.Key)
		}
	}
}

// installList sends the list to its voters, and returns those that have not synced it.
func (r *shardRepair) installList(t *task) (failed []peer) {
	const attemptCount = 3
	failed = r.list.listVoters()
	for attempt := 0; attempt < attemptCount && len(failed) > 0; attempt++ {
		install := &round{targets: failed, request: wire.ShardRequest{List: r.list.encode(), IsDurable: true}, acceptsAnyList: true}
		r.runRound(t, install)
		if failed = install.listTargets(func(answer *wire.ShardAnswer) bool { return !hasAnswered(answer) || r.hasOtherEpoch(answer) }); len(failed) > 0 {
			t.waitUntil(r.now+maxBackoff, func() bool { return false })
		}
	}
	return failed
}

func (r *shardRepair) checkEpoch(t *task) error {
	if t.isCanceled || r.list.Epoch != r.epoch {
		return fmt.Errorf("shard %d: another repair has superseded this one", r.index)
	}
	return nil
}

// mayLackDerivedMarks follows reset. Voters that have all lost their journals look like those of an upgrade, or of a new network.
func (r *shardRepair) mayLackDerivedMarks() bool {
	return !r.list.hasDerivedMarks() || r.probe.list == noList || r.probe.list.isOfUpgrade()
}

// complete writes the collected marks. It then lets the voters deny, unless marks may be missing.
func (r *shardRepair) complete(t *task) error {
	if r.mayLackDerivedMarks() {
		r.storeFlag(flagLoss)
	}
	err := r.retry(t, "write the marks", func() bool {
		// The first round waits for every voter, and not only for a quorum.
		return r.runRound(t, &round{transfer: transferBoth}) && r.write(t, &round{transfer: transferBoth, hasQuorum: (*round).hasRepairWriteQuorum})
	})
	r.isComplete = r.list.isCompletable()
	if err := errors.Join(err, r.checkEpoch(t)); err != nil || r.list.IsComplete || !r.isComplete {
		return err
	}
	contents := r.list.listContents
	contents.Seats = slices.Clone(contents.Seats)
	contents.IsComplete = true
	r.adoptList(newList(contents))
	return r.publishList(t)
}

// hasRepairWriteQuorum intersects every majority, and needs no merged voter.
func (r *round) hasRepairWriteQuorum() bool {
	return r.hasWriteQuorum() && r.countUnresponsive(seatLeft) < r.replica.quorumSize || r.hasDerivedWriteQuorum()
}

// publishList writes the list, and sends it to all nodes, from which clients get it.
func (r *shardRepair) publishList(t *task) error {
	err := r.retry(t, "write the voter list", func() bool { return r.writeList(t) })
	r.runRound(t, &round{targets: r.census.listTargets(hasAnswered), acceptsAnyList: true})
	return err
}
