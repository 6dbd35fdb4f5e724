package voter

import (
	"bufio"
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	oldEdition        = "old edition"
	missingEntry      = "missing entry"
	sharedEdition     = "shared edition"
	hiddenEntry       = "hidden entry"
	injectedStatement = "injected statement"

	subjectCount = 2
	// The key of stolenSigner is revoked during a run.
	ownSigner, stolenSigner = 1, 2
)

// catalogModel adds publishers, readers and a follower of the listing to a checker, and checks their results.
type catalogModel struct {
	*checker
	nonce uint64
	// saved has the entries whose chunks a rebuild finds. written has the statements that every read has to find.
	saved, written []wire.Statement
	// minEditions has the highest edition of each subject that was acknowledged or returned.
	minEditions [subjectCount]uint64
	// grantedEditions has the editions that were granted since the last loss of reservations.
	grantedEditions [subjectCount][]uint64
	// finalEditions were the highest after their own write. skippedEditions lie between an update's base and its reservation.
	finalEditions   [subjectCount][]uint64
	skippedEditions [subjectCount][]editionRange
	// lateStatements were signed with the stolen key after its revocation.
	lateStatements []wire.Statement

	// cursor covers listed.
	cursor []byte
	listed map[wire.StatementID]bool
}

// editionRange excludes start and end.
type editionRange struct{ start, end uint64 }

func newCatalogModel(c *checker) *catalogModel {
	m := &catalogModel{checker: c, listed: make(map[wire.StatementID]bool)}
	c.listRebuilt = func(*rebuildSession) []wire.Statement {
		m.counts["rebuilds"]++
		// No chunk has a reservation.
		m.written = slices.DeleteFunc(m.written, func(s wire.Statement) bool { return s.Kind == wire.KindReservation })
		return m.saved
	}
	return m
}

func (m *catalogModel) recordViolation(format string, arguments ...any) {
	if !m.isBeyondAssumptions {
		m.recordFailure(format, arguments...)
	}
}

func (m *catalogModel) sign(subjectIndex int, signer uint8, kind wire.StatementKind, edition uint64) wire.Statement {
	m.nonce++
	statement := createStatement(subjectIndex, signer, kind, edition, m.nonce)
	if signer == stolenSigner && m.revokedSigner != (identity.PublicKey{}) {
		m.lateStatements = append(m.lateStatements, statement)
	} else if kind != wire.KindReservation {
		m.saved = append(m.saved, statement)
	}
	return statement
}

func (m *catalogModel) recordWrite(subjectIndex int, entry wire.Statement) {
	m.written = append(m.written, entry)
	m.minEditions[subjectIndex] = max(m.minEditions[subjectIndex], entry.Edition)
}

func acceptAllEditions(identity.PublicKey) (uint64, bool) { return 0, false }

func (m *catalogModel) resolve(t *task, state *clientShard, subjectIndex int) (Name, error) {
	minEdition := m.minEditions[subjectIndex]
	name, err := state.readName(t, makeSubject(subjectIndex), acceptAllEditions)
	if err != nil {
		return name, err
	}
	m.counts["resolutions"]++
	var edition uint64
	if name.Entry != nil {
		entry := decodeTestStatement(name.Entry)
		edition = entry.Edition
		if edition > m.minEditions[subjectIndex] {
			m.recordWrite(subjectIndex, entry)
		}
	}
	if edition < minEdition {
		m.recordViolation("%s: a name resolved to edition %d after %d", oldEdition, edition, minEdition)
	}
	return name, nil
}

// reserve checks a grant only if no list may have lost reservations meanwhile.
func (m *catalogModel) reserve(t *task, state *clientShard, subjectIndex int, signer uint8, edition uint64) (claimOutcome, error) {
	earlier := slices.Clone(m.grantedEditions[subjectIndex])
	outcome, err := state.claimEdition(t, m.sign(subjectIndex, signer, wire.KindReservation, edition))
	if err != nil || !outcome.isGranted {
		m.counts["refused_reservations"]++
		return outcome, err
	}
	isReused := slices.Contains(m.grantedEditions[subjectIndex], edition) || slices.ContainsFunc(earlier, func(other uint64) bool { return other > edition })
	if isReused && !m.hasLostReservations() {
		m.recordViolation("%s: edition %d was granted after %v", sharedEdition, edition, m.grantedEditions[subjectIndex])
	}
	m.grantedEditions[subjectIndex] = append(m.grantedEditions[subjectIndex], edition)
	return outcome, nil
}

