package voter

import (
	"encoding/binary"
	"slices"

	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxEditionJump keeps a stolen key from using up a name's numbers: within maxSignerCost, it reaches 2^40.
	maxEditionJump = 1 << 20
	// maxSignerCost and maxShardCost bound what clients add to a shard, in the units of getStatementCost.
	// Full voters can have different statements, so copies have a higher bound.
	maxSignerCost = 1 << 30
	maxShardCost  = 4 * maxSignerCost
	maxCopiedCost = 2 * maxShardCost
)

// statementState is the part of a shard that stores statements.
type statementState struct {
	log *statementLog
	// lostStatements is a prefix that the log once had and lacks since a gap, or zero.
	lostStatements wire.LogPrefix
	// journaledStatements is the prefix that the journal required at the start.
	journaledStatements wire.LogPrefix
	// isProbeRequested means that a client waits for a rebuild, which a probe starts.
	isProbeRequested   bool
	syncing, spreading *task
	lastSyncTurn       int
	transferQueue      transferQueue
	rebuild            rebuildState
	entryRecovery      entryRecoveryState
}

func (s *shard) hasCompleteStatements() bool {
	return s.list.hasInherited(inheritsStatements) || slices.Contains(s.log.completedEpochs, s.list.Epoch)
}

func (s *shard) getLogState() *wire.LogState {
	return &wire.LogState{IsComplete: s.hasCompleteStatements(), IsRebuilding: s.rebuild.task.isRunning()}
}

// handleStatements does the part of request that concerns statements, which have been verified.
// It returns false if the request has to fail.
func (s *shard) handleStatements(from caller, request wire.ShardRequest, answer *wire.ShardAnswer) bool {
	if request.NeedsHead || request.Log != nil {
		answer.Log.Head = s.log.getHead()
	}
	isQuery := request.Name != nil || request.Log != nil
	if !isQuery && len(request.Statements)+len(request.CopiedStatements) == 0 {
		return true
	}
	isCopy := len(request.CopiedStatements) > 0 || request.Log != nil && request.Log.IsCopy
	if !s.isVoter() || s.isSuspended() || isCopy && !s.list.hasSeat(from.key, seat.isListed) || !s.copyStatements(request.CopiedStatements) {
		return false
	}
	for index := range request.Statements {
		statement := &request.Statements[index]
		if s.log.contains(statement) {
			if statement.IsRevoked || statement.NeedsTrust {
				s.spreadStatements() // This is a reader's write-back, which the voters that lack the statement refuse.
			}
		} else if statement.Kind == wire.KindCommit && !s.log.isCommitOfLastEntry(statement) {
			continue
		} else if refusal := s.checkAdmission(statement); refusal != wire.RefusalNone {
			answer.Log.Refusal = refusal
		} else if !s.storeStatement(statement) {
			return false
		}
	}
	if request.Name != nil {
		answer.Name = s.answerNameQuery(request.Name)
	}
	if request.Log != nil {
		answer.Page = s.log.createPage(request.Log)
	}
	s.isProbeRequested = s.isProbeRequested || isQuery && !isCopy && !answer.Log.IsComplete
	return true
}

// checkAdmission applies to the statements of clients. One that a voter has admitted is copied whatever
// happens later, so the statements of a revoked key are those from before its revocation.
func (s *shard) checkAdmission(statement *wire.Statement) wire.StatementRefusal {
	cost := getStatementCost(statement)
	switch {
	case statement.IsRevoked:
		return wire.RefusalRevoked
	case statement.NeedsTrust:
		return wire.RefusalUntrusted
	case statement.Edition > s.log.getLastEdition(statement.Subject)+maxEditionJump:
		return wire.RefusalEditionJump
	case s.log.getSignerCost(statement.Signer)+cost > maxSignerCost:
		return wire.RefusalSignerLimit
	case s.log.totalCost+cost > maxShardCost:
		return wire.RefusalShardLimit
	}
	return wire.RefusalNone
}

