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

const (
	// rebuildWaitTimeout is how long a client waits for the rebuild of a shard, which is short in a small network.
	rebuildWaitTimeout = 5 * time.Second
	// upgradeWaitTimeout is how long it looks for a newer list when voters of an earlier release prevent a quorum.
	upgradeWaitTimeout = time.Second
	// maxCutoffCount bounds the keys that have void editions of one name.
	maxCutoffCount = 128
)

// ErrEntriesIncomplete means that the voters of a shard have not imported or rebuilt its entries yet.
var ErrEntriesIncomplete = errors.New("the catalog is unavailable until its voters have rebuilt it after an upgrade or a loss of voters; `lumen status` on a voter shows the progress")

var refusalErrors = map[wire.StatementRefusal]error{
	wire.RefusalRevoked:     identity.ErrRevoked,
	wire.RefusalUntrusted:   fmt.Errorf("%w: only a rebuild may add the statement", identity.ErrUnauthorized),
	wire.RefusalEditionJump: fmt.Errorf("the edition exceeds the name's last one by more than %d", maxEditionJump),
	wire.RefusalSignerLimit: fmt.Errorf("the publisher key has reached its limit of %d statements or %d bytes in one shard; use another key", maxSignerCost/minStatementCost, maxSignerCost),
	wire.RefusalShardLimit:  fmt.Errorf("the shard has reached its limit of %d statements or %d bytes", maxShardCost/minStatementCost, int64(maxShardCost)),
}

// storesStatements is false for a voter of an earlier release, which counts as unresponsive in their quorums.
func storesStatements(answer *wire.ShardAnswer) bool { return answer != nil && answer.Log != nil }

func hasCompleteLog(answer *wire.ShardAnswer) bool {
	return storesStatements(answer) && answer.Log.IsComplete
}

// selectAnswers returns the round as if only the accepted answers had arrived.
func (r *round) selectAnswers(accept func(*wire.ShardAnswer) bool) *round {
	part := *r
	part.answers = maps.Clone(r.answers)
	maps.DeleteFunc(part.answers, func(_ identity.PublicKey, answer *wire.ShardAnswer) bool { return !accept(answer) })
	return &part
}

func (r *round) hasStatementWriteQuorum() bool {
	return r.selectAnswers(func(answer *wire.ShardAnswer) bool {
		return storesStatements(answer) && answer.Log.Refusal == wire.RefusalNone
	}).hasDerivedWriteQuorum()
}

// hasStatementReadQuorum counts only complete logs, each of which has all that the rebuild found.
func (r *round) hasStatementReadQuorum() bool {
	complete := r.selectAnswers(hasCompleteLog)
	voterCount, quorumSize := len(r.list.listVoters()), r.replica.quorumSize
	// Every write has quorumSize voters, which in a short list are more than a majority.
	return complete.hasMajority() || voterCount >= quorumSize && complete.countAnswers(isDerivedMerged) > voterCount-quorumSize
}

// finalError ends clientShard.retry.
type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

// createStatementError explains a round of an operation that began at startTime.
func (r *round) createStatementError(startTime time.Duration) error {
	isIncomplete := func(answer *wire.ShardAnswer) bool { return !hasCompleteLog(answer) }
	err, waitTimeout := r.createStatementQuorumError(), noDeadline
	switch {
	case r.isObsolete() || r.hasStatementReadQuorum():
	case r.isBlockedByEarlierRelease():
		waitTimeout = upgradeWaitTimeout
	case r.hasMajority() && r.countAnswers(isIncomplete) > 0:
		err, waitTimeout = fmt.Errorf("shard %d: %w", r.replica.index, ErrEntriesIncomplete), rebuildWaitTimeout
	}
	if r.replica.now-startTime >= waitTimeout {
		return finalError{err}
	}
	return err
}

// isBlockedByEarlierRelease reports whether a majority has answered, but its voters without statements prevent the
// import or are missing from the quorum. A repair would find such a shard healthy.
func (r *round) isBlockedByEarlierRelease() bool {
	earlierCount := len(r.answers) - r.countAnswers(storesStatements)
	preventsImport := earlierCount >= r.replica.quorumSize && 2*len(r.answers) > len(r.targets)
	return preventsImport || earlierCount > 0 && 2*(earlierCount+r.countAnswers(hasCompleteLog)) > len(r.targets)
}

func (r *round) createStatementQuorumError() error {
	if r.isBlockedByEarlierRelease() {
		return fmt.Errorf("%d of the %d voters of shard %d run an earlier release, which cannot store the catalog: finish upgrading "+
			"the nodes; `lumen status` on an upgraded voter shows the progress of the import",
			len(r.answers)-r.countAnswers(storesStatements), len(r.targets), r.replica.index)
	}
	return fmt.Errorf("no quorum: %d of the %d voters of shard %d answered for the catalog and have caught up; if the others are permanently gone, %s",
		r.selectAnswers(storesStatements).countAnswers(isOpenAndDerivedMerged), len(r.targets), r.replica.index, repairAdvice)
}

