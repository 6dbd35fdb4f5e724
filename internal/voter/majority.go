package voter

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

// Names and listings need a majority of the voters that are not retired. Unlike the quorums of marks, a
// majority can give up lost voters without an operator, because they cannot be a majority themselves.
//
// Invariant: a quorum is a majority of each set of voters that the pending changes of its list can lead to.
// A voter that is added counts against it until it has merged, and one that is retiring until it is retired,
// which follows a copy of everything to a quorum. So the quorums of successive lists intersect.

// retirementDivisor gives retirementDelay as a fraction of expiryTimeout: 3 minutes by default.
const retirementDivisor = 480

// standing is a seat's part in majorities. It has no effect on the quorums of marks.
type standing uint32

const (
	standingVoting standing = iota
	standingRetiring
	standingRetired
	standingCount
)

// A seat's Revision counts its changes of standing from this bit on, in cycles of standingCount. Earlier
// releases keep the highest revision, and would drop a field of its own.
const standingShift = 16

func (s seat) getAddressRevision() uint32 { return s.Revision & (1<<standingShift - 1) }

// getTerm returns the number of times that the seat was reinstated.
func (s seat) getTerm() uint32 { return s.Revision >> standingShift / uint32(standingCount) }

// getStanding takes a closed seat for a retiring one.
func (s seat) getStanding() standing {
	current := standing(s.Revision>>standingShift) % standingCount
	if s.isClosed() {
		return max(current, standingRetiring)
	}
	return current
}

// mayRetire leaves room in Revision for the reinstatement.
func (s seat) mayRetire() bool { return s.getTerm() < 1<<(32-standingShift)/uint32(standingCount)-1 }

// advanceStanding moves the seat forward to next, which is standingVoting in the next term.
func (s *seat) advanceStanding(next standing) {
	current := standing(s.Revision>>standingShift) % standingCount
	s.Revision += uint32((next+standingCount-current)%standingCount) << standingShift
}

func (s seat) isCounted() bool { return s.isListed() && s.getStanding() != standingRetired }

func (s seat) isVoting() bool { return s.isActive() && s.getStanding() == standingVoting }

func (s seat) isRetiring() bool { return s.isListed() && s.getStanding() == standingRetiring }

// hasNewTerm reports whether next has reinstated a seat of this node. It has then missed writes.
func (s *shard) hasNewTerm(previous, next *list) bool {
	return next.hasSeat(s.key, func(own seat) bool {
		return own.isActive() && previous.hasSeat(s.key, func(old seat) bool { return old.Nonce == own.Nonce && old.getTerm() < own.getTerm() })
	})
}

// keepsDerivedMerge returns the value of wasDerivedMerged once next has replaced the list.
func (s *shard) keepsDerivedMerge(next *list) bool {
	return s.wasDerivedMerged && !s.hasNewSeat(s.list, next) && !s.hasNewTerm(s.list, next)
}

// tally is the outcome of a round among the voters that are not retired.
type tally struct {
	// A merged voter that is retiring or not open abstains: every set of voters either lacks it or has its vote.
	yesCount, noCount int
	// restartedCount of the votes against are those of voters whose disks say that they had merged.
	restartedCount int
}

func (r *round) countVotes() (votes tally) {
	for _, voter := range r.list.listNodes(seat.isCounted) {
		answer := r.answers[voter.Key]
		isVoting := isOpen(answer) && r.list.hasSeat(voter.Key, seat.isVoting)
		if answer == nil || !isDerivedMerged(answer) {
			votes.noCount++
			if isVoting && answer.WasDerivedMerged {
				votes.restartedCount++
			}
		} else if isVoting {
			votes.yesCount++
		}
	}
	return votes
}

// hasMajority needs quorumSize votes, so that a majority is a write quorum of marks too. The joins, leaves,
// compactions and repairs that preserve marks then preserve its writes.
func (r *round) hasMajority() bool {
	votes := r.countVotes()
	return votes.yesCount > votes.noCount && votes.yesCount >= r.replica.quorumSize
}

// hasRetirementQuorum is a majority that has every statement and every derived mark.
func (r *round) hasRetirementQuorum() bool {
	return r.selectAnswers(storesStatements).hasMajority() && r.hasDerivedMergeQuorum()
}

// getMajorityMargin returns how many voters can be added before those that answered lose their majority.
func (r *round) getMajorityMargin() int {
	if !r.hasRetirementQuorum() {
		return 0
	}
	votes := r.selectAnswers(storesStatements).countVotes()
	return votes.yesCount - votes.noCount - 1
}

// isAbsent reports whether the seat's node has missed this node's probes for at least duration.
func (s *shard) isAbsent(other seat, duration time.Duration) bool {
	since, isUnresponsive := s.unresponsiveSince[other.Key]
	return isUnresponsive && s.now-since >= duration
}

func (s *shard) awaitsReinstatement(other seat) bool {
	return other.isActive() && !other.isVoting() && !s.isAbsent(other, 0) && !s.isEarlierRelease[other.Key]
}

// updateStandings takes one step toward a majority of responsive voters. It returns false if none is due.
func (s *shard) updateStandings(t *task, probe *round) bool {
	isLost := func(other seat) bool {
		return other.isVoting() && other.mayRetire() && s.isAbsent(other, s.member.retirementDelay)
	}
	returned := s.listReturnedVoters(probe)
	switch hasQuorum := probe.hasRetirementQuorum(); {
	case hasQuorum && slices.ContainsFunc(s.list.Seats, seat.isRetiring):
		s.retire(t)
	case hasQuorum && slices.ContainsFunc(s.list.Seats, isLost):
		if s.commitList(t, s.list.updateSeats(isLost, func(other *seat) { other.advanceStanding(standingRetiring) })) {
			s.retire(t)
		}
	case len(returned) > 0:
		isReturned := func(other seat) bool { return other.isActive() && containsKey(returned, other.Key) }
		s.commitList(t, s.list.updateSeats(isReturned, func(other *seat) { other.advanceStanding(standingVoting) }))
	default:
		return false
	}
	return true
}

// listReturnedVoters returns as many responsive voters without a vote as can merge if they are reinstated.
func (s *shard) listReturnedVoters(probe *round) []peer {
	returned := probe.listTargets(func(answer *wire.ShardAnswer) bool { return isOpen(answer) && storesStatements(answer) })
	returned = slices.DeleteFunc(returned, func(p peer) bool { return s.list.hasSeat(p.Key, seat.isVoting) })
	limit := s.quorumSize - 1
	if !probe.intersectsWrites() {
		limit = min(limit, probe.getMajorityMargin())
	}
	return returned[:min(len(returned), limit)]
}

// retire ends the retiring seats' part in majorities, once a majority knows of them and has all that they had.
func (s *shard) retire(t *task) {
	retiring := s.list
	pull := &round{request: wire.ShardRequest{IsDurable: true}, transfer: transferPull, hasQuorum: (*round).hasRetirementQuorum}
	if s.runRound(t, pull) && s.write(t, &round{transfer: transferBoth, hasQuorum: (*round).hasRetirementQuorum}) {
		s.commitList(t, retiring.updateSeats(seat.isRetiring, func(other *seat) { other.advanceStanding(standingRetired) }))
	}
}
