package voter

import (
	"bytes"
	"context"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// A placeholder is a statement of KindEdition without a signer, which a rebuild stores for an entry that no node
// delivered. Every voter retries those in its log, so the retries depend on no process and no list. A voter appends a
// retraction after the recovered entry. Logs are copied in order, so each one with the retraction has the entry.

const (
	retractionMagic = "lumen-retraction/1\n"
	// The mean delay between the attempts of one voter doubles from minRecoveryDelay to maxRecoveryDelay.
	minRecoveryDelay, maxRecoveryDelay = probeInterval, time.Hour
)

// RecoveryRequest holds the parameters of StatementRules.Recover.
type RecoveryRequest struct {
	Shard uint8
	// Placeholders has those that are not retracted.
	Placeholders [][]byte
	// Stored and Add are as in RebuildRequest. Add keeps the order of its statements.
	Stored iter.Seq2[[]byte, error]
	Add    func(statements [][]byte) error
}

// EncodeRetraction returns the statement that removes a placeholder from listings and from Name.Entry. Its edition
// still counts in Name.LastEdition.
func EncodeRetraction(shardIndex uint8, placeholder []byte) []byte {
	id := hashStatement(placeholder)
	return slices.Concat([]byte(retractionMagic), []byte{shardIndex}, id[:])
}

// decodeRetraction puts the placeholder's ID into the subject, after the shard.
func decodeRetraction(data []byte) (info wire.StatementInfo, isRetraction bool) {
	rest, hasMagic := bytes.CutPrefix(data, []byte(retractionMagic))
	if !hasMagic || len(rest) != 1+len(wire.StatementID{}) {
		return info, false
	}
	info = wire.StatementInfo{Kind: wire.KindRetraction, NeedsTrust: true}
	copy(info.Subject[:], rest)
	info.Subject[0] <<= 4
	return info, true
}

// placeholderIndex tracks the placeholders of a log. Its zero value is empty.
type placeholderIndex struct {
	// pending and retracted map the ID of a placeholder to the index of its record, and to that of its retraction.
	pending, retracted map[wire.StatementID]uint32
}

// add ignores the retraction of anything but an earlier placeholder, so none can hide a signed statement.
func (p *placeholderIndex) add(s *wire.Statement, index uint32) {
	if s.Kind == wire.KindEdition && s.Signer == (identity.PublicKey{}) {
		if p.pending == nil {
			p.pending, p.retracted = make(map[wire.StatementID]uint32), make(map[wire.StatementID]uint32)
		}
		p.pending[s.ID] = index
	}
	if s.Kind != wire.KindRetraction {
		return
	}
	id := wire.StatementID(s.Subject[1:])
	if _, isPending := p.pending[id]; isPending {
		delete(p.pending, id)
		p.retracted[id] = index
	}
}

func (p *placeholderIndex) isRetractedBefore(id wire.StatementID, endIndex uint32) bool {
	index, isRetracted := p.retracted[id]
	return isRetracted && index < endIndex
}

func (p *placeholderIndex) isRetracted(id wire.StatementID) bool {
	return p.isRetractedBefore(id, math.MaxUint32)
}

// entryRecoveryState schedules a voter's retries of placeholders.
type entryRecoveryState struct {
	task *task
	// delay is 0 until the log has a placeholder.
	delay, nextTime time.Duration
}

func (s *shard) considerEntryRecovery() {
	state := &s.entryRecovery
	switch {
	case state.task.isRunning():
	case len(s.log.placeholders.pending) == 0 || !s.isVoter() || !s.isDerivedMerged || !s.hasCompleteStatements():
		state.delay = 0
	case state.delay == 0:
		s.scheduleEntryRecovery()
	case s.now >= state.nextTime:
		state.task = s.startTask(s.runEntryRecovery)
	}
}

// scheduleEntryRecovery draws the time at random, which spreads the attempts of the voters.
func (s *shard) scheduleEntryRecovery() {
	state := &s.entryRecovery
	state.delay = min(max(2*state.delay, minRecoveryDelay), maxRecoveryDelay)
	state.nextTime = s.now + time.Duration(s.random.Int64N(int64(2*state.delay)))
}

func (s *shard) runEntryRecovery(t *task) {
	log, isDone := s.log, false
	var placeholders []wire.Statement
	for _, index := range slices.Sorted(maps.Values(log.placeholders.pending)) { // loadStatements needs the order of the file.
		placeholders = append(placeholders, log.getStatement(index))
	}
	retractedCount := len(log.placeholders.retracted)
	s.startEntryRecovery(&rebuildSession{shard: s, log: log, epoch: s.list.Epoch}, placeholders, func() { isDone = true })
	if !t.waitUntil(noDeadline, func() bool { return isDone }) {
		return
	}
	s.scheduleEntryRecovery()
	if len(log.placeholders.retracted) > retractedCount {
		s.spreadStatements()
	}
}

func (s *Service) startEntryRecovery(session *rebuildSession, placeholders []wire.Statement, onDone func()) {
	s.startedWork = append(s.startedWork, func(ctx context.Context) {
		request := RecoveryRequest{
			Shard: session.shard.index, Stored: s.listStored(ctx, session),
			Add: func(statements [][]byte) error { return s.addRebuilt(ctx, session, statements) },
		}
		err := s.loadStatements(request.Shard, session.log, placeholders)
		if recoverEntries := s.config.Statements.Recover; err == nil && recoverEntries != nil {
			for _, placeholder := range placeholders {
				request.Placeholders = append(request.Placeholders, placeholder.Data)
			}
			err = recoverEntries(ctx, request)
		}
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Debug("cannot recover the unavailable catalog entries of a shard", "shard", request.Shard, "error", err)
		}
		s.postEvent(onDone)
	})
}