// copyStatements stops at the first that it cannot store, so a log that has a completion has all that preceded it.
func (s *shard) copyStatements(statements []wire.Statement) bool {
	for index := range statements {
		if statement := &statements[index]; !s.log.contains(statement) && !s.storeStatement(statement) {
			return false
		}
	}
	return true
}

func (s *shard) storeStatement(statement *wire.Statement) bool {
	if len(s.log.file.pending) >= maxPendingStatementSize || s.log.totalCost >= maxCopiedCost {
		return false
	}
	s.log.add(statement)
	s.member.journal.hasStatements = true
	s.recovery = gapRecovery{} // It restores only marks.
	s.closeFilledGap()
	return true
}

func (s *shard) answerNameQuery(query *wire.NameQuery) *wire.NameAnswer {
	answer := &wire.NameAnswer{LastEdition: s.log.getLastEdition(query.Subject)}
	if query.Claim != nil {
		answer.HasConflict = s.log.hasConflict(query.Subject, *query.Claim)
	} else if index, isFound := s.log.findEntry(query.Subject, query.Cutoffs); isFound {
		answer.Entry = new(s.log.getStatement(index))
		answer.StoredMs = uint32(s.log.file.getStoredDuration(index, s.now).Milliseconds())
		answer.IsCommitted = s.log.contains(new(createCommit(query.Subject, answer.Entry.ID)))
	}
	return answer
}

// discardStatements begins an empty log.
func (s *shard) discardStatements() {
	if s.log.getCount() > 0 {
		s.log = newStatementLog()
		s.log.file.replacesFile = true
		s.member.journal.hasStatements = true
	}
}

// discardDamagedLog makes the node act as after a start with an old disk.
func (s *shard) discardDamagedLog() {
	head := s.log.getHead()
	s.discardStatements()
	s.requireStatements(head)
	s.member.bootID = s.random.Uint32()
	s.member.changeTime = s.now
	s.member.journal.addRecord(s.getListRecord())
}

// requireStatements opens a gap unless the log has expected, which it is known to have had.
func (s *shard) requireStatements(expected wire.LogPrefix) {
	if !s.isVoter() || s.log.hasPrefix(expected) {
		return
	}
	switch {
	case s.gap == wire.MarkGapNone:
		s.lostDigest = s.marks.digest
	case s.lostStatements.Count > 0 && s.lostStatements != expected:
		s.lostDigest = 0 // One prefix cannot describe both losses, so only a merge ends the gap.
	}
	s.gap, s.lostStatements = wire.MarkGapLoss, expected
	s.isMerged, s.isDerivedMerged, s.wasDerivedMerged, s.isIntact = false, false, false, false
}

// getRequiredStatements returns what the next start has to find in the log.
func (s *shard) getRequiredStatements() *wire.LogPrefix {
	if !s.log.hasPrefix(s.lostStatements) {
		return new(s.lostStatements)
	}
	return new(s.log.getHead())
}

// listLogWrites returns the writes that accompany the next one of the journal.
func (m *member) listLogWrites() (writes []logWrite) {
	for _, s := range m.shards {
		if s.log.file.isDirty() {
			writes = append(writes, s.log.createWrite(s.index))
		}
	}
	return writes
}

const completionMagic = "lumen-completion/1\n"

func encodeCompletion(shardIndex uint8, epoch uint64) []byte {
	return binary.BigEndian.AppendUint64(append([]byte(completionMagic), shardIndex), epoch)
}

func decodeCompletion(data []byte) (info wire.StatementInfo, isCompletion bool) {
	if len(data) != len(completionMagic)+9 || string(data[:len(completionMagic)]) != completionMagic {
		return info, false
	}
	info = wire.StatementInfo{Edition: binary.BigEndian.Uint64(data[len(completionMagic)+1:]), Kind: wire.KindCompletion, NeedsTrust: true}
	info.Subject[0] = data[len(completionMagic)] << 4
	return info, true
}
