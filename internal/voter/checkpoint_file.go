package voter

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
)

const (
	// maxRestartDuration bounds the downtime after which a voter is intact, since a copy of it may run elsewhere meanwhile.
	maxRestartDuration        = 10 * time.Minute
	checkpointRefreshInterval = time.Minute
	// journalPollInterval bounds the time after a chown or chmod of the journal in which a crash counts as a reboot.
	journalPollInterval = time.Second
	// maxWriteDelay bounds the time between savePending and a change of the journal that is attributed to
	// that write. It is too short for another process to acknowledge a mark and have its disk restored.
	maxWriteDelay = time.Second / 2
	// maxStaleCheckpointCount bounds the files, of about 20 kB each, that stopped nodes leave behind.
	maxStaleCheckpointCount = 256
)

// checkpointFile stores the checkpoint of one node. With an empty path it stores nothing.
type checkpointFile struct {
	path, journalPath string
	journalFS         disk.FS
	bootstrapKeys     []identity.PublicKey

	mu sync.Mutex
	// saved is what this process has last written, or nil.
	saved *checkpointContents
	// inherited is the part of the previous process's file that is valid until the first save.
	inherited checkpointContents
}

type checkpointContents struct {
	JournalPath    string               `cbor:"1,keyasint"`
	JournalVersion string               `cbor:"2,keyasint"`
	UnixTime       int64                `cbor:"3,keyasint"`
	Checkpoint     checkpoint           `cbor:"4,keyasint"`
	BootstrapKeys  []identity.PublicKey `cbor:"5,keyasint,omitempty"`
	// Pending is the write that began at PendingUnixNano, unless it has been synced.
	Pending         *pendingWrite `cbor:"6,keyasint,omitempty"`
	PendingUnixNano int64         `cbor:"7,keyasint,omitempty"`
}

func newCheckpointFile(storage *StorageConfig, network *identity.Network, key identity.PublicKey) *checkpointFile {
	journalPath, err := filepath.Abs(storage.Path)
	f := &checkpointFile{journalPath: journalPath, journalFS: storage.FS}
	for _, listed := range network.Bootstrap {
		f.bootstrapKeys = append(f.bootstrapKeys, listed.Key)
	}
	if err == nil && storage.CheckpointDirectory != "" {
		f.path = filepath.Join(storage.CheckpointDirectory, fmt.Sprintf("%x-%x", network.ID[:], key[:]))
	}
	return f
}

// getJournalVersion returns a value that every write, copy and restoration of the journal changes, or "".
func (f *checkpointFile) getJournalVersion() (version string, changeTime time.Time) {
	info, err := f.journalFS.Stat(f.journalPath)
	if err != nil {
		return "", time.Time{}
	}
	return GetFileVersion(info)
}

// load takes the size of the journal, and returns that of the part to replay. It returns no evidence if the file is missing.
func (f *checkpointFile) load(journalSize int) (startEvidence, int) {
	if f.path == "" {
		return startEvidence{}, journalSize
	}
	defer removeStaleCheckpoints(filepath.Dir(f.path))
	var contents checkpointContents
	data, err := disk.ReadFile(disk.OS, f.path)
	if err != nil || cbor.Unmarshal(data, &contents) != nil {
		return startEvidence{}, journalSize
	}
	version, changeTime := f.getJournalVersion()
	if contents.JournalPath != f.journalPath {
		// A backup can be restored anywhere, so the counts of marks apply to every directory with this key.
		contents.JournalVersion, contents.Pending = "", nil
	}
	evidence := startEvidence{checkpoint: contents.Checkpoint, isJournalUnchanged: version != "" && version == contents.JournalVersion}
	if !evidence.isJournalUnchanged && contents.Pending != nil && changeTime.Sub(time.Unix(0, contents.PendingUnixNano)).Abs() < maxWriteDelay {
		journalSize = evidence.resolveWrite(contents.Pending, journalSize)
	}
	// With other bootstrap peers and another journal, the node joins lists that were founded apart from its earlier ones.
	isShared := func(key identity.PublicKey) bool { return slices.Contains(f.bootstrapKeys, key) }
	if !evidence.isJournalUnchanged && len(contents.BootstrapKeys) > 0 && !slices.ContainsFunc(contents.BootstrapKeys, isShared) {
		return startEvidence{}, journalSize
	}
	age := time.Since(time.Unix(contents.UnixTime, 0))
	evidence.isJournalUnchanged = evidence.isJournalUnchanged && age >= 0 && age < maxRestartDuration
	f.inherited.Checkpoint = evidence.checkpoint
	if evidence.isJournalUnchanged {
		f.inherited.JournalVersion = version
	}
	return evidence, journalSize
}

// savePending directly precedes the system call with which write changes the journal.
func (f *checkpointFile) savePending(write journalWrite) {
	f.updateContents(func(contents *checkpointContents) {
		contents.Pending, contents.PendingUnixNano = newPendingWrite(write), time.Now().UnixNano()
	})
}

// save follows each successful write of the journal. After a failure, the older file has another JournalVersion.
func (f *checkpointFile) save(current checkpoint) {
	if f.path == "" {
		return
	}
	version, _ := f.getJournalVersion()
	f.updateContents(func(contents *checkpointContents) {
		*contents = checkpointContents{JournalVersion: version, Checkpoint: current}
	})
}

func (f *checkpointFile) updateContents(update func(*checkpointContents)) {
	if f.path == "" {
		return
	}
	f.mu.Lock()
	f.saved = cmp.Or(f.saved, &f.inherited)
	update(f.saved)
	f.saved.JournalPath, f.saved.BootstrapKeys = f.journalPath, f.bootstrapKeys
	f.mu.Unlock()
	f.refresh()
}

// refresh writes the saved contents with the present time.
func (f *checkpointFile) refresh() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.saved != nil {
		f.saved.UnixTime = time.Now().Unix()
		_ = disk.ReplaceFile(disk.OS, f.path, disk.WriteOptions{Mode: 0o600}, encode(f.saved)) // A checkpoint is optional.
	}
}

// runRefreshes refreshes the file once more when ctx ends.
func (f *checkpointFile) runRefreshes(ctx context.Context) {
	refreshTime := time.Now()
	for isRunning := f.path != ""; isRunning; {
		isRunning = rpc.Sleep(ctx, journalPollInterval)
		if f.updateJournalVersion() || !isRunning || time.Since(refreshTime) >= checkpointRefreshInterval {
			f.refresh()
			refreshTime = time.Now()
		}
	}
}

// updateJournalVersion accepts a chown or chmod. This process has locked the data directory, so no other
// has acknowledged a mark there, and the next start compares the contents with the checkpoint's digests.
func (f *checkpointFile) updateJournalVersion() (hasChanged bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.saved != nil && f.saved.Pending == nil {
		version, _ := f.getJournalVersion()
		hasChanged = version != "" && version != f.saved.JournalVersion
		f.saved.JournalVersion = cmp.Or(version, f.saved.JournalVersion)
	}
	return hasChanged
}

func removeStaleCheckpoints(directory string) {
	entries, _ := os.ReadDir(directory) // The next start tries again.
	var stale []os.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > maxRestartDuration {
			stale = append(stale, info)
		}
	}
	slices.SortFunc(stale, func(a, b os.FileInfo) int { return cmp.Compare(b.ModTime().Unix(), a.ModTime().Unix()) })
	for _, info := range stale[min(len(stale), maxStaleCheckpointCount):] {
		_ = os.Remove(filepath.Join(directory, info.Name()))
	}
}
