package voter

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"math"
	"slices"

	"github.com/tidwall/btree"
	"lukechampine.com/blake3"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// sumInterval is the number of records between two stored sums.
	sumInterval = 16
	// maxScannedRecordCount bounds the time for which one page occupies the machine.
	maxScannedRecordCount = 1 << 16
	// minStatementCost makes the limits on bytes bound the number of statements too, and so the memory of the index.
	minStatementCost = 1 << 10
	// pivotIndex stands for statementLog.pivot in a search of the tree.
	pivotIndex = math.MaxUint32
)

// statementLog is the grow-only set of a shard's statements on one voter, in order of arrival. It keeps
// an index of about 60 bytes a statement in memory, and their bytes in a file.
//
// Two logs with an equal wire.LogPrefix have the same set of statements up to there. Copies and listings
// therefore transfer only what follows the longest common prefix.
type statementLog struct {
	records []logRecord
	// bySubject has the indexes of records, in the order of compareRecords.
	bySubject *btree.BTreeG[uint32]
	pivot     logRecord
	// seed keeps publishers from choosing subjects with equal hashes.
	seed maphash.Seed
	// sums has the sum of the first i * sumInterval records at index i, and sum that of all.
	sums []setSum
	sum  setSum

	signerIndexes map[identity.PublicKey]uint32
	signerCosts   []int64
	totalCost     int64
	// completedEpochs has the editions of the statements of wire.KindCompletion.
	completedEpochs []uint64
	placeholders    placeholderIndex
	// copied has prefixes of other voters' logs whose statements are all in this one.
	copied prefixSet
	file   logFile
}

type logRecord struct {
	subjectHash, edition uint64
	id                   wire.StatementID
	// endOffset is that of the record in the file, where the next one begins.
	endOffset int64
	signer    uint32
	kind      wire.StatementKind
	priority  uint8
}

// setSum is an additive hash of a set. Publishers choose its elements, so it has 512 bits: a generalized
// birthday attack finds collisions of shorter sums.
type setSum [8]uint64

func (s *setSum) add(id wire.StatementID) {
	hash := blake3.Sum512(id[:])
	for lane := range s {
		s[lane] += binary.BigEndian.Uint64(hash[8*lane:])
	}
}

func hashStatement(data []byte) wire.StatementID {
	hash := blake3.Sum256(data)
	return wire.StatementID(hash[:])
}

func newStatementLog() *statementLog {
	l := &statementLog{seed: maphash.MakeSeed(), sums: []setSum{{}}, signerIndexes: make(map[identity.PublicKey]uint32)}
	isLess := func(a, b uint32) bool { return compareRecords(l.getRecord(a), l.getRecord(b)) < 0 }
	l.bySubject = btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})
	return l
}

// compareRecords groups the records of one subject by signer and kind, so that no search scans a name's history.
func compareRecords(a, b *logRecord) int {
	if a.subjectHash != b.subjectHash {
		return cmp.Compare(a.subjectHash, b.subjectHash)
	}
	return cmp.Or(cmp.Compare(a.signer, b.signer), cmp.Compare(a.kind, b.kind), compareEditions(a, b))
}

// compareEditions is the order in which a name resolves to its statements.
func compareEditions(a, b *logRecord) int {
	return cmp.Or(cmp.Compare(a.edition, b.edition), cmp.Compare(a.priority, b.priority), bytes.Compare(a.id[:], b.id[:]))
}

func (l *statementLog) getRecord(index uint32) *logRecord {
	if index == pivotIndex {
		return &l.pivot
	}
	return &l.records[index]
}

func (l *statementLog) getCount() uint32 { return uint32(len(l.records)) }

func (l *statementLog) hashSubject(subject chunk.Key) uint64 {
	return maphash.Bytes(l.seed, subject[:])
}

// createRecord gives an unknown signer the next index.
func (l *statementLog) createRecord(s *wire.Statement) logRecord {
	signer, isKnown := l.signerIndexes[s.Signer]
	if !isKnown {
		signer = uint32(len(l.signerCosts))
	}
	return logRecord{subjectHash: l.hashSubject(s.Subject), edition: s.Edition, id: s.ID, signer: signer, kind: s.Kind, priority: s.Priority}
}

func (l *statementLog) contains(s *wire.Statement) bool {
	l.pivot = l.createRecord(s)
	_, isFound := l.bySubject.Get(pivotIndex)
	return isFound
}

func getStatementCost(s *wire.Statement) int64 { return int64(max(len(s.Data), minStatementCost)) }

