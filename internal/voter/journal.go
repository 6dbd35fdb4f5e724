package voter

import (
	"bufio"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// FileName is that of the journal in the data directory.
	FileName      = "voters.log"
	journalHeader = "lumen voters 2\n"
	// A file with unpackedJournalHeader has no packed records.
	unpackedJournalHeader = "lumen voters 1\n"
	// A record is its length, its CRC-32C and a payload. That is a CBOR journalRecord, or packedRecordTag,
	// a shard, a bucket and the packedSuffixes of one of its parts.
	recordHeaderSize = 8
	packedRecordTag  = 0
	// maxRecordSize is above that of a bucket of an earlier release.
	maxRecordSize = 8 * maxCopiedMarkCount
	// maxCopiedPartSize is the size up to which a snapshot copies a part instead of writing it by itself.
	maxCopiedPartSize = 1 << 10
	// minAppendedSize is how much may be appended to a snapshot, besides a quarter of its size.
	minAppendedSize = 32 << 10
	// maxPendingSize and maxWaiterCount bound the memory that a stalled disk takes.
	maxPendingSize = 1 << 20
	maxWaiterCount = 4096
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// origin is what a node remembers of how it came to the network.
type origin struct {
	IsFounder bool `cbor:"1,keyasint,omitempty"`
	// IsUpgraded means that a build without voters created the data directory.
	IsUpgraded bool `cbor:"2,keyasint,omitempty"`
}

// journalRecord has an Origin, Marks, or a List with the node's state in it.
type journalRecord struct {
	Origin    *origin          `cbor:"1,keyasint,omitempty"`
	Shard     uint8            `cbor:"2,keyasint,omitempty"`
	List      []byte           `cbor:"3,keyasint,omitempty"`
	OpenNonce uint64           `cbor:"4,keyasint,omitempty"`
	Marks     *wire.MarkBucket `cbor:"5,keyasint,omitempty"`
	// An earlier release ignores these fields, and drops them at its start.
	WasDerivedMerged bool                   `cbor:"6,keyasint,omitempty"`
	Reservation      *wire.EpochReservation `cbor:"7,keyasint,omitempty"`
	IsPreempted      bool                   `cbor:"8,keyasint,omitempty"`
	Gap              wire.MarkGap           `cbor:"9,keyasint,omitempty"`
	Absences         []absence              `cbor:"10,keyasint,omitempty"`
	// Statements is a prefix that the shard's log has to have. It is nil from a release without statements.
	Statements   *wire.LogPrefix        `cbor:"11,keyasint,omitempty"`
	Certificates []wire.ListCertificate `cbor:"13,keyasint,omitempty"`
	// IsLocked means that the first certificate may be on its way.
	IsLocked bool `cbor:"14,keyasint,omitempty"`
}

// journal is the state of the file, which has a snapshot followed by changes. Every prefix of the
// file is a valid earlier state. One write is in progress at a time.
type journal struct {
	pending []byte
	// needsSnapshot makes the next write replace the file. It is set at the start, and after a
	// failure, since a repeated fsync proves nothing about earlier writes.
	needsSnapshot bool
	// hasStatements means that the log of a shard has changed. Its file is written with this one.
	hasStatements      bool
	size, snapshotSize int
	isWriting          bool
	// logWrites are part of the write in progress.
	logWrites []logWrite
	hasFailed bool
	// waiters depend on the next write, and currentWaiters on the one in progress.
	waiters, currentWaiters []func(isSynced bool)
}

// journalWrite is data to write at offset and sync. An offset of 0 replaces the file atomically.
type journalWrite struct {
	offset int
	data   []byte
	// marks follows data in a snapshot. It refers to the packed marks, which are immutable.
	marks [][]byte
	logs  []logWrite
	// checkpoint describes the files after the write.
	checkpoint checkpoint
}

func (w journalWrite) getEndOffset() int {
	endOffset := w.offset + len(w.data)
	for _, part := range w.marks {
		endOffset += len(part)
	}
	return endOffset
}

func appendRecord(buffer []byte, record journalRecord) []byte {
	payload := encode(record)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(payload)))
	buffer = binary.BigEndian.AppendUint32(buffer, crc32.Checksum(payload, checksumTable))
	return append(buffer, payload...)
}