func (m *catalogModel) hasLostReservations() bool {
	return slices.ContainsFunc(m.seenLists, func(l *list) bool { return l.Epoch > upgradeEpoch && !l.hasInherited(inheritsStatements) })
}

// readBase acts as an update that has reserved edition, in half of the calls.
func (m *catalogModel) readBase(t *task, state *clientShard, subjectIndex int, edition uint64) {
	if m.random.IntN(2) == 0 {
		return
	}
	if name, err := m.resolve(t, state, subjectIndex); err == nil {
		skipped := editionRange{end: edition}
		if name.Entry != nil {
			skipped.start = decodeTestStatement(name.Entry).Edition
		}
		m.skippedEditions[subjectIndex] = append(m.skippedEditions[subjectIndex], skipped)
		m.checkFinalEditions(subjectIndex)
	}
}

// checkFinalEditions requires that a writer whose entry an update has missed has seen a higher edition.
func (m *catalogModel) checkFinalEditions(subjectIndex int) {
	for _, skipped := range m.skippedEditions[subjectIndex] {
		isSkipped := func(edition uint64) bool { return skipped.start < edition && edition < skipped.end }
		if slices.ContainsFunc(m.finalEditions[subjectIndex], isSkipped) && !m.hasLostReservations() {
			m.recordViolation("%s: update %d has base %d, and the writer of an edition between them has not seen it", hiddenEntry, skipped.end, skipped.start)
		}
	}
}

// startPublication sometimes begins with an outdated edition, and sometimes stops at a random time.
func (m *catalogModel) startPublication(mayStop bool) {
	subjectIndex, signer := m.random.IntN(subjectCount), uint8(ownSigner)
	if mayStop {
		signer = chooseOne[uint8](m.random, ownSigner, ownSigner, stolenSigner)
	}
	m.startOperation(func(t *task, state *clientShard) {
		name, err := m.resolve(t, state, subjectIndex)
		outcome := claimOutcome{lastEdition: name.LastEdition - min(name.LastEdition, chooseOne[uint64](m.random, 0, 0, 2))}
		for attempt := 0; err == nil && !outcome.isGranted && attempt < 4; attempt++ {
			outcome, err = m.reserve(t, state, subjectIndex, signer, outcome.lastEdition+1+m.random.Uint64N(1<<attempt))
		}
		if !outcome.isGranted {
			return
		}
		m.readBase(t, state, subjectIndex, outcome.lastEdition)
		entry := m.sign(subjectIndex, signer, wire.KindEdition, outcome.lastEdition)
		if outcome, err = state.claimEdition(t, entry); err == nil {
			m.recordWrite(subjectIndex, entry)
			m.counts["publications"]++
			if outcome.lastEdition == entry.Edition {
				m.finalEditions[subjectIndex] = append(m.finalEditions[subjectIndex], entry.Edition)
				m.checkFinalEditions(subjectIndex)
			}
		}
	})
	if p := m.clients[len(m.clients)-1]; mayStop && m.random.IntN(3) == 0 {
		m.schedule(time.Duration(m.random.Int64N(int64(400*time.Millisecond+5*p.maxExtraDelay))), p.stop)
	}
}

func (m *catalogModel) startResolution() {
	subjectIndex := m.random.IntN(subjectCount)
	m.startOperation(func(t *task, state *clientShard) { _, _ = m.resolve(t, state, subjectIndex) }) // A timeout is no violation.
}

