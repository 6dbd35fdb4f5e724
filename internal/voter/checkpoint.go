package voter

import (
	"slices"

	"github.com/lumen-archive/lumen/internal/wire"
)

// checkpoint summarizes the journal as of its last sync. It is kept in the machine's memory, which outlasts
// a process, and which no backup or snapshot of a disk restores. It thus tells a restart from an old disk.
type checkpoint []shardCheckpoint

type shardCheckpoint struct {
	Record     journalRecord `cbor:"1,keyasint"`
	MarkCount  int           `cbor:"2,keyasint,omitempty"`
	MarkDigest uint64        `cbor:"3,keyasint,omitempty"`
	// IsMerged includes a node that was intact.
	IsMerged bool        `cbor:"4,keyasint,omitempty"`
	Recovery gapRecovery `cbor:"6,keyasint,omitempty"`
}

// startEvidence is what a node knows, besides the journal, about the time since its last process.
type startEvidence struct {
	// checkpoint is nil after a reboot.
	checkpoint checkpoint
	// isJournalUnchanged means that the file is the one that checkpoint describes, and that its process ended recently.
	isJournalUnchanged bool
	wasRolledBack      bool
}

// pendingWrite describes a journalWrite that has begun. It is stored with the checkpoint of the previous one.
type pendingWrite struct {
	Offset     int        `cbor:"1,keyasint"`
	EndOffset  int        `cbor:"2,keyasint"`
	Checkpoint checkpoint `cbor:"3,keyasint"`
}

func newPendingWrite(write journalWrite) *pendingWrite {
	return &pendingWrite{Offset: write.offset, EndOffset: write.getEndOffset(), Checkpoint: write.checkpoint}
}

// resolveWrite takes the size of a journal that only write has changed since the checkpoint, and returns that of
// the part to replay. A partial append was never synced, so no answer depends on the bytes that it omits.
func (e *startEvidence) resolveWrite(write *pendingWrite, size int) int {
	switch {
	case size == write.EndOffset:
		e.checkpoint, e.isJournalUnchanged = write.Checkpoint, true
	case write.Offset > 0 && size >= write.Offset && size < write.EndOffset:
		e.isJournalUnchanged = true
		return write.Offset
	}
	return size
}

func (m *member) createCheckpoint() (created checkpoint) {
	for _, s := range m.shards {
		record := s.getListRecord()
		created = append(created, shardCheckpoint{
			Record: record, MarkCount: s.marks.count, MarkDigest: s.marks.digest, IsMerged: (s.isMerged || s.isIntact) && record.WasDerivedMerged,
			Recovery: s.recovery,
		})
	}
	return created
}

// applyEvidence follows restore.
func (m *member) applyEvidence(evidence startEvidence) {
	for index, s := range m.shards {
		journaled := s.journaledStatements
		if index < len(evidence.checkpoint) {
			s.applyCheckpoint(evidence.checkpoint[index], evidence.isJournalUnchanged && !evidence.wasRolledBack)
		}
		s.requireStatements(journaled)
		if evidence.wasRolledBack && s.isVoter() {
			s.gap = max(s.gap, wire.MarkGapRollback)
			s.lostDigest, s.recovery = 0, gapRecovery{}
		}
	}
}

func (s *shard) applyCheckpoint(last shardCheckpoint, isJournalUnchanged bool) {
	lastList, err := decodeList(last.Record.List)
	if err != nil || lastList.Epoch < s.list.Epoch || s.hasNewSeat(lastList, s.list) && lastList.merge(s.list) != lastList {
		return // The journal is ahead of the checkpoint.
	}
	if lastList.merge(s.list) == lastList {
		// Only the disk can state that its marks were merged, and an old one states it of its own list.
		record := last.Record
		record.WasDerivedMerged = record.WasDerivedMerged && s.keepsDerivedMerge(lastList)
		s.recovery = last.Recovery
		switch {
		case record.Gap == wire.MarkGapRollback:
			s.recovery = gapRecovery{}
		case isJournalUnchanged && record.Gap == wire.MarkGapNone:
		case last.Recovery.Digest != 0 && s.marks.digest == last.Recovery.Digest:
			last.Recovery.restoreMarks(&s.marks)
			if record.Gap == wire.MarkGapLoss {
				record.Gap = s.gap // The gap of the checkpoint is that of another journal.
			}
		case record.Gap == wire.MarkGapNone:
			// This may be a backup, with or without all marks.
			s.recovery = gapRecovery{Digest: last.MarkDigest}
		}
		s.replayRecord(record, nil)
	}
	s.isIntact = isJournalUnchanged && last.IsMerged && s.list.digest == lastList.digest && s.marks.digest == last.MarkDigest
	if s.isVoter() && s.marks.count < last.MarkCount {
		if s.gap == wire.MarkGapNone {
			s.lostDigest = last.MarkDigest
		}
		s.gap = wire.MarkGapLoss
		s.wasDerivedMerged = false
	}
	if last.Record.Statements != nil {
		s.requireStatements(*last.Record.Statements)
	}
}

// hasForeignRevision reports whether the list has a change of this node's seat that another process has made.
func (s *shard) hasForeignRevision(previous *list) bool {
	known := slices.Concat(previous.Seats, s.proposal.Seats)
	return s.list.hasSeat(s.key, func(own seat) bool {
		return own.isListed() && !slices.ContainsFunc(known, func(other seat) bool {
			return compareSeats(own, other) == 0 && other.getAddressRevision() >= own.getAddressRevision()
		})
	})
}
