package receipts

import (
	"bufio"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/upload"
)

const (
	journalSuffix = ".partial"
	// maxJournalAge limits how long an upload can be resumed. A receipt proves only
	// past acceptance, and nothing checks the chunks of an abandoned upload.
	maxJournalAge = 7 * 24 * time.Hour
)

// Journal records one upload, and implements files.Journal. Every upload writes a file of its own,
// so concurrent ones need no lock, and it is not synced, because a lost line only repeats work.
type Journal struct {
	network   identity.NetworkID
	directory string
	file      *os.File
	earlier   []*os.File // Journals of interrupted uploads of the same source.
	index     map[chunk.Key]linePosition
}

type linePosition struct {
	fileIndex, size int32
	offset          int64
}

func getNetworkDirectory(directory string, network identity.NetworkID) string {
	return filepath.Join(directory, hex.EncodeToString(network[:8]))
}

// GetBundlePath returns where Commit stores the receipts of cid.
func GetBundlePath(directory string, network identity.NetworkID, cid manifest.CID) string {
	return filepath.Join(getNetworkDirectory(directory, network), cid.String()+".jsonl")
}

// OpenJournal starts the journal of an upload. If resumes is set, Find knows the chunks that
// earlier uploads with the same source name saved.
func OpenJournal(directory string, network identity.NetworkID, source string, resumes bool) (*Journal, error) {
	j := &Journal{network: network, directory: directory, index: make(map[chunk.Key]linePosition)}
	journalDirectory := filepath.Join(getNetworkDirectory(directory, network), "uploads")
	if err := disk.MkdirAll(disk.OS, journalDirectory); err != nil {
		return nil, fmt.Errorf("receipt directory: %w", err)
	}
	entries, err := os.ReadDir(journalDirectory)
	if err != nil {
		return nil, fmt.Errorf("receipt directory: %w", err)
	}
	prefix := chunk.Sum([]byte(source)).String()[:16] + "-"
	for _, entry := range entries {
		path := filepath.Join(journalDirectory, entry.Name())
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > maxJournalAge {
			_ = os.Remove(path) // A journal that stays is skipped again next time.
		} else if resumes && strings.HasPrefix(entry.Name(), prefix) && strings.HasSuffix(path, journalSuffix) {
			j.indexJournal(path)
		}
	}
	if j.file, err = os.CreateTemp(journalDirectory, prefix+"*"+journalSuffix); err != nil {
		j.Close()
		return nil, fmt.Errorf("receipt directory: %w", err)
	}
	return j, nil
}

// indexJournal skips whatever it cannot read: those chunks are saved again.
func (j *Journal) indexJournal(path string) {
	file, err := os.Open(path)
	if err != nil {
		return
	}
	j.earlier = append(j.earlier, file)
	var offset int64
	for scanner := newLineScanner(file); scanner.Scan(); offset += int64(len(scanner.Bytes())) + 1 {
		if result, _, err := parseRecord(scanner.Bytes()); err == nil {
			j.index[result.Key] = linePosition{fileIndex: int32(len(j.earlier) - 1), size: int32(len(scanner.Bytes())), offset: offset}
		}
	}
}

// Find returns the receipts that an interrupted upload got for key, if they verify.
func (j *Journal) Find(key chunk.Key) (upload.Result, bool) {
	position, ok := j.index[key]
	if !ok {
		return upload.Result{}, false
	}
	line := make([]byte, position.size)
	if _, err := j.earlier[position.fileIndex].ReadAt(line, position.offset); err != nil {
		return upload.Result{}, false
	}
	result, _, err := parseRecord(line)
	return result, err == nil && result.Key == key && verifyReceipts(j.network, result) == nil
}

// Add appends a saved chunk.
func (j *Journal) Add(result upload.Result, manifestData []byte) error {
	if err := writeRecord(j.file, result, manifestData); err != nil {
		return fmt.Errorf("record receipts: %w", err)
	}
	return nil
}

// Commit durably stores the journal as the bundle of cid, and deletes the journals.
func (j *Journal) Commit(cid manifest.CID) error {
	bundlePath, temporaryPath := GetBundlePath(j.directory, j.network, cid), j.file.Name()+disk.TemporarySuffix
	err := j.writeBundle(temporaryPath, cid)
	if err == nil {
		err = os.Rename(temporaryPath, bundlePath)
	}
	if err == nil {
		err = disk.OS.SyncDirectory(filepath.Dir(bundlePath))
	}
	if err != nil {
		return fmt.Errorf("store receipts: %w", errors.Join(err, disk.RemoveIfExists(disk.OS, temporaryPath)))
	}
	j.Close()
	for _, file := range append(j.earlier, j.file) {
		_ = os.Remove(file.Name()) // A journal that stays expires.
	}
	return nil
}

func (j *Journal) writeBundle(path string, cid manifest.CID) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	output := bufio.NewWriter(file)
	err = json.NewEncoder(output).Encode(header{Format: formatVersion, Network: j.network[:], CID: cid})
	_, copyErr := io.Copy(output, io.NewSectionReader(j.file, 0, math.MaxInt64))
	return errors.Join(err, copyErr, output.Flush(), file.Sync(), file.Close())
}

// Close releases the journal's files, and keeps them for a later upload unless they are empty. It
// can be called repeatedly.
func (j *Journal) Close() {
	for _, file := range j.earlier {
		_ = file.Close()
	}
	if info, err := j.file.Stat(); j.file.Close() == nil && err == nil && info.Size() == 0 {
		_ = os.Remove(j.file.Name())
	}
}
