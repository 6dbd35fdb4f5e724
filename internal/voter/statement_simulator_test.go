package voter

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// A test statement is a subject's index (4), a signer's index (1), a kind (1), an edition (8) and a nonce (8).
func createStatement(subjectIndex int, signerIndex uint8, kind wire.StatementKind, edition, nonce uint64) wire.Statement {
	data := append(binary.BigEndian.AppendUint32(nil, uint32(subjectIndex)), signerIndex, uint8(kind))
	return decodeTestStatement(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, edition), nonce))
}

func makeSubject(index int) (subject chunk.Key) {
	binary.BigEndian.PutUint32(subject[4:], uint32(index))
	return subject
}

func decodeTestStatement(data []byte) wire.Statement {
	info, isBuiltIn := decodeBuiltIn(data)
	if !isBuiltIn {
		info = wire.StatementInfo{
			Subject: makeSubject(int(binary.BigEndian.Uint32(data))), Signer: identity.PublicKey{data[4]},
			Kind: wire.StatementKind(data[5]), Edition: binary.BigEndian.Uint64(data[6:]),
		}
	}
	return wire.Statement{Data: data, ID: hashStatement(data), StatementInfo: info}
}

func (h *host) applyLogWrite(write logWrite) {
	h.logDisk = slices.Concat(h.logDisk[:write.offset], write.data)
}

// applyLogPrefix applies a random part of the writes that precede the journal's, and reports whether that was all.
func (h *host) applyLogPrefix(random *rand.Rand, writes []logWrite) (isWhole bool) {
	if len(writes) == 0 || writes[0].replacesFile || len(writes[0].data) == 0 {
		return true
	}
	write := writes[0]
	write.data = write.data[:chooseOne(random, len(write.data), random.IntN(len(write.data)))]
	h.applyLogWrite(write)
	return len(write.data) == len(writes[0].data)
}

// transmitStatements reads statements from the disk of sender, and verifies them. It returns false if the disk lacks one.
func (s *simulator) transmitStatements(sender *host, statements []wire.Statement) (received []wire.Statement, isRead bool) {
	received = slices.Clone(statements)
	if readStatements(bytes.NewReader(sender.logDisk), received) != nil {
		return nil, false
	}
	for index := range received {
		received[index] = decodeTestStatement(received[index].Data)
	}
	s.sentStatementCount += len(received)
	return received, true
}

func (s *simulator) recordMarkPage(page []wire.MarkBucket) {
	markCount := 0
	for _, marks := range page {
		markCount += len(marks.Suffixes)
	}
	s.maxPageMarkCount = max(s.maxPageMarkCount, markCount)
}

func (p *process) prepareRequest(request wire.ShardRequest) wire.ShardRequest {
	var isRead bool
	if request.CopiedStatements, isRead = p.simulator.transmitStatements(p.host, request.CopiedStatements); !isRead {
		panic("the voter's disk lacks a statement that its log has located")
	}
	p.simulator.recordMarkPage(request.Buckets)
	request.UsesStatements = p.member == nil || !p.host.ignoresStatements
	return request
}

func (s *simulator) receiveRequest(receiver *host, request wire.ShardRequest) wire.ShardRequest {
	if receiver.ignoresStatements {
		request.Statements, request.CopiedStatements, request.Name, request.Log = nil, nil, nil, nil
	}
	request.Statements = slices.Clone(request.Statements)
	for index := range request.Statements {
		request.Statements[index].IsRevoked = s.revokedSigner != identity.PublicKey{} && request.Statements[index].Signer == s.revokedSigner
	}
	return request
}

func (p *process) prepareAnswer(sender *host, answer *wire.ShardAnswer) *wire.ShardAnswer {
	if answer == nil || answer == outdatedAnswer {
		return answer
	}
	if sender.ignoresStatements {
		answer.Log = nil
	}
	p.simulator.recordMarkPage(answer.Buckets)
	isRead := true
	if answer.Page != nil {
		answer.Page.Statements, isRead = p.simulator.transmitStatements(sender, answer.Page.Statements)
	}
	if answer.Name != nil && answer.Name.Entry != nil {
		var entries []wire.Statement
		if entries, isRead = p.simulator.transmitStatements(sender, []wire.Statement{*answer.Name.Entry}); isRead {
			answer.Name.Entry = &entries[0]
		}
	}
	if !isRead {
		return nil
	}
	return answer
}

func (p *process) startRebuild(session *rebuildSession, onDone func(error)) {
	if p.host.ignoresStatements {
		onDone(errRebuildObsolete)
		return
	}
	p.startTask(func(t *task) {
		var found []wire.Statement
		if p.simulator.listRebuilt != nil {
			found = p.simulator.listRebuilt(session)
		}
		onDone(session.addStatements(t, found))
	})
}

// The simulated statements all have signers.
func (*process) startEntryRecovery(*rebuildSession, []wire.Statement, func()) {
	panic("the log has a placeholder")
}
