package voter

import (
	"bytes"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

// In a short list, the voters that remain after quorumSize - 1 failures are a read quorum but no write quorum.
// They cannot write an entry back, so each completed write leaves a commit: a statement that spares readers that.

const commitMagic = "lumen-commit/1\n"

func (r *replica) hasShortList() bool { return len(r.list.listVoters()) < 2*r.quorumSize-1 }

func createCommit(subject chunk.Key, entry wire.StatementID) wire.Statement {
	data := slices.Concat([]byte(commitMagic), subject[:], entry[:])
	return wire.Statement{Data: data, ID: hashStatement(data), StatementInfo: wire.StatementInfo{Subject: subject, Kind: wire.KindCommit}}
}

func decodeCommit(data []byte) (info wire.StatementInfo, isCommit bool) {
	rest, hasMagic := bytes.CutPrefix(data, []byte(commitMagic))
	if !hasMagic || len(rest) != len(chunk.Key{})+len(wire.StatementID{}) {
		return info, false
	}
	return wire.StatementInfo{Subject: chunk.Key(rest), Kind: wire.KindCommit}, true
}

// decodeBuiltIn returns false for a statement of the catalog.
func decodeBuiltIn(data []byte) (info wire.StatementInfo, isBuiltIn bool) {
	if info, isCommit := decodeCommit(data); isCommit {
		return info, true
	}
	if info, isRetraction := decodeRetraction(data); isRetraction {
		return info, true
	}
	return decodeCompletion(data)
}

// listCommits returns those that the replica's list needs for written.
func (r *replica) listCommits(written []wire.Statement) (commits []wire.Statement) {
	if !r.hasShortList() {
		return nil
	}
	for _, statement := range written {
		if statement.Kind == wire.KindEdition {
			commits = append(commits, createCommit(statement.Subject, statement.ID))
		}
	}
	return commits
}

// isCommitOfLastEntry bounds the commits, which have no signature, to one for each entry.
func (l *statementLog) isCommitOfLastEntry(commit *wire.Statement) bool {
	index, isFound := l.findEntry(commit.Subject, nil)
	return isFound && createCommit(commit.Subject, l.records[index].id).ID == commit.ID
}

// writeCommits follows a completed write. Its failure costs only availability.
func (c *clientShard) writeCommits(t *task, written []wire.Statement) {
	if commits := c.listCommits(written); len(commits) > 0 {
		c.runRound(t, &round{request: wire.ShardRequest{Statements: commits, IsDurable: true}, hasQuorum: (*round).hasStatementWriteQuorum})
	}
}
