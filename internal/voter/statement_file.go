package voter

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// A record is the statement's size (4), the CRC-32C of the rest (4), the subject (32), the signer (32),
	// the edition (8), the kind (1), the priority (1) and the statement.
	statementHeaderSize = 82
	// maxPendingStatementSize bounds the memory that a stalled disk takes in one shard.
	maxPendingStatementSize = 4 << 20
	// maxReadGap is the number of unneeded bytes that is cheaper to read than to skip.
	maxReadGap = 4 << 10
	// The times of syncs are kept at this resolution, for longer than any round lasts.
	syncTimeResolution = 50 * time.Millisecond
	syncTimeLifetime   = clientTimeout
)

var errDamagedStatement = errors.New("damaged statement record")

// logFile is the state of the file of a statementLog. Records are only appended.
type logFile struct {
	syncedSize int64
	// pending has the records after syncedSize. It keeps them until their sync has succeeded, since
	// a repeated fsync proves nothing about earlier writes.
	pending []byte
	// needsSync is set after a start, because the previous process may not have synced all that this one has read.
	needsSync bool
	// replacesFile means that the file is that of a discarded log.
	replacesFile bool
	syncs        []logSync
}

// logSync says that the first count records have been on disk since time.
type logSync struct {
	count uint32
	time  time.Duration
}

// logWrite is data to write at offset, as the end of the shard's file.
type logWrite struct {
	log          *statementLog
	shardIndex   uint8
	offset       int64
	data         []byte
	count        uint32
	replacesFile bool
}

func getStatementPath(journalPath string, shardIndex uint8) string {
	return filepath.Join(filepath.Dir(journalPath), fmt.Sprintf("statements-%x.log", shardIndex))
}

func appendStatementRecord(buffer []byte, s *wire.Statement) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(s.Data)))
	buffer = append(buffer, 0, 0, 0, 0)
	buffer = append(buffer, s.Subject[:]...)
	buffer = append(buffer, s.Signer[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, s.Edition)
	buffer = append(buffer, uint8(s.Kind), s.Priority)
	buffer = append(buffer, s.Data...)
	binary.BigEndian.PutUint32(buffer[start+4:], crc32.Checksum(buffer[start+8:], checksumTable))
	return buffer
}

// decodeStatementRecord takes exactly one record, which the result aliases.
func decodeStatementRecord(record []byte) (s wire.Statement, isIntact bool) {
	hasSize := int(binary.BigEndian.Uint32(record)) == len(record)-statementHeaderSize
	if !hasSize || crc32.Checksum(record[8:], checksumTable) != binary.BigEndian.Uint32(record[4:]) {
		return s, false
	}
	s.Data = record[statementHeaderSize:]
	s.ID = hashStatement(s.Data)
	s.StatementInfo = wire.StatementInfo{
		Subject: chunk.Key(record[8:]), Signer: identity.PublicKey(record[40:]), Edition: binary.BigEndian.Uint64(record[72:]),
		Kind: wire.StatementKind(record[80]), Priority: record[81],
	}
	return s, true
}

// replay indexes the records of file up to the first damaged one, which has the effect of an old disk.
func (l *statementLog) replay(file io.ReaderAt) {
	reader := bufio.NewReaderSize(io.NewSectionReader(file, 0, math.MaxInt64), 2*MaxStatementSize)
	l.file.needsSync = true
	for {
		header, err := reader.Peek(statementHeaderSize)
		if err != nil || binary.BigEndian.Uint32(header) > MaxStatementSize {
			return
		}
		record, err := reader.Peek(statementHeaderSize + int(binary.BigEndian.Uint32(header)))
		if err != nil {
			return
		}
		s, isIntact := decodeStatementRecord(record)
		if !isIntact {
			return
		}
		l.file.syncedSize += int64(len(record))
		l.addToIndex(&s, l.file.syncedSize)
		_, _ = reader.Discard(len(record)) // Peek has buffered these bytes.
	}
}

func lacksData(s wire.Statement) bool { return s.Data == nil }

// readStatements sets the Data that statements lack. They are in the order of file.
func readStatements(file io.ReaderAt, statements []wire.Statement) error {
	for len(statements) > 0 && lacksData(statements[0]) {
		start, end, count := statements[0].Offset, statements[0].Offset, 0
		for count < len(statements) && lacksData(statements[count]) && statements[count].Offset-end <= maxReadGap {
			end = statements[count].Offset + int64(statements[count].Size)
			count++
		}
		span := make([]byte, end-start)
		if _, err := file.ReadAt(span, start); errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: the file ends before offset %d", errDamagedStatement, end)
		} else if err != nil {
			return err
		}
		for index, located := range statements[:count] {
			s, isIntact := decodeStatementRecord(span[located.Offset-start:][:located.Size])
			if !isIntact || s.ID != located.ID {
				return fmt.Errorf("%w at offset %d", errDamagedStatement, located.Offset)
			}
			statements[index].Data = s.Data
		}
		statements = statements[count:]
	}
	return nil
}

func (f *logFile) isDirty() bool { return len(f.pending) > 0 || f.needsSync || f.replacesFile }

func (l *statementLog) createWrite(shardIndex uint8) logWrite {
	f := &l.file
	return logWrite{log: l, shardIndex: shardIndex, offset: f.syncedSize, data: slices.Clip(f.pending), count: l.getCount(), replacesFile: f.replacesFile}
}

// finish follows the sync of w.
func (w logWrite) finish(now time.Duration) {
	f := &w.log.file
	f.syncedSize += int64(len(w.data))
	f.pending = slices.Clone(f.pending[len(w.data):])
	f.needsSync, f.replacesFile = false, false
	if count := len(f.syncs); count >= 2 && now-f.syncs[count-2].time < syncTimeResolution {
		f.syncs = f.syncs[:count-1]
	}
	f.syncs = append(f.syncs, logSync{count: w.count, time: now})
	for len(f.syncs) >= 2 && now-f.syncs[1].time > syncTimeLifetime {
		f.syncs = f.syncs[1:]
	}
}

// getStoredDuration returns a lower bound of the time for which the record at index has been on disk.
func (f *logFile) getStoredDuration(index uint32, now time.Duration) time.Duration {
	for _, synced := range f.syncs {
		if index < synced.count {
			return min(now-synced.time, syncTimeLifetime)
		}
	}
	return 0
}

func (w logWrite) apply(fileSystem disk.FS, journalPath string) error {
	path := getStatementPath(journalPath, w.shardIndex)
	endOffset := w.offset + int64(len(w.data))
	if endOffset == 0 {
		return disk.RemoveIfExists(fileSystem, path)
	}
	file, err := fileSystem.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	// Records behind a damaged one, or of a discarded log, must not become readable again.
	if err = file.Truncate(w.offset); err == nil {
		_, err = file.WriteAt(w.data, w.offset)
	}
	err = errors.Join(err, file.Sync(), file.Close())
	if err == nil && (w.offset == 0 || len(w.data) == 0) {
		err = fileSystem.SyncDirectory(filepath.Dir(path))
	}
	return err
}

// applyLogWrites applies those of writes that have the given logWrite.replacesFile.
func applyLogWrites(fileSystem disk.FS, journalPath string, writes []logWrite, replacesFile bool) error {
	errs := make([]error, len(writes))
	var group sync.WaitGroup
	for index, write := range writes {
		if write.replacesFile == replacesFile {
			group.Go(func() { errs[index] = write.apply(fileSystem, journalPath) })
		}
	}
	group.Wait()
	return errors.Join(errs...)
}