func (l *statementLog) getSignerCost(signer identity.PublicKey) int64 {
	if index, isKnown := l.signerIndexes[signer]; isKnown {
		return l.signerCosts[index]
	}
	return 0
}

// add requires that the log does not contain s.
func (l *statementLog) add(s *wire.Statement) {
	l.file.pending = appendStatementRecord(l.file.pending, s)
	l.addToIndex(s, l.file.syncedSize+int64(len(l.file.pending)))
}

func (l *statementLog) addToIndex(s *wire.Statement, endOffset int64) {
	record := l.createRecord(s)
	record.endOffset = endOffset
	if int(record.signer) == len(l.signerCosts) {
		l.signerIndexes[s.Signer] = record.signer
		l.signerCosts = append(l.signerCosts, 0)
	}
	l.signerCosts[record.signer] += getStatementCost(s)
	l.totalCost += getStatementCost(s)
	l.records = append(l.records, record)
	l.bySubject.Set(l.getCount() - 1)
	l.placeholders.add(s, l.getCount()-1)
	l.sum.add(s.ID)
	if len(l.records)%sumInterval == 0 {
		l.sums = append(l.sums, l.sum)
	}
	if s.Kind == wire.KindCompletion {
		l.completedEpochs = append(l.completedEpochs, s.Edition)
	}
}

// getStatement sets Data only if the record is not on disk yet.
func (l *statementLog) getStatement(index uint32) wire.Statement {
	s := wire.Statement{ID: l.records[index].id}
	if index > 0 {
		s.Offset = l.records[index-1].endOffset
	}
	s.Size = int(l.records[index].endOffset - s.Offset)
	if s.Offset >= l.file.syncedSize {
		s.Data = l.file.pending[s.Offset-l.file.syncedSize:][statementHeaderSize:s.Size:s.Size]
	}
	return s
}

// getPrefix requires a count of at most getCount.
func (l *statementLog) getPrefix(count uint32) wire.LogPrefix {
	if count == 0 {
		return wire.LogPrefix{}
	}
	sum := l.sum
	if count < l.getCount() {
		sum = l.sums[count/sumInterval]
		for _, record := range l.records[count-count%sumInterval : count] {
			sum.add(record.id)
		}
	}
	var encoded [64]byte
	for lane, value := range sum {
		binary.BigEndian.PutUint64(encoded[8*lane:], value)
	}
	return wire.LogPrefix{Count: count, Digest: hashStatement(encoded[:])}
}

func (l *statementLog) getHead() wire.LogPrefix { return l.getPrefix(l.getCount()) }

func (l *statementLog) hasPrefix(prefix wire.LogPrefix) bool {
	return prefix.Count <= l.getCount() && l.getPrefix(prefix.Count) == prefix
}

// findLongestPrefix returns the highest count among the candidates that are prefixes of the log, or 0.
func (l *statementLog) findLongestPrefix(candidates []wire.LogPrefix) (count uint32) {
	for _, candidate := range candidates {
		if candidate.Count > count && l.hasPrefix(candidate) {
			count = candidate.Count
		}
	}
	return count
}

// listEarlierPrefixes returns those that end 1, 4, 16 and so on before count.
func (l *statementLog) listEarlierPrefixes(count uint32) (prefixes []wire.LogPrefix) {
	for distance := uint64(1); distance < uint64(count); distance *= 4 {
		prefixes = append(prefixes, l.getPrefix(count-uint32(distance)))
	}
	return prefixes
}

// listKnownPrefixes returns prefixes of any log whose statements are all in this one.
func (l *statementLog) listKnownPrefixes() []wire.LogPrefix {
	return slices.Concat([]wire.LogPrefix{l.getHead()}, l.listEarlierPrefixes(l.getCount()), l.copied)
}

// createPage leaves query.Filter to the caller, which has the statements' bytes.
func (l *statementLog) createPage(query *wire.LogQuery) *wire.LogPage {
	page := &wire.LogPage{Start: l.findLongestPrefix(query.Known)}
	if query.MaxSize == 0 {
		return page
	}
	var subjectHash uint64
	if query.Subject != nil {
		subjectHash = l.hashSubject(*query.Subject)
	}
	end, limit := page.Start, min(l.getCount(), page.Start+maxScannedRecordCount, cmp.Or(query.MaxEnd, math.MaxUint32))
	for size := 0; end < limit && size < int(query.MaxSize); end++ {
		record := &l.records[end]
		// A listing that ends before the retraction may also end before the recovered entry.
		isListed := (record.kind == wire.KindListed || record.kind == wire.KindEdition) &&
			!l.placeholders.isRetractedBefore(record.id, cmp.Or(query.MaxEnd, math.MaxUint32))
		if query.IsCopy || isListed && (query.Subject == nil || record.subjectHash == subjectHash) {
			page.Statements = append(page.Statements, l.getStatement(end))
			size += page.Statements[len(page.Statements)-1].Size
		}
	}
	page.End, page.Earlier = l.getPrefix(end), l.listEarlierPrefixes(end)
	return page
}