// EncodeJournal returns the contents of a file that has only the given marks, for the testbed.
func EncodeJournal(shardIndex uint8, buckets []wire.MarkBucket) []byte {
	data := []byte(journalHeader)
	for _, marks := range buckets {
		for suffixes := range slices.Chunk(marks.Suffixes, maxCopiedMarkCount) {
			data = appendRecord(data, journalRecord{Shard: shardIndex, Marks: &wire.MarkBucket{Index: marks.Index, Suffixes: suffixes}})
		}
	}
	return data
}

// readPayload returns false unless reader continues with an intact record. The next read overwrites the payload.
func readPayload(reader *bufio.Reader) (payload []byte, ok bool) {
	header, err := reader.Peek(recordHeaderSize)
	if err != nil || binary.BigEndian.Uint32(header) == 0 || binary.BigEndian.Uint32(header) > maxRecordSize {
		return nil, false
	}
	record, err := reader.Peek(recordHeaderSize + int(binary.BigEndian.Uint32(header)))
	if err != nil || crc32.Checksum(record[recordHeaderSize:], checksumTable) != binary.BigEndian.Uint32(record[4:]) {
		return nil, false
	}
	_, _ = reader.Discard(len(record)) // Peek has buffered these bytes.
	return record[recordHeaderSize:], true
}

func (j *journal) addRecord(record journalRecord) {
	if j.needsSnapshot {
		return
	}
	j.pending = appendRecord(j.pending, record)
	j.needsSnapshot = len(j.pending) > maxPendingSize || j.size+len(j.pending) > j.snapshotSize*5/4+minAppendedSize
}

func (j *journal) isDirty() bool { return j.needsSnapshot || j.hasStatements || len(j.pending) > 0 }

// notifyWhenSynced calls notify once the present state is on disk, or cannot be written.
func (j *journal) notifyWhenSynced(notify func(isSynced bool)) {
	switch {
	case len(j.waiters)+len(j.currentWaiters) >= maxWaiterCount:
		notify(false)
	case j.isDirty():
		j.waiters = append(j.waiters, notify)
	case j.isWriting:
		j.currentWaiters = append(j.currentWaiters, notify)
	default:
		notify(true)
	}
}

// startWrite returns the write that is due, if any. The caller passes its outcome to finishWrite.
func (m *member) startWrite() (write journalWrite, isDue bool) {
	j := &m.journal
	if j.isWriting || !j.isDirty() || m.now < m.nextWriteTime {
		return write, false
	}
	write = journalWrite{offset: j.size, data: j.pending}
	if j.needsSnapshot {
		write = m.createSnapshot()
		j.snapshotSize = write.getEndOffset()
	}
	write.logs = m.listLogWrites()
	write.checkpoint = m.createCheckpoint()
	*j = journal{
		size: write.getEndOffset(), snapshotSize: j.snapshotSize,
		isWriting: true, logWrites: write.logs, hasFailed: j.hasFailed, currentWaiters: j.waiters,
	}
	return write, true
}

func (m *member) finishWrite(isSynced bool) {
	j := &m.journal
	j.isWriting = false
	j.hasFailed = !isSynced
	if !isSynced {
		j.needsSnapshot = true
		m.nextWriteTime = m.now + maxTickInterval
	} else {
		for _, write := range j.logWrites {
			write.finish(m.now)
		}
	}
	j.logWrites = nil
	for _, notify := range j.currentWaiters {
		notify(isSynced)
	}
	j.currentWaiters = nil
}