// startListing continues from the latest cursor, or lists everything.
func (m *catalogModel) startListing() {
	cursor, listed := m.cursor, maps.Clone(m.listed)
	if m.random.IntN(4) == 0 {
		cursor, listed = nil, make(map[wire.StatementID]bool)
	}
	expected := slices.Clone(m.written)
	m.startOperation(func(t *task, state *clientShard) {
		l, _, err := newListing(state, wire.LogQuery{}, cursor)
		for err == nil && !l.isDone() {
			var page []wire.Statement
			l.query.MaxSize = chooseOne[uint32](m.random, 1, minPageSize)
			page, err = l.readPage(t)
			for _, statement := range page {
				listed[statement.ID] = true
			}
			m.cursor, m.listed = l.encodeCursor(0), maps.Clone(listed)
		}
		if err != nil {
			return
		}
		m.counts["listings"]++
		for _, entry := range expected {
			if entry.Kind != wire.KindReservation && !listed[entry.ID] {
				m.recordViolation("%s: a listing lacks edition %d", missingEntry, entry.Edition)
			}
		}
	})
}

func (m *catalogModel) predictStatementRound(l *list) *round {
	predicted := m.predictRound(l)
	predicted.replica.seatCount = m.seatCount
	for key, answer := range predicted.answers {
		if m.findHost(key).ignoresStatements {
			answer.Log = nil
		}
	}
	return predicted
}

// storeAt gives h the statement at once, as a client whose list is l.
func (m *catalogModel) storeAt(h *host, l *list, statement wire.Statement) {
	request := m.attachList(wire.ShardRequest{UsesStatements: true, Statements: []wire.Statement{statement}}, l)
	h.getShard().handleRequest(caller{isRepair: true}, m.receiveRequest(h, request), func(*wire.ShardAnswer) {})
	h.process.syncNow()
	h.process.applyEvent(func() {})
}

// runWorstWriter completes the write of an entry without a name at once, on a minimal quorum.
func (m *catalogModel) runWorstWriter(l *list) {
	write := m.predictStatementRound(l)
	if write.countAnswers(isOpen) < m.quorumSize || !write.hasStatementWriteQuorum() {
		return
	}
	entry := m.sign(subjectCount+int(m.nonce), ownSigner, wire.KindListed, 0)
	for _, voter := range shuffleCopy(m.random, write.listTargets(hasAnswered)) {
		answer := write.answers[voter.Key]
		if delete(write.answers, voter.Key); !write.hasStatementWriteQuorum() {
			write.answers[voter.Key] = answer
			m.storeAt(m.findHost(voter.Key), l, entry)
		}
	}
	m.written = append(m.written, entry)
}

// writePartially gives one voter the next edition, as a publisher that then stops.
func (m *catalogModel) writePartially(h *host) {
	if subjectIndex := m.random.IntN(subjectCount); h.isRunning() {
		signer := chooseOne[uint8](m.random, ownSigner, stolenSigner)
		m.storeAt(h, h.getShard().list, m.sign(subjectIndex, signer, wire.KindEdition, h.getShard().log.getLastEdition(makeSubject(subjectIndex))+1))
	}
}

// checkWorstReader requires that the voters without a written statement are no read quorum of any node's list.
func (m *catalogModel) checkWorstReader() {
	var digests []uint64
	for _, h := range m.listHosts((*host).isRunning) {
		for index := range m.lateStatements {
			if h.getShard().log.contains(&m.lateStatements[index]) {
				m.recordViolation("%s: a voter has a statement that was signed after its key's revocation", injectedStatement)
			}
		}
		l := h.getShard().list
		if slices.Contains(digests, l.digest) {
			continue
		}
		digests = append(digests, l.digest)
		read := m.predictStatementRound(l)
		if !read.hasStatementReadQuorum() {
			continue
		}
		for index := range m.written {
			worst := *read
			worst.answers = maps.Clone(read.answers)
			maps.DeleteFunc(worst.answers, func(key identity.PublicKey, _ *wire.ShardAnswer) bool {
				return m.findHost(key).getShard().log.contains(&m.written[index])
			})
			if worst.hasStatementReadQuorum() {
				m.recordViolation("%s: a read quorum lacks written statement %d", missingEntry, index)
			}
		}
	}
}

