package voter

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

// rebuildStagger separates the times at which voters begin a rebuild, so that usually only one does.
const rebuildStagger = 10 * time.Second

var errRebuildObsolete = errors.New("the shard's epoch or this node's seat has changed during the rebuild")

// rebuildState is a voter's part in restoring the statements of an epoch that has not inherited them.
// Any number of voters may rebuild at once: choosing one only avoids repeated work.
type rebuildState struct {
	task *task
	// readyTime is when probes began to show that the shard waits for a rebuild, or 0.
	readyTime time.Duration
	// retryTime follows a failure with err.
	retryTime time.Duration
	err       error
}

// rebuildSession is one attempt.
type rebuildSession struct {
	shard             *shard
	log               *statementLog
	epoch             uint64
	hasLostStatements bool
}

func needsRebuild(answer *wire.ShardAnswer) bool {
	return !storesStatements(answer) || !answer.Log.IsComplete && !answer.Log.IsRebuilding
}

// canRebuild requires, for an import, that the voters which may still accept the mark of an earlier release's
// entry are no write quorum. That entry would be acknowledged after the rebuild had missed it.
func (r *round) canRebuild() bool {
	upgraded := r.selectAnswers(storesStatements)
	isSealed := r.list.hasInherited(lacksStatements) || upgraded.countUnresponsive(seatExpired) < r.replica.quorumSize
	return isSealed && r.hasStatementWriteQuorum() && r.countAnswers(needsRebuild) == len(r.answers)
}

func (s *shard) considerRebuild(probe *round) {
	state := &s.rebuild
	if s.hasCompleteStatements() || state.task.isRunning() || !s.isDerivedMerged || !probe.canRebuild() || len(s.listUnupgradedVoters(probe)) > 0 {
		state.readyTime = 0
		return
	}
	if state.readyTime == 0 {
		state.readyTime = s.now
	}
	// Each shard begins at another voter, which spreads the work in a small network.
	candidates := probe.listTargets(func(answer *wire.ShardAnswer) bool { return storesStatements(answer) && isDerivedMerged(answer) })
	index := slices.IndexFunc(candidates, func(p peer) bool { return p.Key == s.key })
	if index < 0 || s.now < max(state.retryTime, state.readyTime+time.Duration((index+int(s.index))%len(candidates))*rebuildStagger) {
		return
	}
	state.task = s.startTask(s.runRebuild)
}

func (s *shard) runRebuild(t *task) {
	session := &rebuildSession{shard: s, log: s.log, epoch: s.list.Epoch, hasLostStatements: s.list.hasInherited(lacksStatements)}
	startTime := s.now
	var outcome *error
	s.startRebuild(session, func(err error) { outcome = &err })
	if !t.waitUntil(noDeadline, func() bool { return outcome != nil }) {
		return
	}
	if s.rebuild.err = *outcome; s.rebuild.err == nil {
		completion := wire.Statement{Data: encodeCompletion(s.index, session.epoch)}
		completion.ID = hashStatement(completion.Data)
		completion.StatementInfo, _ = decodeCompletion(completion.Data)
		s.rebuild.err = session.addStatements(t, []wire.Statement{completion})
	}
	if s.rebuild.err != nil {
		s.rebuild.retryTime = s.now + max(maxBackoff, s.now-startTime)
		return
	}
	s.runRound(t, &round{transfer: transferStatements})
}

// addStatements returns once they are on disk.
func (r *rebuildSession) addStatements(t *task, statements []wire.Statement) error {
	s := r.shard
	if s.log != r.log || s.list.Epoch != r.epoch || !s.isVoter() {
		return errRebuildObsolete
	}
	var isSynced *bool
	// Every log that counts in a read will have the completion, and so these statements.
	if s.copyStatements(slices.Concat(statements, s.listCommits(statements))) {
		s.member.journal.notifyWhenSynced(func(outcome bool) { isSynced = &outcome })
		t.waitUntil(s.now+commitTimeout, func() bool { return isSynced != nil })
	}
	if isSynced == nil || !*isSynced {
		return errors.New("the node cannot store the shard's statements: its disk is full or stalled, or the shard is at its limit")
	}
	return nil
}

// waitForRebuild lets names work when a repair returns, unless their rebuild is long. Voters need no repair for it.
func (r *shardRepair) waitForRebuild(t *task) error {
	for startTime := r.now; r.now < startTime+clientTimeout; {
		// The query makes the voters probe each other.
		query := &round{request: wire.ShardRequest{Log: new(wire.LogQuery)}, hasQuorum: (*round).hasStatementReadQuorum}
		if r.runRound(t, query) || !query.hasStatementWriteQuorum() || !t.backOff(startTime) {
			break
		}
	}
	return nil
}

// listRebuildProblems reports the shards in which this node is a voter that waits for a rebuild.
func (m *member) listRebuildProblems() []Problem {
	count := 0
	progress := fmt.Sprintf("that begins once all but %d of a shard's voters are upgraded and answer", m.quorumSize-1)
	for _, s := range m.shards {
		if !s.isActive() || !s.isDerivedMerged || s.hasCompleteStatements() {
			continue
		}
		count++
		if s.rebuild.err != nil {
			progress = "the last attempt of this node failed: " + s.rebuild.err.Error()
		} else if s.rebuild.task.isRunning() {
			progress = "this node is collecting them"
		}
	}
	if count == 0 {
		return nil
	}
	message := fmt.Sprintf("names and listings are unavailable in %d of %d shards until the voters have collected their entries; %s", count, ShardCount, progress)
	return []Problem{{ConditionEntriesIncomplete, message}}
}

// getStatementInheritance returns the bit of a list that follows the probed one, and has the other bits of inherited.
func (r *round) getStatementInheritance(inherited inheritance) inheritance {
	voters := r.selectVoters(seatLeft)
	complete := voters.selectAnswers(hasCompleteLog)
	// The repair does not copy statements, so only the voters that keep a seat pass them on.
	keepers := r.selectVoters(seatExpired).selectAnswers(hasCompleteLog)
	hasAll := voters.selectAnswers(storesStatements).hasRecoveryQuorum() || complete.hasDerivedMergeQuorum()
	wasImported := len(complete.answers) > 0 || r.list.hasInherited(inheritsStatements|lacksStatements)
	switch {
	case hasAll && keepers.countAnswers(isDerivedMerged) > 0:
		return inheritsStatements
	case wasImported || inherited&inheritsDerivedMarks == 0:
		return lacksStatements
	}
	return 0
}