func (m *member) createSnapshot() journalWrite {
	write := journalWrite{data: appendRecord([]byte(journalHeader), journalRecord{Origin: &m.origin})}
	var copied []byte
	for _, s := range m.shards {
		write.data = appendRecord(write.data, s.getListRecord())
		for index := range bucketCount {
			for _, p := range s.marks.buckets[uint8(index)] {
				if p.suffixes.count == 0 {
					continue
				}
				start, data := p.suffixes.appendHeader([]byte{packedRecordTag, s.index, uint8(index)}), p.suffixes.data
				copied = binary.BigEndian.AppendUint32(copied, uint32(len(start)+len(data)))
				copied = binary.BigEndian.AppendUint32(copied, crc32.Update(crc32.Checksum(start, checksumTable), checksumTable, data))
				copied = append(copied, start...)
				if len(data) <= maxCopiedPartSize {
					copied = append(copied, data...)
				} else {
					write.marks, copied = append(write.marks, copied, data), nil
				}
			}
		}
	}
	write.marks = append(write.marks, copied)
	return write
}

// replayJournal applies contents up to the first damaged record, which has the effect of an old disk.
// It returns the number of bytes that it ignored.
func (m *member) replayJournal(contents *io.SectionReader) (ignoredSize int) {
	ignoredSize = int(contents.Size())
	reader := bufio.NewReaderSize(contents, min(ignoredSize, recordHeaderSize+maxRecordSize))
	header := make([]byte, len(journalHeader))
	if _, err := io.ReadFull(reader, header); err != nil || string(header) != journalHeader && string(header) != unpackedJournalHeader {
		return ignoredSize
	}
	ignoredSize -= len(header)
	// Most appended records have one mark, so each bucket is collected first, and packed once.
	suffixes := make([][bucketCount]wire.MarkSuffixes, len(m.shards))
	for {
		payload, ok := readPayload(reader)
		if !ok || !m.replayPayload(payload, suffixes) {
			break
		}
		ignoredSize -= recordHeaderSize + len(payload)
	}
	for _, s := range m.shards {
		for index, collected := range &suffixes[s.index] {
			slices.Sort(collected)
			s.marks.add(wire.MarkBucket{Index: uint8(index), Suffixes: slices.Compact(collected)}, math.MaxInt)
		}
	}
	return ignoredSize
}

func (m *member) replayPayload(payload []byte, suffixes [][bucketCount]wire.MarkSuffixes) bool {
	if payload[0] != packedRecordTag {
		var record journalRecord
		return cbor.Unmarshal(payload, &record) == nil && int(record.Shard) < len(m.shards) && m.shards[record.Shard].replayRecord(record, &suffixes[record.Shard])
	}
	if len(payload) < 3 || int(payload[1]) >= len(m.shards) {
		return false
	}
	unpacked, isValid := decodePackedSuffixes(payload[3:])
	m.shards[payload[1]].marks.add(wire.MarkBucket{Index: payload[2], Suffixes: unpacked}, math.MaxInt)
	return isValid
}

func (s *shard) replayRecord(record journalRecord, suffixes *[bucketCount]wire.MarkSuffixes) bool {
	switch {
	case record.Origin != nil:
		s.member.origin = *record.Origin
	case record.Marks != nil:
		suffixes[record.Marks.Index] = append(suffixes[record.Marks.Index], record.Marks.Suffixes...)
	default:
		stored, err := decodeList(record.List)
		if err != nil {
			return false
		}
		s.list = stored
		s.certificates = decodeCertificates(record.Certificates, stored)
		s.lockedUntil = 0
		if record.IsLocked {
			s.lockedUntil = lockDuration
		}
		s.openNonce = record.OpenNonce
		// A release without statements has merged none.
		s.wasDerivedMerged = record.WasDerivedMerged && record.Statements != nil
		if record.Statements != nil {
			s.journaledStatements = *record.Statements
		}
		s.isPreempted = record.IsPreempted
		s.gap = record.Gap
		s.absences = record.Absences
		if record.Reservation != nil {
			s.reservation = *record.Reservation
		}
	}
	return true
}

func (s *shard) getListRecord() journalRecord {
	stored := s.list.merge(s.proposal)
	return journalRecord{
		Shard: s.index, List: stored.encode(), OpenNonce: s.openNonce, WasDerivedMerged: s.keepsDerivedMerge(stored),
		Reservation: s.getPendingReservation(), IsPreempted: s.isPreempted, Gap: s.gap, Absences: s.absences,
		Statements: s.getRequiredStatements(), Certificates: s.getStoredCertificates(stored), IsLocked: !s.isCertified() && s.requiresCertificates(),
	}
}