// waitUntilCatalogAvailable returns false if a publication, a resolution and a listing do not succeed within 5 minutes.
func (m *catalogModel) waitUntilCatalogAvailable() bool {
	before := maps.Clone(m.counts)
	for range 30 {
		m.startPublication(false)
		m.startListing()
		m.advanceTime(10 * time.Second)
		m.checkWorstReader()
		if m.counts["publications"] > before["publications"] && m.counts["listings"] > before["listings"] {
			return true
		}
	}
	return false
}

// runStatementSeed adds the catalog to the random faults, with restarts, repairs and voters of the earlier release.
func runStatementSeed(seed uint64) *randomRun {
	size := []struct{ hostCount, quorumSize int }{{5, 2}, {5, 2}, {6, 2}, {7, 3}, {8, 2}, {5, 4}, {6, 4}}[seed%7]
	r := newRandomRun(seed, size.hostCount, size.quorumSize)
	defer r.stopAll()
	m := newCatalogModel(r.checker)
	if r.random.IntN(2) == 0 {
		r.isRebooted = func() bool { return r.random.IntN(3) == 0 }
	}
	logSnapshots := make(map[*host][][]byte)
	r.replaceLog = func(h *host) {
		snapshots := slices.Concat([][]byte{nil}, logSnapshots[h])
		h.logDisk = chooseOne(r.random, snapshots[max(0, len(snapshots)-chooseOne(r.random, 1, 3, 1000)):]...)
	}
	r.faults = append(r.faults,
		fault{0.2, func(h *host) { logSnapshots[h] = append(logSnapshots[h], h.logDisk) }},
		fault{chooseOne(r.random, 0.03, 0.3), func(*host) { m.startPublication(true) }},
		fault{chooseOne(r.random, 0.03, 0.3), func(*host) { m.startResolution() }},
		fault{0.03, func(*host) { m.startListing() }},
		fault{chooseOne(r.random, 0, 0.05), m.writePartially},
		fault{0.1, func(h *host) { m.runWorstWriter(r.histories[h].list) }},
		fault{0.003, func(*host) { r.revokedSigner = identity.PublicKey{stolenSigner} }},
		fault{chooseOne(r.random, 0, 0.01), r.startUnconfirmedRepair},
		fault{0.005, r.interruptUnconfirmedRepair},
		fault{1, func(*host) { m.checkWorstReader() }},
	)
	if r.random.IntN(4) == 0 {
		for _, h := range r.hosts {
			h.ignoresStatements = r.random.IntN(3) == 0
		}
		r.faults = append(r.faults, fault{0.01, r.enableStatements})
	}
	if r.runFaults(); r.failure != nil {
		return r
	}
	r.heal()
	for _, h := range r.hosts {
		r.enableStatements(h)
	}
	if r.checkRecovery(); r.failure == nil && !m.waitUntilCatalogAvailable() {
		r.recordFailure("%s: marks are available, but the catalog is not", deadlock)
	}
	return r
}

// enableStatements upgrades h from the release before statements, whose journal states no merge of them.
func (r *randomRun) enableStatements(h *host) {
	if h.ignoresStatements && h.isRunning() {
		r.stopHost(h)
		r.upgradeJournal(h)
		r.startHost(h, false)
	}
}

func (s *simulator) upgradeJournal(h *host) {
	h.ignoresStatements = false
	if len(h.disk) == 0 {
		return
	}
	isCheckpointed := bytes.Equal(h.disk, h.checkpointedDisk)
	reader := bufio.NewReaderSize(bytes.NewReader(h.disk[len(journalHeader):]), len(h.disk))
	h.disk = []byte(unpackedJournalHeader)
	for payload, ok := readPayload(reader); ok; payload, ok = readPayload(reader) {
		var record journalRecord
		if cbor.Unmarshal(payload, &record) != nil {
			suffixes, _ := decodePackedSuffixes(payload[3:])
			record.Marks = &wire.MarkBucket{Index: payload[2], Suffixes: suffixes}
		}
		record.Statements = nil
		h.disk = appendRecord(h.disk, record)
	}
	if isCheckpointed {
		h.checkpointedDisk = h.disk
	}
}

func TestStatementsUnderRandomFaults(t *testing.T) { runCountedSeeds(t, runStatementSeed) }