// findPrevious returns the last record that is not after pivot.
func (l *statementLog) findPrevious(pivot logRecord) (index uint32, isFound bool) {
	l.pivot = pivot
	l.bySubject.Descend(pivotIndex, func(item uint32) bool {
		index, isFound = item, l.records[item].subjectHash == pivot.subjectHash
		return false
	})
	return index, isFound
}

// findInGroup returns the last record up to edition that has the subject, signer and kind of group, and is not retracted.
func (l *statementLog) findInGroup(group logRecord, edition uint64) (index uint32, isFound bool) {
	group.edition, group.priority, group.id = edition, math.MaxUint8, lastStatementID
	l.pivot = group
	l.bySubject.Descend(pivotIndex, func(item uint32) bool {
		record := &l.records[item]
		isInGroup := record.subjectHash == group.subjectHash && record.signer == group.signer && record.kind == group.kind
		index, isFound = item, isInGroup && !l.placeholders.isRetracted(record.id)
		return isInGroup && !isFound
	})
	return index, isFound
}

var lastStatementID = wire.StatementID(bytes.Repeat([]byte{math.MaxUint8}, len(wire.StatementID{})))

// listGroups returns the last record of each signer and kind of subject.
func (l *statementLog) listGroups(subject chunk.Key) (groups []logRecord) {
	pivot := logRecord{subjectHash: l.hashSubject(subject), signer: math.MaxUint32}
	for {
		index, isFound := l.findPrevious(pivot)
		if !isFound {
			return groups
		}
		groups = append(groups, l.records[index])
		// No statement has the zero ID, so this is before all records of the group.
		pivot.signer, pivot.kind = l.records[index].signer, l.records[index].kind
	}
}

func (l *statementLog) getLastEdition(subject chunk.Key) (edition uint64) {
	for _, group := range l.listGroups(subject) {
		edition = max(edition, group.edition)
	}
	return edition
}

// findEntry returns the highest record of wire.KindEdition that cutoffs do not exclude.
func (l *statementLog) findEntry(subject chunk.Key, cutoffs []wire.Cutoff) (highest uint32, isFound bool) {
	for _, group := range l.listGroups(subject) {
		if group.kind != wire.KindEdition {
			continue
		}
		lastEdition := group.edition
		for _, cutoff := range cutoffs {
			if signer, isKnown := l.signerIndexes[cutoff.Signer]; isKnown && signer == group.signer {
				lastEdition = min(lastEdition, cutoff.LastEdition)
			}
		}
		index, hasEntry := l.findInGroup(group, lastEdition)
		if hasEntry && (!isFound || compareEditions(&l.records[index], &l.records[highest]) > 0) {
			highest, isFound = index, true
		}
	}
	return highest, isFound
}

// hasConflict reports whether a statement of subject other than claim has its edition.
func (l *statementLog) hasConflict(subject chunk.Key, claim wire.EditionClaim) (hasConflict bool) {
	for _, group := range l.listGroups(subject) {
		first := logRecord{subjectHash: group.subjectHash, signer: group.signer, kind: group.kind, edition: claim.Edition}
		l.pivot = first
		l.bySubject.Ascend(pivotIndex, func(index uint32) bool {
			record := &l.records[index]
			hasEdition := record.subjectHash == first.subjectHash && record.edition == first.edition
			hasConflict = hasConflict || hasEdition && record.id != claim.ID
			return hasEdition && !hasConflict
		})
	}
	return hasConflict
}

// maxPrefixCount bounds a prefixSet: the prefixes of two pages, and the heads of a whole list.
const maxPrefixCount = 48

// prefixSet has prefixes whose statements its owner has received, the latest first. Dropping one is
// safe, and can only make a voter send statements again.
type prefixSet []wire.LogPrefix

func (s *prefixSet) add(prefixes ...wire.LogPrefix) {
	var merged prefixSet
	for _, prefix := range slices.Concat(prefixes, *s) {
		if prefix.Count > 0 && len(merged) < maxPrefixCount && !slices.Contains(merged, prefix) {
			merged = append(merged, prefix)
		}
	}
	*s = merged
}

func listPagePrefixes(page *wire.LogPage) []wire.LogPrefix {
	return slices.Concat([]wire.LogPrefix{page.End}, page.Earlier)
}