// findRefusal returns the reason of the voters that refused the round's statements, if the others are no write quorum.
func (r *round) findRefusal() error {
	var refusal wire.StatementRefusal
	possible := *r
	possible.answers = make(map[identity.PublicKey]*wire.ShardAnswer)
	for _, target := range r.targets {
		if answer := r.answers[target.Key]; storesStatements(answer) && answer.Log.Refusal != wire.RefusalNone {
			refusal = answer.Log.Refusal
		} else {
			possible.answers[target.Key] = &wire.ShardAnswer{IsOpen: true, IsMerged: true}
		}
	}
	if refusalErrors[refusal] == nil || possible.hasDerivedWriteQuorum() {
		return nil
	}
	return finalError{fmt.Errorf("the voters of shard %d refused: %w", r.replica.index, refusalErrors[refusal])}
}

func newStatementWrite(statements ...wire.Statement) *round {
	return &round{
		request: wire.ShardRequest{Statements: statements}, hasQuorum: (*round).hasStatementWriteQuorum,
		isRefused: func(r *round) bool { return r.findRefusal() != nil },
	}
}

// writeBack makes a write quorum store entry, which some voter has.
func (c *clientShard) writeBack(t *task, entry wire.Statement) error {
	write := newStatementWrite(entry)
	// Only the voters that have such an entry can pass it on, which this request makes them do.
	write.isRefused = func(r *round) bool {
		return r.countAnswers(func(answer *wire.ShardAnswer) bool {
			return storesStatements(answer) && (answer.Log.Refusal == wire.RefusalRevoked || answer.Log.Refusal == wire.RefusalUntrusted)
		}) > 0
	}
	if !c.write(t, write) {
		return write.createStatementQuorumError()
	}
	c.writeCommits(t, []wire.Statement{entry})
	return nil
}

func (c *clientShard) writeStatements(t *task, statements []wire.Statement) error {
	return c.retry(t, func() error {
		write := newStatementWrite(statements...)
		if !c.write(t, write) {
			return cmp.Or(write.findRefusal(), write.createStatementQuorumError())
		}
		c.writeCommits(t, statements)
		return nil
	})
}

// Name is the state of a name.
type Name struct {
	// Entry is the highest statement of KindEdition, or nil.
	Entry []byte
	// LastEdition is the highest among the statements of all kinds.
	LastEdition uint64
}

// CutoffFunc returns the last edition of the name that is valid if signer has signed it. It must not block.
type CutoffFunc func(signer identity.PublicKey) (lastEdition uint64, hasCutoff bool)

// nameRead evaluates the answers to one NameQuery.
type nameRead struct {
	query     wire.NameQuery
	startTime time.Duration
	// answerDelays has the time from startTime to the arrival of each answer.
	answerDelays map[*wire.ShardAnswer]time.Duration
}

// isValid rejects an entry that the query has not asked for.
func (n *nameRead) isValid(answer *wire.ShardAnswer) bool {
	if answer.Name == nil || answer.Name.Entry == nil {
		return answer.Name != nil
	}
	entry := answer.Name.Entry
	isVoid := func(cutoff wire.Cutoff) bool {
		return cutoff.Signer == entry.Signer && entry.Edition > cutoff.LastEdition
	}
	return entry.Subject == n.query.Subject && entry.Kind == wire.KindEdition && !slices.ContainsFunc(n.query.Cutoffs, isVoid)
}

func getEditionOrder(s *wire.Statement) *logRecord {
	return &logRecord{edition: s.Edition, priority: s.Priority, id: s.ID}
}

// findHighest takes a round of valid answers.
func findHighest(r *round) (entry *wire.Statement, lastEdition uint64) {
	for _, answer := range r.answers {
		lastEdition = max(lastEdition, answer.Name.LastEdition)
		if other := answer.Name.Entry; other != nil && (entry == nil || compareEditions(getEditionOrder(other), getEditionOrder(entry)) > 0) {
			entry = other
		}
	}
	return entry, lastEdition
}

// isWritten reports whether a write quorum has had entry on disk since the start of r. As after the second
// round of a write, there was then an instant at which all of them had it.
func (n *nameRead) isWritten(r *round, entry *wire.Statement) bool {
	return r.selectAnswers(func(answer *wire.ShardAnswer) bool {
		hasEntry := answer.Name.Entry != nil && answer.Name.Entry.ID == entry.ID
		return hasEntry && time.Duration(answer.Name.StoredMs)*time.Millisecond > n.answerDelays[answer]
	}).hasStatementWriteQuorum()
}

