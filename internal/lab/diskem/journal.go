package diskem

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/lumen-archive/lumen/internal/disk"
)

// The journal is a directory of undo records, each written before its change and removed by the
// sync that makes the change durable. It is never synced itself: it has to survive the process,
// not the machine. Hard links identify files whatever their names become.
//
//	SEQUENCE.v1.json  an undoRecord
//	SEQUENCE.link     the file that the record restores
//	SEQUENCE.handle   a file that is open for writing
const (
	recordSuffix = ".v1.json"
	linkSuffix   = ".link"
	handleSuffix = ".handle"
)

// undoRecord is the state before one change of a directory entry, or of a file if Path is empty.
type undoRecord struct {
	Path string
	// WasFile and WasDirectory are both false if the entry did not exist.
	WasFile, WasDirectory bool

	Size, Offset int64
	Data         []byte // the bytes at Offset

	sequence uint64
	target   fs.FileInfo // the file or directory whose sync commits the change
}

// journal is nil for a disk that never loses writes; its methods then only apply the change.
type journal struct {
	directory string

	mutex    sync.Mutex // also serializes the changes, so that records are in their order
	sequence uint64     // the latest one used
	pending  []undoRecord
}

func openJournal(directory string) (*journal, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory) // sorted by name, and so by sequence
	if err != nil {
		return nil, err
	}
	j := &journal{directory: directory}
	for _, entry := range entries {
		number, _, _ := strings.Cut(entry.Name(), ".")
		if j.sequence, err = strconv.ParseUint(number, 10, 64); err != nil {
			return nil, fmt.Errorf("%s in %s is not a journal file", entry.Name(), directory)
		}
		if strings.HasSuffix(entry.Name(), recordSuffix) {
			if err := j.loadRecord(); err != nil {
				return nil, err
			}
		}
	}
	return j, nil
}

func (j *journal) loadRecord() error {
	text, err := os.ReadFile(j.getPath(j.sequence, recordSuffix))
	if err != nil {
		return err
	}
	// An incomplete record means that the process was killed before it made the change.
	if record := (undoRecord{sequence: j.sequence}); json.Unmarshal(text, &record) == nil {
		j.addPending(record)
	}
	return nil
}

func (j *journal) addPending(record undoRecord) {
	targetPath := j.getPath(record.sequence, linkSuffix)
	if record.Path != "" {
		targetPath = filepath.Dir(record.Path)
	}
	record.target, _ = os.Stat(targetPath) // nil if the directory is gone; then no sync commits it
	j.pending = append(j.pending, record)
}

func (j *journal) getPath(sequence uint64, suffix string) string {
	return filepath.Join(j.directory, fmt.Sprintf("%012d%s", sequence, suffix))
}

// saveRecord stores record, with a hard link to linkedPath if that is not empty.
func (j *journal) saveRecord(record undoRecord, linkedPath string) error {
	j.sequence++
	record.sequence = j.sequence
	text, err := json.Marshal(record)
	if err == nil && linkedPath != "" {
		err = os.Link(linkedPath, j.getPath(j.sequence, linkSuffix))
	}
	if err == nil {
		err = os.WriteFile(j.getPath(j.sequence, recordSuffix), text, 0o600)
	}
	if err != nil {
		return fmt.Errorf("diskem: write undo record: %w", err)
	}
	j.addPending(record)
	return nil
}

// changeEntries calls apply, which may create, replace or remove the entries at paths.
func (j *journal) changeEntries(paths []string, apply func() error) error {
	if j == nil {
		return apply()
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for _, path := range paths {
		absolutePath, err := filepath.Abs(path)
		if err != nil {
			return err
		}
		record, linkedPath := undoRecord{Path: absolutePath}, ""
		if info, err := os.Lstat(path); err == nil && info.IsDir() {
			record.WasDirectory = true
		} else if err == nil {
			record.WasFile, linkedPath = true, path
		}
		if err := j.saveRecord(record, linkedPath); err != nil {
			return err
		}
	}
	return apply()
}

// openHandleLocked returns a name for the file at path that survives renames.
func (j *journal) openHandleLocked(path string) (string, error) {
	if j == nil {
		return "", nil
	}
	j.sequence++
	handle := j.getPath(j.sequence, handleSuffix)
	return handle, os.Link(path, handle)
}

// changeContents calls apply, which may change the file's size and length bytes at *offset.
// It reads offset under the mutex.
func (j *journal) changeContents(handle string, offset *int64, length int64, apply func() error) error {
	if handle == "" {
		return apply()
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	reader, err := os.Open(handle)
	if err != nil {
		return err
	}
	defer reader.Close()
	info, err := reader.Stat()
	if err != nil {
		return err
	}
	record := undoRecord{Size: info.Size(), Offset: min(max(*offset, 0), info.Size())}
	record.Data = make([]byte, min(length, record.Size-record.Offset))
	if _, err := reader.ReadAt(record.Data, record.Offset); err != nil {
		return err
	}
	if err := j.saveRecord(record, handle); err != nil {
		return err
	}
	return apply()
}

func (j *journal) getSequence() uint64 {
	if j == nil {
		return 0
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.sequence
}

// commit makes the changes of target up to sequence durable, oldest first.
func (j *journal) commit(target fs.FileInfo, sequence uint64) (err error) {
	if j == nil {
		return nil
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.pending = slices.DeleteFunc(j.pending, func(record undoRecord) bool {
		if record.sequence > sequence || !os.SameFile(record.target, target) {
			return false
		}
		err = errors.Join(err, os.Remove(j.getPath(record.sequence, recordSuffix)),
			disk.RemoveIfExists(disk.OS, j.getPath(record.sequence, linkSuffix)))
		return true
	})
	return err
}

// DiscardUnsynced emulates a power loss: it reverts every file to its last Sync and every
// directory to its last SyncDirectory, and removes the journal. Call it, from any process, when
// the Disk that wrote the journal is no longer in use.
func DiscardUnsynced(journalDirectory string) error {
	j, err := openJournal(journalDirectory)
	if err != nil {
		return fmt.Errorf("diskem: open journal: %w", err)
	}
	for _, record := range slices.Backward(j.pending) {
		undo := record.undoEntry
		if record.Path == "" {
			undo = record.undoContents
		}
		if err := undo(j.getPath(record.sequence, linkSuffix)); err != nil {
			return fmt.Errorf("diskem: undo record %d of %s: %w", record.sequence, journalDirectory, err)
		}
	}
	return os.RemoveAll(journalDirectory)
}

func (r undoRecord) undoEntry(linkPath string) (err error) {
	if info, err := os.Lstat(r.Path); err == nil && info.IsDir() && r.WasDirectory {
		return nil
	}
	switch err = os.RemoveAll(r.Path); {
	case err != nil:
	case r.WasDirectory:
		err = os.Mkdir(r.Path, 0o700)
	case r.WasFile:
		err = os.Link(linkPath, r.Path)
	}
	if errors.Is(err, fs.ErrNotExist) { // the parent directory was durably removed
		return nil
	}
	return err
}

func (r undoRecord) undoContents(linkPath string) error {
	writer, err := os.OpenFile(linkPath, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = writer.WriteAt(r.Data, r.Offset)
	return errors.Join(err, writer.Truncate(r.Size), writer.Close())
}
