package voter

import "github.com/lumen-archive/lumen/internal/wire"

// maxBootstrapCount is how many of the network file's peers take part in founding.
const maxBootstrapCount = 5

func hasAnswered(answer *wire.ShardAnswer) bool { return answer != nil && answer != outdatedAnswer }

func isMissing(answer *wire.ShardAnswer) bool { return answer == nil }

func isOpen(answer *wire.ShardAnswer) bool { return answer != nil && answer.IsOpen }

func isMerged(answer *wire.ShardAnswer) bool { return answer != nil && answer.IsMerged }

func isEligible(answer *wire.ShardAnswer) bool { return answer != nil && answer.IsEligible }

func hasMark(answer *wire.ShardAnswer) bool { return answer != nil && answer.HasMark }

func hasGap(answer *wire.ShardAnswer) bool { return answer.Gap != wire.MarkGapNone }

func hasLostMarks(answer *wire.ShardAnswer) bool { return answer.Gap >= wire.MarkGapLoss }

func (r *round) isUnanimous() bool { return len(r.answers) > 0 && len(r.answers) == len(r.targets) }

func (r *round) hasOpenQuorum() bool { return r.countAnswers(isOpen) >= r.replica.quorumSize }

// hasWriteQuorum accepts all voters in place of open ones, so that the first voters can open.
func (r *round) hasWriteQuorum() bool { return r.hasOpenQuorum() || r.isUnanimous() }

// intersectsWrites reports whether the merged voters that answered include one of every write quorum.
func (r *round) intersectsWrites() bool {
	return r.countAnswers(isMerged) > max(0, len(r.targets)-r.replica.quorumSize)
}

// hasReadQuorum needs at least quorumSize denials, so that no single voter of a short list decides.
func (r *round) hasReadQuorum() bool {
	return r.intersectsWrites() && r.countAnswers(isMerged) >= r.replica.quorumSize
}

func (r *round) canDeny() bool { return r.list.IsComplete && r.hasReadQuorum() }

// hasIntactQuorum is intersectsWrites with intact voters too. It waits for all that can answer, whose marks are then copied.
func (r *round) hasIntactQuorum() bool {
	isMergedOrIntact := func(answer *wire.ShardAnswer) bool { return answer.IsMerged || answer.IsIntact }
	return len(r.attempted) >= len(r.targets) && r.countAnswers(isMergedOrIntact) > max(0, len(r.targets)-r.replica.quorumSize)
}

// hasRecoveryQuorum reports whether the voters that answered have every mark that was written. It accepts
// all voters in place of merged ones, so that all can reboot at once, unless a write quorum has lost marks.
func (r *round) hasRecoveryQuorum() bool {
	return r.intersectsWrites() || r.hasIntactQuorum() || r.isUnanimous() && r.countAnswers(hasLostMarks) < r.replica.quorumSize
}

// hasMergeQuorum also rules out a write quorum that has acknowledged uploads without marks.
func (r *round) hasMergeQuorum() bool {
	return r.hasRecoveryQuorum() && r.countAnswers(hasGap) < r.replica.quorumSize
}

// hasHandoffQuorum reports whether quorumSize open voters other than the caller have answered.
func (r *round) hasHandoffQuorum() bool {
	openCount := r.countAnswers(isOpen)
	if isOpen(r.answers[r.replica.key]) {
		openCount--
	}
	return openCount >= r.replica.quorumSize && r.hasStatementHolders(true)
}

// countUnresponsive counts the nodes without an answer that have a seat in at most maxState.
func (r *round) countUnresponsive(maxState seatState) int {
	return len(r.list.listNodes(func(s seat) bool { return s.State <= maxState && r.answers[s.Key] == nil }))
}

// hasExpiryQuorum reports whether the voters that answered can write, and the others cannot.
func (r *round) hasExpiryQuorum() bool {
	return r.hasOpenQuorum() && r.countUnresponsive(seatExpired) < r.replica.quorumSize
}

// hasGapQuorum reports whether some voters have a gap, and are a write quorum with the unresponsive ones.
func (r *round) hasGapQuorum() bool {
	gapCount := r.countAnswers(hasGap)
	return gapCount > 0 && gapCount+r.countUnresponsive(seatExpired) >= r.replica.quorumSize
}

func (r *round) hasCompactionQuorum() bool {
	return r.hasExpiryQuorum() && r.countUnresponsive(seatActive) == 0 && !r.hasGapQuorum() && r.hasStatementHolders(false)
}

func (r *round) hasBootstrapMajority() bool {
	peers := r.replica.listFoundingBootstrapPeers()
	answerCount := 0
	for _, p := range peers {
		if hasAnswered(r.answers[p.Key]) {
			answerCount++
		}
	}
	return len(peers) == 0 || 2*answerCount > len(peers)
}

func (m *machine) listFoundingBootstrapPeers() []peer {
	peers := m.listBootstrapPeers()
	return peers[:min(len(peers), maxBootstrapCount)]
}