// needsNoWriteBack reports whether r shows that its highest entry, if any, is written.
func (n *nameRead) needsNoWriteBack(r *round) bool {
	valid := r.selectAnswers(n.isValid)
	entry, _ := findHighest(valid)
	return entry == nil || isCommitted(valid, entry) || n.isWritten(valid, entry)
}

// hasQuorum waits for a write quorum if there is an entry without a commit, since no smaller one can show that it is written.
// It is called at the arrival of each answer.
func (n *nameRead) hasQuorum(r *round) bool {
	for _, answer := range r.answers {
		if _, isKnown := n.answerDelays[answer]; !isKnown {
			n.answerDelays[answer] = r.replica.now - n.startTime
		}
	}
	valid := r.selectAnswers(n.isValid)
	entry, _ := findHighest(valid)
	return valid.hasStatementReadQuorum() && (entry == nil || isCommitted(valid, entry) || valid.hasStatementWriteQuorum())
}

func isCommitted(r *round, entry *wire.Statement) bool {
	return r.countAnswers(func(answer *wire.ShardAnswer) bool {
		return answer.Name.IsCommitted && answer.Name.Entry != nil && answer.Name.Entry.ID == entry.ID
	}) > 0
}

// readName returns an entry only once a write quorum has it, so no later read returns an earlier one.
func (c *clientShard) readName(t *task, subject chunk.Key, getCutoff CutoffFunc) (name Name, err error) {
	read, startTime := &nameRead{query: wire.NameQuery{Subject: subject}}, c.now
	err = c.retry(t, func() error {
		for len(read.query.Cutoffs) <= maxCutoffCount {
			read.startTime, read.answerDelays = c.now, make(map[*wire.ShardAnswer]time.Duration)
			// Just after a write, the first quorum often has a voter that got the entry late. A write-back takes two rounds.
			r := &round{request: wire.ShardRequest{Name: new(read.query)}, hasQuorum: read.hasQuorum, isOptimal: read.needsNoWriteBack}
			if !c.runRound(t, r) {
				return r.createStatementError(startTime)
			}
			r = r.selectAnswers(read.isValid)
			entry, lastEdition := findHighest(r)
			name = Name{LastEdition: lastEdition}
			if entry == nil {
				return nil
			}
			if lastValid, hasCutoff := getCutoff(entry.Signer); hasCutoff && entry.Edition > lastValid {
				read.query.Cutoffs = append(read.query.Cutoffs, wire.Cutoff{Signer: entry.Signer, LastEdition: lastValid})
				continue
			}
			name.Entry = entry.Data
			if read.needsNoWriteBack(r) {
				return nil
			}
			return c.writeBack(t, *entry)
		}
		return finalError{fmt.Errorf("more than %d keys have void editions of the name", maxCutoffCount)}
	})
	if err != nil {
		return Name{}, err
	}
	return name, nil
}

type claimOutcome struct {
	isGranted   bool
	lastEdition uint64
}

// claimEdition writes a reservation or an entry, and in the write's second round reads whether another statement has its
// edition or a higher one. Of two publishers that do so, the later reader finds the other's statement.
func (c *clientShard) claimEdition(t *task, claim wire.Statement) (outcome claimOutcome, err error) {
	query := &wire.NameQuery{Subject: claim.Subject, Claim: &wire.EditionClaim{Edition: claim.Edition, ID: claim.ID}}
	hasName := func(answer *wire.ShardAnswer) bool { return answer.Name != nil }
	startTime := c.now
	err = c.retry(t, func() error {
		read := &round{request: wire.ShardRequest{Name: query}, hasQuorum: func(r *round) bool { return r.selectAnswers(hasName).hasStatementReadQuorum() }}
		write := newStatementWrite(claim)
		// The read asks only the voters that have answered the write.
		write.hasQuorum = func(r *round) bool { return r.hasStatementWriteQuorum() && r.hasStatementReadQuorum() }
		if !c.writeAndRead(t, write, read) {
			return cmp.Or(write.findRefusal(), write.createStatementError(startTime))
		}
		read = read.selectAnswers(hasName)
		_, lastEdition := findHighest(read)
		hasConflict := read.countAnswers(func(answer *wire.ShardAnswer) bool { return answer.Name.HasConflict }) > 0
		outcome = claimOutcome{isGranted: !hasConflict && lastEdition <= claim.Edition, lastEdition: max(lastEdition, claim.Edition)}
		c.writeCommits(t, []wire.Statement{claim})
		return nil
	})
	return outcome, err
}
