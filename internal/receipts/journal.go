package receipts

import (
	"bufio"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/upload"
)

const (
	journalSuffix = ".partial"
	// maxJournalAge is when the journal of a killed upload is deleted.
	maxJournalAge = 7 * 24 * time.Hour
	// maxExpiryChecks bounds the work of one upload, however many run at once.
	maxExpiryChecks = 64
)

// Journal collects the receipts of one upload until its CID is known, and implements ingest.Journal.
// Every upload writes a file of its own, so concurrent ones need no lock. No upload reads another's:
// an old receipt does not show that its signer still has the chunk.
//
// The upload matters more than a local copy of its receipts, so only Commit reports failures.
type Journal struct {
	network   identity.NetworkID
	directory string
	file      *os.File // nil if it could not be created.
	err       error
}

func getNetworkDirectory(directory string, network identity.NetworkID) string {
	return filepath.Join(directory, hex.EncodeToString(network[:8]))
}

// GetBundlePath returns where Commit stores the receipts of cid.
func GetBundlePath(directory string, network identity.NetworkID, cid manifest.CID) string {
	return filepath.Join(getNetworkDirectory(directory, network), cid.String()+".jsonl")
}

// OpenJournal starts the journal of an upload.
func OpenJournal(directory string, network identity.NetworkID) *Journal {
	journalDirectory := filepath.Join(getNetworkDirectory(directory, network), "uploads")
	j := &Journal{network: network, directory: directory, err: disk.MkdirAll(disk.OS, journalDirectory)}
	if j.err == nil {
		removeExpiredJournals(journalDirectory)
		j.file, j.err = os.CreateTemp(journalDirectory, "*"+journalSuffix)
	}
	return j
}

// removeExpiredJournals ignores errors: a journal that stays is tried again by a later upload.
func removeExpiredJournals(path string) {
	directory, err := os.Open(path)
	if err != nil {
		return
	}
	defer directory.Close()
	infos, _ := directory.Readdir(maxExpiryChecks)
	for _, info := range infos {
		if time.Since(info.ModTime()) > maxJournalAge {
			_ = os.Remove(filepath.Join(path, info.Name()))
		}
	}
}

// Add appends a saved chunk.
func (j *Journal) Add(result upload.Result, manifestData []byte) {
	if j.err == nil {
		j.err = writeRecord(j.file, result, manifestData)
	}
}

// Commit durably stores the journal as the bundle of cid. If it fails, an earlier bundle stays.
func (j *Journal) Commit(cid manifest.CID) error { return j.CommitUpdate(cid, nil) }

// CommitUpdate is Commit for the journal followed by update, which may be nil. It can be called again for another CID.
// The bundle of an update replaces none, because that may be of a whole upload.
func (j *Journal) CommitUpdate(cid manifest.CID, update *Update) error {
	if _, err := os.Stat(GetBundlePath(j.directory, j.network, cid)); err == nil && update != nil {
		return nil
	}
	if j.err == nil {
		j.err = j.storeBundle(cid, update)
	}
	if j.err != nil {
		return fmt.Errorf("store receipts in %s: %w", j.directory, j.err)
	}
	return nil
}

func (j *Journal) storeBundle(cid manifest.CID, update *Update) error {
	bundlePath, temporaryPath := GetBundlePath(j.directory, j.network, cid), j.file.Name()+disk.TemporarySuffix
	err := j.writeBundle(temporaryPath, cid, update)
	if err == nil {
		err = os.Rename(temporaryPath, bundlePath)
	}
	if err != nil {
		return errors.Join(err, disk.RemoveIfExists(disk.OS, temporaryPath))
	}
	return disk.OS.SyncDirectory(filepath.Dir(bundlePath))
}

func (j *Journal) writeBundle(path string, cid manifest.CID, update *Update) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	output := bufio.NewWriter(file)
	first := header{Format: formatVersion, Network: j.network[:], CID: cid}
	if update != nil {
		first.Format = updateFormatVersion
		first.Base = &update.Base
	}
	err = json.NewEncoder(output).Encode(first)
	_, copyErr := io.Copy(output, io.NewSectionReader(j.file, 0, math.MaxInt64))
	if update != nil {
		err = cmp.Or(err, update.writeRecords(output))
	}
	return cmp.Or(err, copyErr, output.Flush(), file.Sync(), file.Close())
}

// Close deletes the journal. A bundle that Commit has stored stays.
func (j *Journal) Close() {
	if j.file != nil {
		_ = j.file.Close()
		_ = os.Remove(j.file.Name()) // A journal that stays expires.
	}
}
